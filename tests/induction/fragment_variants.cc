#include "induction/fragment_variants.h"

#include <fmt/format.h>

#include <array>

#include "base/error.h"
#include "language/frontend.h"
#include "random/mutants.h"
#include "support/expectations.h"

namespace ringcheck::induction {
namespace {

class StatementWriter {
 public:
  explicit StatementWriter(walking::Dice& dice) : dice_(dice) {}

  std::string variant() {
    const std::string type = any_of({"0..3", "0..9", "mod 8", "mod 3"});
    std::string text =
        fmt::format("fabric {{ {} {} }}\n", any_of({"", "", "loss = 1;", "link_failures = 1;", "loss = 2;"}),
                    any_of({"", "", "", "cpu = sc;"}));
    for (const char* host : {"a", "b"}) {
      text += fmt::format(
          "host {0} {{ mem x: {1}; mem y: {1}; mem z: {1}; mem sum: mod 8; mem sink: mod 1; mem pair[2]: "
          "{1}; mem slot[3]: {1}; }}\n",
          host, type);
    }
    has_region_ = dice_.one_in(4);
    text += has_region_ ? any_of({"region r on b { x, sum }\n", "region r on b { x, y, pair, sum }\n"}) : "";
    has_pool_ = dice_.one_in(4);
    text += has_pool_ ? any_of({"receives pool on b: 1;\n", "receives pool on b: 3 = 0;\n",
                                "receives pool on b: 3 = 1;\n"})
                      : "";
    shares_completions_ = dice_.one_in(5);
    text += shares_completions_ ? any_of({"completions c on a: 2;\n", "completions c on a: 8;\n"}) : "";
    for (const char* pair : {"q", "p"}) {
      text += fmt::format("qp {}: a <-> b {{ depth = {};", pair, any_of({"2", "4", "8", "8"}));
      for (const char* setting :
           {"path = 1;", "reliable = true;", "frees = ack;", "placement = any;", "atomics = ordered;",
            "landing = ordered;", "notices = 1;", "rnr = fail;", "signaled = false;"}) {
        text += dice_.one_in(6) ? std::string(" ") + setting : "";
      }
      text += has_pool_ && !dice_.one_in(3) ? " receives = pool;" : "";
      text += shares_completions_ ? " completions = c; }\n" : " }\n";
    }
    for (uint64_t thread = 0, threads = 2 + dice_.below(2); thread < threads; ++thread) {
      peer_ = thread == 0 || (thread == 2 && dice_.one_in(2)) ? "b" : "a";
      revokes_ = has_region_ && thread == 1;
      text += fmt::format(
          "{} t{} on {} {{\n  var v: 0..9; var n: 0..20; var id: 0..20; var log[6]: 0..9 = 1;\n",
          thread > 0 && dice_.one_in(2) ? "service" : "process", thread, peer_ == "a" ? "b" : "a");
      text += block(2 + dice_.below(6), 0) + "}\n";
    }
    return text + any_of({"", "", "", "final a.x + b.y != 3;\n", "invariant a.y + b.x != 4;\n"});
  }

 private:
  std::string any_of(std::initializer_list<std::string> texts) {
    return texts.begin()[dice_.below(texts.size())];
  }
  std::string word() { return any_of({"x", "x", "y", "y", "z", "pair[0]", "pair[1]", "slot[n % 3]"}); }
  std::string single() { return any_of({"x", "y", "z"}); }
  std::string value() { return any_of({"1", "2", "3", "v % 3", "n % 3", "(n & 5) % 3", "(v ^ 6) & ~12"}); }

  std::string completions_of(const std::string& pair) const {
    return shares_completions_ && peer_ == "b" ? "c" : pair;
  }

  std::string block(uint64_t statements, int depth) {
    std::string text;
    while (statements-- > 0) text += "  " + statement(depth) + "\n";
    return text;
  }

  std::string test(const std::string& pair) {
    const std::string name = any_of(
        {"has_completion", "has_completion", "has_notice", "has_notice", "has_room", "failed", "drained"});
    const std::string load = word();
    return any_of({"", "", "", "!"}) +
           any_of({name + "(" + (name == "has_completion" ? completions_of(pair) : pair) + ")", load});
  }

  std::string post(const std::string& pair) {
    const std::string remote = peer_ + "." + word();
    const std::string atomic = peer_ + "." + single();
    const std::string operand = value();
    const std::string local = word();
    const std::string result = any_of({"sink", "z", "y"});
    const std::string options = any_of({"", "", "", ", signaled = n % 2 == 0", ", signaled = false",
                                        ", id = n", ", id = n + 9", ", fence = true"});
    const std::string imm = any_of({"", "", ", imm = n"});
    return any_of(
               {fmt::format("write({}, {}, {}{}", pair, remote, operand, imm),
                fmt::format("write({}, {}, {}", pair, remote, operand),
                fmt::format("write({}, {}.pair[0], {{{}, 2}}{}", pair, peer_, operand, imm),
                fmt::format("write_from({}, {}, {}", pair, remote, local),
                fmt::format("send({}, {}", pair, operand), fmt::format("send({}, n % 8", pair),
                fmt::format("read({}, {}, {}", pair, atomic, result),
                fmt::format("fetch_add({}, {}.sum, {}, sink, strict = true", pair, peer_, operand),
                fmt::format("fetch_add({}, {}, 1, {}, strict = true", pair, atomic, result),
                fmt::format("compare_swap({}, {}, 0, {}, {}, strict = true", pair, atomic, operand, result),
                fmt::format("flush({}", pair), fmt::format("read({}, {}, {}", pair, remote, local),
                fmt::format("read({}, {}.pair[0], pair[0], words = 2", pair, peer_),
                fmt::format("flush({}, {}", pair, atomic)}) +
           options + ");";
  }

  std::string statement(int depth) {
    const std::string pair = any_of({"q", "q", "q", "p"});
    const std::string target = word();
    const std::string condition = test(pair);
    const std::string polled = completions_of(pair);
    if (has_pool_ && peer_ == "a" && dice_.one_in(5)) return "post_recv(pool);";
    if (revokes_ && dice_.one_in(4))
      return "revoke(r);" + any_of({"", " send(q, 1);", " v = sum;", " v = x;"});
    if (has_region_ && peer_ == "b" && dice_.one_in(4)) {
      return any_of({"write(q, b.x, 1", "fetch_add(q, b.sum, 1, sink", "read(q, b.x, z"}) +
             any_of({");", ", key = n % 2);"});
    }
    switch (dice_.below(depth == 0 ? 21 : 17)) {
      case 0:
        return fmt::format("{} = {};", target, value());
      case 1:
      case 2:
        return fmt::format("v = {};", dice_.one_in(3) ? "sum" : target);
      case 3:
        return any_of({"mfence;", "v = cpu_fetch_add(sum, 1);", "v = cpu_compare_swap(x, 0, 1);",
                       "v = any(0, 2);", "n += 1;", "n += 1;", "log[n % 6] = v;",
                       "log[v] = 2; v = log[(n + 2) % 6];", "v = log[n % 6];"});
      case 4:
        return post(pair) + fmt::format(" v = poll({}{});", polled, any_of({"", ", id"})) +
               any_of({"", " n = id;"});
      case 5:
        return fmt::format("if (has_completion({0})) {{ v = poll({0}{1}); n = id; }}", polled,
                           any_of({"", ", id"}));
      case 6:
        return fmt::format("if (has_notice({0})) {{ n = recv({0}); }}", pair);
      case 7:
        return any_of({"n = recv(" + pair, "v = poll(" + polled, "settle(" + pair, "close(" + pair}) + ");";
      case 8:
        return fmt::format("{0}({1}); {2}({1});", any_of({"close", "settle"}), pair, "settle");
      case 9:
        return fmt::format("v = {};", condition);
      case 17:
        return fmt::format("if ({}) {{\n{}  }}", condition, block(1 + dice_.below(2), 1));
      case 18:
        return fmt::format("for (i in 0..{}) {{\n{}  n += 1; }}", any_of({"1", "2", "5"}),
                           block(1 + dice_.below(2), 1));
      case 19:
        return fmt::format("await ({}{});", condition, dice_.one_in(3) ? " && " + test(pair) : "");
      case 20: {
        const std::string first = block(1, 1);
        const std::string second = block(1, 1);
        return fmt::format("choose {{ when ({}) {{\n{}  }} when ({}) {{\n{}  }} }}", condition, first,
                           test(pair), second);
      }
      default:
        return post(pair);
    }
  }

  walking::Dice& dice_;
  std::string peer_;
  bool has_region_ = false;
  bool has_pool_ = false;
  bool shares_completions_ = false;
  bool revokes_ = false;
};

// Each variant draws on only some of the verbs and statements, so that those meet often.
class RaceWriter {
 public:
  explicit RaceWriter(walking::Dice& dice) : dice_(dice) {}

  std::string variant() {
    const std::string faults = one_of({"", "", "", "", "loss = 1;", "link_failures = 1;"});
    std::string text = fmt::format("fabric {{ stores = 4; {} {} }}\n", faults, one_of({"", "", "cpu = sc;"}));
    for (const char* host : {"a", "b"})
      text += fmt::format("host {} {{ mem w[2]: mod 16; mem r[2]: mod 16; mem sink: mod 1; }}\n", host);
    text += has_region_ ? "region keyed on b { w }\n" : "";
    text += has_pool_ ? one_of({"receives pool on b: 2 = 0;\n", "receives pool on b: 3 = 1;\n"}) : "";
    text += shares_completions_ ? one_of({"completions c on a: 2;\n", "completions c on a: 8;\n"}) : "";
    for (const char* pair : {"q", "p"}) {
      text += fmt::format("qp {}: a <-> b {{ depth = {};", pair, one_of({"2", "4", "4", "4"}));
      for (const char* setting : {"atomics = ordered;", "landing = ordered;", "path = 1;", "frees = ack;"})
        text += dice_.one_in(2) ? setting : "";
      for (const char* setting : {"reliable = true;", "notices = 1;", "rnr = fail;", "unplaced = 1;"})
        text += dice_.one_in(5) ? setting : "";
      text += has_region_ ? ""
                          : one_of({"", "", "", "placement = word;", "placement = any;",
                                    "placement = any; arrival = ordered;"});
      text += shares_completions_ ? "completions = c;" : "";
      text += has_pool_ ? "receives = pool; }\n" : "}\n";
    }
    const uint64_t posts = 1 + dice_.below(3);
    text += thread("a", posts, dice_.below(6 - posts));
    const bool answers = dice_.one_in(4);
    text += thread("b", answers ? 1 : 0, 1 + dice_.below(4));
    if (!dice_.one_in(3)) return text;
    const std::string host = one_of({"a", "b"});
    const uint64_t own_posts = dice_.below(2);
    return text + thread(host, own_posts, 1 + dice_.below(2));
  }

 private:
  std::string one_of(std::initializer_list<std::string> texts) {
    return texts.begin()[dice_.below(texts.size())];
  }
  uint64_t quarter_of_bits() {
    const uint64_t half = dice_.roll();
    return half & dice_.roll();
  }
  std::string pair() { return has_two_pairs_ && dice_.one_in(3) ? "p" : "q"; }
  std::string element(const char* array) {
    return fmt::format("{}[{}]", array, has_slots_ && dice_.one_in(3) ? "v % 2" : one_of({"0", "1"}));
  }
  std::string new_value() { return std::to_string(2 * ++values_ % 16); }

  std::string thread(const std::string& host, uint64_t posts, uint64_t others) {
    std::string text =
        fmt::format("process t{} on {} {{\n  var v: 0..15; var id: 0..15;\n", threads_++, host);
    while (posts + others > 0) {
      const bool is_post = dice_.below(3 * posts + others) < 3 * posts;
      --(is_post ? posts : others);
      text += "  " + (is_post ? post(host == "a" ? "b." : "a.") : statement(host)) + "\n";
    }
    // Nothing else may observe a result.
    return text + (posts_results_ && threads_ == 1 ? "  v = r[0] + r[1] & 15;\n}\n" : "}\n");
  }

  std::string post(const std::string& peer) {
    const std::string on = pair();
    const std::string remote = peer + element("w");
    const std::string local = element("r");
    const std::string value = new_value();
    const std::string key = has_region_ && peer == "b." && dice_.one_in(4) ? ", key = 1" : "";
    const std::string options =
        one_of({"", "", "", ", signaled = false", ", fence = true", ", id = " + value});
    const std::string call =
        favoured(dice_, verbs_,
                 {fmt::format("write({}, {}, {}, imm = 1{}", on, remote, value, key),
                  fmt::format("write({}, {}, {}{}", on, remote, value, key),
                  fmt::format("write({}, {}w[0], {{{}, 1}}", on, peer, value),
                  fmt::format("write({}, {}w[0], {{{}, 1}}, imm = 3", on, peer, value),
                  fmt::format("write_from({}, {}, {}", on, remote, local),
                  fmt::format("write_from({}, {}w[0], r[0], words = 2", on, peer),
                  fmt::format("send({}, {}", on, value), fmt::format("send({}, v", on),
                  fmt::format("read({}, {}, {}{}", on, remote, local, key),
                  fmt::format("read({}, {}, {}", on, remote, local),
                  fmt::format("read({}, {}w[0], r[0], words = 2", on, peer),
                  fmt::format("fetch_add({}, {}, 1, sink, strict = true{}", on, remote, key),
                  fmt::format("fetch_add({}, {}, {}, sink, strict = true", on, remote, value),
                  fmt::format("fetch_add({}, {}, 1, {}, strict = true", on, remote, local),
                  fmt::format("compare_swap({}, {}, 0, {}, {}, strict = true", on, remote, value, local),
                  fmt::format("flush({}", on), fmt::format("flush({}, {}", on, remote)});
    posts_results_ = posts_results_ || call.find(", r[") != std::string::npos;
    has_notices_ = has_notices_ || call.starts_with("send") || call.find("imm") != std::string::npos;
    return call + options + ");";
  }

  std::string statement(const std::string& host) {
    const std::string on = pair();
    const std::string own = element(host == "a" && !dice_.one_in(4) ? "r" : "w");
    const std::string polled = shares_completions_ ? "c" : on;
    if (has_region_ && host == "b" && threads_ == 2 && dice_.one_in(3)) return "revoke(keyed);";
    if (has_pool_ && host == "b" && dice_.one_in(3)) return "post_recv(pool);";
    if (has_errors_ && dice_.one_in(2)) {
      return one_of({"close(" + on + ");", "close(" + on + "); settle(" + on + ");", "settle(" + on + ");",
                     "v = failed(" + on + ");", "v = drained(" + on + ");"});
    }
    if (has_notices_ && dice_.one_in(host == "b" ? 2 : 8)) {
      return fmt::format(fmt::runtime(one_of({"v = recv({0});", "v = has_notice({0});",
                                              "if (has_notice({0})) {{ v = recv({0}); }}"})),
                         on);
    }
    if (host == "a" && !dice_.one_in(3)) {
      return fmt::format(
          fmt::runtime(one_of({"v = poll({0});", "v = poll({0});", "v = poll({0}, id); sink = id;",
                               "v = has_completion({0});", "if (has_completion({0})) {{ v = poll({0}); }}",
                               "v = has_room({1});"})),
          polled, on);
    }
    const std::string value = new_value();
    return fmt::format(
        fmt::runtime(
            favoured(dice_, statements_,
                     {"{0} = {1};", "{0} = {1};", "{0} = {1}; {0} = 1;", "v = {0};", "v = {0};",
                      "v = {0}; v = {0};", "mfence; v = {0};", "v = cpu_fetch_add({0}, 4);",
                      "v = cpu_compare_swap({0}, 0, {1});", "if (v != 0) {{ {0} = v; }}", "v = any(0, 1);"})),
        own, value);
  }

  walking::Dice& dice_;
  const uint64_t verbs_ = quarter_of_bits();
  const uint64_t statements_ = dice_.roll();
  const bool has_region_ = dice_.one_in(5);
  const bool has_pool_ = dice_.one_in(6);
  const bool has_two_pairs_ = dice_.one_in(3);
  const bool has_errors_ = dice_.one_in(2);
  const bool has_slots_ = dice_.one_in(4);
  const bool shares_completions_ = dice_.one_in(6);
  bool posts_results_ = false;
  bool has_notices_ = false;
  int threads_ = 0;
  int values_ = 0;
};

}  // namespace

Variant first_valid_variant(const std::function<Variant()>& draw) {
  for (;;) {
    Variant variant = draw();
    try {
      require_goal(build_program(variant));
      return variant;
    } catch (const InputError&) {
      continue;
    }
  }
}

std::string favoured(walking::Dice& dice, uint64_t mask, std::initializer_list<std::string> texts) {
  size_t index = dice.below(texts.size());
  for (int tries = 0; tries < 8 && (mask >> index & 1) == 0; ++tries) index = dice.below(texts.size());
  return texts.begin()[index];
}

Variant random_statements(uint64_t seed) {
  walking::Dice dice(seed);
  return first_valid_variant(
      [&] { return Variant{{{fmt::format("statements-{}.ring", seed), StatementWriter(dice).variant()}}}; });
}

Variant random_race(uint64_t seed) {
  walking::Dice dice(seed);
  return first_valid_variant(
      [&] { return Variant{{{fmt::format("race-{}.ring", seed), RaceWriter(dice).variant()}}}; });
}

Variant mutant_of_litmus_test(uint64_t seed) {
  std::mt19937_64 dice(seed);
  return first_valid_variant([&] { return mutated(litmus_test(dice()), dice); });
}

Variant mutant_of_ring(uint64_t seed) {
  constexpr std::array kRings = {"examples/credit-ring",    "examples/pull-credits",
                                 "examples/striped-flush",  "examples/fetch-add-tail",
                                 "examples/standby-replay", "examples/cursor-rewind",
                                 "examples/rendezvous",     "bench/failover-ring"};
  const Variant ring =
      load_variant(fmt::format("{}/{}.ring", RINGCHECK_SOURCE_DIR, kRings[seed % kRings.size()]),
                   {{"MESSAGES", "6"}, {"SLOTS", seed / kRings.size() % 2 == 0 ? "2" : "3"}});
  std::mt19937_64 dice(seed);
  return first_valid_variant([&] { return mutated(ring, dice); });
}

}  // namespace ringcheck::induction

#include "induction/fragment_variants.h"

#include <fmt/format.h>

#include <array>

#include "base/error.h"
#include "compiler/walk/dice.h"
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

Variant first_valid_variant(const auto& draw) {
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

}  // namespace

Variant random_statements(uint64_t seed) {
  walking::Dice dice(seed);
  return first_valid_variant(
      [&] { return Variant{{{fmt::format("statements-{}.ring", seed), StatementWriter(dice).variant()}}}; });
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

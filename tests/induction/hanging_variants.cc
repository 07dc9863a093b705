#include "induction/hanging_variants.h"

#include <fmt/format.h>

#include "induction/fragment_variants.h"

namespace ringcheck::induction {
namespace {

using walking::Dice;

class RingWriter {
 public:
  explicit RingWriter(Dice& dice) : dice_(dice) {}

  std::string variant() {
    const std::string faults = is_faulty_ ? any_of({"loss = 1;", "link_failures = 1;"}) : "";
    const std::string cpu = any_of({"", "", "cpu = sc;"});
    const std::string notices = any_of({"", "", " notices = 1;", " notices = 2;"});
    const std::string landing = any_of({"", "", " landing = ordered;"});
    // A fault may strike the data, the credits or both.
    const uint64_t spared = dice_.below(3);
    std::string text = fmt::format(
        "param MESSAGES = {};\nconst SLOTS = {};\nfabric {{ {} {} }}\n"
        "host tx {{ mem head: {type}; mem asleep: bool; mem beat: bool; mem sink: mod 1; }}\n"
        "host rx {{ mem slot[SLOTS]: 0..MESSAGES; mem tail: {type}; mem head: {type};\n"
        "  mem beat: bool; mem sink: mod 1; }}\n"
        "qp data: tx <-> rx {{ depth = 4; reliable = {};{}{} }}\n"
        "qp back: tx <-> rx {{ depth = 4; reliable = {}; path = 1;{} }}\n"
        "qp spare: tx <-> rx {{ depth = 4; reliable = true; }}\nstream messages: MESSAGES;\n",
        messages_, 2 + dice_.below(2) * dice_.below(2), faults, cpu, spared == 1, notices, landing,
        spared == 2, notices, fmt::arg("type", type()));
    text += producer();
    return text + consumer();
  }

 private:
  enum Signal : uint8_t { kWrite, kAdd, kSend, kPull };

  std::string any_of(std::initializer_list<std::string> texts) { return dice_.one_of(texts); }
  std::string or_slip(const std::string& right, std::initializer_list<std::string> slips) {
    return dice_.one_in(11) ? any_of(slips) : right;
  }
  std::string type() const { return wraps_ ? "mod 6" : "0..MESSAGES"; }
  std::string distance(const std::string& ahead, const std::string& behind) const {
    return fmt::format("({} - {}){}", ahead, behind, wraps_ ? " % 6" : "");
  }

  // `refresh` must run while it waits. It may be empty.
  std::string wait(const std::string& condition, const std::string& refresh) {
    if (!refresh.empty()) {
      return fmt::format(fmt::runtime(or_slip("while (!({0})) {{ {1} }}",
                                              {"if (!({0})) {{ {1} }} await ({0});",
                                               "if (!({0})) {{ {1} }} while (!({0})) {{ beat = !beat; }}"})),
                         condition, refresh);
    }
    return fmt::format(
        fmt::runtime(any_of(
            {"await ({0});", "await ({0});", "while (!({0})) {{ }}", "while (!({0})) {{ mfence; }}",
             "while (!({0})) {{ beat = !beat; mfence; }}", "while (!({0})) {{ flush(spare); poll(spare); }}",
             "loop {{ choose {{ when ({0}) {{ break; }} when (true) {{ idle = !idle; }} }} }}",
             "loop {{ choose {{ when ({0}) {{ break; }} when (idle) {{ idle = false; }} }} }}"})),
        condition);
  }

  // `request` has {0} for its queue pair.
  std::string posted(const std::string& request, const std::string& pair) {
    const std::string post = fmt::format(fmt::runtime(request), pair);
    if (!is_faulty_) return fmt::format("{} poll({});", post, pair);
    const std::string again = fmt::format(fmt::runtime(request), "spare");
    return fmt::format(
        "{} if (poll({}) != OK) {{ {} }}", post, pair,
        or_slip(again + " poll(spare);", {"", "return;", post + " poll(" + pair + ");",
                                          "loop { " + post + " if (poll(" + pair + ") == OK) { break; } }"}));
  }

  std::string signal(Signal how, const std::string& pair, const std::string& word, const std::string& value) {
    return posted(how == kWrite ? fmt::format("write({{0}}, {}, {});", word, value)
                  : how == kAdd ? fmt::format("fetch_add({{0}}, {}, 1, sink);", word)
                                : fmt::format("send({{0}}, {});", value),
                  pair);
  }

  // What brings a copy of the peer's cursor up to date.
  std::string refresh(Signal how, const std::string& pair, const std::string& copy) {
    if (how == kPull) return posted("read({0}, rx.head, head);", pair);
    if (how != kSend) return "";
    if (is_faulty_) {
      return fmt::format(
          "choose {{ when (has_notice({0})) {{ {1} = recv({0}); }} when (has_notice(spare)) {{ {1} = "
          "recv(spare); }} }}",
          pair, copy);
    }
    return fmt::format(
        fmt::runtime(any_of({"{1} = recv({0});", "if (has_notice({0})) {{ {1} = recv({0}); }}"})), pair,
        copy);
  }

  // Each side makes its own word visible, and then looks at the other's.
  std::string doze(const std::string& has_work) {
    const std::string shows = dice_.one_in(4) ? "" : "flush(spare); poll(spare);";
    return fmt::format("write(spare, tx.asleep, true); poll(spare); {} if ({}) {{ recv(spare); }}", shows,
                       dice_.one_in(4) ? "true" : "!(" + has_work + ")");
  }
  std::string wake() {
    return fmt::format("{} if (asleep) {{ asleep = false; send(spare, 0); poll(spare); }}",
                       dice_.one_in(4) ? "" : "flush(data); poll(data);");
  }

  std::string producer() {
    const std::string head = credit_ == kSend ? "known" : "head";
    const std::string sent = wraps_ ? "position" : "n";
    const std::string room =
        or_slip(distance(sent, head) + " < SLOTS",
                {distance(sent, head) + " < SLOTS - 1", distance(sent, head) + " < SLOTS - 2",
                 distance(sent, head) + " < SLOTS && " + head + " <= " + sent});
    std::string text = fmt::format(
        "process producer on tx {{\n  var position: {0}; var known: {0}; var idle: bool;\n"
        "  for (n in 0..{1}) {{\n    ",
        type(), or_slip("MESSAGES - 1", {"MESSAGES - 2"}));
    text += wait(room, refresh(credit_, "back", head));
    text += fmt::format("\n    write({}, rx.slot[{} % SLOTS], n + 1, signaled = {});",
                        is_faulty_ ? "spare" : "data", sent, is_faulty_);
    text += is_faulty_ ? " poll(spare); flush(spare); poll(spare);" : "";
    text += wraps_ ? " position += 1;\n" : "\n";
    const std::string due =
        or_slip(tail_ == kAdd ? "true" : any_of({"true", "n % 2 == 1 || n == MESSAGES - 1"}),
                {"n % 2 == 1", "n < MESSAGES - 1", "n % 3 == 2 || n == MESSAGES - 1", "n != 5"});
    const std::string tells = signal(tail_, "data", "rx.tail", wraps_ ? "position" : "n + 1");
    text += fmt::format("    if ({}) {{ {} {} }}\n  }}\n", due, tells, dozes_ ? wake() : "");
    // It may wait until all has been taken.
    if (dice_.one_in(3))
      text += "  " + wait(head + (wraps_ ? " == position" : " == MESSAGES"), refresh(credit_, "back", head));
    return text + "\n}\n";
  }

  std::string consumer() {
    const std::string tail = tail_ == kSend ? "known" : "tail";
    const bool ends = !wraps_ && dice_.one_in(3);
    std::string text = fmt::format(
        "{0} consumer on rx {{\n  var taken: {1}; var known: {1}; var idle: bool;\n  {2} {{\n    ",
        ends ? "process" : "service", type(),
        ends ? or_slip("while (taken < MESSAGES)", {"while (taken <= MESSAGES)", "while (taken < 6)"})
             : "loop");
    const std::string has_work =
        or_slip(tail + (wraps_ ? " != taken" : " > taken"),
                {tail + " > taken", distance(tail, "taken") + " == 1", distance(tail, "taken") + " > 1"});
    text += wait(has_work, dozes_ ? doze(has_work) : refresh(tail_, "data", tail));
    text += "\n    deliver(messages, slot[taken % SLOTS]);\n    taken += 1;\n";
    const std::string due =
        or_slip(credit_ == kAdd ? "true" : any_of({"true", "true", "taken == " + tail}),
                {"taken % 2 == 0", "taken % 3 == 0", "taken != 0", "taken < 5", "taken != " + tail});
    return text +
           fmt::format("    if ({}) {{ {} }}\n  }}\n}}\n", due,
                       credit_ == kPull ? "head = taken;" : signal(credit_, "back", "tx.head", "taken"));
  }

  Dice& dice_;
  const uint64_t messages_ = 6 + dice_.below(4);
  const bool wraps_ = dice_.one_in(3);
  const bool is_faulty_ = dice_.one_in(4);
  const Signal tail_ = dice_.one_of({kWrite, kWrite, kAdd, kSend});
  const Signal credit_ = dice_.one_of({kWrite, kAdd, kSend, kPull});
  const bool dozes_ = tail_ != kSend && dice_.one_in(4);
};

// No value can leave its type, and no queue can overflow.
class LoopWriter {
 public:
  explicit LoopWriter(Dice& dice) : dice_(dice) {}

  std::string variant() {
    const std::string faults = has_errors_ ? any_of({"", "loss = 1;", "link_failures = 1;"}) : "";
    std::string text = fmt::format("fabric {{ {} {} }}\n", faults, any_of({"", "cpu = sc;"}));
    for (const char* host : {"a", "b"}) {
      text += fmt::format(
          "host {} {{ mem flag: bool; mem level: 0..6; mem turn: mod 6; mem copy: 0..6; mem sink: mod 1; "
          "}}\n",
          host);
    }
    text += has_region_ ? "region keyed on b { level, turn }\n" : "";
    text += has_pool_ ? any_of({"receives pool on b: 1;\n", "receives pool on b: 2;\n"}) : "";
    const uint64_t threads = 1 + dice_.below(2) + dice_.below(2);
    for (uint64_t thread = 0; thread < threads; ++thread) {
      const std::string setting =
          any_of({"", "", " notices = 1;", " landing = ordered;", " frees = ack;", " path = 1;"});
      text += fmt::format("qp q{}: a <-> b {{ depth = 2;{}{}{} }}\n", thread, setting,
                          has_pool_ ? " receives = pool;" : "",
                          has_errors_ && dice_.one_in(4) ? " rnr = fail;" : "");
    }
    text += has_stream_ ? "stream messages: 6;\n" : "";
    for (uint64_t thread = 0; thread < threads; ++thread) {
      peer_ = thread == 0 || dice_.one_in(3) ? "b" : "a";
      pair_ = fmt::format("q{}", thread == 1 && peer_ == "a" ? 0 : thread);
      delivers_ = has_stream_ && thread == 0;
      const bool ends = !is_endless_ && (thread == 0 ? !has_stream_ : dice_.one_in(3));
      text += fmt::format(
          "{} t{} on {} {{\n  var n: 0..6; var c: mod 6; var v: 0..6; var f: bool; var d: 0..6;\n",
          ends ? "process" : "service", thread, peer_ == "a" ? "b" : "a");
      if (dice_.one_in(2)) text += "  " + statement() + "\n";
      text += loop(!ends && (thread == 0 || dice_.one_in(2)), thread == 0);
      text += dice_.one_in(2) ? "  " + statement() + "\n}\n" : "}\n";
    }
    return text;
  }

 private:
  std::string any_of(std::initializer_list<std::string> texts) { return dice_.one_of(texts); }

  std::string test_of_pair(const std::string& name) { return any_of({"", "!"}) + name + "(" + pair_ + ")"; }

  std::string condition() {
    if (polls_later_ && dice_.one_in(4)) return test_of_pair(any_of({"has_room", "has_completion"}));
    if (has_errors_ && dice_.one_in(4)) return test_of_pair(any_of({"failed", "drained"}));
    return favoured(dice_, tests_,
                    {"flag",      "!flag",     "f",         "!f",        "n < 6",
                     "n < 6",     "n < level", "level < 6", "level < 3", "level != n",
                     "level > 0", "c != 5",    "c != turn", "turn != 5", "copy < 6",
                     "copy == 0", "v < 6",     "v == 0",    "n > 0",     "!has_notice(" + pair_ + ")"});
  }

  std::string request() {
    std::string post =
        fmt::format(fmt::runtime(favoured(
                        dice_, verbs_,
                        {"write({0}, {1}.flag, true)", "write({0}, {1}.flag, f)", "write({0}, {1}.level, n)",
                         "write({0}, {1}.level, 6)", "write({0}, {1}.turn, c)", "read({0}, {1}.level, copy)",
                         "read({0}, {1}.level, copy)", "fetch_add({0}, {1}.turn, 1, sink)",
                         "compare_swap({0}, {1}.level, 0, 6, copy)", "flush({0})", "send({0}, n)"})),
                    pair_, peer_);
    if (has_pool_ && dice_.one_in(2)) post = "send(" + pair_ + ", n)";
    if (polls_later_) {
      post.insert(post.size() - 1, any_of({"", "", ", signaled = f", ", signaled = false"}));
      return fmt::format(fmt::runtime(any_of({"if (has_room({0})) {{ {1}; }}", "await (has_room({0})); {1};",
                                              "if (!has_room({0})) {{ poll({0}); }} {1};",
                                              "if (has_completion({0})) {{ f = poll({0}) != OK; }}"})),
                         pair_, post);
    }
    return post + "; " +
           fmt::format(fmt::runtime(has_errors_ ? any_of({"poll({});", "f = poll({}) != OK;",
                                                          "if (poll({}) == OK) {{ v = 6; }}"})
                                                : "poll({});"),
                       pair_);
  }

  std::string statement() {
    if (dice_.one_in(is_of_fabric_ ? 2 : 6)) return request();
    if (has_region_ && peer_ == "a" && dice_.one_in(4)) return "revoke(keyed);";
    if (has_pool_ && peer_ == "a" && dice_.one_in(2))
      return fmt::format("if (has_notice({0})) {{ v = recv({0}); post_recv(pool); }}", pair_);
    if (has_errors_ && dice_.one_in(8)) return any_of({"close(", "settle("}) + pair_ + ");";
    return favoured(dice_, steps_,
                    {"if (n < 6) { n += 1; }",
                     "if (n < 6) { n += 1; }",
                     "if (n > 0) { n -= 1; }",
                     "n = 0;",
                     "c += 1;",
                     "c += 2;",
                     "c = turn;",
                     "f = !f;",
                     "f = flag;",
                     "f = any(0, 1);",
                     "v = level;",
                     "n = copy;",
                     "flag = true;",
                     "flag = false;",
                     "flag = !flag; mfence;",
                     "level = n; mfence;",
                     "level = 6;",
                     "level = 0;",
                     "turn = c; mfence;",
                     "cpu_fetch_add(turn, 1);",
                     "v = cpu_compare_swap(level, 0, 6);",
                     "atomic { level = min(level + 1, 6); }",
                     fmt::format("if (has_notice({0})) {{ v = recv({0}); }}", pair_),
                     "v = recv(" + pair_ + ");"});
  }

  std::string work() const {
    return delivers_ ? "if (d < 6) { d += 1; deliver(messages, d); }" : is_endless_ ? "progress;" : "";
  }

  std::string part(bool is_inner) {
    const std::string test = condition();
    std::string first = dice_.one_in(3) ? work() + " " + statement() : statement();
    switch (dice_.below(is_inner ? 7 : 9)) {
      case 0:
        return fmt::format("if ({}) {{ {} }}", test, first);
      case 1:
        return fmt::format("if ({}) {{ {} }} else {{ {} }}", test, first, statement());
      case 2: {
        const std::string other = dice_.one_in(2) ? "true" : condition();
        return fmt::format("choose {{ when ({}) {{ {} }} when ({}) {{ {} }} }}", test, first, other,
                           statement());
      }
      case 3:
        return fmt::format("await ({} || {});", test, condition());
      case 7:
      case 8:
        return fmt::format("while ({}) {{ {} mfence; }}", test, part(true));
      default:
        return first;
    }
  }

  // Its fence is a step in each round, and keeps its store buffer short.
  std::string loop(bool is_endless, bool works) {
    std::string text = is_endless ? "  loop {\n" : fmt::format("  while ({}) {{\n", condition());
    for (uint64_t parts = 1 + dice_.below(3); parts > 0; --parts) text += "    " + part(false) + "\n";
    if (works && !work().empty())
      text += fmt::format("    if ({}) {{ {} }}\n", dice_.one_in(2) ? "true" : condition(), work());
    return text + "    mfence;\n  }\n";
  }

  uint64_t third_of_bits() {
    const uint64_t half = dice_.roll();
    const uint64_t other = dice_.roll();
    return half & (other | dice_.roll());
  }

  Dice& dice_;
  const uint64_t tests_ = third_of_bits();
  const uint64_t steps_ = third_of_bits();
  const uint64_t verbs_ = third_of_bits();
  const bool is_of_fabric_ = dice_.one_in(2);
  const bool has_errors_ = is_of_fabric_ && dice_.one_in(2);
  const bool has_region_ = has_errors_ && dice_.one_in(3);
  const bool has_pool_ = is_of_fabric_ && dice_.one_in(4);
  const bool polls_later_ = is_of_fabric_ && dice_.one_in(3);
  const bool is_endless_ = dice_.one_in(4);
  const bool has_stream_ = !is_endless_ && dice_.one_in(4);
  std::string peer_;
  std::string pair_;
  bool delivers_ = false;
};

}  // namespace

Variant ring_that_may_hang(uint64_t seed) {
  Dice dice(seed);
  return first_valid_variant(
      [&] { return Variant{{{fmt::format("ring-{}.ring", seed), RingWriter(dice).variant()}}}; });
}

Variant loops_that_may_hang(uint64_t seed) {
  Dice dice(seed);
  return first_valid_variant(
      [&] { return Variant{{{fmt::format("loops-{}.ring", seed), LoopWriter(dice).variant()}}}; });
}

}  // namespace ringcheck::induction

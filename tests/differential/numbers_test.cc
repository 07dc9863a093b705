// A search with sequence numbers drops runs, so it is held against a responder that has real numbers and
// shares nothing with it.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <set>

#include "language/frontend.h"
#include "reference/checker/checker.h"
#include "reference/merged/merged.h"

namespace ringcheck {
namespace {

using Memories = std::set<std::vector<int64_t>>;

// Notes the memory of each quiet state whose threads have ended.
class LastMemories final : public Semantics {
 public:
  explicit LastMemories(std::unique_ptr<Semantics> steps) : steps_(std::move(steps)) {}

  const Fabric& fabric() const override { return steps_->fabric(); }
  void start(Observer* observer, const TransitionVisitor& visit) const override {
    steps_->start(observer, visit);
  }
  void key(const State& state, std::string& bytes) const override { steps_->key(state, bytes); }
  bool quiet(const State& state) const override { return steps_->quiet(state); }
  void expand(const State& state, Observer* observer, const TransitionVisitor& visit) const override {
    if (observer != nullptr && quiet(state) && fabric().done(state)) memories_.insert(state.memory);
    steps_->expand(state, observer, visit);
  }

  Memories search(bool numbered) {
    EXPECT_EQ(check_reference(*this, {.numbered = numbered}).verdict, ReferenceResult::kSafe);
    return std::move(memories_);
  }

 private:
  std::unique_ptr<Semantics> steps_;
  mutable Memories memories_;
};

// The sender writes 1, 2 and so on, and then polls for the last write. The receiver looks at x[0] once.
struct Reconnects {
  struct Write {
    int word = 0;
    bool resets_first = false;
  };
  static constexpr int kWrites = 3;

  // The receiver resets from here on, which takes seconds a script. There are twice as many in all.
  static constexpr int kQuickScripts = 48;

  explicit Reconnects(int number)
      : any_arrival(number / 24 % 2 != 0), receiver_resets(number >= kQuickScripts) {
    for (int index = 0; index < kWrites; ++index) writes[index].word = number >> index & 1;
    const int resets = 1 + number / 8 % 3;
    writes[1].resets_first = resets != 2;
    writes[2].resets_first = resets != 1;
  }

  Variant variant() const {
    std::string posts;
    for (int index = 0; index < kWrites; ++index) {
      posts += fmt::format("{}write(q, b.x[{}], {}, signaled = {}); ",
                           writes[index].resets_first ? "reset(q); " : "", writes[index].word, index + 1,
                           index + 1 == kWrites);
    }
    const std::string text = fmt::format(
        "fabric {{ cpu = sc; placement = {}; }} host b {{ mem x[2]: 0..3; mem seen: 0..3; }} "
        "host a {{ mem ok: bool; }} qp q: a <-> b; process sender on a {{ {}ok = poll(q) == OK; }} "
        "process receiver on b {{ {}seen = x[0]; }} final b.x[0] + b.x[1] + b.seen + a.ok < 10 || a.ok;",
        any_arrival ? "any" : "message", posts, receiver_resets ? "reset(q); " : "");
    return {{{"reconnects.ring", text}}, {{"fabric.copies.q", "4"}}};
  }

  std::array<Write, kWrites> writes;
  bool any_arrival = false;
  bool receiver_resets = false;
};

// Whatever was sent can arrive at any time, and again. So can each acknowledgement.
struct Wire {
  std::array<int, 4> memory{};  // As in the variant.
  std::array<std::pair<int, int>, Reconnects::kWrites> numbers{};
  std::array<int, Reconnects::kWrites> unplaced{};
  int sent = 0;
  int expected = 0;
  int acknowledged = 0;
  uint32_t arrived = 0;  // A bit for each number.
  bool has_reset = false;
  bool has_looked = false;
  auto operator<=>(const Wire&) const = default;
};

constexpr int kFirstNumber = 3;

void send_next(const Reconnects& script, const Wire& wire, std::vector<Wire>& next) {
  const int own = wire.sent == 0 ? kFirstNumber : wire.numbers[wire.sent - 1].second;
  const bool is_free = script.writes[wire.sent].resets_first;
  for (int from = is_free ? 0 : own; from <= (is_free ? 2 * kFirstNumber : own); ++from) {
    for (const int packets : {1, 2}) {
      Wire& then = next.emplace_back(wire);
      then.numbers[then.sent++] = {from, from + packets};
    }
  }
}

Wire placed(const Reconnects& script, Wire wire, int index) {
  --wire.unplaced[index];
  wire.memory[script.writes[index].word] = index + 1;
  return wire;
}

void arrive(const Reconnects& script, Wire wire, int index, std::vector<Wire>& next) {
  const auto [from, to] = wire.numbers[index];
  if (script.any_arrival ? to <= wire.expected : from != wire.expected) return;
  if (++wire.unplaced[index] > 2) return;
  wire.arrived |= (1U << to) - (1U << from);
  while ((wire.arrived >> wire.expected & 1) != 0) ++wire.expected;
  wire.arrived = wire.arrived >> wire.expected << wire.expected;
  next.push_back(script.any_arrival ? wire : placed(script, wire, index));
}

Memories memories_on_the_wire(const Reconnects& script) {
  Memories memories;
  std::set<Wire> seen;
  for (std::vector<Wire> open = {{.expected = kFirstNumber}}; !open.empty();) {
    Wire wire = open.back();
    open.pop_back();
    wire.acknowledged = std::max(wire.acknowledged, wire.expected);
    if (!seen.insert(wire).second) continue;
    for (int index = 0; index < wire.sent; ++index) {
      arrive(script, wire, index, open);
      if (wire.unplaced[index] != 0) open.push_back(placed(script, wire, index));
    }
    if (wire.sent < Reconnects::kWrites) {
      send_next(script, wire, open);
    } else if (wire.has_looked) {
      if (wire.unplaced == Wire().unplaced) memories.emplace(wire.memory.begin(), wire.memory.end());
      if (wire.numbers.back().second <= wire.acknowledged) open.emplace_back(wire).memory[3] = 1;
    }
    if (script.receiver_resets && !std::exchange(wire.has_reset, true)) {
      wire.arrived = 0;
      for (wire.expected = 0; wire.expected <= 3 * kFirstNumber; ++wire.expected) open.push_back(wire);
    } else if (!std::exchange(wire.has_looked, true)) {
      open.emplace_back(wire).memory[2] = wire.memory[0];
    }
  }
  return memories;
}

TEST(SequenceNumbers, LeaveJustTheOutcomesThatAResponderAllows) {
  const Reductions all_values = Reductions().without(Reduction::kDeadValues);
  int narrowed = 0;
  for (int number = 0; number < Reconnects::kQuickScripts + 2; ++number) {
    const Reconnects script(number);
    const Program program = build_program(script.variant());
    Memories wanted = memories_on_the_wire(script);
    narrowed += LastMemories(merged_semantics(program, all_values)).search(false) != wanted ? 1 : 0;
    Memories found = LastMemories(merged_semantics(program, all_values)).search(true);
    std::erase_if(wanted, [&](const auto& memory) { return found.erase(memory) != 0; });
    EXPECT_EQ(wanted, Memories()) << "lost by " << program.variant.files[0].text;
    EXPECT_EQ(found, Memories()) << "false in " << program.variant.files[0].text;
  }
  EXPECT_GT(narrowed, 2);
}

}  // namespace
}  // namespace ringcheck

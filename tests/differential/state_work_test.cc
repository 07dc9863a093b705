// What the first states of a proof make where long queues can be cut.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "compiler/native_model.h"
#include "compiler/pull/puller.h"
#include "language/frontend.h"

namespace ringcheck {
namespace {

struct DearestState {
  size_t rests = 0;
  bool is_over_budget = false;
};

// Of so many, each of which is the first successor of the one before.
DearestState dearest_state(const std::string& text, int states = 1) {
  const compiler::NativeModel model(build_program({{{"a.ring", text}}, {}}), {careful(for_proof(kHasty))},
                                    {});
  compiler::Stepper stepper(model.table, model.state_words(), model.program.points.count);
  stepper.kernel = &model.kernel();
  compiler::Puller puller(model.pulls, stepper, false);
  std::vector<uint64_t> state(model.initial_state().begin(), model.initial_state().end());
  DearestState dearest;
  while (states-- > 0) {
    puller.expand(state.data());
    dearest.rests = std::max(dearest.rests, puller.rests().size());
    std::copy_n(puller.steps().state(0), states > 0 ? state.size() : 0, state.begin());
  }
  dearest.is_over_budget = stepper.coverage()[Points::kOverBudget] != 0;
  return dearest;
}

std::string repeated(const std::string& statement, int times) {
  std::string text;
  while (times-- > 0) text += statement;
  return text;
}

// Each side has 24 writes in flight, and then does as it is told.
std::string crossing_writes(const std::string& left, const std::string& right) {
  return "fabric { link_failures = 1; } host a { mem x: 0..2; mem y: bool; } host b { mem x: 0..2; mem y: "
         "bool; }"
         "qp q: a <-> b { depth = 32; unplaced = 32; } stream s: 1;"
         "service left on a { " +
         repeated("write(q, b.y, 1);", 23) + "write(q, b.x, 2);" + left + "} service right on b { " +
         repeated("write(q, a.y, 1);", 24) + right + "}";
}

std::string event_loop(const std::string& arm = "") {
  return "loop { choose { " + arm + " when (has_completion(q)) { if (poll(q) != OK) { break; } } } }";
}

TEST(StateWork, AGuardThatFailsLateMakesNoRestsAtItsTimeOuts) {
  const std::string left = event_loop("when (has_room(q) && x == 2) { break; }");
  const DearestState dearest = dearest_state(crossing_writes(left, event_loop() + "deliver(s, 1);"), 2);
  EXPECT_FALSE(dearest.is_over_budget);
  EXPECT_EQ(dearest.rests, 1U);
}

TEST(StateWork, AnAwaitedWriteMakesNoRestsAtItsReadersTimeOut) {
  const std::string right = "await (x == 2); assert(y); deliver(s, 1);";
  EXPECT_EQ(dearest_state(crossing_writes(event_loop(), right)).rests, 0U);
  EXPECT_GT(dearest_state(crossing_writes("", right)).rests, 0U);
}

TEST(StateWork, AThreadThatIsBoundToPollMakesNoRestsAtItsTimeOut) {
  const std::string left =
      "var open: 0..2 = 2; loop { assert(y || open > 0); open -= 1; if (poll(q) != OK) { break; } open += 1; "
      "}";
  EXPECT_LE(dearest_state(crossing_writes(left, event_loop() + "deliver(s, 1);")).rests, 1U);
}

TEST(StateWork, ReadsOfDeviceMemoryDoNotMultiplyTheRests) {
  std::string posts;
  for (int word = 0; word < 8; ++word)
    posts += fmt::format("write(q, b.x[{0}], 1); read(q, b.x[{0}], copy);", word);
  const std::string text =
      "fabric { } host a { mem copy: 0..1; } host b { mem x[8]: 0..1 device; } qp q: a <-> b { depth = 16; "
      "unplaced = "
      "16; }"
      "stream s: 1; service left on a { " +
      posts + " } service right on b { await (x[0] == 2 - x[1] + 2); deliver(s, 1); }";
  EXPECT_EQ(dearest_state(text, 2).rests, 1U);
}

TEST(StateWork, AnErrorBesideManyFlushesOrUnreadReadsKeepsItsBudget) {
  for (const std::string served : {"flush(q);", "read(q, b.x, copy);"}) {
    const std::string text =
        "fabric { link_failures = 1; } host a { mem copy: 0..1; } host b { mem x: 0..1; }"
        "qp q: a <-> b { depth = 32; unplaced = 32; } service left on a { " +
        repeated("write(q, b.x, 1);" + served, 16) + event_loop() +
        "} process right on b { close(q); assert(x < 2); }";
    EXPECT_FALSE(dearest_state(text).is_over_budget) << served;
  }
}

std::string adds_behind_a_load(const std::string& setting, const std::string& add, int times) {
  return "fabric { link_failures = 1; " + setting +
         " } host a { mem old: mod 128; } host b { mem tail: mod 128; mem y: bool; }"
         "qp q: a <-> b { depth = 128; unplaced = 128; } service left on a { " +
         repeated(add, times) + "} process right on b { assert(tail != 127 || y); }";
}

TEST(StateWork, ALoadBehindOrderedAtomicsKeepsItsBudget) {
  const std::string add = "write(q, b.y, 1); fetch_add(q, b.tail, 1, old);";
  EXPECT_FALSE(dearest_state(adds_behind_a_load("atomics = ordered;", add, 60)).is_over_budget);
}

TEST(StateWork, AStateThatPassesItsBudgetSaysSo) {
  const std::string adds = "write(q, b.y, 1); fetch_add(q, b.tail, 1, old); fetch_add(q, b.tail, 2, old);";
  EXPECT_TRUE(dearest_state(adds_behind_a_load("", adds, 20)).is_over_budget);
}

}  // namespace
}  // namespace ringcheck

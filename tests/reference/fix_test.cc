// From a bug to its fix: random runs, and an old trace on a new variant.
#include <gmock/gmock.h>

#include "reference/checker/reuse.h"
#include "reference/checker/search_on.h"
#include "reference/trace/narration.h"
#include "reference/trace/transplant.h"
#include "reference/variants.h"

namespace ringcheck {
namespace {

using testing::HasSubstr;

// The data goes on q, and the flag on `other`, with `between` between them.
Program data_then_flag(const std::string& between) {
  return two_hosts(
      "", "",
      "qp other: tx <-> rx;\nprocess p on tx {\nwrite(q, rx.x, 1, signaled = false);\n" + between + R"(
    write(other, rx.y, 1, signaled = false); }
    process r on rx { await (y == 1); assert(x == 1); })");
}

Transplant tried_on(const Program& broken, const Program& other) {
  return transplant(broken, shortest_trace(broken), other);
}

TEST(Transplant, SaysWhereAFixBlocksTheOldExecution) {
  const Transplant result = tried_on(data_then_flag(""), data_then_flag("flush(q); poll(q);"));
  EXPECT_EQ(result.result, Transplant::kBlocked);
  EXPECT_THAT(result.explanation, HasSubstr("where r loads rx.x = 0. Now r loads rx.x = 1, at t.ring:10."));
  EXPECT_EQ(result.where.line, 10);
}

TEST(Transplant, SeesThroughAFixThatOnlyAddsSteps) {
  const Program other = data_then_flag("flush(other); poll(other);");
  const Transplant result = tried_on(data_then_flag(""), other);
  ASSERT_EQ(result.result, Transplant::kViolates);
  EXPECT_EQ(replay(other, *result.trace).kind, ViolationKind::kAssertion);
}

TEST(Transplant, MatchesByNameNotByPosition) {
  const Program shuffled =
      program_of(R"(fabric { } host rx { mem y: 0..3; mem x: 0..3; } host tx { mem z: bool; }
    qp other: rx <-> tx; qp q: rx <-> tx;
    process r on rx { await (y == 1); assert(x == 1); }
    process p on tx { z = 1; write(q, rx.x, 1); write(other, rx.y, 1); })");
  const Program broken = data_then_flag("");
  const Transplant result = tried_on(broken, shuffled);
  EXPECT_EQ(result.result, Transplant::kViolates);
  EXPECT_EQ(result.event, shortest_trace(broken).steps().size());
}

TEST(Transplant, DoesNotWorkAheadToReachAnOldEvent) {
  const auto counting_from = [](const std::string& first) {
    return two_hosts("", "", "process p on tx {\nfor (i in " + first + R"(..2) {
      write(q, rx.x, i, signaled = false); } } invariant rx.x != 2;)");
  };
  const Transplant result = tried_on(counting_from("2"), counting_from("1"));
  EXPECT_EQ(result.result, Transplant::kBlocked);
  EXPECT_THAT(result.explanation, HasSubstr("Now p posts write(q, rx.x, 1)"));
}

TEST(Transplant, AFaultThatTheNewFabricLacksBlocks) {
  const std::string rest = "process p on tx { write(q, rx.x, 1); assert(poll(q) == OK); }";
  const Transplant result = tried_on(two_hosts("loss = 1;", "", rest), two_hosts("", "", rest));
  EXPECT_EQ(result.result, Transplant::kBlocked);
  EXPECT_THAT(result.explanation, HasSubstr("times out on q"));
}

TEST(Transplant, NoFieldBugSurvivesItsFix) {
  for (const auto& file : std::filesystem::directory_iterator(RINGCHECK_SOURCE_DIR "/tests/field-bugs")) {
    const Transplant result = tried_on(program_in(file.path()), program_in(file.path(), {{"FIXED", "1"}}));
    EXPECT_NE(result.result, Transplant::kViolates) << file;
  }
}

TEST(SearchOn, FindsTheBugThatAFixOnlyPutsOff) {
  const auto writing = [](const std::string& first) {
    return two_hosts("", "", "process p on tx {\nfor (i in " + first + R"(..2) {
      write(q, rx.x, i, signaled = false); } } invariant rx.x != 2;)");
  };
  const Program other = writing("1");
  for (const uint64_t max_states : {kSearchOnStates, uint64_t{1}}) {  // The second leaves it to random runs.
    Transplant result = tried_on(writing("2"), other);
    search_on(other, result, max_states);
    ASSERT_EQ(result.result, Transplant::kViolates);
    EXPECT_THAT(result.explanation, HasSubstr("But a search on from there finds a violation (invariant)"));
    EXPECT_EQ(replay(other, *result.trace).kind, ViolationKind::kInvariant);
  }
}

TEST(SearchOn, FindsTheHangThatAFixBrings) {
  const Program other = data_then_flag("recv(q);");
  for (const uint64_t max_states : {kSearchOnStates, uint64_t{1}}) {
    Transplant result = tried_on(data_then_flag(""), other);
    search_on(other, result, max_states);
    ASSERT_EQ(result.result, Transplant::kViolates);
    EXPECT_EQ(replay(other, *result.trace).kind, ViolationKind::kStuck);
  }
}

TEST(SearchOn, ClaimsNothingIfItFindsNothing) {
  const Program other = data_then_flag("flush(q); poll(q);");
  const Transplant before = tried_on(data_then_flag(""), other);
  for (const uint64_t max_states : {kSearchOnStates, uint64_t{0}}) {
    Transplant after = before;
    search_on(other, after, max_states);
    EXPECT_EQ(after.result, Transplant::kBlocked);
    EXPECT_EQ(after.explanation, before.explanation);
  }
}

TEST(Reuse, WitnessesReuseThatTheStateForgets) {
  const Program program = two_hosts("", "", R"(process p on tx {
      write(q, rx.y, 1); for (i in 1..2) { write(q, rx.x, 1); recv(q); } }
    process r on rx { for (i in 1..2) { await (x == 1); x = 0; send(q, 0); } })");
  EXPECT_THAT(reused_arrays(program, {0, 1, 2, 3, 4, 5}), testing::ElementsAre(3));
}

}  // namespace
}  // namespace ringcheck

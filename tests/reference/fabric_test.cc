// Clauses of docs/fabric.md that the litmus files leave open.
#include <gmock/gmock.h>

#include "reference/variants.h"

namespace ringcheck {
namespace {

using enum StepKind;

std::string verdict_of(const Program& program) {
  const ReferenceResult result = check_literally(program);
  return std::string(result.traces.empty() ? "safe" : name_of(result.traces[0].violation.kind));
}

bool reaches(const Program& program, uint32_t point) { return check_literally(program).coverage.at(point); }

State state_after(const Fabric& fabric, const std::vector<Step>& steps) {
  State state;
  fabric.start(state);
  for (const Step step : steps) {
    ensure(fabric.enabled(state, step), name_of(step.kind));
    fabric.apply(state, step);
  }
  return state;
}

TEST(Fabric, EncodingKeepsEveryField) {
  State state{.memory = {INT64_MIN, -1, 0, 63, 64, INT64_MAX},
              .threads = {{7, {1, -2}, {{3, 4}}, {{1, 2, 3, {}}}, 5, 6}},
              .loss = 1,
              .link_failures = 2,
              .nic_failures = 3,
              .failed_paths = {0, 1},
              .streams = {{2, {1, 0, 1}}}};
  state.memory.resize(1000, INT64_MIN);
  EndState& end = state.ends.emplace_back();
  end.error = true;
  end.completions = {{Status::kFlushed, 9, 2}};
  end.unsignaled = 3;
  end.requests = {{Verb::kRead, true, true, 1, 2, 3, 4, 5, 0, {{Datum::kHeld, 7}}, 8, 9, 10}, {}};
  end.in_flight = {{Verb::kSend, false, 1, 2, 3, -4}};
  end.placement = {{Pending::kNotice, false, 1, 2}};
  end.notices = {5};
  std::string bytes = "left over";
  encode(state, bytes);
  State decoded{.ends = std::vector<EndState>(3)};
  decode(bytes, decoded);
  EXPECT_TRUE(decoded == state);
}

TEST(Fabric, StepsWithWildNumbersAreNotEnabled) {
  const Program program = litmus("blind-retry-ring");
  const Fabric fabric(program, {.repaired_losses = true});
  const State state = state_after(fabric, {{kThread}, {kThread}, {kThread}, {kTransmit}});
  for (size_t index = 0; index < kSteps.kSize; ++index) {
    const auto kind = static_cast<StepKind>(index);
    for (const Step step : {Step{kind, kNone}, Step{kind, 0, kNone}, Step{kind, 0, 0, kNone}}) {
      EXPECT_FALSE(fabric.enabled(state, step)) << name_of(kind);
    }
  }
}

TEST(Fabric, ErrorCompletionsFollowEarlierOnesInOrder) {
  const Program program = two_hosts("loss = 1;", "", R"(process p on tx {
    write(q, rx.x, 1, id = 1); write(q, rx.x, 2, id = 2, signaled = false); send(q, 0, id = 3);
    send(q, 0, id = 4, signaled = false); })");
  const State state = state_after(Fabric(program), {{kThread},
                                                    {kThread},
                                                    {kThread},
                                                    {kTransmit},
                                                    {kAccept},
                                                    {kAcknowledge},
                                                    {kTransmit},
                                                    {kTimeOutByLoss},
                                                    {kCompleteInError},
                                                    {kThread},
                                                    {kCompleteInError},
                                                    {kCompleteInError}});
  EXPECT_THAT(state.ends[0].completions,
              testing::ElementsAre(Completion{Status::kOk, 1}, Completion{Status::kRetryExceeded, 2},
                                   Completion{Status::kFlushed, 3}, Completion{Status::kFlushed, 4}));
  EXPECT_EQ(state.ends[0].in_flight.size(), 1);
  EXPECT_FALSE(state.ends[1].error);
}

TEST(Fabric, AnAdapterDiesWithoutItsReliableEnds) {
  const Program program = two_hosts("nic_failures = 1;", "", R"(qp r: tx <-> rx { reliable = true; }
    process p on tx { write(q, rx.x, 1); write(r, rx.y, 1); })");
  const Fabric fabric(program);
  const State state = state_after(fabric, {{kThread},
                                           {kThread},
                                           {kTransmit, 0},
                                           {kTransmit, 2},
                                           {kAccept, 0},
                                           {kAccept, 2},
                                           {kKillAdapter, fabric.adapter_of(1)},
                                           {kStopAdapter, fabric.adapter_of(1)}});
  EXPECT_TRUE(state.ends[1].error && state.ends[1].placement.empty());
  EXPECT_TRUE(!state.ends[3].error && state.ends[3].placement.size() == 1);
  EXPECT_TRUE(fabric.enabled(state, {kAcknowledge, 0}));
  EXPECT_TRUE(fabric.enabled(state, {kTimeOut, 0}));
  EXPECT_FALSE(fabric.enabled(state, {kTimeOutOnFailedPath, 2}));
}

TEST(Fabric, SettleWaitsOnlyForWhatWasThere) {
  const Program program = two_hosts("", "", R"(process p on tx { write(q, rx.cell[0], {1, 2}); }
    process r on rx { settle(q); })");
  const Fabric fabric(program);
  State state = state_after(
      fabric, {{kThread}, {kTransmit}, {kTransmit}, {kAccept}, {kThread, 1}, {kAccept}, {kPlace, 1, 1}});
  EXPECT_FALSE(fabric.enabled(state, {kThread, 1}));
  state = state_after(fabric,
                      {{kThread}, {kTransmit}, {kTransmit}, {kAccept}, {kThread, 1}, {kAccept}, {kPlace, 1}});
  EXPECT_TRUE(fabric.enabled(state, {kThread, 1}));
}

TEST(Fabric, ThePlacementQueueCountsRequestsNotWords) {
  const std::string wide = "process p on tx { write(q, rx.cell[0], {1, 2}, imm = 1, signaled = false); ";
  const Program one = two_hosts("", "depth = 1; frees = ack;", wide + "}");
  const Program two = two_hosts("", "depth = 1; frees = ack;", wide + "write(q, rx.x, 1); }");
  EXPECT_FALSE(reaches(one, one.points.full(0, Points::kPlacementQueue)));
  EXPECT_TRUE(reaches(two, two.points.full(0, Points::kPlacementQueue)));
  EXPECT_TRUE(reaches(two, two.points.full(0, Points::kSendQueue)));
}

TEST(Fabric, AFullNoticeQueueHoldsBackWhatIsBehindIt) {
  for (const std::string notice : {"ordered", "early"}) {
    const Program program =
        two_hosts("", "depth = 1; frees = ack; notice = " + notice + ";", R"(invariant rx.x == 0;
      process p on tx { for (i in 1..2) { send(q, i, signaled = false); } write(q, rx.x, 1); poll(q); })");
    const Violation violation = shortest_trace(program).violation;
    EXPECT_EQ(violation.kind, ViolationKind::kStuck);
    EXPECT_THAT(violation.message,
                testing::HasSubstr("notice queue of q at rx is full (the bound depth = 1"));
  }
}

TEST(Fabric, ValuesAreFittedWhereTheyLand) {
  const std::string hosts = R"(fabric { } host tx { mem big: 0..9 = 9; mem small: 0..1; }
    host rx { mem small: 0..1; mem big: 0..9 = 9; mem ring: mod 4; } qp q: tx <-> rx; )";
  const auto steps_to_range = [&](const std::string& post) {
    const Trace trace = shortest_trace(program_of(hosts + "process p on tx { " + post + " }"));
    EXPECT_EQ(trace.violation.kind, ViolationKind::kRange);
    return trace.steps().back().kind;
  };
  EXPECT_EQ(steps_to_range("write(q, rx.small, 9);"), kThread);
  EXPECT_EQ(steps_to_range("write_from(q, rx.small, big);"), kPlace);
  EXPECT_EQ(steps_to_range("compare_swap(q, rx.small, 0, 9, big);"), kExecute);
  EXPECT_EQ(steps_to_range("read(q, rx.big, small);"), kAcknowledge);
  EXPECT_EQ(verdict_of(program_of(hosts + "process p on tx { compare_swap(q, rx.small, 7, 9, big); }")),
            "safe");
  const Program wraps =
      program_of(hosts + "process p on tx { write_from(q, rx.ring, big); } final rx.ring == 1;");
  EXPECT_EQ(verdict_of(wraps), "safe");
  EXPECT_TRUE(reaches(wraps, wraps.points.wrapped(0)));
}

TEST(Fabric, AStoreWaitsForRoom) {
  const std::string stores = "process p on tx { x = 1; y = 1; } invariant tx.y <= tx.x;";
  EXPECT_TRUE(reaches(two_hosts("stores = 1;", "", stores), Points::kStoresFull));
  EXPECT_FALSE(reaches(two_hosts("stores = 2;", "", stores), Points::kStoresFull));
  EXPECT_FALSE(reaches(two_hosts("stores = 1; cpu = sc;", "", stores), Points::kStoresFull));
}

TEST(Fabric, RepairedLossesReadSourcesAndSampleAgain) {
  const Program program =
      two_hosts("loss = 2;", "", "process p on tx { read(q, rx.x, y); write_from(q, rx.y, x); }");
  const Fabric fabric(program, {.repaired_losses = true});
  const std::vector<Step> sent = {{kThread}, {kThread}, {kTransmit}, {kAccept},
                                  {kSample}, {kFetch},  {kTransmit}};
  State state = state_after(fabric, sent);
  EXPECT_FALSE(Fabric(program).enabled(state, {kLosePacket}));
  for (const auto& [loss, repeat] :
       {std::pair(kLosePacket, kFetch), std::pair(kLoseAcknowledgement, kSample)}) {
    EXPECT_FALSE(fabric.enabled(state, {repeat}));
    ASSERT_TRUE(fabric.enabled(state, {loss}));
    fabric.apply(state, {loss});
    EXPECT_TRUE(fabric.enabled(state, {repeat}));
  }
  EXPECT_EQ(state.loss, 0);
}

}  // namespace
}  // namespace ringcheck

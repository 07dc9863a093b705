#include "reference/trace/narration.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "random/generator.h"
#include "reference/merged/merged.h"
#include "reference/trace/transplant.h"
#include "reference/variants.h"
#include "support/random_violation.h"

namespace ringcheck {
namespace {

using testing::HasSubstr;

Narration narration_of(const Program& program) { return narrate(program, shortest_trace(program)); }

std::string summary_of(const Narration& narration) {
  return fmt::format("{}", fmt::join(narration.summary, " "));
}

TEST(Narration, TheBlindRetryLosesAnAcknowledgementWithLiteralAndMergedSteps) {
  const Program program = litmus("blind-retry-ring");
  for (const auto& semantics : {literal_semantics(program), merged_semantics(program)}) {
    const Narration narration = narrate(program, check_reference(*semantics).traces.at(0));
    EXPECT_THAT(
        summary_of(narration),
        testing::ContainsRegex("fetch_add.link.0., rx.tail, 1. ran, but its acknowledgement was lost.*"
                               "The retry on link.1., #[0-9]+, ran it again"));
    EXPECT_EQ(narration.requests.at(1).fate, Fate::kAcknowledgementLost);
  }
}

TEST(Narration, WritesRecordsAndEnumsByName) {
  const Narration narration =
      narration_of(program_of(R"(enum Kind { DATA, ACK } struct P { kind: Kind; seq: -1..2; }
    fabric { } host tx { } host rx { mem last: P; } qp q: tx <-> rx;
    process p on tx { write(q, rx.last, P(seq = 2), imm = P(kind = ACK)); send(q, P(seq = 1)); }
    process r on rx { var got: P = recv(q); var kind: Kind = got.kind; await (last == got || kind == DATA); })"));
  std::string all = summary_of(narration);
  for (const Event& event : narration.events) {
    all += event.text + '\n';
    for (const Event::Update& update : event.updates) {
      all += narration.cells[update.cell].name + ": " + update.value + '\n';
    }
  }
  for (const char* words :
       {"write(q, rx.last, P(kind = DATA, seq = 2), imm = P(kind = ACK, seq = -1))",
        "places rx.last = P(kind = DATA, seq = 2)", "a notice of P(kind = ACK, seq = -1)",
        "receives on q: P(kind = ACK, seq = -1)", "notices: #1 notice P(kind = ACK, seq = -1)",
        "last: P(kind = DATA, seq = 2)", "kind: ACK", "got = P(kind = ACK, seq = -1)"}) {
    EXPECT_THAT(all, HasSubstr(words));
  }
}

TEST(Narration, NamesTheUsualCausesOfAHang) {
  const Program endless = build_program({{{"t.ring", R"(
      fabric { } host h { mem w: bool; } stream s: 1;
      process p on h { deliver(s, 1); await (w); })"}},
                                         {}});
  EXPECT_THAT(summary_of(narration_of(endless)), HasSubstr("p has not ended, as a `process` must"));
  EXPECT_THAT(summary_of(narration_of(litmus("stuck-on-unpolled-completions"))),
              HasSubstr("is full of completions that nothing has polled"));
  EXPECT_THAT(narration_of(litmus("stuck-deadlock")).summary,
              testing::ElementsAre("For left_side, `go == 1` is false, with left.go = 0.",
                                   "For right_side, `go == 1` is false, with right.go = 0.",
                                   testing::StartsWith("In the end")));
}

TEST(Narration, OpensWithTheHazard) {
  const std::map<std::string, std::string> expected = {
      {"late-write-after-failover", "failed, but landed late, and replaced rx.x = 2, which #2 wrote, with 1"},
      {"two-writes-two-queue-pairs", "saw rx.flag = 1 from #2, then loaded rx.data = 0 while sender's #1"},
      {"source-changed-after-post",
       "refilled before the adapter read it: sender changed tx.source from 0 to 1"},
      {"adapter-death-loses-completed-write",
       "was acknowledged, but rx adapter 0 died before it became visible"},
      {"atomic-races-with-store", "receiver wrote rx.x after sender's #1 fetch_add(q, rx.x, 1) had read it"},
      {"atomic-completion-is-not-visibility", "acknowledged, which does not make it visible"},
      {"early-notice", "a notice can come before the data"},
      {"forward-read-result", "before the result of"},
      {"write-passes-read", "had been accepted when #2 wrote rx.x = 1"},
      {"store-buffering", "still in a store buffer"},
      {"stuck-on-unpolled-completions", "room in the send queue of q (the bound depth = 2 blocks it)"},
      {"stuck-behind-heartbeat", "for `await (slot != 0)`; stream messages has delivered 0 of 1"},
      {"unsignaled-writes-fill-the-queue", "q at tx is full of unsignaled requests: with frees = poll"},
      {"receives-run-out", "q at a has no receive left: it has 1 of them"},
      {"shared-pool-runs-dry", "cannot reach p at rx, because pool has no receive left"},
      {"missing-receive-fails-the-send", "never ran (a notice on q found no receive, with rnr = fail)"},
      {"atomic-passes-atomic", "with atomics = any"},
      {"read-passes-atomic", "with atomics = any"},
      {"write-passes-atomic", "with atomics = any"},
      {"failed-writes-leave-a-hole", "arrived before sender's #1 write(q, rx.x, 1): with arrival = any"},
      {"fence-does-not-publish-result", "before the earlier results were in memory"},
  };
  for (const auto& [name, words] : expected) {
    EXPECT_THAT(summary_of(narration_of(litmus(name))), HasSubstr(words)) << name;
  }
}

TEST(Narration, DoesNotBlameAPendingWriteOfTheValueThatWasRead) {
  const Program program = program_in("bench/failover-ring.ring", {{"SETTLE", "0"}});
  const std::string summary =
      summary_of(narrate(program, check_reference(*merged_semantics(program)).traces.at(0)));
  EXPECT_THAT(summary, HasSubstr("landed"));
  EXPECT_THAT(summary, testing::Not(HasSubstr("not yet visible")));
}

TEST(Narration, DoesNotBlameALoadForAPropertyThatFailsToEvaluate) {
  const std::string thread = "process p on tx { x = y + 2; }";
  const Narration of_state =
      narration_of(two_hosts("cpu = sc;", "", thread + "invariant tx.cell[tx.x] == 0;"));
  EXPECT_EQ(of_state.violation.kind, ViolationKind::kRange);
  EXPECT_THAT(of_state.summary, testing::ElementsAre(HasSubstr("index 2 is outside")));
  const Narration of_step = narration_of(two_hosts("cpu = sc;", "", "process p on tx { cell[y + 2] = 1; }"));
  EXPECT_EQ(of_step.violation.kind, ViolationKind::kRange);
  EXPECT_THAT(summary_of(of_step), HasSubstr("p loaded tx.y = 0"));
}

TEST(Narration, GivesEachFailedRequestItsFate) {
  using enum StepKind;
  const Program program = two_hosts("loss = 1; cpu = sc;", "", R"(process p on tx {
    write(q, rx.cell[0], {1, 1}); await (failed(q)); x = 1; }
    process r on rx { cell[0] = 2; y = 1; } invariant tx.x == 0;)");
  const auto fate_after = [&](std::vector<Step> middle) {
    middle.insert(middle.begin(), {{kThread}, {kTransmit}, {kTransmit}});
    middle.insert(middle.end(), {{kThread}, {kThread}});
    return narrate(program, make_trace(program, middle, ViolationKind::kInvariant)).requests.at(0).fate;
  };
  EXPECT_EQ(fate_after({{kAccept}, {kAccept}, {kTimeOutByLoss}}), Fate::kAcknowledgementLost);
  EXPECT_EQ(fate_after({{kAccept}, {kTimeOutByLoss}, {kVanish}}), Fate::kRanInPart);
  EXPECT_EQ(fate_after({{kTimeOutByLoss}, {kVanish}}), Fate::kNeverRan);
  EXPECT_EQ(fate_after({{kTimeOutByLoss}}), Fate::kStillInFlight);
  EXPECT_EQ(fate_after({{kTimeOutByLoss}, {kThread, 1}, {kAccept}, {kPlace, 1}}), Fate::kArrivedLate);
}

TEST(Narration, AStuckTraceRunsOnToTheHang) {
  const Narration narration = narration_of(two_hosts("", "", R"(process p on tx {
    write(q, rx.x, 1);
    poll(q);
    poll(q); })"));
  EXPECT_EQ(narration.depth, 0);
  ASSERT_EQ(narration.events.size(), 6);
  EXPECT_THAT(narration.events, testing::Each(testing::Field(&Event::continuation, true)));
  EXPECT_EQ(narration.violation.message,
            "no progress is possible: p waits at t.ring:8 for a completion on q");
}

TEST(Narration, UpdatesBuildTheLastState) {
  const Narration narration = narration_of(litmus("blind-retry-ring"));
  std::map<std::string, std::string> shown;
  for (const Event& event : narration.events) {
    EXPECT_LT(event.lane, narration.lanes.size());
    EXPECT_NE(event.where.line, 0);
    for (const Event::Update& update : event.updates) {
      shown[narration.cells.at(update.cell).owner + ": " + narration.cells[update.cell].name] = update.value;
    }
  }
  EXPECT_EQ(shown["rx: tail"], "2");
  EXPECT_EQ(shown["producer: active"], "1");
  EXPECT_EQ(shown["link[0] at tx: send queue"], "#2 fetch_add");
  EXPECT_EQ(shown.at("link[0] at tx: completions"), "");
  EXPECT_EQ(shown["link[1] at tx: send queue"], "#4 write, #5 fetch_add");
  EXPECT_EQ(shown["fabric: loss"], "0 of 1 left");
}

// The narration's own queues must keep in step with the state's, whatever the run.
TEST(Narration, TellsRandomRunsOfRandomVariants) {
  int told = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    const Program program = program_of(random_draft(seed) + "\nfinal false;");
    if (const std::optional<Trace> trace = random_violation(program, seed, 500)) {
      const Narration narration = narrate(program, read_trace(write_trace(*trace)));
      for (const Event& event : narration.events) {
        if (event.queue_pair != kNone && event.request != kNone) {
          EXPECT_EQ(narration.requests.at(event.request - 1).end / 2, event.queue_pair) << seed;
        }
      }
      EXPECT_EQ(transplant(program, *trace, program).result, Transplant::kViolates) << seed;
      ++told;
    }
  }
  EXPECT_GT(told, 150);
}

TEST(Narration, ALongTraceHoldsOnlyWhatChanges) {
  const Program program =
      program_of(R"(fabric { } host tx { } host rx { mem slot[200]: 0..9; } qp q: tx <-> rx;
    process p on tx { for (i in 1..4000) { write(q, rx.slot[i % 200], i % 9); poll(q); } assert(false); })");
  std::vector<Step> steps;
  for (int message = 0; message < 4000; ++message) {
    steps.insert(steps.end(), {{StepKind::kThread},
                               {StepKind::kTransmit},
                               {StepKind::kAccept},
                               {StepKind::kPlace, 1},
                               {StepKind::kAcknowledge},
                               {StepKind::kThread}});
  }
  const Narration narration = narrate(program, make_trace(program, steps, ViolationKind::kAssertion));
  ASSERT_EQ(narration.events.size(), 24'000);
  EXPECT_THAT(narration.events,
              testing::Each(testing::Field(&Event::updates, testing::SizeIs(testing::Le(4)))));
}

}  // namespace
}  // namespace ringcheck

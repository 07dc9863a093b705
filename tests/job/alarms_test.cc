#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include <set>

#include "job/plan.h"
#include "job/threads.h"
#include "language/frontend.h"
#include "report/result.h"

namespace ringcheck {
namespace {

PlanOptions small_opening() {
  PlanOptions options;
  options.second_search = options.hunts = false;
  options.proofs.states_before = 20;
  return options;
}

JobPlan plan_of_file(const std::string& file, const std::map<std::string, std::string>& defines,
                     const PlanOptions& options = small_opening()) {
  const Variant variant = load_variant(RINGCHECK_SOURCE_DIR "/bench/wide-night/" + file, defines);
  return {std::make_shared<const Program>(build_program(variant)), options};
}

SearchOutcome outcome_on_threads(const JobPlan& plan, uint32_t threads = 1) {
  return search_on_threads(compile(*plan.due().program, plan.due().compile),
                           {.threads = threads, .limits = plan.due().limits});
}

NextSearch next_after(const JobPlan& plan, const SearchOutcome& outcome) {
  return std::get<NextSearch>(plan.next(outcome, Errands()));
}

JobPlan plan_after(const JobPlan& plan, const SearchOutcome& outcome) {
  return plan.after(next_after(plan, outcome));
}

JobPlan up_to_proof(JobPlan plan) {
  while (!plan.due().is_proof()) plan = plan_after(plan, outcome_on_threads(plan));
  return plan;
}

// It is long, so the pilot has flown.
const JobPlan& long_proof() {
  static const JobPlan plan = up_to_proof(plan_of_file("standby-replay.ring", {{"MESSAGES", "64"}}));
  return plan;
}

SearchOutcome alarm_at(const JobPlan& plan, const std::vector<std::string>& names) {
  SearchOutcome alarm{.cause = Cause::kStopPoint, .unordered = true};
  alarm.coverage.resize(plan.due().program->points.count);
  for (const DefaultBound& bound : default_bounds(*plan.due().written, *plan.due().program))
    alarm.coverage.at(bound.point) |= std::ranges::count(names, bound.name);
  return alarm;
}

JobPlan after_waits(const std::vector<std::vector<std::string>>& alarms) {
  JobPlan plan = long_proof();
  for (const auto& names : alarms) plan = plan_after(plan, alarm_at(plan, names));
  return plan;
}

TEST(Alarms, AWaitGetsMoreRoomAndAnotherProofInNoOrder) {
  const Search& first = long_proof().due();
  const JobPlan roomier = after_waits({{"stores"}});
  EXPECT_TRUE(roomier.due().limits.any_order);
  EXPECT_GE(roomier.due().program->stores, 2 * first.program->stores);
  EXPECT_EQ(roomier.due().compile.reductions, first.compile.reductions);
}

TEST(Alarms, WaitsEndAtTheSameRoomInAnyOrder) {
  const JobPlan one = after_waits({{"stores"}, {"unplaced.link[0]"}, {"stores"}});
  const JobPlan other = after_waits({{"unplaced.link[1]", "stores"}, {"stores"}});
  EXPECT_EQ(one.due().raised, other.due().raised);
  EXPECT_GT(one.due().raised.at("unplaced.link[1]"), long_proof().due().program->queue_pairs[0].unplaced);
}

TEST(Alarms, AllOthersCountAlikeHoweverManyWaitsCameFirst) {
  const NextSearch in_order = next_after(long_proof(), alarm_at(long_proof(), {}));
  EXPECT_FALSE(long_proof().after(in_order).due().limits.any_order);
  for (const JobPlan& plan : {long_proof(), after_waits({{"stores"}, {"unplaced.credits"}})}) {
    for (SearchOutcome alarm : std::vector<SearchOutcome>{
             {.verdict = Verdict::kViolation, .states = 7, .violation = FoundViolation()},
             {.cause = Cause::kStopPoint, .states = 900'000},
             {.verdict = Verdict::kSafe, .states = plan.due().limits.max_states + 1},
             {.cause = Cause::kMaybeStuck}}) {
      alarm.unordered = true;
      EXPECT_EQ(next_after(plan, alarm).note, in_order.note);
    }
  }
  const JobPlan at_top = after_waits({{"stores"}, {"stores"}, {"stores"}, {"stores"}});
  EXPECT_EQ(next_after(at_top, alarm_at(at_top, {"stores"})).note, in_order.note);
}

TEST(Alarms, AnOutcomeWithAWaitIsNeverSafe) {
  SearchOutcome waited = alarm_at(long_proof(), {"stores"});
  waited.verdict = Verdict::kSafe;
  waited.cause = Cause::kNone;
  EXPECT_TRUE(plan_after(long_proof(), waited).due().is_proof());
}

TEST(Alarms, AQueueThatIsTooNarrowGetsTwiceTheWidth) {
  const JobPlan narrow =
      up_to_proof(plan_of_file("credit-ring.ring", {{"MESSAGES", "64"}, {"fabric.depth", "256"}}));
  SearchOutcome alarm = alarm_at(narrow, {});
  alarm.coverage.at(Points::kTooNarrow) = 1;
  const JobPlan wide = plan_after(narrow, alarm);
  EXPECT_TRUE(wide.due().limits.any_order);
  EXPECT_GT(narrow.due().compile.reductions.widths.of(0), 0);
  EXPECT_EQ(wide.due().compile.reductions.widths.of(0), 2 * narrow.due().compile.reductions.widths.of(0));
}

// Only one run in a million fills its store buffer, so the pilot does not.
TEST(Alarms, ALateWaitCostsNoSearchInOrder) {
  const auto program = std::make_shared<const Program>(build_program({{{"t.ring", R"(fabric { }
    host a { mem x[20]: bool; }
    process writer on a {
      var luck: 0..20;
      for (i in 1..20) { var coin: 0..1 = any(0, 1); luck += coin; mfence; }
      if (luck == 20) { for (i in 0..19) { x[i] = true; } }
    }
    service reader on a { await (x[19]); assert(x[0]); })"}}}));
  std::set<std::string> results;
  for (const uint32_t threads : {1, 3}) {
    JobPlan plan = up_to_proof({program, small_opening()});
    for (int proofs = 1;; ++proofs) {
      EXPECT_TRUE(plan.due().limits.any_order);
      const JobPlan::Step step = plan.next(outcome_on_threads(plan, threads), Errands());
      if (const auto* verdict = std::get_if<JobVerdict>(&step)) {
        EXPECT_TRUE(verdict->is(Verdict::kSafe));
        EXPECT_GT(proofs, 2);
        results.insert(result_json(*verdict, 0).at("digest").dump());
        break;
      }
      plan = plan.after(std::get<NextSearch>(step));
    }
  }
  EXPECT_EQ(results.size(), 1);
}

TEST(Alarms, TheFirstWaitForAReceiveHasThePilotSizeThem) {
  const auto program = std::make_shared<const Program>(build_program({{{"t.ring", R"(fabric { }
    host a { } host b { } qp q: a <-> b; stream all: 64;
    process sender on a { for (n in 1..64) { send(q, 0); poll(q); } }
    process receiver on b { for (n in 1..64) { recv(q); deliver(all, n); } })"}}}));
  PlanOptions options = small_opening();
  options.proofs.states_before = 1;
  const JobPlan proof = up_to_proof({program, options});
  ASSERT_FALSE(proof.due().raised.contains("notices.q"));
  EXPECT_GE(plan_after(proof, alarm_at(proof, {"notices.q"})).due().raised.at("notices.q"), 64);
}

TEST(Alarms, ATrueOneHasATraceBeforeLevelsBegin) {
  for (const auto& [file, bug] : {std::pair("credit-ring.ring", "EARLY_CREDIT"),
                                  {"standby-replay.ring", "VALID_FLAG"},
                                  {"fetch-add-tail.ring", "NO_SETTLE"}}) {
    PlanOptions options = small_opening();
    options.proofs.states_before_trace = 0;
    JobPlan plan = up_to_proof(plan_of_file(file, {{"BUG", bug}}, options));
    std::optional<JobVerdict> early;
    while (plan.due().is_proof()) {
      const NextSearch next = next_after(plan, outcome_on_threads(plan));
      early = next.early;
      plan = plan.after(next);
    }
    ASSERT_TRUE(early) << bug;
    EXPECT_FALSE(early->trace.empty());
    EXPECT_EQ(early->violations.at(0).doubt, Violated::kNotSearchedFor);
    EXPECT_LE(plan.due().limits.max_states, options.unpriced_states);
  }
}

}  // namespace
}  // namespace ringcheck

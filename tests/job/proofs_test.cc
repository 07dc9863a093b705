#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "hunt/hunt.h"
#include "job/filling_runs.h"
#include "job/plan.h"
#include "job/threads.h"
#include "language/frontend.h"
#include "report/result.h"

namespace ringcheck {
namespace {

using testing::ElementsAre;

constexpr uint64_t kOpening = 20;

JobPlan plan_of_ring(const std::map<std::string, std::string>& defines, PlanOptions options = {}) {
  options.second_search = false;
  options.proofs.states_before = kOpening;
  options.hunts = false;
  const Variant variant = load_variant(RINGCHECK_SOURCE_DIR "/bench/wide-night/credit-ring.ring", defines);
  return {std::make_shared<const Program>(build_program(variant)), options};
}

JobPlan plan_of_one_round(std::map<std::string, std::string> defines = {}, const PlanOptions& options = {}) {
  defines.insert({{"fabric.unplaced", "5"}, {"fabric.stores", "2"}});
  return plan_of_ring(defines, options);
}

SearchOutcome outcome_of_due(const JobPlan& plan) {
  return search_on_threads(compile(*plan.due().program, plan.due().compile), {.limits = plan.due().limits});
}

struct Tries {
  std::vector<std::string> kinds;
  nlohmann::json result;
};

Tries tries_of(JobPlan plan) {
  for (Tries tries;;) {
    tries.kinds.emplace_back(plan.due().is_proof()                      ? "proof"
                             : plan.due().limits.max_states == kOpening ? "opening"
                                                                        : "levels");
    const JobPlan::Step step = plan.next(outcome_of_due(plan), Errands());
    if (const auto* verdict = std::get_if<JobVerdict>(&step)) {
      tries.result = result_json(*verdict, 0);
      return tries;
    }
    plan = plan.after(std::get<NextSearch>(step));
  }
}

JobPlan at_first_proof(JobPlan plan) {
  while (!plan.due().is_proof())
    plan = plan.after(std::get<NextSearch>(plan.next(outcome_of_due(plan), Errands())));
  return plan;
}

TEST(Proofs, ALargeSafeJobEndsWithItsProof) {
  const Tries tries = tries_of(plan_of_one_round());
  EXPECT_THAT(tries.kinds, ElementsAre("opening", "proof"));
  EXPECT_EQ(tries.result.at("verdict"), "safe");
}

// Its reader cannot tell most values apart, but a marked word keeps them all.
JobPlan plan_of_free_values(const std::string& reader, PlanOptions options = {}) {
  options.second_search = false;
  options.proofs.states_before = kOpening;
  options.hunts = false;
  std::string text = R"(
      fabric { unplaced = 8; } host tx { } host rx { mem x: 0..3; } qp link: tx <-> rx;
      process writer on tx {
        for (i in 1..7) { var v: 0..3 = any(0, 3); write(link, rx.x, v); poll(link); }
        var sum: 0..9; for (i in 1..3) { var v: 0..3 = any(0, 3); sum += v; }
      }
      service reader on rx )";
  text += reader;
  return {std::make_shared<const Program>(build_program({{{"a.ring", text}}, {}})), options};
}

TEST(Proofs, MarksKeepNoValuesThatMultiplyTheStates) {
  for (const auto& [reader, has_race] : {std::pair("{ await (x == 3); await (x != 3); }", true),
                                         std::pair("{ var n: 0..4 = 4; if (x == n) { n = 0; } }", false)}) {
    const JobPlan plan = plan_of_free_values(reader);
    EXPECT_EQ(at_first_proof(plan).due().compile.reductions.is_off(Reduction::kMarks), !has_race);
    const Tries tries = tries_of(plan);
    EXPECT_THAT(tries.kinds, ElementsAre("opening", "proof"));
    EXPECT_LE(tries.result.at("states"),
              tries_of(plan_of_free_values(reader, {.exhaustive = true})).result.at("states"));
  }
}

// Its first proof has too little room for credits, and so meets a race.
TEST(Proofs, MarksAreWeighedAgainOnceABoundIsRaised) {
  const Variant ring = load_variant(RINGCHECK_SOURCE_DIR "/examples/striped-flush.ring",
                                    {{"SLOTS", "24"}, {"WINDOW", "24"}, {"MESSAGES", "49"}});
  const JobPlan plan(std::make_shared<const Program>(build_program(ring)),
                     {.second_search = false, .hunts = false});
  EXPECT_LT(tries_of(plan).result.at("states"), 100'000);
}

TEST(Pilot, ItFindsTheRoomThatARingNeeds) {
  const JobPlan plan = plan_of_ring({{"SLOTS", "40"}, {"WINDOW", "4"}, {"WORDS", "1"}, {"MESSAGES", "100"}});
  const Piloted piloted = fly_pilot(*plan.due().written, {});
  const auto is_enough_for = [](uint32_t held) {
    return testing::AllOf(testing::Gt(held), testing::Lt(2 * held));
  };
  EXPECT_THAT(piloted.needed.at("unplaced.credits"), is_enough_for(40));
  EXPECT_THAT(piloted.needed.at("unplaced.link[0]"), is_enough_for(80));
  EXPECT_FALSE(piloted.met_violation);
}

TEST(Pilot, ItFollowsAQueueForAsLongAsThatGrows) {
  const Program ring = build_program(load_variant(RINGCHECK_SOURCE_DIR "/bench/failover-ring.ring",
                                                  {{"SLOTS", "180"}, {"MESSAGES", "200"}, {"DEPTH", "8"}}));
  const Bounds needed = fly_pilot(ring, {}).needed;
  EXPECT_GT(needed.at("unplaced.credit"), 180);
  EXPECT_GT(needed.at("unplaced.link[0]"), 360);
}

TEST(Pilot, ALongQueueIsNotTakenForAnEndlessOne) {
  const Program burst = build_program({{{"t.ring", R"(fabric { } host a { } host b { mem x[1500]: bool; }
    qp q: a <-> b { placement = any; }
    process writer on a { for (i in 0..1499) { write(q, b.x[i], true); poll(q); } }
    process reader on b { await (x[0]); })"}}});
  EXPECT_FALSE(is_endless(burst, "unplaced.q"));
}

TEST(Pilot, ItRaisesNothingBesideAnEndlessBound) {
  const Program heartbeat = build_program({{{"t.ring", R"(fabric { } host a { } host b { mem x: bool; }
    qp q: a <-> b;
    service beat on a { loop { write(q, b.x, true); poll(q); } }
    process watch on b { await (x); })"}}});
  EXPECT_THAT(fly_pilot(heartbeat, {}).needed, testing::IsEmpty());
}

// With fewer, a variant would get the code that is meant for a small stated buffer.
TEST(Pilot, ItGivesAStoreBufferAtLeastEightPlaces) {
  const Program three_stores = build_program({{{"t.ring", R"(fabric { } host a { mem x[3]: bool; }
    process writer on a { for (i in 0..2) { x[i] = true; } }
    process reader on a { await (x[2]); assert(x[0] && x[1]); })"}}});
  EXPECT_EQ(fly_pilot(three_stores, {}).needed.at("stores"), 8);
}

TEST(Pilot, ItsRoomHidesNoViolationThatTheDefaultsShow) {
  const Variant ring{{{"t.ring", R"(param BUG = 0; const SLOTS = 24; const MESSAGES = 60; fabric { }
    host tx { mem head: 0..MESSAGES; } host rx { mem slot[SLOTS]: 0..MESSAGES; mem count: 0..1; }
    qp link: tx <-> rx; stream all: MESSAGES;
    process producer on tx {
      for (n in 0..MESSAGES - 1) {
        await (n - head < SLOTS);
        if (BUG != 0 || n != 55) { write(link, rx.slot[n % SLOTS], n + 1); poll(link); }
      }
      fetch_add(link, rx.count, BUG, tx.head);
    }
    service consumer on rx {
      for (n in 0..MESSAGES - 1) {
        await (slot[n % SLOTS] > n); deliver(all, slot[n % SLOTS]); write(link, tx.head, n + 1); poll(link);
      }
    }
    final rx.count == 0;)"}}};
  for (const auto& [bug, kind] : {std::pair("0", "stuck"), {"1", "final"}, {"2", "range"}}) {
    const auto program = std::make_shared<const Program>(build_program({ring.files, {{"BUG", bug}}}));
    EXPECT_EQ(name_of(search_on_threads(compile(*program), {}).violation.value().kind), kind);
    const nlohmann::json result = tries_of({program, {.proofs = {.states_before = kOpening}}}).result;
    EXPECT_EQ(result.at("raised").at("unplaced.link"), fly_pilot(*program, {}).needed.at("unplaced.link"));
    EXPECT_EQ(result.at("violation").at("kind"), kind);
  }
}

TEST(Proofs, AJobThatIsTooLargeWithLateReceivesStillSearchesWithoutThem) {
  const auto program = std::make_shared<const Program>(build_program({{{"t.ring", R"(
    fabric { unplaced = 3; stores = 2; depth = 4; notices = 4; } host tx { } host rx { mem idle: bool; }
    receives pool on rx: 2; qp link: tx <-> rx { transport = ud; receives = pool; }
    process sender on tx { for (i in 1..12) { send(link, 0); poll(link); } }
    service receiver on rx { for (i in 1..12) { recv(link); post_recv(pool); } assert(idle); })"}}}));
  const uint64_t enough = search_on_threads(compile(*program), {}).states;
  const Tries tries =
      tries_of({program, {.limits = {.max_states = enough}, .proofs = {.states_before = enough / 4}}});
  EXPECT_EQ(tries.result.at("verdict"), "violation");
}

TEST(Proofs, OneWithLateReceivesIsEnoughUnlessTheirThreadStores) {
  const auto proofs_with = [](const std::string& statement) {
    Variant variant = load_variant(RINGCHECK_SOURCE_DIR "/bench/coupled-night/srd-reorder.ring",
                                   {{"MESSAGES", "8"}, {"RECEIVES", "1"}, {"FAULTS", "0"}});
    std::string& text = variant.files[0].text;
    text.insert(text.find('{', text.find("service receiver")) + 1, statement);
    text.insert(text.find('{', text.find("host rx")) + 1, "mem note: bool;");
    const Tries tries =
        tries_of({std::make_shared<const Program>(build_program(variant)),
                  {.second_search = false, .proofs = {.states_before = kOpening}, .hunts = false}});
    EXPECT_EQ(tries.result.at("verdict"), "safe");
    EXPECT_TRUE(tries.result.at("raised").contains("late_receives.lane[0]"));
    return std::ranges::count(tries.kinds, "proof");
  };
  EXPECT_EQ(proofs_with(""), 1);
  EXPECT_EQ(proofs_with("note = true;"), 2);
}

TEST(Proofs, SoDoesOneForAnyLength) {
  const Tries tries = tries_of(plan_of_one_round({{"MESSAGES", "any"}}));
  EXPECT_EQ(tries.kinds.back(), "proof");
  EXPECT_EQ(tries.result.at("verdict"), "safe");
}

TEST(Proofs, AWideOpeningEndsEarly) {
  const auto states_of_opening = [](uint64_t widest_level) {
    const Variant variant = load_variant(RINGCHECK_SOURCE_DIR "/bench/wide-night/credit-ring.ring",
                                         {{"fabric.unplaced", "5"}, {"fabric.stores", "2"}});
    const JobPlan plan(std::make_shared<const Program>(build_program(variant)),
                       {.second_search = false, .proofs = {.widest_level = widest_level}, .hunts = false});
    const Tries tries = tries_of(plan);
    EXPECT_EQ(tries.result.at("verdict"), "safe");
    EXPECT_EQ(tries.kinds.back() == "proof", widest_level == 2);
    return outcome_of_due(plan).states;
  };
  EXPECT_LT(states_of_opening(2), states_of_opening(UINT64_MAX) / 2);
}

// The sender is sure to go on at each `await`, where the queue may be full.
TEST(Proofs, OneNamesEachBoundThatHidesAViolationOfARest) {
  const Variant late_first{{{"t.ring", R"(fabric { cpu = sc; } host tx { mem go: bool; }
    host rx { mem x: 0..1; mem pad: bool; }
    qp link: tx <-> rx; qp side: tx <-> rx;
    process sender on tx {
      write(link, rx.x, 1); poll(link);
      for (i in 1..2) { write(link, rx.pad, true); poll(link); await (!go); }
      write(side, rx.x, 0); poll(side); flush(side); poll(side);
    }
    service other on tx { go = false; }
    final rx.x != 1;)"}}};
  for (const char* places : {"1", "2", "3"}) {
    const Program program = build_program({late_first.files, {{"fabric.unplaced", places}}});
    const SearchOutcome proof = search_on_threads(compile(program, {for_proof(kHasty)}), {});
    EXPECT_EQ(proof.violation.has_value(), places == std::string("3"));
    EXPECT_TRUE(proof.violation || proof.coverage.at(program.points.full(0, Points::kPlacementQueue)) != 0);
  }
}

TEST(Proofs, LevelsExplainAnAlarm) {
  const Tries tries = tries_of(plan_of_one_round({{"BUG", "EARLY_CREDIT"}}));
  const Tries plain = tries_of(plan_of_one_round({{"BUG", "EARLY_CREDIT"}}, {.exhaustive = true}));
  EXPECT_THAT(tries.kinds, testing::Contains("proof"));
  EXPECT_THAT(plain.kinds, testing::Each("levels"));
  EXPECT_EQ(tries.result.at("verdict"), "violation");
  EXPECT_EQ(tries.result, plain.result);
}

TEST(Proofs, OnlyAnAlarmThatMayBeFalseGetsASecondProof) {
  const JobPlan plan = at_first_proof(plan_of_one_round());
  const auto proves_again = [&](ViolationKind kind) {
    const SearchOutcome alarm{.verdict = Verdict::kViolation, .violation = FoundViolation{.kind = kind}};
    return plan.after(std::get<NextSearch>(plan.next(alarm, Errands()))).due().is_proof();
  };
  EXPECT_TRUE(proves_again(ViolationKind::kAssertion));
  EXPECT_FALSE(proves_again(ViolationKind::kStuck));
}

// The searches that get as far as a violation, once random runs have met one beside the first.
int full_searches(const std::string& file, const std::map<std::string, std::string>& defines,
                  uint64_t opening) {
  const Program program = build_program(load_variant(RINGCHECK_SOURCE_DIR "/bench/" + file, defines));
  JobPlan plan(std::make_shared<const Program>(program), {.proofs = {.states_before = opening}});
  SearchOutcome outcome = outcome_of_due(plan);
  EXPECT_FALSE(outcome.violation);
  outcome.violation = search_on_threads(compile(program, plan.due().compile), {}).violation;
  outcome.violation.value().minimal = false;
  for (int count = 0;; count += outcome.violation ? 1 : 0) {
    const JobPlan::Step step = plan.next(outcome, Errands());
    if (const auto* verdict = std::get_if<JobVerdict>(&step)) {
      EXPECT_EQ(verdict->violations.at(0).doubt, Violated::kNoDoubt);
      return count;
    }
    plan = plan.after(std::get<NextSearch>(step));
    outcome = outcome_of_due(plan);
  }
}

TEST(KeptViolation, LateReceivesNeedNoSecondFullSearch) {
  EXPECT_EQ(full_searches("wide-night/cursor-rewind.ring", {{"BUG", "OLD_LINK_OPEN"}, {"WINDOW", "1"}}, 2),
            1);
  EXPECT_EQ(full_searches("coupled-night/srd-reorder.ring", {{"BUG", "2"}}, 2000), 1);
}

// Random runs meet its violation at once, and levels after some thousands of states.
JobVerdict verdict_with_runs(const PlanOptions& options, uint64_t tick_us = 1'000'000) {
  const auto program = std::make_shared<const Program>(build_program({{{"t.ring", R"(fabric { cpu = sc; }
    host h { mem x[3]: 0..40; }
    process p[i in 3] on h { for (n in 1..40) { x[i] = n; } } invariant h.x[0] + h.x[1] + h.x[2] < 110;)"}}}));
  struct : MemberClock {
    uint64_t now_us() override { return now += tick; }
    uint64_t now = 0;
    uint64_t tick = 0;
  } clock;
  clock.tick = tick_us;
  for (JobPlan plan(program, options);;) {
    const auto model = compile(*plan.due().program, plan.due().compile);
    Hunt hunt(model, plan.due().limits, clock);
    const auto between_slices = [&](uint64_t states) {
      hunt.work(states);
      return hunt.ends_search(states);
    };
    SearchOutcome outcome =
        search_on_threads(model, {.limits = plan.due().limits, .between_slices = between_slices});
    while (!hunt.finish(outcome)) {
    }
    JobPlan::Step step = plan.next(outcome, Errands());
    if (auto* verdict = std::get_if<JobVerdict>(&step)) return std::move(*verdict);
    plan = plan.after(std::get<NextSearch>(step));
  }
}

TEST(KeptViolation, TheSearchForAShorterOneHasALimitUnlessTheShortestIsAskedFor) {
  for (const uint64_t opening : {uint64_t{3'000}, UINT64_MAX}) {
    PlanOptions options{.proofs = {.states_before = opening}, .states_to_shorten = 10'000};
    const JobVerdict cut = verdict_with_runs(options);
    EXPECT_EQ(cut.violations.at(0).doubt, Violated::kNotSearchedFor);
    EXPECT_THAT(cut.outcome.reason, testing::HasSubstr("`--trace shortest`"));
    EXPECT_LT(cut.outcome.states, 20'000);
    options.shortest_trace = true;
    const JobVerdict whole = verdict_with_runs(options);
    EXPECT_EQ(whole.violations.at(0).doubt, Violated::kNoDoubt);
    EXPECT_GT(whole.outcome.states, 60'000);
  }
}

TEST(KeptViolation, ThatLimitIsLowerWhereStatesAreDear) {
  const auto states_for = [](uint64_t work) {
    const JobVerdict cut = verdict_with_runs(
        {.proofs = {.states_before = UINT64_MAX}, .work_to_shorten = work, .unpriced_states = 3'000});
    return std::pair(cut.outcome.states, cut.violations.at(0).doubt);
  };
  EXPECT_THAT(states_for(1), testing::Pair(testing::Lt(4'000), Violated::kNotSearchedFor));
  EXPECT_THAT(states_for(3'000'000), testing::Pair(testing::AllOf(testing::Gt(6'000), testing::Lt(60'000)),
                                                   Violated::kNotSearchedFor));
  EXPECT_EQ(states_for(PlanOptions().work_to_shorten).second, Violated::kNoDoubt);
}

// With a clock that stands still, the runs begin only once levels have found the shortest.
TEST(KeptViolation, TimingDoesNotChooseItsTrace) {
  const PlanOptions options{.proofs = {.states_before = UINT64_MAX}, .states_to_shorten = 10'000};
  const JobVerdict prompt = verdict_with_runs(options);
  const JobVerdict late = verdict_with_runs(options, 0);
  EXPECT_EQ(late.trace, prompt.trace);
  EXPECT_EQ(result_json(late, 0), result_json(prompt, 0));
}

TEST(Proofs, OnlyLevelsKnowAStatedDepth) {
  EXPECT_THAT(tries_of(plan_of_one_round({}, {.limits = {.max_depth = 1000}})).kinds, ElementsAre("levels"));
}

TEST(Proofs, OneThatPassesTheLimitOfStatesEndsTheJob) {
  const JobPlan plan = plan_of_one_round({{"MESSAGES", "50"}}, {.limits = {.max_states = 10 * kOpening}});
  const Tries tries = tries_of(plan);
  EXPECT_THAT(tries.kinds, ElementsAre("opening", "proof"));
  EXPECT_EQ(tries.result.at("cause"), "max_states");
  EXPECT_EQ(tries.result.at("depth"), outcome_of_due(plan).depth);
  EXPECT_GT(tries.result.at("states"), 10 * kOpening);
}

TEST(Proofs, OneThatWasTooLargeIsTheMethodAfterALastResort) {
  const Tries tries =
      tries_of(plan_of_ring({{"SLOTS", "8"}, {"MESSAGES", "5000"}}, {.limits = {.max_states = 3'000}}));
  EXPECT_EQ(tries.kinds.back(), "levels");
  EXPECT_EQ(tries.result.at("cause"), "max_states");
  EXPECT_EQ(tries.result.at("method"), "proof");
}

TEST(Proofs, ALongOneThatMayPassItsLimitIsMadeInOrderAndOnce) {
  const JobPlan plan = plan_of_one_round({{"MESSAGES", "64"}}, {.limits = {.max_states = 10 * kOpening}});
  EXPECT_FALSE(at_first_proof(plan).due().limits.any_order);
  EXPECT_THAT(tries_of(plan).kinds, ElementsAre("opening", "proof"));
}

TEST(Proofs, ADepthThatIsOnlyStatedDoesNotShortenTheOpening) {
  const Variant variant =
      load_variant(RINGCHECK_SOURCE_DIR "/bench/wide-night/credit-ring.ring", {{"fabric.depth", "1024"}});
  const JobPlan plan(std::make_shared<const Program>(build_program(variant)), {.hunts = false});
  EXPECT_EQ(plan.due().limits.max_states, kStatesBeforeProof);
}

TEST(Pilot, ItFindsTheReceivesThatASenderCanUseUp) {
  const Program burst = build_program({{{"t.ring", R"(fabric { } host a { } host b { } qp q: a <-> b;
    process sender on a { for (n in 1..30) { send(q, 0); poll(q); } }
    process receiver on b { for (n in 1..30) { recv(q); } })"}}});
  EXPECT_FALSE(fly_pilot(burst, {}).needed.contains("notices.q"));
  EXPECT_GE(fly_pilot(burst, {{"notices.q", 8}}).needed.at("notices.q"), 30);
}

TEST(Proofs, OneInNoOrderIsMadeAgainInOrderAndGoesOnInNoOrderAfterAWait) {
  const JobPlan plan = at_first_proof(plan_of_ring({{"MESSAGES", "64"}}));
  const auto after = [](const JobPlan& before, const SearchOutcome& outcome) {
    return before.after(std::get<NextSearch>(before.next(outcome, Errands())));
  };
  const JobPlan ordered = after(plan, {.cause = Cause::kStopPoint, .unordered = true});
  EXPECT_TRUE(plan.due().limits.any_order);
  EXPECT_FALSE(ordered.due().limits.any_order);
  EXPECT_EQ(ordered.due().compile.reductions.switched_off, plan.due().compile.reductions.switched_off);
  std::vector<uint8_t> waited(plan.due().program->points.count);
  waited.at(Points::kStoresFull) = 1;
  const JobPlan roomier = after(ordered, {.cause = Cause::kStopPoint, .coverage = waited});
  EXPECT_TRUE(roomier.due().limits.any_order);
  EXPECT_GT(roomier.due().program->stores, plan.due().program->stores);
}

TEST(Proofs, AJobWhoseLevelsDoNotReachTheAlarmNamesIt) {
  const JobPlan proof = at_first_proof(plan_of_one_round());
  const SearchOutcome alarm{.verdict = Verdict::kViolation,
                            .violation = FoundViolation{.kind = ViolationKind::kStuck}};
  const JobPlan levels = proof.after(std::get<NextSearch>(proof.next(alarm, Errands())));
  for (const Cause cause : {Cause::kStateLimit, Cause::kMaxTime, Cause::kStopped}) {
    const auto verdict = std::get<JobVerdict>(levels.next(SearchOutcome{.cause = cause}, Errands()));
    EXPECT_TRUE(verdict.is(Verdict::kIncomplete));
    EXPECT_THAT(verdict.outcome.reason, testing::HasSubstr("a proof had met a violation (stuck)"));
  }
}

TEST(Proofs, WhatRandomRunsMeetBesideOneIsKept) {
  const JobPlan proof =
      at_first_proof(plan_of_one_round({{"BUG", "EARLY_CREDIT"}}, {.limits = {.max_states = 10'000'000}}));
  struct : MemberClock {
    uint64_t now_us() override { return 0; }
  } clock;
  SearchOutcome outcome{.cause = Cause::kStopPoint, .states = 5'000};
  for (Hunt hunt(compile(*proof.due().program, proof.due().compile), proof.due().limits, clock);
       !hunt.finish(outcome);) {
  }
  JobPlan in_order = proof;
  for (outcome.unordered = true; outcome.unordered; outcome.unordered = in_order.due().limits.any_order) {
    const auto first = std::get<NextSearch>(in_order.next(outcome, Errands()));
    EXPECT_TRUE(first.early.has_value());
    in_order = in_order.after(first);
  }
  const auto next = std::get<NextSearch>(in_order.next(outcome, Errands()));
  EXPECT_FALSE(next.early.value().trace.empty());
  const SearchOutcome cut{.cause = Cause::kStateLimit, .states = 10'000'001};
  const JobPlan priced = proof.after(std::get<NextSearch>(proof.after(next).next(cut, Errands())));
  const auto at_limit = std::get<JobVerdict>(priced.next(cut, Errands()));
  EXPECT_EQ(at_limit.trace, next.early.value().trace);
  EXPECT_EQ(tries_of(proof.after(next)).result.at("violation").at("minimal"), true);
}

TEST(Proofs, OneThatIsStoppedClaimsOnlyTheDepthOfTheOpening) {
  const JobPlan opening = plan_of_one_round();
  const JobVerdict stopped =
      at_first_proof(opening).stopped({.reason = "stopped", .states = 999, .depth = 99});
  EXPECT_EQ(stopped.outcome.depth, outcome_of_due(opening).depth);
  EXPECT_EQ(stopped.outcome.states, 999);
}

TEST(Proofs, OneThatIsStoppedAtItsStartGivesTheChanceOfACollisionInTheOpening) {
  const JobPlan opening = plan_of_one_round();
  const nlohmann::json stopped = result_json(at_first_proof(opening).stopped({.reason = "stopped"}), 0);
  EXPECT_EQ(stopped.at("states"), outcome_of_due(opening).states);
  EXPECT_GT(stopped.at("collision_probability"), 0);
  EXPECT_EQ(stopped.at("fingerprint_bits"), 96);
}

}  // namespace
}  // namespace ringcheck

#include "induction/prove.h"

#include <gmock/gmock.h>

#include "base/interruption.h"
#include "induction/logic/effort.h"
#include "induction/mapping/run_mapping.h"
#include "language/frontend.h"
#include "language/length/length.h"
#include "support/expectations.h"

namespace ringcheck::induction {
namespace {

using testing::HasSubstr;

std::string in_source(const std::string& file) { return std::string(RINGCHECK_SOURCE_DIR) + "/" + file; }

Attempt prove_text(const std::string& text, Defines defines = {}) {
  return prove(build_program({{{"test.ring", text}}, std::move(defines)}), {.heeds_random_runs = false});
}

struct Ring {
  std::string name;
  std::string file;
  Defines sizes;
};

void PrintTo(const Ring& ring, std::ostream* out) { *out << ring.name; }

const std::vector<Ring> kRings = {
    {"PullCredits", "examples/pull-credits.ring", {{"DEPTH", "256"}}},
    {"FailoverRing", "bench/failover-ring.ring", {{"DEPTH", "256"}}},
#ifndef RINGCHECK_SANITIZED
    {"CreditRing", "examples/credit-ring.ring", {{"WINDOW", "128"}}},
    {"StripedFlush", "examples/striped-flush.ring", {{"WINDOW", "128"}}},
    {"FetchAddTail", "examples/fetch-add-tail.ring", {{"WINDOW", "128"}}},
    {"StandbyReplay", "examples/standby-replay.ring", {{"WINDOW", "128"}}},
    {"CursorRewind", "examples/cursor-rewind.ring", {{"WINDOW", "128"}}},
#endif
};

class RealRing : public testing::TestWithParam<Ring> {};

TEST_P(RealRing, IsProvedAtItsProductionSizeForEveryLength) {
  Defines defines = GetParam().sizes;
  defines.insert({{"SLOTS", "128"}, {"MESSAGES", "any"}});
  EXPECT_EQ(prove(build_program(load_variant(in_source(GetParam().file), defines))).why, "");
}

TEST_P(RealRing, NoPlantedBugIsProved) {
  std::vector<Defines> bugs;
  if (GetParam().file.starts_with("bench")) {
    bugs.push_back({{"SETTLE", "0"}});
  } else {
    for (const Expectation& expected : read_expectations(in_source(GetParam().file))) {
      if (!expected.safe && !expected.defines.contains("ADAPTER_FAILURES")) bugs.push_back(expected.defines);
    }
  }
  ASSERT_FALSE(bugs.empty());
  for (Defines& defines : bugs) {
    // Each ring is proved at these sizes if it has no bug.
    defines.insert({"SLOTS", defines.contains("BATCH") ? "2" : "6"});
    if (GetParam().sizes.contains("WINDOW")) defines.insert({"WINDOW", "8"});
    defines["MESSAGES"] = "any";
    const Program program = build_program(load_variant(in_source(GetParam().file), defines));
    // With a fault, the solver alone takes seconds for each.
    EXPECT_THAT(prove(program, {.heeds_random_runs = program.loss + program.link_failures > 0}).obstacle,
                testing::AnyOf(Obstacle::kRun, Obstacle::kAlarm))
        << testing::PrintToString(defines);
  }
}

INSTANTIATE_TEST_SUITE_P(Induction, RealRing, testing::ValuesIn(kRings), testing::PrintToStringParamName());

TEST(Induction, FollowsAPhaseBitThatIsPlacedBehindItsEntry) {
  const auto why_not = [](Defines defines) {
    defines.insert({{"SLOTS", "16"}, {"MESSAGES", "any"}});
    return prove(build_program(load_variant(in_source("bench/outsider/05-phase-bit.ring"), defines))).why;
  };
  EXPECT_EQ(why_not({}), "");
  EXPECT_THAT(why_not({{"fabric.placement", "message"}}), HasSubstr("a wrong message"));
}

#ifndef RINGCHECK_SANITIZED
// Without a cap, it took 2 GB before it gave up.
TEST(Induction, GivesUpBeforeItOutgrowsAWorker) {
  const Variant variant = load_variant(in_source("bench/coupled-night/duplex-credits.ring"),
                                       {{"SLOTS", "3"}, {"REPLIES", "8"}, {"MESSAGES", "any"}});
  EXPECT_THAT(prove(build_program(variant)).why, HasSubstr("too many facts"));
}
#endif

constexpr const char* kCounter = R"(
param N = 3; param STOP = 0; param FACTOR = 1; param TOP = 0;
fabric { }
host a { mem seen: 0..N + TOP; }
stream messages: N;
process count on a {
  for (i in 1..N) {
    await (i != STOP);
    seen = i;
    deliver(messages, i);
  }
})";

TEST(Induction, FindsNoProofBesideAHangThatNoRandomRunReaches) {
  EXPECT_EQ(prove_text(kCounter, {{"N", "any"}}).why, "");
  EXPECT_THAT(prove_text(kCounter, {{"N", "any"}, {"STOP", "2000"}}).why, HasSubstr("a deadlock"));
  EXPECT_EQ(prove_text(kCounter, {{"N", "999999"}, {"STOP", "1000000"}}).why, "");
  EXPECT_THAT(prove_text(kCounter, {{"N", "1000000"}, {"STOP", "1000000"}}).why, HasSubstr("a deadlock"));
}

TEST(Induction, KeepsTheLengthInEachType) {
  EXPECT_THAT(prove_text(kCounter, {{"N", "any"}, {"TOP", "-1"}}).why,
              HasSubstr("out of range at test.ring:9"));
}

TEST(Induction, TakesTheLengthToPassAnyWord) {
  const std::string text = R"(
param N = 2;
fabric { }
host a { mem w: 0..0xFFFFFFFF; mem n: 0..N; }
process add on a { for (i in 1..N) { cpu_fetch_add(w, 1); } })";
  EXPECT_THAT(prove_text(text, {{"N", "any"}}).why, HasSubstr("out of range at test.ring:5"));
}

TEST(Induction, DoesNotTakeArithmeticToBeUnbounded) {
  const std::string text = R"(
param BITS = 1;
fabric { }
host a { mem x: 1..100 = 9; }
process shift on a { var y: 1..100 = x; assert(y << BITS > 0); })";
  EXPECT_EQ(prove_text(text, {{"BITS", "50"}}).why, "");
  EXPECT_THAT(prove_text(text, {{"BITS", "60"}}).why, HasSubstr("64 bits"));
}

// The first word shows, the store replaces it, and the second word follows.
TEST(Induction, DoesNotLetALongWriteUndoAStoreAmidItsWords) {
  const std::string text = R"(
fabric { cpu = sc; }
host tx { }
host rx { mem cell[2]: 0..2; mem early: bool; }
qp q: tx <-> rx;
process sender on tx { write(q, rx.cell[0], {1, 1}); }
process owner on rx { await (cell[0] == 1); cell[0] = 2; early = cell[1] == 0; }
final !(rx.early && rx.cell[0] == 2);)";
  EXPECT_THAT(prove_text(text).why, HasSubstr("another write amid the words of the request at test.ring:6"));
}

TEST(Induction, FindsNoProofBesideALoopThatNeverEnds) {
  const std::string text = R"(
param STEP = 1;
fabric { }
host a { mem x: bool; }
host b { mem y: bool; }
qp q: a <-> b;
process spin on a { var n: 0..100; while (n < 100) { write(q, b.y, 1); poll(q); n += STEP; } })";
  EXPECT_EQ(prove_text(text).why, "");
  EXPECT_THAT(prove_text(text, {{"STEP", "0"}}).why, HasSubstr("a hang in the loop"));
}

TEST(Induction, FindsNoProofBesideALoopOfAwaitsWithNoStep) {
  const std::string text = R"(
fabric { }
host a { mem x: 0..9; }
process once on a { x = 1; }
service idle on a { var n: 0..9 = x; loop { await (n < 5); } })";
  EXPECT_THAT(prove_text(text).why, HasSubstr("a loop with no step"));
}

TEST(Induction, TakesALoopWithNoStepForAnAlarmOnlyWhereItIsReached) {
  const std::string text = R"(
param LAST = 2;
fabric { }
host a { mem x: 0..3; }
process find on a { var dead: 0..3 = x; var to: mod 2; while (dead >> to & 1) { to += 1; } }
process fail on a { x = LAST; })";
  EXPECT_EQ(prove_text(text).why, "");
  EXPECT_THAT(prove_text(text, {{"LAST", "3"}}).why, HasSubstr("a loop with no step"));
}

TEST(Induction, KnowsTheBitsOfAConstant) {
  const std::string text = R"(
param N = 0;
fabric { }
host a { mem x: bool; }
process bits on a {
  var n: -70..70 = any(-70, 70);
  assert(n != N || ((n & 22) == (N & 22) && (n & ~5) == (N & ~5) && (n | 9) == (N | 9) && (n ^ -7) == (N ^ -7)));
  assert((n & 22) != 22 || N != 0);
})";
  for (const char* number : {"-70", "-1", "13", "54"}) EXPECT_EQ(prove_text(text, {{"N", number}}).why, "");
  EXPECT_THAT(prove_text(text).why, HasSubstr("a failed assertion at test.ring:8"));
}

// The write may have failed with nobody knowing, but then no later read succeeds.
TEST(Induction, LetsNoRequestSucceedBehindAHiddenError) {
  const std::string text = R"(
param VALUE = 1;
fabric { loss = 1; }
host a { mem seen: bool; }
host b { mem asked: bool; mem answer: bool; }
qp q: a <-> b { depth = 8; }
process ask on a {
  write(q, b.asked, VALUE, signaled = false);
  loop { read(q, b.answer, seen); if (poll(q) != OK || seen) { break; } }
}
service tell on b { await (asked); answer = 1; })";
  EXPECT_EQ(prove_text(text).why, "");
  EXPECT_THAT(prove_text(text, {{"VALUE", "0"}}).why, HasSubstr("a hang in the loop"));
}

TEST(Induction, ProvesAnUnorderedStreamOnlyIfItKeepsItsOrder) {
  const std::string text = R"(
param FIRST = 1;
fabric { }
host a { }
stream messages: 2 unordered;
process two on a { deliver(messages, FIRST); deliver(messages, 2); })";
  EXPECT_EQ(prove_text(text).why, "");
  EXPECT_THAT(prove_text(text, {{"FIRST", "2"}}).why, HasSubstr("a wrong message"));
}

TEST(Induction, KeepsALongArrayOfAThreadAsARing) {
  const std::string text = R"(
param N = 2; param WINDOW = 100;
fabric { }
host a { }
stream messages: N;
process both on a {
  var kept[100]: 0..N;
  var made: 0..N;
  var taken: 0..N;
  while (taken < N) {
    choose {
      when (made < N && made - taken < WINDOW) { kept[made % 100] = made + 1; made += 1; }
      when (taken < made) { deliver(messages, kept[taken % 100]); taken += 1; }
    }
  }
})";
  EXPECT_EQ(prove_text(text, {{"N", "any"}}).why, "");
  EXPECT_THAT(prove_text(text, {{"N", "any"}, {"WINDOW", "101"}}).why, HasSubstr("a wrong message"));
}

TEST(Induction, RefusesALongArrayThatIsFilledAgain) {
  const std::string text = R"(
fabric { }
host a { mem x: bool; }
process twice on a { for (i in 0..1) { var seen[9]: bool; x = 1; assert(i == 0 || seen[3]); seen[3 + i] = true; x = seen[3]; } })";
  EXPECT_THAT(prove_text(text).why, HasSubstr("declared after its thread's start"));
}

TEST(Induction, RefusesACallThatOnlyALateReceiveHides) {
  const std::string file = in_source("tests/litmus/late-receive-hides-a-poll.ring");
  EXPECT_THAT(prove(build_program(load_variant(file, {})), {.heeds_random_runs = false}).why,
              HasSubstr("a call that another thread sees only behind stores"));
}

TEST(Induction, RefusesWhatStraysAndOrphansCanChange) {
  const auto why_not = [](const std::string& steps) {
    return prove_text(
               "fabric { loss = 1; } host a { mem got: 0..1; } host b { mem x: 0..1; mem y: 0..1; } "
               "region r on b { x } qp q: a <-> b; process owner on b { revoke(r); } "
               "process p on a { " +
               steps + " }")
        .why;
  };
  EXPECT_THAT(why_not("write(q, b.y, 1); close(q); got = drained(q);"), HasSubstr("`drained`"));
  EXPECT_THAT(why_not("read(q, b.x, got); fetch_add(q, b.y, 1, got);"), HasSubstr("an atomic beside reads"));
  EXPECT_EQ(why_not("write(q, b.y, 1); close(q); await (drained(q));"), "");
}

// One move has 256^4 sequences of choices.
TEST(Induction, GivesUpARunWhoseMappingHasTooManyChoices) {
  const Program program = build_program({{{"test.ring", R"(fabric { } host a { mem sum: 0..1020; }
    process p on a { var total: 0..1020; var pick: 0..255;
      pick = any(0, 255); total += pick; pick = any(0, 255); total += pick;
      pick = any(0, 255); total += pick; pick = any(0, 255); sum = total + pick; })"}},
                                         {}});
  Effort effort(UINT64_MAX);
  const TermPool pool(effort);
  const Fabric fabric(program);
  EXPECT_EQ(map_run(translate(program, {}, effort), random_run(fabric, 1)).kind, MappedRun::kUndecided);
}

TEST(Induction, ProvesThatEachGoalOfAnEndlessRingStaysWithinReach) {
  const std::string text = R"(
param CREDIT = 1; param LIMIT = 127; param SPINS = 0;
fabric { }
host a { mem head: mod 128; }
host b { mem tail: mod 128; }
qp q: a <-> b;
service producer on a {
  var sent: mod 128;
  loop { await (SPINS || (sent - head) % 128 < 64); sent += 1; write(q, b.tail, sent); poll(q); }
}
service consumer on b {
  var taken: mod 128;
  loop {
    await (tail != taken && (!SPINS || taken < 100));
    taken += 1;
    progress(one);
    if (taken <= LIMIT) { progress(other); }
    if (taken % CREDIT == 0) { write(q, a.head, taken); poll(q); }
  }
})";
  EXPECT_EQ(prove_text(text).why, "");
  EXPECT_THAT(prove_text(text, {{"CREDIT", "128"}}).why, HasSubstr("a deadlock"));
  EXPECT_THAT(prove_text(text, {{"SPINS", "1"}}).why, HasSubstr("a hang in the loop"));
  EXPECT_THAT(prove_text(text, {{"LIMIT", "-1"}}).why, HasSubstr("a hang in the loop"));
}

TEST(Induction, LetsARivalTakeAReceiveWhileAPostWaitsForRoom) {
  const std::string text = R"(
param RECEIVES = 2;
fabric { }
host a { mem go: bool; }
host b { mem x: bool; }
receives pool on b: RECEIVES;
qp q: a <-> b { receives = pool; depth = 1; frees = ack; signaled = false; }
qp r: a <-> b { receives = pool; }
process first on a { send(q, 1); go = true; write(q, b.x, 1); }
process rival on a { await (go); send(r, 2); })";
  EXPECT_EQ(prove_text(text).why, "");
  EXPECT_THAT(prove_text(text, {{"RECEIVES", "1"}}).why, HasSubstr("a post that may wait for ever"));
}

TEST(Induction, SaysWhatItDoesNotModel) {
  const Attempt attempt =
      prove_text("fabric { cpu = arm; } host a { mem x: bool; } process p on a { x = 1; }");
  EXPECT_EQ(attempt.obstacle, Obstacle::kRefused);
  EXPECT_EQ(attempt.why, "induction has no rule for `cpu = arm`");
}

class SmallRing : public testing::Test {
 protected:
  const Program program_ = build_program(
      load_variant(in_source("examples/pull-credits.ring"), {{"SLOTS", "6"}, {"MESSAGES", "any"}}));
};

TEST_F(SmallRing, TakesTheSameEffortEachTimeAndNoMoreThanItMay) {
  const Attempt first = prove(program_);
  ASSERT_TRUE(first.is_proof());
  const Attempt second = prove(program_, {.effort = first.effort});
  EXPECT_TRUE(second.is_proof());
  EXPECT_EQ(second.effort, first.effort);
  EXPECT_EQ(prove(program_, {.effort = first.effort - 1}).obstacle, Obstacle::kEffort);
}

TEST_F(SmallRing, GoesPastItsBudgetOnceItsForecastHasFitted) {
  const uint64_t effort = prove(program_).effort;
  const Attempt attempt = prove(program_, {.effort = effort - 1, .heeds_forecasts = true});
  EXPECT_EQ(attempt.why, "");
  EXPECT_EQ(attempt.effort, effort);
}

TEST(Induction, NoForecastEarnsMoreThanTheMostEffort) {
  Effort effort(kMostEffort, true);
  effort.foresee(2000, 2000);
  effort.spend(kMostEffort);
  EXPECT_THROW(effort.spend(1), Unproved);
}

TEST(Induction, SpendsLittleOfABudgetThatWouldNotSuffice) {
  const std::string file = in_source("bench/wide-night/shared-inbox.ring");
  const Variant variant = load_variant(file, {{"CLIENTS", "2"}, {"SLOTS", "11"}, {"MESSAGES", "11"}});
  const Attempt attempt = answer({.variants = {variant, variant}, .small = variant, .effort = 40'000'000});
  EXPECT_EQ(attempt.why, "induction would need more than its budget");
  EXPECT_LT(attempt.effort, 1'000'000);
}

TEST_F(SmallRing, StandsForAJobOnlyIfTheRunsOfItsSmallCopyAreMapped) {
  Request request{.variants = {program_.variant}, .small = at_length(program_, 20), .effort = 100'000'000};
  EXPECT_EQ(answer(request).mapped_runs, 20);
  request.small.files[0].text += "service failing on tx { var n: 0..1 = any(0, 1); assert(n == 0); }";
  EXPECT_FALSE(answer(request).is_proof());
}

TEST_F(SmallRing, CanBeStopped) {
  std::stop_source stop;
  stop.request_stop();
  EXPECT_THROW(prove(program_, {}, stop.get_token()), Interrupted);
}

}  // namespace
}  // namespace ringcheck::induction

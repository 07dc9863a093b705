#include <gmock/gmock.h>

#include "simulator/judge.h"
#include "simulator/night.h"

namespace ringcheck::simulator {
namespace {

constexpr uint32_t kThreads = 2;

TEST(Simulator, HundredsOfNightsKeepEveryPromiseAndMeetEveryPath) {
  Summary summary = simulate_nights({.first_seed = 1, .seeds = 600, .threads = kThreads, .keep_going = true});
  EXPECT_THAT(summary.failures, testing::IsEmpty());
  for (const char* what : {"right results with a trace",
                           "right results without a trace",
                           "outcomes after a recovery",
                           "searches with another to follow",
                           "searches of parts",
                           "searches of forms",
                           "early traces saved",
                           "fault: a worker crashes again and again",
                           "fault: all workers are rebooted in turn",
                           "fault: a worker is drained for good",
                           "fault: a rack loses power",
                           "fault: a spot machine is replaced",
                           "fault: a disk stalls",
                           "workers that handed over their work",
                           "jobs begun again",
                           "results voided",
                           "groups grown",
                           "groups with members leaving",
                           "groups with two hops",
                           "pieces moved",
                           "loans of states",
                           "epochs planned before any fault",
                           "checkpoints taken",
                           "messages of copying",
                           "credits sent by themselves",
                           "fragments of long payloads",
                           "members evicted",
                           "damaged logs found",
                           "flipped bits found",
                           "epochs out of memory",
                           "workers that overflowed",
                           "writes of unknown fate",
                           "ambush: a recovery",
                           "ambush: a move",
                           "ambush: a checkpoint",
                           "ambush: the last levels",
                           "ambush: the trace walk",
                           "ambush: an unsaved result"}) {
    EXPECT_GT(summary.total.counts[what], 0) << what;
  }
}

TEST(Simulator, AJobThatBarelyFitsShipsItsViolationWhateverStrikesTheWalk) {
  Summary summary = simulate_nights(
      {.first_seed = 1, .seeds = 1200, .threads = kThreads, .keep_going = true, .options = {.walks = true}});
  EXPECT_THAT(summary.failures, testing::IsEmpty());
  EXPECT_GT(summary.total.counts["jobs too big for a cramped fleet"], 0);
}

TEST(Simulator, ALimitOnTimeEndsAJobNoSoonerAndLosesNoViolation) {
  Summary summary = simulate_nights({.first_seed = 1,
                                     .seeds = 300,
                                     .threads = kThreads,
                                     .keep_going = true,
                                     .options = {.time_limits = true}});
  EXPECT_THAT(summary.failures, testing::IsEmpty());
  EXPECT_GT(summary.total.counts["jobs out of time"], 0);
  EXPECT_GT(summary.total.counts["jobs explained when their time was up"], 0);
}

TEST(Simulator, LongProofsGiveTheAnswersOfLevelsUnderEveryFault) {
  Summary summary = simulate_nights(
      {.first_seed = 1, .seeds = 250, .threads = kThreads, .keep_going = true, .options = {.proofs = true}});
  EXPECT_THAT(summary.failures, testing::IsEmpty());
  // In the first, a bit flips just before a checkpoint. The others once failed in a restore.
  for (const uint64_t seed : {2361, 2666, 3458})
    EXPECT_EQ(simulate_night(seed, {.proofs = true}).failure, "");
  for (const char* what :
       {"proofs by cells", "alarms of cells", "cells inherited", "proofs that went on by levels"}) {
    EXPECT_GT(summary.total.counts[what], 0) << what;
  }
}

TEST(Simulator, ProofsByCellsGiveTheAnswersOfLevelsUnderEveryFault) {
  Summary summary = simulate_nights({.first_seed = 1,
                                     .seeds = 120,
                                     .threads = kThreads,
                                     .keep_going = true,
                                     .options = {.proofs = true, .cells = true}});
  EXPECT_THAT(summary.failures, testing::IsEmpty());
  for (const char* what :
       {"proofs by cells", "alarms of cells", "cells inherited", "cells taken over", "cells out of memory"})
    EXPECT_GT(summary.total.counts[what], 0) << what;
}

TEST(Simulator, ProofsByCellsGoOnFromCheckpointsThroughBlackouts) {
  Summary summary = simulate_nights({.first_seed = 1,
                                     .seeds = 100,
                                     .threads = kThreads,
                                     .keep_going = true,
                                     .options = {.proofs = true, .cells = true, .blackouts = true}});
  EXPECT_THAT(summary.failures, testing::IsEmpty());
  EXPECT_GT(summary.total.counts["cells restored"], 0);
}

TEST(Simulator, AHuntGivesTheSameRunsAndTraceOnAnyGroupUnderEveryFault) {
  Summary summary = simulate_nights({.first_seed = 1,
                                     .seeds = 100,
                                     .threads = kThreads,
                                     .keep_going = true,
                                     .options = {.proofs = true, .hunts = true}});
  EXPECT_THAT(summary.failures, testing::IsEmpty());
  for (const char* what : {"clean hunts", "hunts that met a violation", "hunts after a recovery",
                           "hunts on several workers", "surveys"})
    EXPECT_GT(summary.total.counts[what], 0) << what;
}

TEST(Simulator, ProofsKeepEveryPromiseThroughBlackouts) {
  Summary summary = simulate_nights({.first_seed = 1,
                                     .seeds = 150,
                                     .threads = kThreads,
                                     .keep_going = true,
                                     .options = {.proofs = true, .blackouts = true}});
  EXPECT_THAT(summary.failures, testing::IsEmpty());
}

// A leader first asks its members what they hold. So only one that comes back late can bring a later
// checkpoint.
TEST(Simulator, AProofTakesUpALaterCheckpointThatComesBack) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Record night = simulate_night(seed, {.late_holder = true});
    EXPECT_EQ(night.failure, "") << seed;
    EXPECT_GT(night.counts["later checkpoints taken up"], 0) << seed;
  }
}

TEST(Simulator, AProofTakesUpALaterCheckpointBesideOtherFaults) {
  Summary summary = simulate_nights({.first_seed = 1,
                                     .seeds = 40,
                                     .threads = kThreads,
                                     .keep_going = true,
                                     .options = {.blackouts = true, .late_holder = true}});
  EXPECT_THAT(summary.failures, testing::IsEmpty());
  EXPECT_GT(summary.total.counts["later checkpoints taken up"], 0);
}

TEST(Simulator, TheEventsOfNightsThatOnceFailedAreMetAgain) {
  for (const auto& [story, events] : std::map<Story, std::vector<const char*>>{
           {Story::kLateOutcome, {"outcomes from outside the group"}},
           {Story::kReturnInSecondTry, {"groups grown after a second try began"}},
           {Story::kHolderInCrashLoop, {"crashes of a holder that had come back"}},
           {Story::kBesideOthersLogs,
            {"second tries beside another job's logs", "outcomes of a second try with fewer partitions"}}}) {
    Summary summary = simulate_nights(
        {.first_seed = 1, .seeds = 60, .threads = kThreads, .keep_going = true, .options = {.story = story}});
    EXPECT_THAT(summary.failures, testing::IsEmpty()) << events[0];
    for (const char* what : events) EXPECT_GT(summary.total.counts[what], 0) << what;
  }
}

// These seeds once drew what their comments say. See Story.
TEST(Simulator, NightsThatOnceFailedKeepEveryPromise) {
  for (const uint64_t seed : {
           9593,    // An outcome reaches a new scheduler after it has begun the search again.
           1406,    // A job fits only with few partitions,
           3248,    // and so does this one.
           3693,    // A worker comes back during a job's second try for room.
           201886,  // A worker with a job's logs crashes again and again.
           204250,  // A job runs out of memory beside the logs of another, on a nearly empty disk.
           711606,  // A job fits only if its levels take their memory in small blocks,
           731696,  // and so does this one.
       }) {
    EXPECT_EQ(simulate_night(seed).failure, "") << seed;
  }
}

TEST(Simulator, AFullDiskExcusesAMissingWaypointOnlyIfThereIsNoOverflow) {
  const auto is_excused = [](bool full, bool overflows) {
    const Options options;
    World world(1, options);
    Scenario scenario;
    scenario.overflows = overflows;
    Judge judge(world, scenario);
    if (full) judge.note_full_disk();
    judge.see_worker_log(0, "job 1: the trace needs a level that was not kept");
    return world.record.failure.empty();
  };
  EXPECT_TRUE(is_excused(true, false));
  EXPECT_FALSE(is_excused(true, true));
  EXPECT_FALSE(is_excused(false, false));
}

TEST(Simulator, AThousandWorkersKeepEveryPromise) {
#ifdef RINGCHECK_SANITIZED
  GTEST_SKIP() << "it takes minutes under the sanitizer, and smaller fleets run the same code";
#endif
  Record record = simulate_night(0);
  EXPECT_EQ(record.failure, "");
  EXPECT_EQ(record.counts["nights with 1,000 workers"], 1);
  EXPECT_EQ(record.counts["fault: a large group loses a member"], 1);
}

// In another order and beside other nights, so that nothing can carry over unseen from one to the next.
TEST(Simulator, ASeedGivesTheSameNightBitForBit) {
  constexpr uint64_t kSeeds = 40;
  std::set<uint64_t> digests;
  uint64_t sum = 0;
  for (uint64_t seed = kSeeds; seed > 0; --seed) sum += *digests.insert(simulate_night(seed).digest).first;
  EXPECT_EQ(digests.size(), kSeeds);
  EXPECT_EQ(simulate_nights({.first_seed = 1, .seeds = kSeeds, .threads = kThreads}).total.digest, sum);
}

}  // namespace
}  // namespace ringcheck::simulator

// What the revocation of a worker does to the jobs in the index, and to the scheduler's feed.
#include <gmock/gmock.h>

#include "coordinator/leader/job_feed.h"

namespace ringcheck::coordinator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Voiding : public testing::Test {
 protected:
  JobId add(const std::string& identity) {
    const JobId id = index.last_id() + 1;
    index.apply(
        {.submissions = {{.job = id, .user = "ada", .key = std::to_string(id), .identity = identity}}});
    return id;
  }
  void end(JobId job, const char* verdict, std::vector<WorkerIdentity> workers) {
    index.apply({.endings = {{.job = job,
                              .verdict = verdict,
                              .searched_by = std::move(workers),
                              .attempt = index.find(job)->attempt()}}});
  }
  JobId reuse(const std::string& identity) {
    const JobId id = add(identity);
    index.apply({.endings = {reused_by(id, *index.reusable(identity, ""))}});
    return id;
  }
  void revoke(const WorkerRevocation& revocation) { index.apply({.revoked_workers = {revocation}}); }

  const WorkerIdentity bad{"bad", "1"};
  const WorkerIdentity good{"good", "2"};
  JobIndex index;
  JobFeed feed;
};

TEST_F(Voiding, OnlyItsSafesAreVoidAndNoneIsReused) {
  end(add("a"), "safe", {bad, good});
  end(add("b"), "safe", {good});
  end(add("c"), "violation", {bad});
  end(add("a"), "safe", {good});
  ASSERT_THAT(feed.next(index), IsEmpty());
  revoke({.ids = {bad.id}});
  EXPECT_THAT(index.unfinished(), ElementsAre(1));
  EXPECT_EQ(index.reusable("a", "")->job, 4);
  EXPECT_EQ(index.queue().jobs, 0);
  EXPECT_THAT(feed.next(index), ElementsAre(1));
  EXPECT_THAT(feed.next(index), IsEmpty());
  EXPECT_THAT(JobFeed().next(index), ElementsAre(1));
  end(1, "safe", {good});
  EXPECT_EQ(index.queue().jobs, 0);
}

TEST_F(Voiding, RevokingAnIdVoidsWhatItsWorkerSearchedUnderLaterOnesBeforeOrAfterwards) {
  end(add("a"), "safe", {{"moved", "3"}});  // As 0.6.0 saved it.
  end(add("b"), "safe", {{"moved", "3", {"0", bad.id}}});
  end(add("c"), "safe", {{"earlier", "0"}});
  revoke({.ids = {bad.id}});
  end(add("d"), "safe", {{"late", "4", {bad.id}}});
  EXPECT_THAT(index.unfinished(), ElementsAre(1, 2, 4));
}

TEST_F(Voiding, TheNewestSearchIsReusedButNoSafeBesideAViolation) {
  end(add("a"), "safe", {good});
  end(add("a"), "safe", {good});
  reuse("a");
  EXPECT_EQ(index.reusable("a", "")->job, 2);
  index.apply({.early_traces = {{.job = add("a"), .trace = "t"}}});
  end(4, "incomplete", {good});
  EXPECT_EQ(index.reusable("a", ""), nullptr);
  end(add("a"), "violation", {good});
  end(add("a"), "safe", {good});
  EXPECT_EQ(index.reusable("a", "")->job, 5);
}

TEST_F(Voiding, AFinishByBindsOnlyTheAttemptsThatBeganBeforeIt) {
  for (const JobId id : {1, 2}) {
    index.apply({.submissions = {{.job = id, .time = {.finish_by_ms = static_cast<int64_t>(id) * 100}}}});
    end(id, "safe", {bad});
  }
  revoke({.name = bad.name, .at_ms = 150});
  EXPECT_EQ(index.find(1)->time().finish_by_ms, 0);
  EXPECT_EQ(index.find(2)->time().finish_by_ms, 200);
}

TEST_F(Voiding, AFollowerGoesToTheSchedulerOnceItsFinishByHasPassed) {
  end(add("a"), "safe", {bad});
  index.apply({.submissions = {{.job = 2, .time = {.finish_by_ms = 5000}}},
               .endings = {{.job = 2, .verdict = "safe", .reused_from = 1}}});
  ASSERT_THAT(feed.next(index, 1000), IsEmpty());
  revoke({.ids = {bad.id}});
  EXPECT_THAT(feed.next(index, 3000), ElementsAre(1));
  EXPECT_THAT(feed.next(index, 5000), ElementsAre(2));
  EXPECT_THAT(feed.next(index, 7000), IsEmpty());
  end(2, "incomplete", {});
  end(1, "safe", {good});
  EXPECT_EQ(index.find(2)->ending.value().verdict, "incomplete");
}

TEST_F(Voiding, ARestoreGivesEachUnfinishedJobANewAttempt) {
  add("a");
  index.apply({.tenures = {{.token = 50}}, .restores = {{10}, {}}});  // Only a cold start.
  EXPECT_EQ(index.find(1)->attempt(), 0);
  index.apply({.tenures = {{.token = 70}}, .restores = {{20}, {20}}});
  EXPECT_EQ(index.find(1)->attempt(), 70);
}

TEST_F(Voiding, ARungStaysReachedThoughTheSafeBelowItIsVoid) {
  for (const JobId id : {1, 2})
    index.apply({.submissions = {{.job = id, .meaning = "it compiles", .rung = {"ladder", "N", id, 2}}}});
  end(1, "safe", {bad});
  revoke({.name = bad.name});
  EXPECT_THAT(feed.next(index), ElementsAre(1, 2));
  end(1, "incomplete", {});
  EXPECT_TRUE(index.find(1)->was_safe());
}

TEST_F(Voiding, ACancelOutlastsASafeThatIsVoidOnArrival) {
  index.apply({.cancellations = {{add("a"), "ada"}}});
  revoke({.name = bad.name});
  end(1, "safe", {bad});
  EXPECT_TRUE(index.cancelled().contains(1));
}

TEST_F(Voiding, ASafeThatArrivesAfterTheRevocationIsVoidToo) {
  const JobId job = add("a");
  revoke({.name = bad.name});
  for (const uint32_t attempt : {1, 2}) {
    EXPECT_THAT(feed.next(index), ElementsAre(job));
    end(job, "safe", {bad});
    EXPECT_EQ(index.find(job)->attempt(), attempt);
    EXPECT_EQ(index.reusable("a", ""), nullptr);
  }
}

TEST_F(Voiding, JobsThatReusedItWaitForItsNewVerdict) {
  end(add("a"), "safe", {bad});
  const JobId second = reuse("a");
  const JobId cancelled = reuse("a");
  revoke({.name = bad.name});
  EXPECT_THAT(index.unfinished(), ElementsAre(1, second, cancelled));
  EXPECT_THAT(feed.next(index), ElementsAre(1));
  index.apply({.cancellations = {{cancelled, "ada"}}});
  EXPECT_THAT(feed.next(index), ElementsAre(cancelled));
  end(1, "violation", {good});
  EXPECT_THAT(index.unfinished(), ElementsAre(cancelled));
  EXPECT_EQ(index.find(second)->ending->verdict, "violation");
  EXPECT_EQ(*index.find(second)->searched_by->at(0), good);
}

TEST_F(Voiding, AnyRevocationVoidsAReusedSafeWhoseSourceIsLost) {
  const JobId lost_its_ending = add("a");
  const JobId of_lost_ending = add("a");
  const JobId of_lost_job = add("b");
  index.apply({.endings = {reused_by(of_lost_ending, {.job = lost_its_ending, .verdict = "safe"}),
                           reused_by(of_lost_job, {.job = 99, .verdict = "safe"})}});
  const JobId of_that = reuse("b");
  end(lost_its_ending, "safe", {good});
  ASSERT_THAT(feed.next(index), IsEmpty());
  revoke({.ids = {bad.id}});
  EXPECT_THAT(index.unfinished(), ElementsAre(of_lost_ending, of_lost_job, of_that));
  EXPECT_EQ(index.reusable("b", ""), nullptr);
  EXPECT_THAT(feed.next(index), ElementsAre(of_lost_ending, of_lost_job));
  end(of_lost_ending, "safe", {good});
  end(of_lost_job, "safe", {good});
  EXPECT_THAT(index.unfinished(), IsEmpty());
}

TEST_F(Voiding, NoSafeFromBeforeARestoreIsReused) {
  end(add("a"), "safe", {bad});
  end(add("b"), "violation", {bad});
  index.apply({.restores = {{100}, {0}}});  // A cold round only moves the ids on.
  EXPECT_NE(index.reusable("a", ""), nullptr);
  index.apply({.restores = {{100}, {200}}});
  revoke({.name = "another"});
  EXPECT_EQ(index.reusable("a", ""), nullptr);
  EXPECT_NE(index.reusable("b", ""), nullptr);
  revoke({.name = bad.name});
  end(1, "safe", {good});
  index.apply({.restores = {{300}, {200}}});
  EXPECT_NE(index.reusable("a", ""), nullptr);
}

TEST_F(Voiding, TheyRunThemselvesIfItGetsNone) {
  end(add("a"), "safe", {bad});
  const JobId second = reuse("a");
  revoke({.name = bad.name});
  ASSERT_THAT(feed.next(index), ElementsAre(1));
  end(1, "incomplete", {});
  EXPECT_THAT(feed.next(index), ElementsAre(second));
}

TEST_F(Voiding, ANewSafeKeepsTheJobsThatWeakenedTheOld) {
  index.apply({.endings = {{.job = add("a"), .verdict = "safe", .weakened = {7}, .searched_by = {bad}}}});
  revoke({.name = bad.name});
  end(1, "safe", {good});
  EXPECT_THAT(index.find(1)->ending->weakened, ElementsAre(7));
}

TEST_F(Voiding, ANameThatIsLetInAgainCountsOnlyWithANewId) {
  revoke({.name = bad.name, .ids = {bad.id}});
  revoke({.name = bad.name, .undo = true});
  end(add("a"), "safe", {bad});
  end(add("b"), "safe", {{bad.name, "3"}});
  EXPECT_THAT(index.unfinished(), ElementsAre(1));
}

}  // namespace
}  // namespace ringcheck::coordinator

#include "coordinator/leader/job_feed.h"

#include <gmock/gmock.h>

#include "coordinator/common/refusal.h"

namespace ringcheck::coordinator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Feed : public testing::Test {
 protected:
  // Gives the last id.
  JobId add(const std::string& user, int count, uint64_t text_bytes, JobId weakens) {
    Change change;
    for (JobId id = index.last_id() + 1; count-- > 0; ++id) {
      change.submissions.push_back(
          {.job = id, .user = user, .key = std::to_string(id), .text_bytes = text_bytes, .weakens = weakens});
    }
    index.apply(change);
    return index.last_id();
  }
  void end(JobId job) { index.apply({.endings = {{.job = job, .verdict = "incomplete"}}}); }

  JobIndex index;
  JobFeed feed;
};

TEST_F(Feed, HoldsWeakenedJobsBackUntilOthersEnd) {
  add("ada", 1000, 1 << 20, 1);
  EXPECT_EQ(feed.next(index).size(), 193U);
  EXPECT_THAT(feed.next(index), IsEmpty());
  EXPECT_EQ(JobFeed().next(index).size(), 193U);  // As after an election.
  for (JobId job = 1; job + 193 <= 1000; ++job) {
    end(job);
    ASSERT_THAT(feed.next(index), ElementsAre(job + 193));
  }
  end(1000);
  EXPECT_THAT(feed.next(index), IsEmpty());
}

TEST_F(Feed, HoldsBackNoSubmittedJobNorOtherUserNorCancel) {
  const JobId last = add("ada", 12'000, 100, 1);
  EXPECT_EQ(feed.next(index).size(), 10'001U);
  const JobId submitted = add("ada", 1, 100, 0);
  const JobId of_bob = add("bob", 1, 100, 1);
  index.apply({.cancellations = {{1, "ada"}, {last, "ada"}, {submitted, "ada"}}});
  EXPECT_THAT(feed.next(index), ElementsAre(last, submitted, of_bob));
  EXPECT_THAT(feed.next(index), IsEmpty());
}

TEST_F(Feed, HoldsARungBackUntilTheOneBelowEndsOrItIsCancelled) {
  for (JobId id = 1; id <= 5; ++id) {
    index.apply({.submissions = {{.job = id,
                                  .user = id == 5 ? "bob" : "ada",
                                  .key = std::to_string(id),
                                  .meaning = "it compiles",
                                  .rung = {"ladder", "N", id, 5}}}});
  }
  EXPECT_THAT(feed.next(index), ElementsAre(1, 5));
  end(1);
  EXPECT_THAT(feed.next(index), ElementsAre(2));
  EXPECT_THAT(JobFeed().next(index), ElementsAre(2, 5));
  index.apply({.cancellations = {{4, "ada"}}});
  EXPECT_THAT(feed.next(index), ElementsAre(4));
}

TEST(Queue, TakesAsManyJobsWithAssumptionsAsWithoutButNotEndlessWeakenedOnes) {
  Submission job{.text_bytes = 20'000, .defines = SharedPairs(SharedPairs::Pairs{{"SLOTS", "4"}})};
  for (int i = 0; i < 18; ++i) job.weakenings[std::to_string(i)] = "1";
  QueueLoad load;
  for (int i = 0; i < 20'000; ++i) load += load_of(job);
  EXPECT_NO_THROW(check_queue_holds(load, load));
  load += load_of(job);
  EXPECT_THROW(check_queue_holds(load, load), Refusal);

  load = {};
  for (int i = 0; i <= 400'000; ++i) load += load_of({.weakens = 1});
  EXPECT_THROW(check_queue_holds(load, load), Refusal);
}

}  // namespace
}  // namespace ringcheck::coordinator

// A job's group from one search to the next.
#include <gmock/gmock.h>

#include "scheduler/scripted.h"

namespace ringcheck::fleet {
namespace {

using testing::ElementsAre;

class Searches : public Scripted {
 protected:
  // Gives the leader of a job that has outgrown its trial and has three of four workers.
  LinkId grow() {
    add_workers({4, 4, 4, 4});
    submit();
    const LinkId leader = placed.back().worker;
    task().outgrown = true;
    reach({.phase = MemberPhase::kSearching, .states = 5000, .needed_members = 3});
    for (auto& [link, report] : reports) {
      for (TaskReport& each : report.tasks) each.compiled = true;
    }
    run_for(1000);
    EXPECT_THAT(group(), ElementsAre(1, 2, 3));
    return leader;
  }
  void end_search(LinkId leader) {
    TaskReport& leading = reports[leader].tasks.at(0);
    leading.searched = true;
    leading.status.phase = MemberPhase::kFinished;
    scheduler->receive(leader, Searched{leading.job, leading.identity, {}});
  }
  void order_next(LinkId leader) {
    const TaskReport& leading = reports[leader].tasks.at(0);
    scheduler->receive(leader, Finished{leading.job, leading.identity, {.next_stage = {++stage}}});
    run_for(300);
  }
  // The workers that have been told to run the latest search of the first job.
  std::vector<LinkId> group() {
    const std::string identity = scheduler->status(1)->search;
    std::vector<LinkId> links;
    for (const auto& [link, report] : reports) {
      if (!report.tasks.empty() && report.tasks[0].job == 1 && report.tasks[0].identity == identity)
        links.push_back(link);
    }
    return links;
  }

  uint8_t stage = 0;
};

TEST_F(Searches, EachIsOneMoreStartToTheSameMembers) {
  const LinkId leader = grow();
  for (int search = 0; search < 3; ++search) {
    const size_t starts = placed.size();
    end_search(leader);
    run_for(60'000);
    order_next(leader);
    EXPECT_THAT(group(), ElementsAre(1, 2, 3));
    EXPECT_EQ(placed.size(), starts + 3);
  }
  EXPECT_EQ(scheduler->status().recoveries_total, 0);
}

TEST_F(Searches, ATrialKeepsItsWorker) {
  add_workers({4, 4});
  submit();
  fail(Failed::kUnknown);
  go_on();
  EXPECT_THAT(group(), ElementsAre(2));
}

TEST_F(Searches, AMemberThatIsLostBetweenTwoIsReplaced) {
  const LinkId leader = grow();
  end_search(leader);
  reports[2].sickness = "it broke";
  run_for(300);
  EXPECT_THAT(group(), ElementsAre(leader));
  order_next(leader);
  EXPECT_THAT(group(), ElementsAre(1, 3, 4));
}

TEST_F(Searches, ANewSchedulerKeepsTheSizeOfTheGroup) {
  const LinkId leader = grow();
  end_search(leader);
  run_for(2000);
  change_scheduler();
  order_next(leader);
  run_for(5000);
  EXPECT_THAT(group(), ElementsAre(1, 2, 3));
}

TEST_F(Searches, AResultThatTakesLongKeepsOnlyItsLeaderIfThereAreOtherJobs) {
  const LinkId leader = grow();
  submit();
  const size_t starts = placed.size();
  end_search(leader);
  run_for(1000);
  EXPECT_THAT(group(), ElementsAre(1, 2, 3));
  run_for(3000);
  EXPECT_THAT(group(), ElementsAre(leader));
  EXPECT_EQ(placed.size(), starts);
  order_next(leader);
  EXPECT_THAT(group(), ElementsAre(1, 2, 3));
}

TEST_F(Searches, StrikesOutlastTheScheduler) {
  add_workers({1, 1, 4});
  submit();
  fail(Failed::kSmallWorker);
  run_for(2000);
  reports[3].tasks.clear();
  change_scheduler();
  run_for(5000);
  EXPECT_THAT(group(), ElementsAre(3));
}

}  // namespace
}  // namespace ringcheck::fleet

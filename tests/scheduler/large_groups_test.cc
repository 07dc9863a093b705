// What lets one proof use hundreds of workers.
#include <gmock/gmock.h>

#include <random>

#include "base/error.h"
#include "scheduler/group_changes.h"
#include "scheduler/model_fleet.h"
#include "scheduler/scripted.h"

namespace ringcheck::fleet {
namespace {

ModelJob long_proof() { return {.states = 5e9, .states_per_second = 5e5, .messages = 2000}; }

TEST(LongProof, TakesAllSpareWorkersWithinSecondsAndEachThatComesLater) {
  ModelFleet fleet(300);
  const JobId job = fleet.submit(long_proof());
  EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[job].active == 300; }, 3));
  fleet.add_node();
  EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[job].active == 301; }, 4));
}

TEST(LongProof, SharesItsWorkersWithTheNextAndLosesNothing) {
  ModelFleet fleet(100);
  const JobId first = fleet.submit(long_proof());
  fleet.run_for(5);
  const JobId second = fleet.submit(long_proof());
  EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[second].active >= 45; }, 5));
  EXPECT_TRUE(fleet.finish(200));
  EXPECT_LT(fleet.searches[first].moves, 20);
}

TEST(LongProof, ThatGainsNothingFromItsWorkersGivesThemToOneThatDoesThoughItWillEndLast) {
  ModelFleet fleet(100);
  ModelJob proof = long_proof();
  proof.by_cells = true;
  ModelJob narrow = proof;
  narrow.most_cores = 4;
  const JobId chain = fleet.submit(narrow);
  const JobId other = fleet.submit(proof);
  fleet.run_for(30);
  EXPECT_THAT(fleet.searches[chain].active, testing::AllOf(testing::Ge(4), testing::Le(8)));
  EXPECT_EQ(fleet.searches[chain].active + fleet.searches[other].active, 100);
}

TEST(LongProof, ThatFeedsUnderAThirdOfItsWorkersGivesSomeToOneThatHasItsEqualShare) {
  ModelFleet fleet(200);
  ModelJob proof = long_proof();
  proof.by_cells = true;
  proof.states *= 10;
  ModelJob narrow = proof;
  narrow.most_cores = 30;
  const JobId chain = fleet.submit(narrow);
  const JobId other = fleet.submit(proof);
  fleet.run_for(60);
  EXPECT_THAT(fleet.searches[chain].active, testing::AllOf(testing::Ge(30), testing::Le(60)));
  EXPECT_EQ(fleet.searches[chain].active + fleet.searches[other].active, 200);
}

TEST(LongProof, WithFewMessagesEndsBeforeOneThatCanUseAnyNumberOfWorkers) {
  ModelFleet fleet(40);
  const JobId fine = fleet.submit({.states = 1e9, .states_per_second = 5e5, .messages = 20'000});
  const JobId coarse = fleet.submit({.states = 1e9, .states_per_second = 5e5, .messages = 200});
  ASSERT_TRUE(fleet.finish(108));
  EXPECT_LT(fleet.searches[coarse].saved_ms + 5000, fleet.searches[fine].saved_ms);
}

TEST(LongProof, LeavesWholeCoresToSmallJobsForAsLongAsTheyKeepComing) {
  ModelFleet fleet(80);
  const JobId proof = fleet.submit(long_proof());
  fleet.run_for(5);
  ASSERT_EQ(fleet.searches[proof].active, 80);
  for (int count = 0; count < 5; ++count) {
    const JobId small = fleet.submit({.states = 2e5, .states_per_second = 5e5});
    fleet.run_for(0.2);
    EXPECT_EQ(fleet.nodes[fleet.group_of(small).at(0)].tasks.size(), count == 0 ? 2 : 1);
    fleet.run_for(3);
    EXPECT_GE(fleet.searches[proof].active, 78);
  }
  EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[proof].active == 80; }, 65));
}

TEST(LongProof, HostsATrialBeforeASmallerGroupThatGoesByLevels) {
  ModelFleet fleet(20);
  fleet.submit({.states = 2e8, .workers = 2, .states_per_second = 5e5});
  fleet.submit({.states = 2e8, .workers = 2, .states_per_second = 5e5});
  fleet.run_for(5);
  const JobId proof = fleet.submit(long_proof());
  fleet.run_for(5);
  const JobId small = fleet.submit({.states = 2e5, .states_per_second = 5e5});
  fleet.run_for(0.2);
  const auto& tasks = fleet.nodes[fleet.group_of(small).at(0)].tasks;
  ASSERT_TRUE(tasks.contains(proof));
  EXPECT_NE(tasks.at(proof).member, tasks.at(proof).group->assignment.leader);
}

class ScriptedProof : public Scripted {
 protected:
  void grow() {
    add_workers({4, 4, 4, 4});
    submit();
    task().outgrown = true;
    reach({.phase = MemberPhase::kSearching, .by = SearchBy::kRuns, .width = 9, .useful_members = 4});
  }
};

TEST_F(ScriptedProof, LeavesItsSparesWhenItEnds) {
  grow();
  run_for(500);
  ASSERT_EQ(assignment.members.size(), 4);
  EXPECT_EQ(scheduler->status(job)->depth, std::nullopt);
  go_on();
  run_for(500);
  EXPECT_EQ(assignment.members.size(), 1);
}

TEST_F(ScriptedProof, ByCellsKeepsItsGroupOnlyForAnotherInAnyOrder) {
  grow();
  for (const bool in_any_order : {true, false}) {
    TaskReport& leader = reports[1].tasks.at(0);
    leader.compiled = true;
    leader.status = {
        .phase = MemberPhase::kSearching, .by = SearchBy::kCells, .width = 9, .useful_members = 4};
    run_for(500);
    ASSERT_EQ(assignment.members.size(), 4);
    go_on({.next_in_any_order = in_any_order});
    EXPECT_EQ(assignment.members.size(), in_any_order ? 4 : 1);
  }
}

class AbridgedGroups : public testing::Test {
 protected:
  // Gives its size on the link.
  size_t send(const std::vector<MemberId>& ids) {
    auto group = std::make_shared<Group>();
    group->assignment.term = random();
    for (const MemberId id : ids) {
      (random() % 200 == 0 ? group->assignment.leaving : group->assignment.members).push_back(id);
      group->peers.push_back({id, id + 7, std::to_string(id << 20)});
    }
    const Assign assign{random(), group, random() % 2 == 0};
    const std::vector<uint8_t> bytes = encode(abridger.abridge(assign, sent));
    ToWorker message = decode_to_worker(bytes);
    restore_group(message, received);
    EXPECT_EQ(encode(message), encode(ToWorker(assign)));
    return bytes.size();
  }

  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  GroupAbridger abridger;
  LastGroup sent;
  LastGroup received;
};

TEST_F(AbridgedGroups, ComeBackWholeWhateverCameBefore) {
  std::vector<MemberId> all = {1, 2, 3, 4, 5, 6, 7};
  for (int round = 0; round < 2000; ++round) {
    std::ranges::shuffle(all, random);
    send({all.begin(), all.begin() + static_cast<ptrdiff_t>(random() % all.size())});
  }
}

TEST_F(AbridgedGroups, CostOnlyWhatHasChanged) {
  std::vector<MemberId> ids;
  while (ids.size() < 1000) ids.push_back(ids.size() + 1);
  EXPECT_GT(send(ids), 10'000);
  std::erase(ids, 400);
  ids.push_back(2000);
  EXPECT_LT(send(ids), 100);
  received = {};
  EXPECT_THROW(send(ids), InputError);
}

}  // namespace
}  // namespace ringcheck::fleet

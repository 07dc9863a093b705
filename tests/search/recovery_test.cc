// One fault at a time, and how far back it sends the search.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "search/answers.h"
#include "search/test_group.h"

namespace ringcheck {
namespace {

class Recovery : public testing::Test {
 protected:
  static constexpr uint32_t kFaultLevel = 40;

  void start(CopyPolicy copies) {
    group.config.copies = copies;
    group.add_members(4);
    group.assign();
    ASSERT_TRUE(group.run_to_level(kFaultLevel));
  }

  // Restarts a member, on what `spoil` leaves of its disk.
  void restart(MemberId id, const std::function<void(MemoryDisk&)>& spoil) {
    const std::shared_ptr<MemoryDisk> disk = group.kill(id);
    spoil(*disk);
    group.assignment.members.push_back(group.start(disk));
  }

  // Announces the group as it now is, and checks the answer. Returns the level that the search went on from.
  uint32_t resume() {
    group.assign();
    group.run_until([&] { return group.leader().status().term == group.assignment.term; });
    const uint32_t level = group.leader().status().level;
    const SearchOutcome outcome = group.finish();
    expect_same_answer(outcome, on_one_thread(deep_lanes()));
    EXPECT_GE(outcome.recoveries, 1);
    EXPECT_EQ(group.leader().status().failed_checks, 0);
    return level;
  }

  static void wipe(MemoryDisk& disk) { disk.files.clear(); }

  TestGroup group{lanes_model(deep_lanes()), small_config()};
};

TEST_F(Recovery, ALostLeaderIsRebuiltFromItsCopy) {
  start(CopyPolicy::kEager);
  restart(group.assignment.leader, wipe);
  EXPECT_GE(resume(), kFaultLevel - 8);
}

TEST_F(Recovery, TheSurvivorsCanGoOnAlone) {
  start(CopyPolicy::kEager);
  group.kill(group.any_member());
  EXPECT_GE(resume(), kFaultLevel - 8);
}

TEST_F(Recovery, WithNoCopyALostShareIsRecomputed) {
  start(CopyPolicy::kNever);
  restart(group.any_member(), wipe);
  EXPECT_EQ(resume(), 0);
}

TEST_F(Recovery, LazyCopiesWaitForAReason) {
  start(CopyPolicy::kLazy);
  restart(group.any_member(), wipe);
  EXPECT_EQ(resume(), 0);
}

TEST_F(Recovery, LazyCopiesAreMadeInAFleetThatLosesWorkers) {
  group.assignment.losses_per_worker_hour = 1'000;
  start(CopyPolicy::kLazy);
  restart(group.any_member(), wipe);
  EXPECT_GE(resume(), kFaultLevel / 2);
}

TEST_F(Recovery, AfterAPowerCutTheSearchGoesOnFromTheLogs) {
  start(CopyPolicy::kNever);
  for (const MemberId id : std::vector(group.assignment.members)) {
    restart(id, &MemoryDisk::cut_power);
  }
  EXPECT_GE(resume(), kFaultLevel - 8);
}

TEST_F(Recovery, AnOldLogServesOnlyForItsOwnLevel) {
  group.config.copies = CopyPolicy::kNever;
  group.add_members(2);
  group.assign();
  group.run_to_level(15);
  const MemberId victim = group.any_member();
  const MemoryDisk old = group.disk(victim);
  group.run_to_level(kFaultLevel);
  restart(victim, [&](MemoryDisk& disk) { disk = old; });
  EXPECT_LE(resume(), 15);
}

TEST_F(Recovery, AShortLogIsNotBelieved) {
  start(CopyPolicy::kNever);
  restart(group.any_member(), [](MemoryDisk& disk) {
    for (auto& [name, file] : disk.files) {
      file.bytes.resize(file.bytes.size() - (name.starts_with("pieces") ? 1 : 0));
    }
  });
  EXPECT_EQ(resume(), 0);
}

TEST_F(Recovery, AFlippedBitSendsTheGroupToTheCopy) {
  start(CopyPolicy::kEager);
  restart(group.any_member(), [](MemoryDisk& disk) {
    for (auto& [name, file] : disk.files) {
      file.bytes[41] ^= 1;
    }
  });
  EXPECT_GE(resume(), kFaultLevel - 8);
}

TEST_F(Recovery, AnotherJobsLogIsIgnored) {
  start(CopyPolicy::kEager);
  group.config.identity = "another build";
  for (const MemberId id : std::vector(group.assignment.members)) {
    restart(id, [](MemoryDisk&) {});
  }
  group.assign();
  group.tick();
  EXPECT_EQ(group.leader().status().closed_levels, 0);
  expect_same_answer(group.finish(), on_one_thread(deep_lanes()));
}

TEST_F(Recovery, ALogIsMendedOnceItsDiskHasRoomAgain) {
  group.config.copies = CopyPolicy::kNever;
  group.add_members(3);
  group.assign();
  const MemberId victim = group.any_member();
  group.disk(victim).full = true;
  group.run_to_level(15);
  group.disk(victim).full = false;
  group.run_to_level(kFaultLevel);
  restart(victim, [](MemoryDisk&) {});
  EXPECT_GE(resume(), kFaultLevel - 8);
}

TEST_F(Recovery, RetiredSegmentsLeaveTheDisk) {
  group.config.disk_bytes = 20'000;  // The fingerprints of a member's states alone are more.
  start(CopyPolicy::kNever);
  EXPECT_LE(group.leader().status().disk_bytes, 20'000);
  restart(group.any_member(), [](MemoryDisk&) {});
  EXPECT_GE(resume(), kFaultLevel - 8);
}

TEST_F(Recovery, AnOldCopyKeepsOnlyItsOwnCheckpoint) {
  group.assignment.losses_per_worker_hour = 100'000;
  group.add_members(4);
  group.assign();
  ASSERT_TRUE(group.run_to_level(15));
  group.assignment.losses_per_worker_hour = 0;
  group.assign();
  ASSERT_TRUE(group.run_to_level(kFaultLevel + 10));
  size_t segment_files = 0;
  for (const auto& [name, file] : group.disk(group.assignment.leader).files) {
    segment_files += name.starts_with("pieces") && file.bytes[4] == 0 ? 1 : 0;
  }
  EXPECT_LE(segment_files, 5);
  restart(group.any_member(), wipe);
  EXPECT_THAT(resume(), testing::AllOf(testing::Gt(0), testing::Lt(20)));
}

TEST_F(Recovery, AOneWayCutClosesNoLevelAndIsReported) {
  start(CopyPolicy::kEager);
  const MemberId mute = group.assignment.members[0];
  const MemberId deaf = group.assignment.members[1];
  group.cuts.emplace(mute, deaf);
  group.run_for(1'000'000);
  EXPECT_LE(group.member(deaf).status().closed_levels, kFaultLevel + 1);
  EXPECT_THAT(group.member(deaf).status().suspects, testing::ElementsAre(mute));
  EXPECT_THAT(group.member(group.assignment.members[2]).status().suspects, testing::IsEmpty());
  group.cuts.clear();
  const SearchOutcome outcome = group.finish();
  expect_same_answer(outcome, on_one_thread(deep_lanes()));
  EXPECT_EQ(outcome.recoveries, 0);
}

// The time that a job takes if it loses a worker and its disk every `gap_us`, or 0 if it outlasts 20 losses.
uint64_t time_under_attrition(CopyPolicy copies, uint64_t gap_us) {
  MemberConfig config = small_config();
  config.copies = copies;
  TestGroup group(lanes_model({.lanes = 3, .length = 30, .progress_lanes = 1}), config);
  group.add_members(5);
  group.assign();
  for (int losses = 0; losses < 20; ++losses) {
    group.run_for(gap_us);
    if (group.leader().outcome()) {
      EXPECT_EQ(group.finish().states, 27'000);
      return group.now_us;
    }
    group.kill(group.any_member());
    group.add_members(1);
    group.assign();
  }
  return 0;
}

TEST(Attrition, AJobFinishesWithFiveLossesInItsRunningTime) {
  const uint64_t calm_us = time_under_attrition(CopyPolicy::kLazy, 50'000'000);
  EXPECT_GT(time_under_attrition(CopyPolicy::kLazy, calm_us / 5), 0);
  EXPECT_EQ(time_under_attrition(CopyPolicy::kNever, calm_us / 5), 0);
}

}  // namespace
}  // namespace ringcheck

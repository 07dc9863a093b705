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

  void start() {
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
  uint32_t resume(bool suspended = false) {
    group.assign();
    group.run_until([&] { return group.leader().status().term == group.assignment.term; });
    const uint32_t level = group.leader().status().level;
    const SearchOutcome outcome = group.finish();
    expect_same_answer(outcome, on_one_thread(deep_lanes()));
    EXPECT_EQ(outcome.recoveries == 0, suspended);
    EXPECT_EQ(group.leader().status().failed_checks, 0);
    return level;
  }

  static void wipe(MemoryDisk& disk) { disk.files.clear(); }

  TestGroup group{lanes_model(deep_lanes()), small_config()};
};

TEST_F(Recovery, ALostLeaderIsRebuiltFromItsCopy) {
  start();
  restart(group.assignment.leader, wipe);
  EXPECT_GE(resume(), kFaultLevel - 8);
}

TEST_F(Recovery, TheSurvivorsCanGoOnAlone) {
  start();
  group.kill(group.any_member());
  EXPECT_GE(resume(), kFaultLevel - 8);
}

// Runs until the leader next tells of a level after these words, and gives it.
uint32_t await_note(TestGroup& group, const std::string& words) {
  std::string note;
  group.leader().take_note();
  group.run_until([&] { return (note = group.leader().take_note()).find(words) != std::string::npos; });
  const size_t place = note.find(words);
  return place == std::string::npos ? 0 : std::stoi(note.substr(place + words.size()));
}

// The level of the last.
uint32_t await_checkpoints(TestGroup& group, int count) {
  uint32_t level = 0;
  for (; count > 0; --count) level = await_note(group, "has a checkpoint of level ");
  return level;
}

uint64_t files_named(MemoryDisk& disk, std::string_view prefix) {
  return std::ranges::count_if(disk.list(),
                               [&](const std::string& name) { return name.starts_with(prefix); });
}

TEST_F(Recovery, ACalmFleetWritesOnlyWaypointsAndAFailingOneCheckpoints) {
  group.config = calm_config();
  start();
  for (const MemberId id : group.assignment.members) {
    EXPECT_EQ(files_named(group.disk(id), "catalog"), 0);
    EXPECT_LT(group.member(id).status().disk_bytes, group.leader().status().states / 4 * 2);
  }
  const double redo_s = group.leader().status().redo_s;
  EXPECT_GT(redo_s, 0);
  group.assignment.losses_per_worker_s = 10;
  group.assign();
  const uint32_t level = await_checkpoints(group, 1);
  EXPECT_THAT(level, testing::AllOf(testing::Ge(kFaultLevel), testing::Le(kFaultLevel + 3)));
  EXPECT_LT(group.leader().status().redo_s, redo_s / 2);
  restart(group.any_member(), wipe);
  EXPECT_GE(resume(), level);
}

// Destroys these members of a group with a checkpoint, whose domains are the letters.
void expect_to_survive(std::string_view domains, const std::vector<size_t>& lost) {
  TestGroup group(lanes_model(deep_lanes()), small_config());
  for (const char domain : domains) {
    group.config.domain = domain;
    group.add_members(1);
  }
  group.assign();
  ASSERT_TRUE(group.run_to_level(10));
  const uint32_t level = await_checkpoints(group, 2);
  ASSERT_GT(level, 3);
  const std::vector<MemberId> members = group.assignment.members;
  for (const size_t place : lost) {
    group.kill(members[place]);
  }
  group.assign();
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().term == group.assignment.term; }));
  EXPECT_GE(group.leader().status().level, level) << domains << " without " << testing::PrintToString(lost);
  EXPECT_EQ(group.leader().status().failed_checks, 0);
}

TEST(Domains, ACheckpointSurvivesAnyTwoMembers) {
  for (size_t second = 1; second < 5; ++second) {
    for (size_t first = 0; first < second; ++first) {
      expect_to_survive("aaaaa", {first, second});
      expect_to_survive("aabbc", {first, second});
    }
  }
}

TEST(Domains, ACheckpointSurvivesAnyDomain) {
  expect_to_survive("aaabbbccc", {3, 4, 5});
  expect_to_survive("aaaaaaaab", {0, 1, 2, 3, 4, 5, 6, 7});
  expect_to_survive("abababababababab", {1, 3, 5, 7, 9, 11, 13, 15});
}

TEST(Runs, ALongSearchInACalmFleetNeverHasMuchAtStake) {
  constexpr uint64_t kLimitUs = 100'000;
  const LanesOptions lanes{.lanes = 2, .length = 400, .progress_lanes = 1};
  TestGroup group(lanes_model(lanes), calm_config());
  group.config.tuning.most_lost_us = kLimitUs;
  group.add_members(4);
  group.assign();
  group.run_for(4 * kLimitUs);
  ASSERT_FALSE(group.leader().outcome());
  EXPECT_TRUE(group.leader().status().is_long);
  double most_s = 0;
  group.run_until([&] {
    most_s = std::max(most_s, group.leader().status().redo_s);
    return false;
  });
  EXPECT_LE(most_s * 1e6, kLimitUs);
  expect_same_answer(group.finish(), on_one_thread(lanes));
}

TEST(Runs, LevelsCloseWhileACheckpointIsWritten) {
  const LanesOptions lanes{.lanes = 2, .length = 150, .progress_lanes = 1};
  TestGroup group(lanes_model(lanes), calm_config());
  group.config.tuning.window_bytes = 1024;
  group.config.tuning.slice_states = 1024;
  group.config.tuning.partitions = 64;
  group.add_members(1);
  group.assign();
  ASSERT_TRUE(group.run_to_level(180));
  group.assignment.losses_per_worker_s = 1;
  group.assign();
  const MemberId only = group.assignment.leader;
  ASSERT_TRUE(group.run_until([&] { return files_named(group.disk(only), "catalog") > 0; }));
  const uint32_t written_at = group.leader().status().level;
  const uint32_t level = await_checkpoints(group, 1);
  EXPECT_GT(written_at, level + 3);
  const std::shared_ptr<MemoryDisk> disk = group.kill(only);
  group.assignment.members = {group.start(disk)};
  group.assign();
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().term == group.assignment.term; }));
  EXPECT_GE(group.leader().status().level, level);
  expect_same_answer(group.finish(), on_one_thread(lanes));
  EXPECT_EQ(group.leader().status().failed_checks, 0);
}

TEST_F(Recovery, ALossJustAfterGrowthGoesBackOnlyToTheLastCheckpoint) {
  for (uint64_t delay_us = 0; delay_us < 12'000; delay_us += 1'000) {
    SCOPED_TRACE(delay_us);
    TestGroup grown(lanes_model(deep_lanes()), small_config(), delay_us);
    grown.add_members(3);
    grown.assign();
    ASSERT_TRUE(grown.run_to_level(20));
    const uint32_t level = await_checkpoints(grown, 1);
    grown.add_members(3);
    grown.assign();
    grown.run_for(delay_us);
    grown.kill(grown.any_member());
    grown.assign();
    ASSERT_TRUE(grown.run_until([&] { return grown.leader().status().term == grown.assignment.term; }));
    EXPECT_GE(grown.leader().status().level, level);
    expect_same_answer(grown.finish(), on_one_thread(deep_lanes()));
  }
}

TEST_F(Recovery, AHarriedGroupSavesALevelBeforeItMoves) {
  group.assignment.losses_per_worker_s = 1e6;
  start();
  for (int moves = 0; moves < 4; ++moves) {
    group.add_members(1);
    group.assign();
    const uint32_t moved_at = await_note(group, "from level ");
    group.kill(group.assignment.members.back());
    const std::vector<MemberId>& members = group.assignment.members;
    restart(members[members[0] == group.assignment.leader ? 1 : 0], wipe);
    group.assign();
    EXPECT_EQ(await_note(group, "from level "), moved_at);
    group.run_until([&] { return group.leader().status().term == group.assignment.term; });
  }
  resume();
}

TEST_F(Recovery, AfterAMovePartitionsGoBackToWhereTheirCheckpointIs) {
  group.config = calm_config();
  group.config.tuning.partitions = 64;
  group.config.tuning.balance_gap_us = 1'000'000'000;
  group.assignment.losses_per_worker_s = 50;
  start();
  const uint32_t level = await_checkpoints(group, 1);
  group.assignment.losses_per_worker_s = 0;
  group.assign();
  ASSERT_TRUE(group.run_to_level(group.leader().status().level + 4));
  group.add_members(1);
  group.assign();
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().term == group.assignment.term; }));
  ASSERT_TRUE(group.run_to_level(group.leader().status().level + 1));
  group.kill(group.assignment.members.front());
  EXPECT_THAT(resume(), testing::AllOf(testing::Ge(level), testing::Gt(0)));
  EXPECT_THAT(group.leader().take_note(), testing::ContainsRegex("moving (.|1[0-4]) of 64"));
}

TEST(Runs, CheckpointsGiveWayToOverflow) {
  struct FillingDisk : MemoryDisk {
    uint64_t room_bytes() override { return room; }
    uint64_t room = UINT64_MAX;
  };
  const auto disk = std::make_shared<FillingDisk>();
  TestGroup group(lanes_model(overflowing_lanes()), small_config());
  group.scratch = std::make_unique<MemoryScratch>();
  group.config.memory_bytes = 640 << 10;
  group.config.tuning.slice_states = 256;
  group.assignment.members = {group.start(disk)};
  group.assign();
  group.run_until([&] { return group.scratch->written_bytes > (1 << 20); });
  ASSERT_GT(await_checkpoints(group, 2), 0);
  ASSERT_GT(files_named(*disk, "catalog"), 0);
  disk->room = 0;
  ASSERT_TRUE(group.run_to_level(group.leader().status().level + 3));
  EXPECT_EQ(files_named(*disk, "catalog"), 0);
  expect_same_answer(group.finish(), on_one_thread(overflowing_lanes()));
}

TEST(Runs, ACheckpointWritesOnlyWhatIsNewSinceTheLast) {
  const LanesOptions lanes{.lanes = 2, .length = 200, .progress_lanes = 0};
  TestGroup group(lanes_model(lanes), small_config());
  group.add_members(1);
  group.assign();
  ASSERT_TRUE(group.run_to_level(300));
  const MemoryDisk& disk = group.disk(group.assignment.leader);
  const auto run_bytes = [&](const std::map<std::string, MemoryDisk::File>& old) {
    uint64_t bytes = 0;
    for (const auto& [name, file] : disk.files) {
      bytes += name.starts_with("run") && !old.contains(name) ? file.bytes.size() : 0;
    }
    return bytes;
  };
  await_checkpoints(group, 2);
  const auto before = disk.files;
  ASSERT_GT(await_checkpoints(group, 1), 300);
  EXPECT_THAT(run_bytes(before), testing::AllOf(testing::Gt(0), testing::Lt(run_bytes({}) / 10)));
  expect_same_answer(group.finish(), on_one_thread(lanes));
}

TEST_F(Recovery, OneLossAfterAnotherCostsLittleEachTime) {
  start();
  for (int losses = 0; losses < 3; ++losses) {
    const uint32_t level = group.leader().status().level;
    restart(group.any_member(), wipe);
    group.assign();
    ASSERT_TRUE(group.run_until([&] { return group.leader().status().term == group.assignment.term; }));
    EXPECT_GE(group.leader().status().level, level - 8);
    ASSERT_TRUE(group.run_to_level(level + 2));
  }
  expect_same_answer(group.finish(), on_one_thread(deep_lanes()));
}

TEST_F(Recovery, LosingAPartitionAndItsCopyCostsTheSearchSoFar) {
  start();
  for (int losses = 0; losses < 3; ++losses) {
    restart(group.assignment.members.front(), wipe);
  }
  EXPECT_EQ(resume(), 0);
}

TEST_F(Recovery, ASuspendedJobGoesOnElsewhereThoughOneDiskIsGone) {
  group.assignment.losses_per_worker_s = 0.001;
  start();
  group.assignment.suspend = true;
  group.assign();
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().phase == MemberPhase::kSuspended; }));
  const uint32_t level = group.leader().status().level;
  EXPECT_EQ(group.leader().status().redo_s, 0);
  group.kill(group.any_member());
  for (const MemberId id : std::vector(group.assignment.members)) {
    const std::shared_ptr<MemoryDisk> disk = group.kill(id);
    disk->cut_power();
    group.assignment.leaving.push_back(group.start(disk));
  }
  group.assignment.suspend = false;
  group.add_members(2);
  EXPECT_EQ(resume(true), level);
}

TEST_F(Recovery, ASuspendedJobReleasesNobodyWhoseLogItCannotReplace) {
  start();
  group.assignment.leaving = std::exchange(group.assignment.members, {});
  group.add_members(1);
  group.disk(group.any_member()).full = true;
  group.assignment.suspend = true;
  group.assign();
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().phase == MemberPhase::kSuspended; }));
  EXPECT_THAT(group.leader().status().released, testing::IsEmpty());
  restart(group.any_member(), [](MemoryDisk& disk) { disk = {}; });
  group.assignment.suspend = false;
  EXPECT_GE(resume(true), kFaultLevel - 8);
}

TEST_F(Recovery, ASmallJobCanBeSuspendedToo) {
  group.config.tuning.large_states = 1'000'000;
  group.add_members(1);
  group.assign();
  ASSERT_TRUE(group.run_to_level(20));
  group.assignment.suspend = true;
  group.assign();
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().phase == MemberPhase::kSuspended; }));
  restart(group.any_member(), &MemoryDisk::cut_power);
  group.assignment.suspend = false;
  EXPECT_GE(resume(true), 20);
}

TEST_F(Recovery, AfterAPowerCutTheSearchGoesOnFromTheLogs) {
  start();
  for (const MemberId id : std::vector(group.assignment.members)) {
    restart(id, &MemoryDisk::cut_power);
  }
  EXPECT_GE(resume(), kFaultLevel - 8);
}

TEST_F(Recovery, AnOldLogServesOnlyForItsOwnLevel) {
  group.add_members(1);
  group.assign();
  group.run_to_level(15);
  const MemberId victim = group.any_member();
  const MemoryDisk old = group.disk(victim);
  group.run_to_level(kFaultLevel);
  restart(victim, [&](MemoryDisk& disk) { disk = old; });
  EXPECT_LE(resume(), 15);
}

TEST_F(Recovery, AShortLogIsNotBelieved) {
  group.add_members(1);
  group.assign();
  ASSERT_TRUE(group.run_to_level(kFaultLevel));
  restart(group.any_member(), [](MemoryDisk& disk) {
    for (auto& [name, file] : disk.files) {
      file.bytes.resize(file.bytes.size() - (name.starts_with("run") ? 1 : 0));
    }
  });
  EXPECT_EQ(resume(), 0);
}

TEST_F(Recovery, AFlippedBitSendsTheGroupToTheCopy) {
  start();
  restart(group.any_member(), [](MemoryDisk& disk) {
    for (auto& [name, file] : disk.files) {
      file.bytes.back() ^= name.starts_with("run") ? 1 : 0;
    }
  });
  EXPECT_GE(resume(), kFaultLevel - 8);
}

TEST_F(Recovery, ADiskFullOfBadRunsCostsOnlyAFewEpochs) {
  group.config.tuning.partitions = 64;
  start();
  restart(group.any_member(), [](MemoryDisk& disk) {
    for (auto& [name, file] : disk.files) {
      file.bytes.back() ^= name.starts_with("run") ? 1 : 0;
    }
  });
  EXPECT_GE(resume(), kFaultLevel - 8);
  EXPECT_LE(group.leader().status().recoveries, 3);
}

TEST_F(Recovery, AFlippedBitInACatalogSendsTheGroupToTheCopy) {
  start();
  restart(group.any_member(), [](MemoryDisk& disk) {
    EXPECT_GT(files_named(disk, "catalog"), 0);
    for (auto& [name, file] : disk.files) {
      file.bytes[file.bytes.size() / 2] ^= name.starts_with("catalog") ? 1 : 0;
    }
  });
  EXPECT_GE(resume(), kFaultLevel - 8);
}

TEST_F(Recovery, AnotherJobsLogIsIgnored) {
  start();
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
  group.config.disk_bytes = 40'000;  // The fingerprints of a member's states and their copies alone are more.
  start();
  EXPECT_LE(group.leader().status().disk_bytes, 40'000);
  restart(group.any_member(), [](MemoryDisk&) {});
  EXPECT_GE(resume(), kFaultLevel - 8);
}

TEST(Runs, TheLastCheckpointOfLevelsStaysUntilTheNextIsWhole) {
  MemberConfig config = small_config();
  config.disk_bytes = 400'000;
  config.tuning.partitions = 64;
  TestGroup group(lanes_model({.lanes = 3, .length = 40, .progress_lanes = 0}), config);
  group.add_members(2);
  group.assign();
  ASSERT_TRUE(group.run_to_level(55));
  MemoryDisk& disk = group.disk(group.assignment.leader);
  ASSERT_GT(files_named(disk, "catalog"), 0);
  group.add_members(4);
  group.assign();
  bool is_gone = false;
  group.run_until([&] { return is_gone = files_named(disk, "catalog") == 0; });
  EXPECT_FALSE(is_gone);
}

// Nothing is retired here, and the logs with their copies outgrow two disks several times over.
void lose_five_members_on_small_disks(uint64_t seed) {
  const LanesOptions lanes{.lanes = 3, .length = 40, .progress_lanes = 0};
  MemberConfig config = small_config();
  config.disk_bytes = 400'000;
  config.tuning.partitions = 64;
  TestGroup group(lanes_model(lanes), config, seed);
  group.add_members(2);
  group.assign();
  for (uint32_t level = 1; level <= 100; ++level) {
    ASSERT_TRUE(group.run_to_level(level));
    const size_t needed = group.leader().status().needed_members;
    if (level % 20 == 0) {
      group.kill(group.any_member());
      group.add_members(1);
      group.assign();
      ASSERT_TRUE(group.run_until([&] { return group.leader().status().term == group.assignment.term; }));
      EXPECT_GE(group.leader().status().level, level - 10);
    } else if (level % 20 < 15 && level % 20 > 5 && needed > group.assignment.members.size()) {
      group.add_members(needed - group.assignment.members.size());
      group.assign();
    }
  }
  EXPECT_THAT(group.assignment.members.size(), testing::AllOf(testing::Ge(6), testing::Le(12)));
  expect_same_answer(group.finish(), on_one_thread(lanes));
}

TEST(Attrition, AGroupThatGetsWhatItAsksForKeepsARecentCheckpoint) { lose_five_members_on_small_disks(1); }

// In these, a loss comes while the next checkpoint is being written beside a last one that fills the disks.
TEST(Attrition, NoLossFindsAGroupBetweenTwoCheckpoints) {
  for (const uint64_t seed : {22, 25, 27}) lose_five_members_on_small_disks(seed);
}

TEST_F(Recovery, AFullDiskCostsNoOtherMemberItsLastSoundCheckpoint) {
  group.add_members(4);
  group.assign();
  ASSERT_TRUE(group.run_to_level(20));
  const MemberId victim = group.any_member();
  group.disk(victim).full = true;
  ASSERT_TRUE(group.run_to_level(kFaultLevel + 10));
  restart(victim, wipe);
  EXPECT_THAT(resume(), testing::AllOf(testing::Gt(10), testing::Le(20)));
}

TEST_F(Recovery, AOneWayCutClosesNoLevelAndIsReported) {
  start();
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
uint64_t time_under_attrition(uint64_t disk_bytes, uint64_t gap_us) {
  MemberConfig config = small_config();
  config.disk_bytes = disk_bytes;
  config.tuning.least_losses_per_worker_s = 0;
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
  const uint64_t calm_us = time_under_attrition(1 << 30, 50'000'000);
  EXPECT_GT(time_under_attrition(1 << 30, calm_us / 5), 0);
  EXPECT_EQ(time_under_attrition(0, calm_us / 5), 0);
}

}  // namespace
}  // namespace ringcheck

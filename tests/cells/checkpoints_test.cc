// A proof by cells through power cuts, while it is set aside, and when members leave.
#include "cells/proofs.h"
#include "support/meddled_model.h"

namespace ringcheck {
namespace {

class CellCheckpoints : public testing::Test {
 protected:
  CellCheckpoints() {
    group.config.tuning.most_lost_us = 10'000;
    group.config.tuning.checkpoint_us = 100;
  }

  uint64_t states() { return group.leader().status().states; }

  void run_to(uint64_t least_states) {
    group.run_until([&] { return states() >= least_states; });
    ASSERT_FALSE(group.leader().outcome());
  }

  void run_to_phase(MemberPhase phase) {
    group.run_until([&] {
      const MemberStatus status = group.leader().status();
      return status.term == group.assignment.term && status.phase == phase;
    });
    ASSERT_FALSE(group.leader().outcome());
  }

  // The states that it has as it searches again.
  uint64_t resume() {
    group.assignment.suspend = false;
    group.assign();
    run_to_phase(MemberPhase::kSearching);
    return states();
  }

  uint64_t suspend() {
    group.assignment.suspend = true;
    group.assign();
    run_to_phase(MemberPhase::kSuspended);
    return states();
  }

  void run_until_released() {
    group.run_until([&] { return group.leader().status().released == group.assignment.leaving; });
    ASSERT_FALSE(group.leader().outcome());
    for (const MemberId leaver : std::vector(group.assignment.leaving)) group.kill(leaver);
    group.assign();
  }

  void start_on(const Disks& disks, std::vector<MemberId>& list) {
    for (const auto& disk : disks) list.push_back(group.start(disk));
  }

  void finish() {
    expect_same_proof(group.finish(), by_levels);
    EXPECT_EQ(group.leader().status().failed_checks, 0);
  }

  const SearchOutcome by_levels = on_one_thread(long_lanes());
  TestGroup group{lanes_model(long_lanes()), cells_config()};
};

TEST_F(CellCheckpoints, APowerCutCostsOnlyTheWorkSinceTheLast) {
  begin_with(group, 4);
  for (const uint64_t before : {6'000, 9'000, 12'000}) {
    run_to(before);
    start_on(cut_power(group), group.assignment.members);
    EXPECT_GT(resume(), before - 2'000);
  }
  finish();
}

TEST_F(CellCheckpoints, ALeaderShowsAllThatItIsRestoring) {
  begin_with(group, 4);
  run_to(9'000);
  const uint64_t saved = suspend();
  start_on(cut_power(group), group.assignment.members);
  group.assignment.suspend = false;
  group.assign();
  group.run_until([&] { return group.leader().take_note().starts_with("takes up a checkpoint"); });
  EXPECT_EQ(states(), saved);
  finish();
}

TEST_F(CellCheckpoints, NobodyWaitsForAMemberThatIsSlowToSave) {
  group.config.final_progress = 0;
  begin_with(group, 6);
  run_to(4'000);
  group.pause(any_follower(group), 10 * group.config.tuning.most_lost_us);
  group.run_for(2 * group.config.tuning.most_lost_us);
  const uint64_t before = states();
  group.run_for(group.config.tuning.most_lost_us);
  EXPECT_GT(states(), before + 100);
  finish();
}

TEST_F(CellCheckpoints, AMemberThatHearsOfACutLateStillHasAPartInIt) {
  group.config.final_progress = 0;  // So no audit waits for it first.
  group.config.tuning.cell_states = 1 << 18;
  begin_with(group, 4);
  run_to(3'000);
  group.leader().take_note();
  group.run_until([&] { return group.leader().take_note().starts_with("has a checkpoint"); });
  group.tamper = [late = any_follower(group)](MemberId /*from*/, MemberId to, Message& message) {
    if (to == late && search::header_of(*message).lane == search::Lane::kControl)
      message = std::make_shared<std::string>();
  };
  group.run_for(3 * group.config.tuning.most_lost_us);
  group.tamper = nullptr;
  run_to(11'000);
  start_on(cut_power(group), group.assignment.members);
  EXPECT_GT(resume(), 9'000);
  finish();
}

// With slow links, states and gifts are on their way at every cut.
TEST_F(CellCheckpoints, WhatWasOnItsWayAtACutIsRestored) {
  group.max_delay_us = 3'000;
  begin_with(group, 2);
  for (uint64_t before = 2'000; before < 12'000; before += 1'000) {
    run_to(before);
    start_on(cut_power(group), group.assignment.members);
    group.add_members(1);
    resume();
  }
  finish();
}

TEST_F(CellCheckpoints, ADiskThatIsGoneCostsOnlyItsShare) {
  begin_with(group, 6);
  run_to(10'000);
  Disks disks = cut_power(group);
  disks.pop_back();
  start_on(disks, group.assignment.members);
  EXPECT_GT(resume(), 5'000);
  finish();
}

TEST_F(CellCheckpoints, ADamagedImageCostsOnlyItsShare) {
  begin_with(group, 6);
  run_to(10'000);
  const Disks disks = cut_power(group);
  for (auto& [name, file] : disks.front()->files) {
    if (name.starts_with("piles")) std::ranges::fill(file.bytes, 'x');
  }
  start_on(disks, group.assignment.members);
  EXPECT_GT(resume(), 5'000);
  finish();
}

TEST_F(CellCheckpoints, ALossAfterARestoreIsRepaired) {
  begin_with(group, 6);
  run_to(8'000);
  start_on(cut_power(group), group.assignment.members);
  resume();
  run_to(10'000);
  group.kill(any_follower(group));
  group.assign();
  uint64_t least = UINT64_MAX;
  group.run_until([&] { return least = std::min(least, states()), false; });
  EXPECT_GT(least, 6'000);
  finish();
}

TEST_F(CellCheckpoints, AJobThatIsSetAsideGoesOnOnOtherWorkersAndLosesNothing) {
  group.config.tuning.most_lost_us = SearchTuning().most_lost_us;
  begin_with(group, 5);
  for (const auto& [before, members] : {std::pair{4'000, 2}, {8'000, 7}}) {
    run_to(before);
    const uint64_t saved = suspend();
    EXPECT_EQ(group.leader().status().redo_s, 0);
    start_on(cut_power(group), group.assignment.leaving);
    group.add_members(members);
    EXPECT_EQ(resume(), saved);
    run_until_released();
    // Their own disks now have it all.
    start_on(cut_power(group), group.assignment.members);
    EXPECT_GE(resume(), saved);
  }
  finish();
}

TEST_F(CellCheckpoints, AJobWithNoRoomSaysWhatItWouldLoseAndKeepsTheLastCheckpoint) {
  begin_with(group, 3);
  run_to(6'000);
  for (const MemberId member : group.assignment.members) group.disk(member).full = true;
  run_to(10'000);
  suspend();
  EXPECT_GT(group.leader().status().redo_s, 0);
  start_on(cut_power(group), group.assignment.members);
  EXPECT_GT(resume(), 4'000);
  finish();
}

TEST_F(CellCheckpoints, LeaversHandTheirCellsOverEvenIfAllLeave) {
  for (const bool do_all_leave : {false, true}) {
    if (!do_all_leave) begin_with(group, 4);
    run_to(do_all_leave ? 9'000 : 5'000);
    uint64_t most = states();
    std::vector<MemberId>& members = group.assignment.members;
    for (size_t left = do_all_leave ? members.size() : 2; left > 0; --left) {
      group.assignment.leaving.push_back(members.back());
      members.pop_back();
    }
    if (do_all_leave) group.add_members(1);
    group.assign();
    run_until_released();
    EXPECT_GE(states(), most);
  }
  finish();
}

TEST_F(CellCheckpoints, ALeaverIsNotWaitedForIfItsCellsAreSoonerSearchedAgain) {
  group.config.tuning.checkpoint_us_per_byte = 1e6;
  group.config.tuning.most_lost_us = SearchTuning().most_lost_us;
  begin_with(group, 8);
  run_to(8'000);
  const MemberId leaver = any_follower(group);
  group.unlist(leaver);
  group.assignment.leaving = {leaver};
  group.assign();
  run_until_released();
  EXPECT_TRUE(group.disk(group.assignment.leader).files.empty());
  finish();
  EXPECT_EQ(group.finish().recoveries, 0);
}

TEST_F(CellCheckpoints, FullMembersAreNotStoppedForTheFewCellsOfANewcomer) {
  group.config.final_progress = 0;
  group.config.tuning.checkpoint_us_per_byte = 0.1;
  group.config.tuning.most_lost_us = SearchTuning().most_lost_us;
  begin_with(group, 3);
  run_to(9'000);
  begin_with(group, 1);
  const MemberId leaver = group.assignment.members.back();
  group.run_until([&] { return searching_us(group.member(leaver)) > 1'000; });
  group.unlist(leaver);
  group.assignment.leaving = {leaver};
  group.assign();
  run_until_released();
  EXPECT_TRUE(group.disk(group.assignment.leader).files.empty());
  finish();
}

TEST_F(CellCheckpoints, DisksThatComeBackLateAreTakenUp) {
  begin_with(group, 4);
  run_to(11'000);
  const Disks disks = cut_power(group);
  begin_with(group, 2);
  run_to(1'000);
  start_on(disks, group.assignment.leaving);
  group.assign();
  run_until_released();
  EXPECT_GT(states(), 9'000);
  finish();
}

// The leader is still surveying when the images turn up, and the others have soon done all that they can.
TEST_F(CellCheckpoints, TheAuditWaitsForALeaderThatMustFileTheInitialStateAgain) {
  group.config.final_progress = 0;
  begin_with(group, 4);
  run_to(12'000);
  group.kill(group.assignment.leader);
  start_on(cut_power(group), group.assignment.members);
  for (const MemberId member : group.assignment.members) group.pause(member, 5'000);
  group.config.tuning.survey_states = 20'000;
  group.add_members(1);
  group.assignment.leader = group.assignment.members.back();
  group.assign();
  finish();
}

TEST_F(CellCheckpoints, AFullDiskMakesThemRarerAndNoLeaverWaitsForOne) {
  begin_with(group, 4);
  const MemberId leaver = any_follower(group);
  group.disk(leaver).full = true;
  std::set<std::string> images;
  const auto note_images = [&] {
    for (const std::string& name : group.disk(group.assignment.leader).list()) {
      if (name.starts_with("image")) images.insert(name);
    }
  };
  group.run_until([&] { return note_images(), states() > 9'000; });
  EXPECT_LE(images.size(), 4);
  group.unlist(leaver);
  group.assignment.leaving = {leaver};
  group.assign();
  group.run_for(2'000);
  EXPECT_EQ(group.leader().status().released, std::vector{leaver});
  finish();
}

TEST(CellHolds, DearStatesAreTakenInSmallBatchesSoThatOrdersNeedNotWait) {
  const std::shared_ptr<const Model> real = lanes_model(safe_lanes());
  MemberConfig config = cells_config(safe_lanes());
  config.tuning.message_us = 20;
  config.tuning.slice_states = 256;
  config.tuning.cell_states = 1 << 18;
  std::optional<TestGroup> group;
  size_t most_states = 0;
  const auto dear = std::make_shared<MeddledModel>(real, [&](Expander& steps, auto records) {
    most_states = std::max(most_states, records.size() / real->state_words());
    group->spend(1'000 * records.size() / real->state_words());
    return steps.expand(records);
  });
  begin_with(group.emplace(dear, config), 1);
  expect_same_proof(group->finish(), on_one_thread(safe_lanes()));
  EXPECT_LE(most_states, 4);
}

TEST_F(CellCheckpoints, StatesAreNotWrittenAgainAndAgain) {
  group.config.tuning.cell_states = 1 << 18;
  group.config.final_progress = 0;
  begin_with(group, 1);
  MemoryDisk& disk = group.disk(group.assignment.leader);
  std::map<std::string, size_t> written;
  group.run_until([&] {
    for (const auto& [name, file] : disk.files) {
      if (name.starts_with("piles")) written[name] = file.bytes.size();
    }
    return false;
  });
  EXPECT_GT(written.size(), 10);
  size_t bytes = 0;
  for (const auto& [name, size] : written) bytes += size;
  EXPECT_LT(bytes, 3 * 8 * by_levels.states);
  finish();
}

}  // namespace
}  // namespace ringcheck

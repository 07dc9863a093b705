// Losses, pauses and changes of the group cost a long proof little time, and never its answer.
#include "cells/cell_member.h"
#include "cells/proofs.h"
#include "shard/encoding/fingerprint.h"
#include "support/meddled_model.h"

namespace ringcheck {
namespace {

constexpr uint32_t kMiddle = 26;
constexpr uint32_t kMostLost = 10;  // Values since the last checkpoint.

// The last member is alone in its own.
void begin_in_two_domains(TestGroup& group) {
  for (const char* domain : {"a", "a", "a", "a", "b"}) {
    group.config.domain = domain;
    group.add_members(1);
  }
  group.assignment.leader = group.assignment.members[0];
  group.assign();
}

class Faults : public testing::Test {
 protected:
  Faults() {
    begin_in_two_domains(group);
    group.run_to_level(kMiddle);
  }

  // Before the group can have searched anything again.
  uint32_t line_after_regrouping() {
    group.assign();
    group.run_for(10 * TestGroup::kTickUs);
    group.run_until([&] { return group.leader().status().phase == MemberPhase::kSearching; });
    return group.leader().status().level;
  }

  SearchOutcome finish() {
    SearchOutcome outcome = group.finish();
    expect_same_proof(outcome, on_one_thread(long_lanes()));
    return outcome;
  }

  TestGroup group{lanes_model(long_lanes()), proof_config()};
  std::vector<MemberId>& members = group.assignment.members;
};

TEST_F(Faults, ALossCostsOnlyWhatFollowsTheCheckpoint) {
  group.kill(members[1]);
  group.kill(members[1]);
  EXPECT_GE(line_after_regrouping(), kMiddle - kMostLost);
  EXPECT_EQ(finish().recoveries, 1);
}

TEST_F(Faults, TheCheckpointOutlastsTheLeadersWholeDomain) {
  while (members.size() > 1) group.kill(members[0]);
  EXPECT_GE(line_after_regrouping(), kMiddle - kMostLost);
  finish();
}

// The line that a leader reports leaves out what its members must search again, so this looks at their
// states.
TEST(Losses, ADomainCostsAFewValuesAtAnyMomentOfALap) {
  const std::shared_ptr<const Model> lanes = lanes_model(long_lanes());
  const shard::Fingerprinter fingerprinter(lanes->state_words(), lanes->progress_fields());
  const SearchOutcome by_levels = on_one_thread(long_lanes());
  uint32_t line = 0;
  uint64_t too_early = 0;
  const auto model = std::make_shared<MeddledModel>(lanes, [&](Expander& real, auto records) {
    if (fingerprinter.progress(records.data()) + kMostLost < line)
      too_early += records.size() / lanes->state_words();
    return real.expand(records);
  });
  for (uint64_t age_us = 0; age_us < 200'000; age_us += 10'000) {
    SCOPED_TRACE(age_us);
    line = 0;
    TestGroup group(model, proof_config());
    begin_in_two_domains(group);
    group.run_to_level(kMiddle);
    group.run_for(age_us);
    line = group.leader().status().level;
    too_early = 0;
    while (group.assignment.members.size() > 1) group.kill(group.assignment.members[0]);
    group.assign();
    expect_same_proof(group.finish(), by_levels);
    EXPECT_EQ(too_early, 0);
  }
}

TEST_F(Faults, TheCheckpointOutlastsAPowerCut) {
  while (!members.empty()) {
    const std::shared_ptr<MemoryDisk> disk = group.kill(members[0]);
    disk->cut_power();
    group.assignment.leaving.push_back(group.start(disk));
  }
  group.add_members(2);
  EXPECT_GE(line_after_regrouping(), kMiddle - kMostLost);
  finish();
}

TEST_F(Faults, ACheckpointThatComesBackLateIsTakenUp) {
  std::vector<std::shared_ptr<MemoryDisk>> disks;
  while (!members.empty()) disks.push_back(group.kill(members[0]));
  group.add_members(2);
  group.assign();
  group.run_to_level(2);
  ASSERT_LT(group.leader().status().level, kMostLost);
  for (const std::shared_ptr<MemoryDisk>& disk : disks) group.assignment.leaving.push_back(group.start(disk));
  EXPECT_GE(line_after_regrouping(), kMiddle - kMostLost);
  finish();
}

TEST(Restores, ALaterCheckpointMayReplaceOneAtAnyMomentOfItsLoading) {
  const SearchOutcome by_levels = on_one_thread(long_lanes());
  int amid_restores = 0;
  for (uint64_t ticks = 1; ticks <= 16; ++ticks) {
    SCOPED_TRACE(ticks);
    TestGroup group(lanes_model(long_lanes()), proof_config());
    begin_with(group, 3);
    group.run_to_level(kMiddle);
    Disks earlier;
    for (const MemberId member : group.assignment.members)
      earlier.push_back(std::make_shared<MemoryDisk>(group.disk(member)));
    group.run_to_level(kMiddle + kMostLost + 4);
    const Disks later = cut_power(group);
    for (const auto& disk : earlier) group.assignment.members.push_back(group.start(disk));
    group.assign();
    group.run_for(ticks * TestGroup::kTickUs);
    amid_restores += static_cast<int>(group.leader().take_note().starts_with("takes up a checkpoint") &&
                                      group.leader().status().phase == MemberPhase::kForming);
    for (const auto& disk : later) group.assignment.leaving.push_back(group.start(disk));
    group.assign();
    group.run_for(40 * TestGroup::kTickUs);
    EXPECT_GE(group.leader().status().level, kMiddle + kMostLost);
    expect_same_proof(group.finish(), by_levels);
    EXPECT_EQ(group.leader().status().failed_checks, 0);
    for (const MemberId member : group.assignment.members)
      EXPECT_EQ(group.member(member).status().last_trouble, "");
  }
  EXPECT_GT(amid_restores, 0);
}

TEST_F(Faults, DisksThatGarbleOrAreFullCostOnlyTheirCheckpoints) {
  for (const MemberId member : members) group.disk(member).garbles = group.disk(member).full = true;
  group.kill(members[0]);
  group.assign();
  finish();
}

TEST(FullDisk, CheckpointsGoOnOnceItHasRoomAgain) {
  TestGroup group(lanes_model(long_lanes()), proof_config());
  begin_with(group, 1);
  MemoryDisk& disk = group.disk(group.assignment.leader);
  disk.full = true;
  group.run_to_level(10);
  disk.full = false;
  group.run_to_level(44);
  EXPECT_FALSE(disk.files.empty());
}

TEST(Sizes, AValueThatIsTooMuchForOneMemberGoesToALarger) {
  const LanesOptions lanes{.lanes = 7, .length = 6, .progress_lanes = 1, .back_edges = true};
  MemberConfig config = calm_config();
  config.limits.any_order = true;
  config.final_progress = config.tuning.long_progress = 5;
  config.tuning.slice_states = 256;
  TestGroup group(lanes_model(lanes), config);
  group.add_members(1);
  group.config.memory_bytes = 640 << 10;
  begin_with(group, 2);
  expect_same_proof(group.finish(), on_one_thread(lanes));
  EXPECT_EQ(group.leader().status().by, SearchBy::kCells);
}

TEST(Seeds, AScoutThatIsFarBehindHoldsUpNoRange) {
  const LanesOptions lanes{.lanes = 1, .length = 20'000, .progress_lanes = 1};
  TestGroup group(lanes_model(lanes), proof_config(lanes));
  begin_with(group, 1);
  group.run_to_level(10'000);
  const uint64_t past_us = group.now_us;
  begin_with(group, 1);
  uint64_t longest_us = 0;
  for (uint32_t line = 10'000; line < 19'000; line = group.leader().status().level) {
    const uint64_t before_us = group.now_us;
    ASSERT_TRUE(group.run_to_level(line + 1));
    longest_us = std::max(longest_us, group.now_us - before_us);
  }
  EXPECT_LT(longest_us, past_us / 5);
}

TEST_F(Faults, GrowthAndDrainsCostNothing) {
  group.assignment.leaving.assign(members.begin() + 1, members.end());
  members.resize(1);
  group.add_members(1);
  group.assign();
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().released.size() == 4; }));
  ASSERT_FALSE(group.leader().outcome());
  const uint32_t line = group.leader().status().level;
  while (!group.assignment.leaving.empty()) group.kill(group.assignment.leaving[0]);
  EXPECT_GE(line_after_regrouping(), line);
  EXPECT_FALSE(group.disk(members[1]).files.empty());
  EXPECT_EQ(finish().recoveries, 0);
}

TEST_F(Faults, ASuspendedProofGoesOnWhereItStopped) {
  group.assignment.suspend = true;
  group.assign();
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().phase == MemberPhase::kSuspended; }));
  ASSERT_FALSE(group.leader().outcome());
  const uint32_t line = group.leader().status().level;
  for (const MemberId old : std::vector(members)) members.push_back(group.start(group.kill(old)));
  group.assignment.suspend = false;
  EXPECT_EQ(line_after_regrouping(), line);
  EXPECT_EQ(finish().recoveries, 0);
}

TEST_F(Faults, AStalledOwnersRangeIsDealtAgainWithoutTheScheduler) {
  group.pause(members[2], 1'000'000'000);
  finish();
  EXPECT_EQ(group.leader().status().suspects, std::vector{members[2]});
}

// It may then have a range, or none, or not yet have been let into a lap.
TEST(Pauses, AStalledMemberIsSuspectedAtAnyMomentOfALap) {
  const SearchOutcome by_levels = on_one_thread(long_lanes());
  for (uint64_t age_us = 0; age_us < 200'000; age_us += 9'000) {
    SCOPED_TRACE(age_us);
    TestGroup group(lanes_model(long_lanes()), proof_config());
    begin_in_two_domains(group);
    group.run_for(age_us);
    group.pause(group.assignment.members[2], 1'000'000'000);
    expect_same_proof(group.finish(), by_levels);
    EXPECT_EQ(group.leader().status().suspects, std::vector{group.assignment.members[2]});
  }
}

// With the default tuning, that is 12 s.
uint64_t short_absence_us(const SearchTuning& tuning) { return tuning.suspect_after_us * 12 / 5; }

TEST_F(Faults, InACalmFleetAShortAbsenceCostsNoSearch) {
  for (const size_t index : {1, 2}) group.pause(members[index], short_absence_us(group.config.tuning));
  EXPECT_EQ(finish().recoveries, 0);
}

TEST_F(Faults, InAFailingFleetNobodyWaitsThatLong) {
  group.assignment.losses_per_worker_s = 0.001;
  group.assign();
  for (const size_t index : {1, 2}) group.pause(members[index], short_absence_us(group.config.tuning));
  EXPECT_GE(finish().recoveries, 1);
}

TEST(Pauses, OneInTheMiddleOfAStepMakesNoMemberSlow) {
  const MemberConfig config = proof_config();
  std::function<void()> pause;
  const auto expand = [&](Expander& real, std::span<const uint64_t> records) {
    if (pause) std::exchange(pause, {})();
    return real.expand(records);
  };
  TestGroup group(std::make_shared<MeddledModel>(lanes_model(long_lanes()), expand), config);
  begin_with(group, 4);
  group.run_to_level(20);
  pause = [&] { group.now_us += short_absence_us(config.tuning); };
  group.run_until([&] { return !group.leader().status().slow.empty(); });
  EXPECT_TRUE(group.leader().outcome());
}

// It has no work afterwards, so only that step could speak of its speed.
TEST(Pauses, OneInALastStepMakesNoMemberSlow) {
  for (const uint32_t states : {3'000, 6'000, 9'000}) {
    std::function<void()> pause;
    const auto expand = [&](Expander& real, std::span<const uint64_t> records) {
      if (pause) pause();
      return real.expand(records);
    };
    TestGroup group(std::make_shared<MeddledModel>(lanes_model(long_lanes()), expand), cells_config());
    begin_with(group, 5);
    group.run_until([&] { return group.leader().status().states >= states; });
    const MemberId paused = any_follower(group);
    const uint64_t absence_us = short_absence_us(group.config.tuning);
    bool has_paused = false;
    pause = [&] {
      if (group.working() != paused || std::exchange(has_paused, true)) return;
      group.spend(absence_us);
      group.pause(paused, absence_us);
    };
    group.run_until([&] { return !group.leader().status().slow.empty(); });
    EXPECT_TRUE(group.leader().outcome());
  }
}

TEST(Pauses, AValueWithDearStatesMakesNoMemberSlow) {
  constexpr uint64_t kDearValue = 20;
  constexpr uint64_t kStateUs = 2'000;
  const std::shared_ptr<const Model> lanes = lanes_model(long_lanes());
  const shard::Fingerprinter fingerprinter(lanes->state_words(), lanes->progress_fields());
  uint64_t* now_us = nullptr;
  const auto expand = [&](Expander& real, std::span<const uint64_t> records) {
    Expansion expansion = real.expand(records);
    if (fingerprinter.progress(records.data()) != kDearValue) return expansion;
    const uint64_t took_us = kStateUs * records.size() / lanes->state_words();
    *now_us += took_us;
    expansion.work += 1'000 * took_us;
    return expansion;
  };
  TestGroup group(std::make_shared<MeddledModel>(lanes, expand), proof_config());
  now_us = &group.now_us;
  begin_with(group, 4);
  group.run_until([&] { return !group.leader().status().slow.empty(); });
  ASSERT_TRUE(group.leader().outcome());
  EXPECT_EQ(group.finish().recoveries, 0);
}

TEST(Losses, AProofGetsOnThoughTheyComeMoreOftenThanCheckpoints) {
  for (const bool hits_the_leader : {false, true}) {
    MemberConfig config = proof_config();
    config.tuning.most_lost_us = 3'000'000;  // A checkpoint is due every 200 ms.
    TestGroup group(lanes_model(long_lanes()), config);
    std::vector<MemberId>& members = group.assignment.members;
    begin_with(group, 3);
    group.assignment.losses_per_worker_s = 1;
    for (int loss = 0; loss < 60 && group.run_for(180'000) && !group.leader().outcome(); ++loss) {
      const MemberId leader = group.assignment.leader;
      const MemberId victim = hits_the_leader ? leader : members[members[0] == leader ? 1 : 0];
      members.push_back(group.start(group.kill(victim)));
      group.assign();
    }
    ASSERT_TRUE(group.leader().outcome()) << "it is at " << group.leader().status().level;
    expect_same_proof(group.finish(), on_one_thread(long_lanes()));
  }
}

// A proof that counts the states it expands, with those of its scouts.
struct CountedProof {
  CountedProof(size_t members, const MemberConfig& config) : group(counting_model(), config) {
    begin_with(group, members);
  }

  std::shared_ptr<const Model> counting_model() {
    const std::shared_ptr<const Model> lanes = lanes_model(long_lanes());
    return std::make_shared<MeddledModel>(lanes,
                                          [this, lanes](Expander& real, std::span<const uint64_t> records) {
                                            expanded += records.size() / lanes->state_words();
                                            return real.expand(records);
                                          });
  }

  uint64_t expanded = 0;
  TestGroup group;
};

MemberConfig without_checkpoints() {
  MemberConfig config = proof_config();
  config.tuning.most_lost_us = 1'000'000'000;
  return config;
}

TEST(Moves, AProofOfAnyAgeMovesToAnotherWorkerAndSearchesNothingAgain) {
  constexpr uint64_t kMostScouted = 900;  // For the ranges that the newcomer begins beside the leaver.
  const SearchOutcome by_levels = on_one_thread(long_lanes());
  for (uint64_t age_us = 2'000; age_us < 700'000; age_us *= 2) {
    SCOPED_TRACE(age_us);
    CountedProof proof(1, without_checkpoints());
    TestGroup& group = proof.group;
    group.run_for(age_us);
    const uint32_t line = group.leader().status().level;
    group.assignment.leaving = std::exchange(group.assignment.members, {});
    group.add_members(1);
    group.assign();
    ASSERT_TRUE(group.run_until([&] { return !group.leader().status().released.empty(); }));
    ASSERT_FALSE(group.leader().outcome());
    ASSERT_GT(group.leader().status().level, line);
    group.kill(group.assignment.leaving[0]);
    group.assign();
    expect_same_proof(group.finish(), by_levels);
    EXPECT_EQ(group.finish().recoveries, 0);
    EXPECT_LT(proof.expanded, by_levels.states + kMostScouted);
  }
}

TEST(Moves, AProofGetsOnThoughItsLeaderChangesMoreOftenThanARangeEnds) {
  TestGroup group(lanes_model(long_lanes()), without_checkpoints());
  begin_with(group, 3);
  for (size_t change = 0; change < 100 && group.run_for(20'000) && !group.leader().outcome(); ++change) {
    group.assignment.leader = group.assignment.members[change % 3];
    group.assign();
  }
  ASSERT_TRUE(group.leader().outcome());
  expect_same_proof(group.finish(), on_one_thread(long_lanes()));
  EXPECT_EQ(group.finish().recoveries, 0);
}

TEST(Losses, OneCostsOnlyTheLostMembersRangesEvenWithNoCheckpoint) {
  constexpr size_t kMembers = 6;
  constexpr uint64_t kLargestValue = 576;
  const SearchOutcome by_levels = on_one_thread(long_lanes());
  CountedProof calm(kMembers, without_checkpoints());
  calm.group.finish();
  for (size_t victim = 0; victim < kMembers; ++victim) {
    CountedProof proof(kMembers, without_checkpoints());
    TestGroup& group = proof.group;
    group.run_to_level(20);
    const MemberId lost = group.assignment.members[victim];
    group.pause(lost, 1'000'000);
    group.run_for(100'000);  // The others work on until it is missed.
    group.kill(lost);
    group.assign();
    expect_same_proof(group.finish(), by_levels);
    EXPECT_LT(proof.expanded, calm.expanded + 3 * kLargestValue) << victim;
  }
}

TEST_F(Faults, ACrawlingOwnerIsLeftOut) {
  const uint64_t first_half_us = group.now_us;
  group.slow_down(members[2], 100);
  finish();
  EXPECT_LT(group.now_us, 3 * first_half_us + 2 * group.config.tuning.suspect_after_us);
  EXPECT_EQ(group.leader().status().slow, std::vector{members[2]});
}

void disturb(TestGroup& group) {
  Assignment& assignment = group.assignment;
  const MemberId victim = group.any_member();
  const bool has_others = assignment.members.size() > 1;
  group.config.domain = std::to_string(group.random() % 3);
  const uint64_t fate = group.random() % 9;
  if (fate == 0 && has_others) {
    group.kill(victim);
  } else if (fate == 1) {
    const std::shared_ptr<MemoryDisk> disk = group.kill(victim);
    disk->cut_power();
    if (group.random() % 2 == 0) disk->damage(group.random);
    assignment.members.push_back(group.start(disk));
  } else if (fate == 2 && has_others) {
    group.unlist(victim);
    assignment.leaving.push_back(victim);
  } else if (fate == 3 && has_others) {
    group.unlist(victim);  // It goes on, and may think that it leads.
  } else if (fate == 4) {
    assignment.leader = victim;
  } else if (fate == 5) {
    group.pause(victim, group.random() % 400'000);
  } else if (fate == 6) {
    group.cuts = {{victim, group.any_member()}};
  } else if (fate == 7) {
    assignment.suspend = !assignment.suspend;
  } else {
    group.add_members(1 + group.random() % 3);
  }
  group.assign();
}

// A gift from before the takeover comes from one that nobody has heard of, and does not fit the tree.
TEST(Takeovers, NoCellIsTakenFromAStranger) {
  constexpr MemberId kStranger = 2;
  TestGroup group(lanes_model(long_lanes()), without_checkpoints());
  search::FrameHeader header;
  group.tamper = [&](MemberId /*from*/, MemberId /*to*/, Message& message) {
    header = search::header_of(*message);
  };
  begin_with(group, 2);
  group.run_to_level(8);
  group.kill(group.assignment.leader);
  group.assign();
  group.run_for(10'000);
  const cells::Gift gift{.move = {{{cells::Test::of_bit(0), true}}, group.assignment.leader, 1}};
  header.kind = search::FrameKind::kData;
  header.lane = search::Lane::kLevels;
  header.sequence = header.consumed = 0;
  const std::string frame =
      std::string(sizeof header, 0) + search::encode(cells::Wave(), cells::Parcel::kGift, gift);
  const search::Framer framer{cells::job_by_cells(group.config), kStranger};
  group.leader().receive(kStranger, framer.seal(group.assignment.leader, header, frame));
  expect_same_proof(group.finish(), on_one_thread(long_lanes()));
  EXPECT_EQ(group.leader().status().failed_checks, 0);
}

TEST(Chaos, NoMixOfFaultsChangesTheAnswerOrFailsACheck) {
  // A leader takes over before it has heard of any range, or while a piece is due to one that is lost.
  std::vector<uint64_t> seeds{79, 806, 472};
  for (uint64_t seed = 1; seed <= chaos_seeds(60); ++seed) seeds.push_back(seed);
  const SearchOutcome by_levels = on_one_thread(long_lanes());
  for (const uint64_t seed : seeds) {
    if (HasFailure()) return;
    SCOPED_TRACE(seed);
    LanesOptions lanes = long_lanes();
    if (seed % 5 == 0) lanes.violation_at = {23, static_cast<uint32_t>(seed % 24), 23};
    MemberConfig config = proof_config();
    if (seed % 7 == 0) config.tuning.range_us = 1;
    config.tuning.range_us <<= seed % 3 * 3;
    TestGroup group(lanes_model(lanes), config, seed);
    group.max_delay_us = group.random() % 5'000;
    group.mishap_percent = group.random() % 6;
    begin_with(group, 1 + group.random() % 8);
    for (int fault = 0; fault < 20 && group.run_for(group.random() % 100'000) && !group.leader().outcome();
         ++fault) {
      const MemberStatus status = group.leader().status();
      EXPECT_EQ(status.failed_checks, 0);
      for (const MemberId released : status.released) {
        if (std::ranges::count(group.assignment.leaving, released) > 0) group.kill(released);
      }
      disturb(group);
    }
    group.cuts.clear();
    group.assignment.suspend = false;
    group.assign();
    lanes.violation_at ? expect_alarm(group.finish()) : expect_same_proof(group.finish(), by_levels);
    EXPECT_EQ(group.leader().status().failed_checks, 0);
  }
}

}  // namespace
}  // namespace ringcheck

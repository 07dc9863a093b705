// Models that misbehave: the search must end honestly.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "search/answers.h"
#include "search/common/ledger.h"
#include "search/links/frame.h"
#include "search/test_group.h"
#include "support/meddled_model.h"

namespace ringcheck {
namespace {

using testing::HasSubstr;
using Meddle = std::function<void(Expansion&)>;

// The deep lanes variant, with each expansion passed through `meddle`.
std::shared_ptr<MeddledModel> meddled(Meddle meddle) {
  return std::make_shared<MeddledModel>(
      lanes_model(deep_lanes()),
      [meddle = std::move(meddle)](Expander& real, std::span<const uint64_t> records) {
        Expansion expansion = real.expand(records);
        meddle(expansion);
        expansion.sum = sum_of(expansion.records);
        return expansion;
      });
}

// From a rewind on, the model loses all successors, until `bad_checks` checks have failed.
SearchOutcome search_with_bad_spell(uint32_t bad_checks, uint32_t& failed_checks) {
  bool lossy = false;
  const auto lose = [&](Expansion& expansion) {
    expansion.records = expansion.records.first(lossy ? 0 : expansion.records.size());
  };
  TestGroup group(meddled(lose), small_config());
  group.add_members(3);
  group.assign();
  // A checkpoint of the last closed level would leave none to search again.
  group.run_to_level(27);
  for (const MemberId member : group.assignment.members) group.disk(member).full = true;
  group.run_to_level(30);
  for (const MemberId member : group.assignment.members) group.disk(member).full = false;
  group.kill(group.assignment.members.back());
  group.assign();
  lossy = true;
  group.run_until([&] { return group.leader().status().failed_checks == bad_checks; });
  lossy = false;
  const SearchOutcome outcome = group.finish();
  failed_checks = group.leader().status().failed_checks;
  return outcome;
}

TEST(Checks, ALevelThatDiffersFromTheLedgerIsSearchedAgain) {
  uint32_t failed_checks = 0;
  expect_same_answer(search_with_bad_spell(2, failed_checks), on_one_thread(deep_lanes()));
  EXPECT_EQ(failed_checks, 2);
}

TEST(Checks, ASearchThatKeepsFailingThemIsIncomplete) {
  uint32_t failed_checks = 0;
  const SearchOutcome outcome = search_with_bad_spell(100, failed_checks);
  EXPECT_EQ(outcome.verdict, Verdict::kIncomplete);
  EXPECT_THAT(outcome.reason, HasSubstr("failed its own checks 4 times"));
  EXPECT_EQ(outcome.cause, Cause::kUnsound);
}

// Only one history, the last lane's, leads to the violation.
LanesOptions lone_history() {
  return {.lanes = 3, .length = 20, .is_tree = true, .violation_at = {{0, 0, 19}}};
}

TEST(Checks, AFlippedBitChangesNoAnswerAndNamesItsMember) {
  const SearchOutcome wanted = on_one_thread(lone_history());
  for (const Flip flip : {Flip::kInState, Flip::kInSuccessor, Flip::kInCode}) {
    for (const uint32_t members : {1, 3}) {
      for (int batch = 0; batch < 18; ++batch) {
        const auto expand = [flip, left = std::make_shared<int>(batch)](Expander& real, auto records) {
          return (*left)-- == 0 ? expand_flipped(flip, real, records, 1) : real.expand(records);
        };
        TestGroup group(std::make_shared<MeddledModel>(lanes_model(lone_history()), expand), small_config());
        group.add_members(members);
        group.assign();
        expect_same_answer(group.finish(), wanted);
        EXPECT_EQ(group.leader().status().failed_checks, 1);
        const auto failed = [&](MemberId id) { return !group.member(id).failed_own_check().empty(); };
        EXPECT_EQ(std::ranges::count_if(group.assignment.members, failed), 1);
      }
    }
  }
}

// The last point is set by the first batch that reaches it, and cleared before every later one has ended.
TEST(Checks, AFlippedBitLosesNoCoveragePoint) {
  const LanesOptions lanes{.lanes = 3, .length = 20, .is_tree = true};
  MemberConfig config = small_config();
  config.tuning.slice_states = 1;
  config.limits.stop_points = {lanes.lanes};
  bool was_reached = false;
  const auto expand = [&](Expander& real, std::span<const uint64_t> records) {
    const Expansion expansion = real.expand(records);
    auto& flag = const_cast<uint8_t&>(real.coverage()[lanes.lanes]);
    if (was_reached) flag = 0;
    was_reached |= flag != 0;
    return expansion;
  };
  for (const uint32_t members : {1, 3}) {
    was_reached = false;
    TestGroup group(std::make_shared<MeddledModel>(lanes_model(lanes), expand), config);
    group.add_members(members);
    group.assign();
    expect_same_answer(group.finish(), on_one_thread(lanes, config.limits));
  }
}

// It is lost once, in the next batch of its level, as a finding could be.
TEST(Checks, ASuspectThatIsLostFailsACheck) {
  const LanesOptions lanes{.lanes = 3, .length = 10, .undecided_at = {{4, 4, 4}}};
  MemberConfig config = calm_config();
  config.tuning.slice_states = 1;
  bool lost = false;
  const auto expand = [&](Expander& real, std::span<const uint64_t> records) {
    if (real.suspect() && !std::exchange(lost, true)) real.begin_levels(false);
    return real.expand(records);
  };
  TestGroup group(std::make_shared<MeddledModel>(lanes_model(lanes), expand), config);
  group.add_members(1);
  group.assign();
  EXPECT_EQ(group.finish().cause, Cause::kMaybeStuck);
  EXPECT_EQ(group.leader().status().failed_checks, 1);
}

TEST(Checks, AnEndingThatHasLostItsTrailIsNotSafe) {
  search::Knowledge knowledge{search::Ledger(1)};
  knowledge.ledger.record(0, {.states = {1, 7}});
  knowledge.ledger.record(1, {});
  EXPECT_EQ(knowledge.outcome_of({.levels = 1}).verdict, Verdict::kSafe);
  EXPECT_EQ(knowledge.outcome_of({.levels = 1, .has_trail = true}).cause, Cause::kUnsound);
}

TEST(Checks, AFlippedStateIsNoErrorInTheVariant) {
  std::vector<uint64_t> flipped;
  const auto expand = [&](Expander& real, std::span<const uint64_t> records) {
    if (flipped.empty() && records.size() > 5) flipped = {const_cast<uint64_t&>(records[0]) ^= 1U << 15U};
    if (std::ranges::equal(records.first(1), flipped)) throw InputError("too many choices");
    return real.expand(records);
  };
  expect_same_answer(search_on_threads(std::make_shared<MeddledModel>(lanes_model(deep_lanes()), expand), {}),
                     on_one_thread(deep_lanes()));
}

// `flip` is given each payload of the lane until it returns true. The frame's checksum is taken after it.
void expect_one_failed_check(const MemberConfig& config, search::Lane lane, const std::string& trouble,
                             const std::function<bool(std::string&)>& flip) {
  TestGroup group(lanes_model(deep_lanes()), config);
  bool flipped = false;
  group.tamper = [&](MemberId from, MemberId to, Message& message) {
    const search::FrameHeader header = search::header_of(*message);
    std::string payload = message->substr(sizeof header);
    if (flipped || header.lane != lane || header.kind != search::FrameKind::kData || !flip(payload)) return;
    flipped = true;
    message = search::Framer{search::job_of(config.identity), from}.seal(
        to, header, message->substr(0, sizeof header) + payload);
  };
  group.add_members(3);
  group.assign();
  group.slow_down(group.assignment.members[0], 10);
  expect_same_answer(group.finish(), on_one_thread(deep_lanes()));
  EXPECT_EQ(group.leader().status().failed_checks, 1);
  const auto saw_it = [&](MemberId id) { return group.member(id).status().last_trouble == trouble; };
  EXPECT_TRUE(std::ranges::any_of(group.assignment.members, saw_it));
}

TEST(Checks, AFlippedBitInALoanChangesNoAnswer) {
  MemberConfig config = calm_config();
  config.tuning.lend_after_us = 1'000;
  config.tuning.slice_states = 4;
  expect_one_failed_check(config, search::Lane::kLoans,
                          "the states that were expanded are not those of the level",
                          [](std::string& payload) {
                            payload.back() ^= 64;
                            return payload.size() > 8;
                          });
}

TEST(Checks, AFlippedBitInTheAnswerToAClaimChangesNoAnswer) {
  expect_one_failed_check(calm_config(), search::Lane::kLevels,
                          "a successor changed on its way between members", [](std::string& payload) {
                            search::Reader reader(payload);
                            uint64_t round = 0;
                            std::vector<std::string> answers;
                            reader(round, answers);
                            if (answers.empty()) return false;
                            answers[0][0] ^= 1;
                            payload = search::encode(round, answers).append(reader.rest());
                            return true;
                          });
}

// The loss comes at each moment around the last level, some after the point is known and before the audit.
TEST(Checks, ASearchStopsAtTheLevelThatFirstReachesAPointWhateverIsLost) {
  MemberConfig config = calm_config();
  config.limits.stop_points = {deep_lanes().lanes};
  const SearchOutcome wanted = on_one_thread(deep_lanes(), config.limits);
  EXPECT_EQ(wanted.verdict, Verdict::kIncomplete);
  EXPECT_EQ(wanted.depth, deep_lanes().length - 2);
  for (uint32_t ticks = 0; ticks < 40; ++ticks) {
    TestGroup group(lanes_model(deep_lanes()), config, ticks);
    group.add_members(3);
    group.assign();
    group.run_to_level(wanted.depth);
    group.run_for(ticks * TestGroup::kTickUs);
    group.kill(group.any_member());
    group.assign();
    expect_same_answer(group.finish(), wanted);
  }
}

// A group that overflows, and whose disk damages what it reads whenever `rots` says so.
SearchOutcome search_on_rotting_disk(const std::function<bool(const MemberStatus&)>& rots) {
  TestGroup group(lanes_model(overflowing_lanes()), small_config());
  group.scratch = std::make_unique<MemoryScratch>();
  group.config.memory_bytes = 640 << 10;
  group.config.tuning.slice_states = 256;
  group.config.tuning.batch_bytes = 2'000;
  group.add_members(2);
  group.assign();
  group.run_until([&] {
    if (rots(group.leader().status())) {
      group.scratch->damaged_read = group.scratch->reads + 1;
    }
    return false;
  });
  return group.finish();
}

TEST(Checks, OverflowThatIsDamagedNowAndThenCostsOnlyRewinds) {
  const SearchOutcome outcome = search_on_rotting_disk(
      [](const MemberStatus& status) { return status.closed_levels > 16 + 2 * status.recoveries; });
  expect_same_answer(outcome, on_one_thread(overflowing_lanes()));
  EXPECT_GE(outcome.recoveries, 6);
}

TEST(Checks, ADiskThatDamagesAllOverflowEndsTheSearch) {
  const SearchOutcome outcome = search_on_rotting_disk([](const MemberStatus&) { return true; });
  EXPECT_EQ(outcome.verdict, Verdict::kIncomplete);
  EXPECT_THAT(outcome.reason, HasSubstr("the disk has damaged states"));
}

TEST(Checks, ABatchThatIsRefusedMemoryBeginsAgain) {
  int calls = 0;
  const auto starve = [&](Expansion&) {
    if (++calls % 7 < 3) {
      throw std::bad_alloc();
    }
  };
  TestGroup group(meddled(starve), small_config());
  group.scratch = std::make_unique<MemoryScratch>();
  group.add_members(2);
  group.assign();
  const SearchOutcome outcome = group.finish();
  expect_same_answer(outcome, on_one_thread(deep_lanes()));
  EXPECT_EQ(outcome.recoveries, 0);
}

TEST(Checks, AStateThatTheModelRefusesEndsTheSearchOnAnyThread) {
  std::atomic<int> calls = 0;
  const auto refuse = [&](Expansion&) {
    if (++calls >= 100) {
      throw InputError("too many choices");
    }
  };
  const SearchOutcome outcome = search_on_threads(meddled(refuse), {.threads = 3, .spread_after_states = 0});
  EXPECT_EQ(outcome.verdict, Verdict::kIncomplete);
  EXPECT_EQ(outcome.reason, "too many choices");
}

TEST(Checks, AViolationInMakingTheInitialStateHasNoStatesAndNoSteps) {
  const auto model = meddled([](Expansion&) {});
  model->initial = ViolationKind::kRange;
  const SearchOutcome outcome = search_on_threads(model, {});
  ASSERT_EQ(outcome.verdict, Verdict::kViolation);
  EXPECT_EQ(outcome.states, 0);
  EXPECT_EQ(outcome.violation->kind, ViolationKind::kRange);
  EXPECT_THAT(outcome.violation->path, testing::IsEmpty());
}

}  // namespace
}  // namespace ringcheck

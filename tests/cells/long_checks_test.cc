// What a bug or bad memory does to a long proof is found out before it says `safe`.
#include "cells/cell_member.h"
#include "cells/proofs.h"
#include "support/meddled_model.h"

namespace ringcheck::cells {
namespace {

// Every `period` batches, or only the first such.
std::shared_ptr<const Model> flipping_model(Flip flip, int period, bool is_once) {
  const std::shared_ptr<const Model> real = lanes_model(long_lanes());
  return std::make_shared<MeddledModel>(
      real, [=, calls = std::make_shared<int>()](Expander& steps, std::span<const uint64_t> records) {
        const bool flips = is_once ? ++*calls == period : ++*calls % period == 0;
        return flips ? expand_flipped(flip, steps, records, real->state_words()) : steps.expand(records);
      });
}

TEST(Checks, OneFlippedBitInARangeOrItsScoutIsFoundAndMended) {
  const SearchOutcome by_levels = on_one_thread(long_lanes());
  for (const Flip flip : {Flip::kInState, Flip::kInSuccessor, Flip::kInCode}) {
    for (int batch = 20; batch < 1'500; batch += 157) {
      SCOPED_TRACE(testing::Message() << static_cast<int>(flip) << " at " << batch);
      TestGroup group(flipping_model(flip, batch, true), proof_config());
      begin_with(group, 3);
      expect_same_proof(group.finish(), by_levels);
      EXPECT_EQ(group.leader().status().failed_checks, 1);
      const auto is_to_blame = [&](MemberId id) { return !group.member(id).failed_own_check().empty(); };
      EXPECT_EQ(std::ranges::count_if(group.assignment.members, is_to_blame), 1);
    }
  }
}

TEST(Checks, AMachineThatKeepsFailingThemProvesNothing) {
  TestGroup group(flipping_model(Flip::kInState, 30, false), proof_config());
  begin_with(group, 2);
  const SearchOutcome outcome = group.finish();
  EXPECT_EQ(outcome.verdict, Verdict::kIncomplete);
  EXPECT_EQ(outcome.cause, Cause::kUnsound);
}

// The answer, after the parcel of states with that number has changed. It counts them all.
SearchOutcome prove_with_a_changed_parcel(int number, int& parcels) {
  TestGroup group(lanes_model(long_lanes()), proof_config());
  group.tamper = [&](MemberId from, MemberId to, Message& message) {
    const search::FrameHeader header = search::header_of(*message);
    search::Reader reader(std::string_view(*message).substr(sizeof header));
    Wave wave;
    Parcel parcel{};
    reader(wave, parcel);
    if (header.lane != search::Lane::kLevels || header.kind != search::FrameKind::kData ||
        parcel != Parcel::kStates || ++parcels != number)
      return;
    std::string changed = *message;
    changed.back() ^= 2;
    message = search::Framer{job_by_cells(group.config), from}.seal(to, header, changed);
  };
  begin_with(group, 4);
  const SearchOutcome outcome = group.finish();
  EXPECT_EQ(group.leader().status().failed_checks, number > 0 ? 1 : 0) << number;
  return outcome;
}

TEST(Checks, ABatchThatChangedBeforeItsFrameWasSealedIsFound) {
  const SearchOutcome by_levels = on_one_thread(long_lanes());
  int all = 0;
  prove_with_a_changed_parcel(0, all);
  ASSERT_GT(all, 100);
  for (int tenths = 0; tenths <= 10; ++tenths) {
    int parcels = 0;
    expect_same_proof(prove_with_a_changed_parcel(1 + (all - 1) * tenths / 10, parcels), by_levels);
  }
}

TEST(Checks, AStateThatChangedIsFoundBeforeItsSuccessorsCanLeave) {
  const std::shared_ptr<const Model> real = lanes_model(long_lanes());
  int batches = 0;
  const auto model = std::make_shared<MeddledModel>(real, [&](Expander& steps, auto records) {
    // A full batch, so that more of its frontier is still to be read.
    const bool is_due = records.size() >= 4 * real->state_words() && ++batches == 200;
    return is_due ? expand_flipped(Flip::kInState, steps, records, real->state_words())
                  : steps.expand(records);
  });
  TestGroup group(model, proof_config());
  begin_with(group, 1);
  group.run_until([&] { return batches >= 200; });
  EXPECT_NE(group.leader().failed_own_check(), "");
}

// The states that a frame gives as done, if it is a gift.
std::vector<uint64_t> done_states_in(const std::string& frame, size_t words) {
  const search::FrameHeader header = search::header_of(frame);
  search::Reader reader(std::string_view(frame).substr(sizeof header));
  Wave wave;
  Parcel parcel{};
  reader(wave, parcel);
  std::vector<uint64_t> states;
  if (header.lane != search::Lane::kLevels || header.kind != search::FrameKind::kData ||
      parcel != Parcel::kGift)
    return states;
  const Gift gift = search::decode<Gift>(reader.rest()).value_or(Gift());
  for (const std::string& run : gift.done)
    for_records(run, words,
                [&](auto records) { states.insert(states.end(), records.begin(), records.end()); });
  return states;
}

// What a lost member gave as done is expanded again, though it may by then be in no table of that member.
TEST(Checks, AStateThatChangesBetweenTwoLossesIsNotCounted) {
  const std::shared_ptr<const Model> real = lanes_model(long_lanes());
  ASSERT_EQ(real->state_words(), 1);
  std::optional<TestGroup> group;
  std::vector<uint64_t> given;
  MemberId giver = 0;
  MemberId taker = 0;
  bool is_due = false;
  const auto model = std::make_shared<MeddledModel>(real, [&](Expander& steps, auto records) {
    if (is_due && group->working() == taker && std::ranges::count(given, records.back()) > 0) {
      const_cast<uint64_t&>(records.back()) ^= uint64_t{1} << 63U;
      is_due = false;
    }
    return steps.expand(records);
  });
  MemberConfig config = cells_config();
  config.final_progress = 0;
  config.tuning.cell_states = 2'048;
  config.tuning.window_bytes = 1 << 20;  // So that no gift comes in fragments.
  begin_with(group.emplace(model, config), 4);
  group->tamper = [&](MemberId from, MemberId to, Message& message) {
    if (!given.empty() || from == group->assignment.leader || to == group->assignment.leader) return;
    given = done_states_in(*message, 1);
    giver = from;
    taker = to;
  };
  group->run_until([&] { return !given.empty(); });
  ASSERT_FALSE(given.empty());
  group->run_for(2 * TestGroup::kTickUs);
  group->kill(giver);
  group->assign();
  is_due = true;
  group->run_until([&] { return !is_due; });
  ASSERT_FALSE(is_due);
  EXPECT_NE(group->member(taker).failed_own_check(), "");
  group->run_for(20 * TestGroup::kTickUs);
  group->kill(taker);
  group->assign();
  expect_same_proof(group->finish(), on_one_thread(long_lanes()));
}

TEST(Checks, ACopyThatHasChangedInMemoryIsNotRead) {
  Store store({.memory_budget_bytes = 8 << 20}, 1);
  store.arena.charge(1 << 20);  // From there on, it hands out the blocks of a segment in order.
  ASSERT_TRUE(store.arena.reserve(shard::kCacheLineBytes));
  auto* before = static_cast<char*>(store.arena.allocate(shard::kCacheLineBytes));
  char* page = before + shard::kCacheLineBytes;
  Pile pile(store);
  pile.add("a run of records", 1);
  const size_t at = std::string_view(page, shard::kCacheLineBytes).find("records");
  ASSERT_LT(at, shard::kCacheLineBytes);
  page[at] ^= 1;
  std::string run;
  Pile::Place place;
  EXPECT_THROW(pile.read_run(place, run), FailedCheck);
  store.arena.release(before, shard::kCacheLineBytes);
  store.arena.refund(1 << 20);
}

const std::vector<std::function<void(Base&)>> kFlipsOfABase = {
    [](Base& base) { base.line ^= 1; }, [](Base& base) { base.below.count ^= 4; },
    [](Base& base) { base.below.digest ^= 4; }, [](Base& base) { base.transitions ^= 4; },
    [](Base& base) { base.coverage.at(0) ^= 4; }};

TEST(Checks, ALeaderTakesUpNoBaseThatChangedInMemory) {
  const auto line_taken_up = [](const std::function<void(Base&)>& flip) {
    Base base{.line = 6, .below = {9, 1}, .entries = {2, 7}, .coverage = {0}};
    base.id = base.checksum();
    flip(base);
    Bases bases;
    bases.take(1, {.bases = {base}, .pieces = {{{base.id, 1}, base.entries}}});
    return bases.furthest_whole().line;
  };
  EXPECT_EQ(line_taken_up([](Base& /*base*/) {}), 6);
  for (const auto& flip : kFlipsOfABase) EXPECT_EQ(line_taken_up(flip), 0);
}

// A new leader takes the lap from a member, in whose memory it has changed.
TEST(Checks, ALapRefusesTotalsThatChangedInMemory) {
  for (const auto& flip : std::span(kFlipsOfABase).subspan(1)) {
    MemberConfig config = proof_config();
    config.tuning.window_bytes = 64 << 10;  // So that no report comes in fragments.
    config.tuning.most_lost_us = 50'000;
    TestGroup group(lanes_model(long_lanes()), config);
    begin_with(group, 3);
    bool is_due = false;
    group.tamper = [&](MemberId from, MemberId to, Message& message) {
      const search::FrameHeader header = search::header_of(*message);
      std::optional<Letter> letter = search::decode<Letter>(message->substr(sizeof header));
      auto* news = letter ? std::get_if<News>(std::get_if<Order>(&*letter)) : nullptr;
      if (header.lane != search::Lane::kControl || news == nullptr || !news->lap ||
          news->lap->base.line == 0 || group.assignment.term > 1)
        return;
      flip(news->lap->base);
      is_due = true;
      message = search::Framer{job_by_cells(config), from}.seal(
          to, header, message->substr(0, sizeof header) + search::encode(*letter));
    };
    group.run_until([&] { return is_due; });
    group.run_for(5'000);
    group.kill(group.assignment.leader);
    group.assign();
    expect_same_proof(group.finish(), on_one_thread(long_lanes()));
    EXPECT_GE(group.leader().status().failed_checks, 1);
  }
}

TEST(Checks, AStepMayNotLowerProgressEvenWithinACell) {
  const std::vector<uint64_t> from = lanes_state(long_lanes(), {1, 1, 0});
  const std::vector<uint64_t> to = lanes_state(long_lanes(), {1, 0, 0});
  const auto model = std::make_shared<MeddledModel>(
      lanes_model(long_lanes()), [&](Expander& real, std::span<const uint64_t> records) {
        return std::ranges::search(records, from).empty() ? real.expand(records)
                                                          : Expansion{.records = to, .sum = sum_of(to)};
      });
  for (const uint64_t final_progress : {0, 15, 46}) {  // So one band has all values, one, or a few.
    MemberConfig config = proof_config();
    config.final_progress = final_progress;
    TestGroup group(model, config);
    begin_with(group, 1);
    EXPECT_EQ(group.finish().cause, Cause::kUnsound) << final_progress;
  }
}

}  // namespace
}  // namespace ringcheck::cells

#include "axioms/axioms.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <span>

#include "axioms/judgement.h"

namespace ringcheck::small {
namespace {

using enum Statement::Kind;

constexpr Address kX{4};
constexpr Address kY{5};
constexpr Address kSlot{0};

Statement load(int target, Address word) { return {.kind = kLoad, .target = target, .word = word}; }
Statement store(Address word, Term value = {Term::kConstant, 1}) {
  return {.kind = kStore, .word = word, .value = value};
}
Statement only(Statement::Kind kind) { return {.kind = kind}; }
Statement locked(int lock, Block body) { return {.kind = kLocked, .target = lock, .body = std::move(body)}; }
Address slot_by(Term::Shape shape) { return {0, {shape, 0, 0}}; }

// Each log is written in base 3.
bool allows(const Threads& threads, const std::vector<std::string>& logs) {
  return std::ranges::any_of(allowed_outcomes(threads), [&](const Outcome& outcome) {
    return std::ranges::equal(std::span(outcome).subspan(kWords), logs, {}, {},
                              [](const std::string& log) { return std::stoll(log, nullptr, kValues); });
  });
}

TEST(Axioms, AMessageNeedsOrderOnBothSides) {
  const Block fenced = {store(kSlot), only(kStoreFence), store(kX)};
  const auto is_missed = [](const Block& writer, const Block& reader) {
    return allows({writer, reader}, {"0", "10"});
  };
  EXPECT_TRUE(is_missed(fenced, {load(0, kX), load(1, kSlot)}));
  EXPECT_TRUE(is_missed({store(kSlot), store(kX)}, {load(0, kX), only(kLoadFence), load(1, kSlot)}));
  EXPECT_FALSE(is_missed(fenced, {load(0, kX), only(kLoadFence), load(1, kSlot)}));
  EXPECT_FALSE(is_missed(fenced, {load(0, kX), load(1, slot_by(Term::kCancelled))}));
  EXPECT_TRUE(is_missed(fenced, {load(0, kX), load(1, slot_by(Term::kCompared))}));
  EXPECT_TRUE(is_missed(fenced, {load(0, kX), {.kind = kIf, .body = {load(1, kSlot)}}}));
  EXPECT_TRUE(is_missed(fenced, {load(0, kX), locked(0, {load(1, kSlot)})}));
  EXPECT_FALSE(is_missed({locked(0, fenced)}, {load(0, kX), locked(0, {load(1, kSlot)})}));
  EXPECT_TRUE(is_missed({locked(1, fenced)}, {load(0, kX), locked(0, {load(1, kSlot)})}));
}

TEST(Axioms, OnlyAFullFenceOrAnUnlockAndALockKeepALoadBehindAStore) {
  const auto are_both_missed = [](const Block& between) {
    Threads threads = {{store(kX)}, {store(kY)}};
    for (Block& thread : threads) thread.insert(thread.end(), between.begin(), between.end());
    threads[0].push_back(load(0, kY));
    threads[1].push_back(load(0, kX));
    return allows(threads, {"0", "0"});
  };
  EXPECT_TRUE(are_both_missed({only(kStoreFence), only(kLoadFence)}));
  EXPECT_FALSE(are_both_missed({only(kFullFence)}));
  EXPECT_FALSE(are_both_missed({locked(0, {}), locked(1, {})}));
}

TEST(Axioms, AStorePassesALoadUnlessItDependsOnIt) {
  const Block fenced = {load(0, kY), only(kLoadFence), store(kX)};
  EXPECT_TRUE(allows({{load(0, kX), store(kY)}, fenced}, {"1", "1"}));
  EXPECT_FALSE(allows({{load(0, kX), store(kY, {Term::kCancelled, 1, 0})}, fenced}, {"1", "1"}));
  EXPECT_FALSE(allows({{load(0, kX), load(1, slot_by(Term::kCancelled)), store(kY)}, fenced}, {"10", "1"}));
}

TEST(Axioms, AllThreadsSeeAWriteAtOnce) {
  const Block first = {load(0, kX), only(kLoadFence), load(1, kY)};
  const Block second = {load(0, kY), only(kLoadFence), load(1, kX)};
  EXPECT_FALSE(allows({{store(kX)}, {store(kY)}, first, second}, {"0", "0", "10", "10"}));
  EXPECT_TRUE(allows({{store(kX)}, {store(kY)}, first, second}, {"0", "0", "10", "01"}));
}

TEST(Axioms, OnlyOneAtomicFindsTheFirstValue) {
  const Block adds = {{.kind = kFetchAdd, .word = kX}};
  EXPECT_FALSE(allows({adds, adds}, {"0", "0"}));
  EXPECT_TRUE(allows({adds, adds}, {"1", "0"}));
}

class SmallPrograms : public testing::TestWithParam<uint64_t> {};

TEST_P(SmallPrograms, HaveJustTheOutcomesThatArmAllows) {
  constexpr uint64_t kSeeds = 250;
  uint64_t partial = 0;
  for (uint64_t seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const Threads threads = random_threads(seed);
    const Judgement judgement = judge(threads);
    EXPECT_TRUE(judgement.agrees()) << "seed " << seed << "\n" << account_of(threads, judgement);
    partial += judgement.is_partial ? 1 : 0;
  }
  EXPECT_LE(partial, kSeeds / 20);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SmallPrograms, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace ringcheck::small

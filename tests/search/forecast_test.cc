#include "search/plan/forecast.h"

#include <gtest/gtest.h>

#include <functional>

namespace ringcheck::search {
namespace {

// A search whose sweep line moves by one message every four levels.
Ledger first_levels(uint32_t levels, const std::function<uint64_t(uint64_t level)>& width) {
  Ledger ledger(1);
  for (uint32_t level = 0; level < levels; ++level) {
    ledger.record(level, {.states = {.count = width(level)}, .min_progress = level / 4});
  }
  return ledger;
}

uint64_t steady(uint64_t /*level*/) { return 1000; }

TEST(Forecast, HoldsTheSizeOfASteadyRingInTwoDigits) {
  const std::optional<StateRange> range = expected_states(first_levels(101, steady), 100);
  ASSERT_TRUE(range);
  EXPECT_EQ(range->least, 180'000);
  EXPECT_EQ(range->most, 480'000);  // The search has 401 levels.
}

TEST(Forecast, HoldsTheSizeOfASearchThatWidensAndNarrows) {
  const auto hill = [](uint64_t level) { return 1 + level * (400 - level); };
  const uint64_t states = first_levels(401, hill).states_before(401).count;
  int shown = 0;
  for (uint32_t levels = 0; levels <= 401; ++levels) {
    const std::optional<StateRange> range = expected_states(first_levels(levels, hill), 100);
    if (!range) continue;
    ++shown;
    EXPECT_LE(range->least, states) << levels;
    EXPECT_GE(range->most, states) << levels;
  }
  EXPECT_GT(shown, 200);
}

TEST(Forecast, IsAtMostAFactorOfFourWideAsItIsShown) {
  for (uint32_t levels = 17; levels < 400; ++levels) {
    for (const uint64_t messages : {100, 1000}) {
      const auto widening = [](uint64_t level) { return 1000 + 7 * level; };
      if (const auto range = expected_states(first_levels(levels, widening), messages)) {
        EXPECT_LE(range->most, 4 * range->least) << levels;
      }
    }
  }
}

TEST(Forecast, SaysNothingWithoutAPaceOrAnEnd) {
  EXPECT_FALSE(expected_states(first_levels(16, steady), 100));
  EXPECT_FALSE(expected_states(first_levels(101, steady), 0));
  EXPECT_FALSE(expected_states(first_levels(101, steady), 25));
}

TEST(Forecast, LevelsGoOnWideningOnlyWhileMostMessagesAreAhead) {
  const Ledger widening = first_levels(41, [](uint64_t level) { return 1 + level * level; });
  EXPECT_NEAR(widening_ahead(widening, 100), 4, 0.1);
  EXPECT_EQ(widening_ahead(widening, 20), 1);
  EXPECT_EQ(widening_ahead(widening, 0), 1);
  EXPECT_EQ(widening_ahead(first_levels(41, steady), 100), 1);
}

TEST(Forecast, SaysNothingWhileLevelsGrowFast) {
  EXPECT_FALSE(expected_states(first_levels(41, [](uint64_t level) { return 1 + level * level; }), 100));
}

}  // namespace
}  // namespace ringcheck::search

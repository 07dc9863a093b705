#include <gtest/gtest.h>

#include "job/loose_comparison.h"
#include "language/frontend.h"

namespace ringcheck {
namespace {

TEST(LooseRuns, ComeToEachPlaceThatARealRunDoes) {
  uint64_t starts = 0;
  for (uint64_t seed = 0; seed < 400; ++seed) {
    const LooseComparison result = compare_loose_runs(build_program(variant_for_loose_runs(seed)), seed);
    EXPECT_EQ(result.disagreement, "") << "seed " << seed;
    starts += result.starts;
  }
  EXPECT_GT(starts, 2000);
}

}  // namespace
}  // namespace ringcheck

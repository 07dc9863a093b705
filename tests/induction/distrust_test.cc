// No variant with a violation is proved, and every run of the reference checker is one of the counters.
#include <gmock/gmock.h>

#include "induction/fragment_variants.h"
#include "induction/hanging_variants.h"
#include "induction/trial.h"
#include "language/frontend.h"
#include "support/expectations.h"

namespace ringcheck::induction {
namespace {

using testing::IsEmpty;

constexpr int kParts = 4;
#ifdef RINGCHECK_SANITIZED
constexpr int kPartsThatRun = 1;
#else
constexpr int kPartsThatRun = kParts;
#endif

class Part : public testing::TestWithParam<int> {
 protected:
  void TearDown() override {
    EXPECT_THAT(trials_.failures, IsEmpty());
    std::cout << trials_.summary() << "\n";
  }

  // Calls `visit` for this part's share of the numbers.
  static void share(uint64_t count, const auto& visit) {
    for (uint64_t number = GetParam(); number < count; number += kParts) visit(number);
  }

  Trials trials_;
};

TEST_P(Part, NoLitmusViolationIsProved) {
  const std::vector<Expectation> all = all_expectations();
  share(all.size(), [&](uint64_t number) {
    // A proof must cover the searches that a job would add.
    Defines defines = all[number].defines;
    std::erase_if(defines,
                  [](const auto& define) { return define.first.starts_with("fabric.late_receives"); });
    if (!all[number].safe) try_to_prove(load_variant(all[number].file, defines), true, trials_);
  });
  EXPECT_GE(trials_.rejected, 50);
}

TEST_P(Part, NoRandomViolationIsProved) {
  share(600, [&](uint64_t seed) { try_to_prove(mutant_of_litmus_test(seed), std::nullopt, trials_); });
  share(16, [&](uint64_t seed) { try_to_prove(random_statements(seed), std::nullopt, trials_); });
  EXPECT_GE(trials_.rejected, 8);
  EXPECT_GE(trials_.proved, 3);
}

TEST_P(Part, NoHangIsProved) {
  share(168, [&](uint64_t seed) { try_to_prove_hang(loops_that_may_hang(seed), trials_); });
  share(8, [&](uint64_t seed) { try_to_prove_hang(ring_that_may_hang(seed), trials_); });
  EXPECT_GE(trials_.cycles, 4);
  EXPECT_GE(trials_.proved, 4);
}

TEST_P(Part, RunsOfLitmusTestsAreMapped) {
  const std::vector<Expectation> all = all_expectations();
  share(all.size(),
        [&](uint64_t number) { map_runs(load_variant(all[number].file, all[number].defines), 10, trials_); });
  EXPECT_GE(trials_.runs[MappedRun::kWhole], 500);
  EXPECT_GE(trials_.runs[MappedRun::kViolation], 100);
}

TEST_P(Part, RunsOfRandomVariantsAreMapped) {
  share(240, [&](uint64_t seed) { map_runs(random_statements(seed), 20, trials_); });
  share(8, [&](uint64_t seed) { map_runs(mutant_of_ring(2 * seed + seed / 4), 10, trials_); });
  EXPECT_GE(trials_.runs[MappedRun::kWhole], 500);
}

TEST_P(Part, EveryOutcomeOfARaceIsMapped) {
  share(160, [&](uint64_t seed) { map_every_outcome(random_race(seed), trials_); });
  EXPECT_GE(trials_.whole, 15);
}

// Few random runs have the post, the `revoke`, the accept and the poll in that order.
TEST(Distrust, RunsInWhichARevokeDeniesAnEarlierPostAreMapped) {
  Trials trials;
  map_runs({{{"denied.ring", R"(
fabric { }
host tx { }
host rx { mem x: bool; mem posted: bool; }
region r on rx { x }
qp q: tx <-> rx;
qp p: tx <-> rx;
process sender on tx { write(q, rx.x, 1); write(p, rx.posted, 1); if (poll(q) != OK) { write(p, rx.posted, 0); } }
process owner on rx { var seen: bool = posted; if (seen) { revoke(r); } })"}}},
           3000, trials);
  EXPECT_THAT(trials.failures, IsEmpty());
  EXPECT_GE(trials.runs[MappedRun::kWhole], 2000);
}

INSTANTIATE_TEST_SUITE_P(Distrust, Part, testing::Range(0, kPartsThatRun));

}  // namespace
}  // namespace ringcheck::induction

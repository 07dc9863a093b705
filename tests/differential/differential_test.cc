#include <gtest/gtest.h>

#include <filesystem>
#include <set>

#include "differential/comparison.h"
#include "language/frontend.h"
#include "random/aftermaths.h"
#include "random/buffered_calls.h"
#include "random/bystanders.h"
#include "random/crashes.h"
#include "random/doorbells.h"
#include "random/exemptions.h"
#include "random/failures.h"
#include "random/generator.h"
#include "random/giving_up.h"
#include "random/handshakes.h"
#include "random/pieces.h"
#include "random/reorderings.h"
#include "random/rests.h"
#include "random/signals.h"
#include "random/strays.h"
#include "reference/checker/checker.h"
#include "reference/merged/merged.h"

namespace ringcheck {
namespace {

constexpr uint64_t kMaxStates = 20'000;

// Files and seeds come in batches, which run side by side as shards of this test.
constexpr int kFileBatches = 5;
class LitmusTestsAndFieldBugs : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Differential, LitmusTestsAndFieldBugs, testing::Range(0, kFileBatches));

TEST_P(LitmusTestsAndFieldBugs, EnginesAgree) {
  std::set<std::filesystem::path> files;
  for (const char* folder : {"/tests/litmus", "/tests/field-bugs"}) {
    files.insert(std::filesystem::directory_iterator(RINGCHECK_SOURCE_DIR + std::string(folder)), {});
  }
  EXPECT_GT(files.size(), 140);
  int number = 0;
  for (const std::filesystem::path& file : files) {
    if (++number % kFileBatches != GetParam()) continue;
    const Program program = build_program(load_variant(file));
    EXPECT_EQ(compare_engines(program, kMaxStates, number % 8 == 0).disagreement, "") << file;
  }
}

class RandomVariants : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Differential, RandomVariants, testing::Range(0, 4));

TEST_P(RandomVariants, EnginesAgree) {
  constexpr int kSeeds = 30;
  int judged = 0;
  int safe = 0;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const std::string text = random_variant(seed);
    const Comparison result =
        compare_engines(build_program(Variant{{{"random.ring", text}}, {}}), kMaxStates, seed % 8 == 0);
    EXPECT_EQ(result.disagreement, "") << "seed " << seed << "\n" << text;
    judged += result.judged ? 1 : 0;
    safe += result.safe ? 1 : 0;
  }
  EXPECT_GT(judged, kSeeds / 2);
  EXPECT_GT(safe, kSeeds / 5);
}

TEST_P(RandomVariants, PulledStepsAgreeWhereMuchIsPending) {
  constexpr int kSeeds = 30;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const std::string text = random_pending(seed);
    EXPECT_EQ(compare_pulled_steps(build_program(Variant{{{"random.ring", text}}, {}}), 10'000).disagreement,
              "")
        << text;
  }
}

TEST_P(RandomVariants, EnginesAgreeOnExemptions) {
  constexpr int kSeeds = 4;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const std::string text = random_exemptions(seed);
    EXPECT_EQ(compare_engines(build_program(Variant{{{"random.ring", text}}, {}}), 5'000, false).disagreement,
              "")
        << text;
  }
}

TEST_P(RandomVariants, EnginesAgreeOnTimersDatagramsAndAssumptions) {
  constexpr int kSeeds = 12;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const std::string text = random_timed(seed);
    EXPECT_EQ(compare_engines(build_program(Variant{{{"random.ring", text}}, {}}), 5'000, false).disagreement,
              "")
        << text;
  }
}

TEST_P(RandomVariants, EnginesAgreeOnQuietStates) {
  constexpr int kSeeds = 15;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const std::string text = random_rests(seed);
    EXPECT_EQ(compare_engines(build_program(Variant{{{"random.ring", text}}, {}}), 5'000, false).disagreement,
              "")
        << text;
  }
}

TEST_P(RandomVariants, EnginesAgreeOnAbortsAndGoals) {
  constexpr int kSeeds = 12;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const std::string text = random_giving_up(seed);
    EXPECT_EQ(compare_engines(build_program(Variant{{{"random.ring", text}}, {}}), 5'000, false).disagreement,
              "")
        << text;
  }
}

TEST_P(RandomVariants, EnginesAgreeOnTimersAndArmedQueues) {
  constexpr int kSeeds = 3;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const Variant variant = random_signals(seed);
    EXPECT_EQ(compare_engines(build_program(variant), 5'000, false).disagreement, "")
        << variant.files[0].text;
  }
}

TEST_P(RandomVariants, EnginesAgreeOnReorderings) {
  constexpr int kSeeds = 8;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    for (const std::string& text :
         {random_relaxed_atomics(seed), random_late_loads(seed), random_early_tests(seed)}) {
      EXPECT_EQ(
          compare_engines(build_program(Variant{{{"random.ring", text}}, {}}), 5'000, false).disagreement, "")
          << text;
    }
  }
}

TEST_P(RandomVariants, EnginesAgreeOnDates) {
  constexpr int kSeeds = 8;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const std::string text = random_dated_loads(seed);
    EXPECT_EQ(compare_engines(build_program(Variant{{{"random.ring", text}}, {}}), 5'000, false).disagreement,
              "")
        << text;
  }
}

TEST_P(RandomVariants, EnginesAgreeOnBufferedCalls) {
  constexpr int kSeeds = 3;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const Variant variant = random_buffered_calls(seed);
    EXPECT_EQ(compare_engines(build_program(variant), 5'000, false).disagreement, "")
        << variant.files[0].text;
  }
}

TEST_P(RandomVariants, EnginesAgreeOnStrays) {
  constexpr int kSeeds = 3;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const Variant variant = random_strays(seed);
    EXPECT_EQ(compare_engines(build_program(variant), 5'000, false).disagreement, "")
        << "seed " << seed << "\n"
        << variant.files[0].text;
  }
}

TEST_P(RandomVariants, EnginesAgreeOnHandshakes) {
  constexpr int kSeeds = 3;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const Variant variant = random_handshakes(seed);
    EXPECT_EQ(compare_engines(build_program(variant), 5'000, false).disagreement, "")
        << "seed " << seed << "\n"
        << variant.files[0].text;
  }
}

TEST_P(RandomVariants, EnginesAgreeOnCrashes) {
  constexpr int kSeeds = 3;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const Variant variant = random_crashes(seed);
    EXPECT_EQ(compare_engines(build_program(variant), 5'000, false).disagreement, "")
        << "seed " << seed << "\n"
        << variant.files[0].text;
  }
}

TEST_P(RandomVariants, EnginesAgreeOnAftermaths) {
  constexpr int kSeeds = 6;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const Variant variant = random_aftermath(seed);
    EXPECT_EQ(compare_engines(build_program(variant), 5'000, false).disagreement, "")
        << variant.files[0].text;
  }
}

TEST_P(RandomVariants, EnginesAgreeOnBystanders) {
  for (const Variant& variant : {random_bystanders(GetParam()), random_credits(GetParam())}) {
    EXPECT_EQ(compare_engines(build_program(variant), 5'000, false).disagreement, "")
        << variant.files[0].text;
  }
}

TEST_P(RandomVariants, EnginesAgreeOnPiecesAndRails) {
  for (const Variant& variant :
       {random_pieces(GetParam()), random_pieces(GetParam() + 1000), random_rails(GetParam())}) {
    EXPECT_EQ(compare_engines(build_program(variant), 5'000, false).disagreement, "")
        << variant.files[0].text;
  }
}

TEST_P(RandomVariants, EnginesAgreeOnDoorbells) {
  constexpr int kSeeds = 3;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const Variant variant = random_doorbells(seed);
    EXPECT_EQ(compare_engines(build_program(variant), 5'000, false).disagreement, "")
        << variant.files[0].text;
  }
}

TEST_P(RandomVariants, EnginesAgreeOnFailedRequests) {
  constexpr int kSeeds = 6;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const Variant variant = random_failure(seed);
    EXPECT_EQ(compare_engines(build_program(variant), 5'000, false).disagreement, "")
        << variant.files[0].text;
  }
}

// Both adapters can die, in either order, and the receiver's end is abandoned behind a doorbell.
TEST(DeadAdapters, EnginesForgetTheirServiceAlike) {
  const std::string text = R"(fabric { nic_failures = 2; dead_adapter = flushes; cpu = sc; }
      host a { mem never: bool; } host b { mem never: bool; }
      qp q: a <-> b { transport = srd; } qp side: a <-> b { path = 1; reliable = true; }
      service s on a { send(q, 1); send(q, 1); poll(q); await (failed(q)); await (never); }
      service r on b { recv(q); await (never); } process idle on a { })";
  EXPECT_EQ(compare_engines(build_program({{{"t.ring", text}}, {}}), 5'000, false).disagreement, "");
}

TEST_P(RandomVariants, EnginesAgreeOnLateRuns) {
  const Variant variant = random_late_run(3 * GetParam());
  EXPECT_EQ(compare_engines(build_program(variant), 5'000, false).disagreement, "") << variant.files[0].text;
}

TEST_P(RandomVariants, EnginesAgreeOnResentReadsAndIgnoredCloses) {
  const Variant variant = random_unheeded_run(GetParam());
  EXPECT_EQ(compare_engines(build_program(variant), 5'000, false).disagreement, "") << variant.files[0].text;
}

// Both engines get the same early tests from the front end, so the judge here is the fabric's rule for loads.
TEST_P(RandomVariants, ATestIsAsEarlyAsALoad) {
  constexpr int kSeeds = 25;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const auto is_safe = [&](bool as_words) {
      const Program program =
          build_program(Variant{{{"random.ring", random_early_tests(seed, as_words)}}, {}});
      return check_reference(*literal_semantics(program), {}).traces.empty();
    };
    // A load can pass `quiet()` too, which a test cannot.
    const std::string text = random_early_tests(seed);
    if (text.find("quiet() &&") == std::string::npos || is_safe(true)) {
      EXPECT_EQ(is_safe(false), is_safe(true)) << text;
    }
  }
}

TEST_P(RandomVariants, ATestIsAsEarlyAsALoadWithItsIndex) {
  constexpr int kSeeds = 8;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const auto outcomes = [&](bool as_words) {
      const Program program =
          build_program(Variant{{{"random.ring", random_dependent_tests(seed, as_words)}}, {}});
      const ReferenceResult result = check_reference(*merged_semantics(program), {});
      EXPECT_TRUE(result.traces.empty());
      std::string reached;
      for (const Property& cover : program.covers) reached += result.coverage[cover.point] != 0 ? '1' : '0';
      return reached;
    };
    EXPECT_EQ(outcomes(false), outcomes(true)) << random_dependent_tests(seed);
  }
}

// Both engines get the same late loads from the front end, so the judge here is the fabric that had none.
TEST_P(RandomVariants, ALateLoadOfAWordThatKeepsItsValueChangesNothing) {
  constexpr int kSeeds = 25;
  for (int seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const std::string text = random_late_loads(seed);
    const auto is_safe = [&](uint32_t fabric) {
      const Program program = build_program(Variant{{{"random.ring", text}}, {{"NEW", "1"}}, fabric});
      return check_reference(*literal_semantics(program), {}).traces.empty();
    };
    EXPECT_EQ(is_safe(kFabricVersion), is_safe(3)) << text;
  }
}

TEST(Differential, TheBenchmarkHasFewerStatesThanItsHandMergedTwin) {
  constexpr uint64_t kHandMergedStates = 14'946;
  const Program program = build_program(load_variant(RINGCHECK_SOURCE_DIR "/bench/failover-ring.ring"));
  const Comparison result = compare_engines(program, kMaxStates, true);
  EXPECT_EQ(result.disagreement, "");
  EXPECT_TRUE(result.safe);
  EXPECT_LT(result.merged_states, kHandMergedStates);
}

}  // namespace
}  // namespace ringcheck

// An undecided search has no verdict to compare, so the other tests would pass if every hasty one gave up.
#include <gtest/gtest.h>

#include "differential/comparison.h"
#include "language/frontend.h"
#include "merge/reductions.h"
#include "random/event_loops.h"
#include "support/expectations.h"

namespace ringcheck {
namespace {

// A variant with more states counts neither way.
std::map<Haste, int> count_hasty(const std::vector<Variant>& variants, uint64_t max_states) {
  std::map<Haste, int> counts;
  for (const Variant& variant : variants) {
    const Program program = build_program(variant);
    if (!may_hide_hangs(program, kHasty)) continue;
    const Comparison result = compare_pulled_steps(program, max_states);
    EXPECT_EQ(result.disagreement, "") << variant.files[0].text;
    ++counts[result.haste];
  }
  std::cout << counts[Haste::kDecided] << " decided, " << counts[Haste::kUndecided] << " undecided\n";
  return counts;
}

TEST(HastySearches, DecideNearlyAllRandomEventLoops) {
  std::vector<Variant> variants(300);
  for (uint64_t seed = 0; seed < variants.size(); ++seed) {
    variants[seed] = {{{"random.ring", random_event_loop(seed)}}, {}};
  }
  std::map<Haste, int> counts = count_hasty(variants, 20'000);
  EXPECT_GE(counts[Haste::kDecided], 10);
  EXPECT_LE(counts[Haste::kUndecided], counts[Haste::kDecided] / 5);
}

// Several are hangs behind an `abort`, which no hasty search may decide.
TEST(HastySearches, DecideMostLitmusCases) {
  std::vector<Variant> variants;
  for (const Expectation& line : all_expectations()) {
    variants.push_back(load_variant(line.file, line.defines));
  }
  std::map<Haste, int> counts = count_hasty(variants, 5'000);
  EXPECT_GT(counts[Haste::kUndecided], 0);
  EXPECT_LT(counts[Haste::kUndecided], counts[Haste::kDecided]);
}

// After the loss, the services can pass each other for ever, if each loads before the other's store is
// visible. Any other order ends in an `abort`. It is no litmus test, since the hang is too large for random
// runs to judge.
TEST(HastySearches, MeetAHangThatIsQuietOnlyBeforeAStore) {
  const std::string text = R"(fabric { loss = 1; } may_abort loss > 0;
    host a { mem left: mod 3; mem right: mod 3; } host b { mem x: bool; } qp data: a <-> b; stream out: 2;
    service leader on a {
      var turn: mod 3;
      write(data, b.x, true);
      if (poll(data) == OK) { deliver(out, 1); deliver(out, 2); return; }
      deliver(out, 1);
      loop { right = turn + 1; if (left != turn) { abort; } turn += 1; }
    }
    service follower on a {
      var turn: mod 3;
      await (failed(data));
      loop { if (right != turn) { abort; } turn += 1; left = turn; }
    })";
  const Comparison result = compare_engines(build_program({{{"t.ring", text}}, {}}), 50'000, false);
  EXPECT_EQ(result.disagreement, "");
  EXPECT_TRUE(result.judged);
  EXPECT_FALSE(result.safe);
}

}  // namespace
}  // namespace ringcheck

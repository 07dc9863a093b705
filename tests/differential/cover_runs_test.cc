#include <gtest/gtest.h>

#include <set>

#include "compiler/native_model.h"
#include "language/frontend.h"

namespace ringcheck::compiler {
namespace {

// No thread looks at `x` or `y`, so nothing pulls their writes.
Program with_property(const std::string& property) {
  const std::string text = R"(
    fabric { }
    host a { }
    host b { mem x: 0..40; mem y: 0..40; }
    qp one: a <-> b { depth = 40; signaled = false; }
    qp two: a <-> b { depth = 40; signaled = false; }
    process sender on a { for (i in 1..40) { write(one, b.x, i); write(two, b.y, i); } }
  )";
  return build_program(Variant{{{"covers.ring", text + property}}, {}});
}

bool watches(const Program& program) {
  return dynamic_cast<const NativeModel&>(*compile(program)).pulls.watches;
}

TEST(CoverRuns, ACoverThatARunReachesMakesNothingVisible) {
  const Program program = with_property("cover \"far apart\": b.x - b.y == 40;");
  EXPECT_FALSE(watches(program));
  EXPECT_EQ(compile(program)->expander()->coverage()[program.covers[0].point], 1);
}

TEST(CoverRuns, OtherCoversAndInvariantsStayWatched) {
  EXPECT_TRUE(watches(with_property("cover \"never\": b.x * b.y == 41;")));
  EXPECT_TRUE(watches(with_property("invariant b.x * b.y != 41;")));
}

// The runs pass only some of the 1,681 pairs.
TEST(CoverRuns, TheSearchReachesWhatTheRunsMiss) {
  std::string covers;
  for (int x = 1; x < 40; x += 3) {
    covers += "cover \"" + std::to_string(x) + "\": b.x == " + std::to_string(x) +
              " && b.y == " + std::to_string(x * 7 % 40) + ";\n";
  }
  const Program program = with_property(covers);
  ASSERT_TRUE(watches(program));
  const std::shared_ptr<const Model> model = compile(program);
  const std::unique_ptr<Expander> expander = model->expander();
  std::vector<uint64_t> start(model->initial_state().begin(), model->initial_state().end());
  std::set<std::vector<uint64_t>> seen = {start};
  for (std::vector<std::vector<uint64_t>> open = {start}; !open.empty();) {
    const std::vector<uint64_t> record = std::move(open.back());
    open.pop_back();
    finish_batch(*expander, expander->expand(record), [&](const Expansion& part) {
      for (auto at = part.records.begin(); at != part.records.end(); at += std::ssize(record)) {
        if (const auto [next, is_new] = seen.emplace(at, at + std::ssize(record)); is_new) {
          open.push_back(*next);
        }
      }
    });
  }
  for (const Property& cover : program.covers) {
    EXPECT_EQ(expander->coverage()[cover.point], 1);
  }
}

}  // namespace
}  // namespace ringcheck::compiler

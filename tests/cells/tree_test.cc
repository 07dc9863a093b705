#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "base/failed_check.h"
#include "cells/common/books.h"
#include "cells/tree/move_list.h"
#include "cells/tree/sample.h"
#include "support/lanes_model.h"

namespace ringcheck::cells {
namespace {

TEST(CellTree, AStateIsInTheRegionOfItsLeafAlone) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Tree tree(2);
  for (uint32_t splits = 0; splits < 64; ++splits) {
    const std::vector<Node> leaves = tree.leaves_of(kRoot);
    const Node leaf = leaves[random() % leaves.size()];
    const Region region(tree.path_to(leaf));
    const cells::Test test =
        splits % 8 == 0   ? cells::Test::of_progress(region.least_progress() + (1U << (30 - splits / 4)))
        : splits % 8 == 1 ? cells::Test::of_fingerprint(region.fingerprint_bits())
                          : cells::Test::of_bit(2 * splits + 1);
    tree.follow(leaf, {{test}});
  }
  uint64_t territory = 0;
  for (const Node leaf : tree.leaves_of(kRoot)) territory += tree.territory(leaf);
  EXPECT_EQ(territory, Tree::kWholeTerritory);
  for (int trial = 0; trial < 500; ++trial) {
    const std::array state{random(), random()};
    const Tag tag = random() >> 1;
    std::array<uint32_t, 1> some{};
    Node found = kRoot;
    tree.descend(kRoot, state.data(), &tag, some, &found);
    for (const Node leaf : tree.leaves_of(kRoot))
      EXPECT_EQ(Region(tree.path_to(leaf)).holds(state.data(), tag), leaf == found);
  }
}

TEST(CellTree, OldNewsChangesNothingAndNoNewsTakesACellFromItsOwner) {
  Tree tree(1);
  const Path left{{cells::Test::of_bit(3), false}};
  EXPECT_TRUE(tree.apply({left, 7, 3}));
  EXPECT_TRUE(tree.apply({{}, 8, 2}));
  EXPECT_FALSE(tree.apply({left, 9, 1}));
  EXPECT_EQ(tree.owner(tree.child(kRoot, false)), 7);
  EXPECT_EQ(tree.owner(tree.child(kRoot, true)), 8);
  EXPECT_THROW(tree.apply({left, 9, 4}, 7), FailedCheck);
  EXPECT_THROW(tree.apply({{{cells::Test::of_bit(4), false}}, 9, 4}), FailedCheck);
}

class CellSample : public testing::Test {
 protected:
  search::MemberSetup setup{lanes_model({.lanes = 2, .padding_words = 15})};
  search::Steps steps{setup};
  Sample sample{steps, Region(), SIZE_MAX};
  std::vector<uint64_t> state = std::vector<uint64_t>(steps.words);
};

TEST_F(CellSample, TheForkIsTheBitThatStepsLeaveAlone) {
  for (uint64_t value = 0; value < 256; ++value) {
    state[0] = value;
    sample.add_state(state.data());
    state[0] ^= 0xff & ~0x10;
    sample.add_step(state.data(), value);
  }
  const std::vector<Plot> plots = sample.divide(128);
  ASSERT_EQ(plots.size(), 2);
  EXPECT_EQ(plots[0].path[0].test, cells::Test::of_bit(4));
}

TEST_F(CellSample, WhereNoBitServesTheFingerprintDoes) {
  for (size_t bit = 0; bit < 512; ++bit) {
    std::ranges::fill(state, 0);
    state[bit / 64] = uint64_t{1} << bit % 64;
    sample.add_state(state.data());
  }
  const std::vector<Plot> plots = sample.divide(180);
  ASSERT_EQ(plots.size(), 4);
  for (const Plot& plot : plots) {
    EXPECT_EQ(plot.path[1].test, cells::Test::of_fingerprint(1));
    EXPECT_GT(plot.states, 90);
  }
}

TEST(CellMoves, AWholeTreeTakesAFewBytesForEachLeafAndComesBackTheSame) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Tree tree(100);
  tree.follow(kRoot, {{cells::Test::of_progress(7), true}});
  while (tree.size() < 4'000) {
    const Node node = random() % tree.size();
    if (tree.is_leaf(node))
      tree.follow(node, {{random() % 8 == 0 ? cells::Test::of_fingerprint(random() % 32)
                                            : cells::Test::of_bit(random() % 6'400),
                          true}});
  }
  for (const size_t stride : {1, 7}) {
    std::vector<Move> moves{{{}, 5, 1}};
    for (const Node leaf : tree.leaves_of(kRoot)) {
      if (leaf % stride == 0) moves.push_back({tree.path_to(leaf), link_weight(leaf % 100, 0), leaf % 3});
    }
    const std::string in_order = search::encode(moves);
    std::ranges::shuffle(moves, random);
    const std::string bytes = pack(moves);
    EXPECT_EQ(search::encode(unpack(bytes)), in_order);
    EXPECT_LT(bytes.size(), (stride == 1 ? 8 : 20) * moves.size());
    EXPECT_THROW(unpack(bytes.substr(0, bytes.size() - 1)), FailedCheck);
  }
}

}  // namespace
}  // namespace ringcheck::cells

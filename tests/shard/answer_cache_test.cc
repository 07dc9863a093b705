#include "compiler/expander/answer_cache.h"

#include <gtest/gtest.h>

#include <array>

namespace ringcheck::compiler {
namespace {

TEST(AnswerCache, QuestionsWithOneHashDoNotShareAnAnswer) {
  const std::array<uint64_t, 3> zeros{};
  const std::array<uint64_t, 3> other{0, 0, 1};
  AnswerCache cache(3, 1024);
  EXPECT_EQ(cache.find({zeros, 0, 7}), std::nullopt);
  cache.keep({zeros, 0, 7}, 200);
  EXPECT_EQ(cache.find({zeros, 0, 7}), 200);
  EXPECT_EQ(cache.find({other, 0, 7}), std::nullopt);
  EXPECT_EQ(cache.find({zeros, 1, 7}), std::nullopt);
  EXPECT_EQ(cache.find({zeros, 0, 8}), std::nullopt) << "an empty place is no state of zeros";
  cache.keep({other, 0, 7}, 0);
  EXPECT_EQ(cache.find({other, 0, 7}), 0);
  EXPECT_EQ(cache.find({zeros, 0, 7}), std::nullopt);
}

}  // namespace
}  // namespace ringcheck::compiler

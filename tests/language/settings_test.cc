#include <gmock/gmock.h>

#include "language/build.h"

namespace ringcheck::language_test {
namespace {

constexpr const char* kTwoPairs = "host a { } host b { } qp q: a <-> b; qp p: a <-> b { depth = 3; }";

TEST(Settings, TheFabricBlockGivesDefaultsWhereverItStands) {
  const std::string fabric = "fabric { depth = 2; placement = any; }";
  for (const std::string& text : {fabric + kTwoPairs, kTwoPairs + fabric}) {
    const Program program = build(text);
    EXPECT_EQ(program.queue_pairs[0].depth, 2);
    EXPECT_EQ(program.queue_pairs[1].depth, 3);
    EXPECT_EQ(program.queue_pairs[1].placement, Placement::kAny);
  }
}

TEST(Settings, SignaledCannotComeAfterAThread) {
  EXPECT_THAT(error_of(std::string(kTwoPairs) + "process t on a { } fabric { signaled = false; }"),
              testing::HasSubstr("must come before every process"));
}

TEST(Settings, AVariantsOwnNameHidesANewerConstant) {
  EXPECT_EQ(build("fabric { loss = RNR_EXC; }").loss, 3);
  EXPECT_EQ(build("const RNR_EXC = 7; fabric { loss = RNR_EXC; }").loss, 7);
}

}  // namespace
}  // namespace ringcheck::language_test

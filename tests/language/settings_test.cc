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

TEST(Settings, SomeDefaultsFollowOthersAndVersionOneKeepsItsOwn) {
  Variant variant = variant_of(std::string(kTwoPairs) + "fabric { placement = any; }");
  const QueuePair now = build_program(variant).queue_pairs[1];
  EXPECT_TRUE(now.any_arrival && !now.frees_on_ack && !now.ordered_atomics);
  EXPECT_EQ(now.unplaced, 5);
  variant.fabric = kFirstFabric;
  const QueuePair first = build_program(variant).queue_pairs[1];
  EXPECT_TRUE(!first.any_arrival && first.frees_on_ack && first.ordered_atomics);
  EXPECT_EQ(first.unplaced, 3);
}

TEST(Settings, MisusedArrivalAndPoolsAreRefused) {
  const std::string start = "fabric { } host a { } host b { } host c { } receives r on b: 2; ";
  for (const auto& [text, message] : std::map<std::string, std::string>{
           {"qp q[2]: a <-> b { arrival = any; }", "needs placement = any"},
           {"receives s on b: 2 = 3;", "receives at the start is 3"},
           {"qp q: a <-> c { receives = r; }", "where 'q' has no end"},
           {"process p on b { post_recv(r); }", "no queue pair uses 'r'"},
           {"qp q: a <-> b { receives = r; } process p on a { post_recv(r); }", "'r' is on 'b'"},
           {"qp q: a <-> b; process p on b { post_recv(q); }", "not a pool of receives"}}) {
    EXPECT_THAT(error_of(start + text), testing::HasSubstr(message));
  }
}

TEST(Settings, AVariantsOwnNamesHideResetsAndRegions) {
  const Program program = build(
      "fabric { } host region { mem key: 0..9; } const ACCESS = 7; const completions = 2;"
      "fn reset(n: 0..9) { key = n; } fn revoke() { reset(ACCESS + completions); }"
      "process p on region { revoke(); }");
  EXPECT_TRUE(has_step(program, Code::kStore));
  EXPECT_FALSE(has_step(program, Code::kReset) || has_step(program, Code::kBeginRevoke));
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

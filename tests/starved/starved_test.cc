#include <gmock/gmock.h>

#include "language/frontend.h"
#include "reference/checker/cycle_search.h"
#include "starved/cycle_comparison.h"

namespace ringcheck {
namespace {

using Defines = decltype(Variant::defines);
using testing::HasSubstr;
using testing::ThrowsMessage;

Program program_of(const std::string& text, const Defines& defines = {}) {
  return build_program({{{"test.ring", text}}, defines});
}

TEST(FairCycles, TheSearchAgreesWithItsOracles) {
  std::map<std::optional<bool>, int> counts;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    const CycleComparison result = compare_cycles(seed);
    EXPECT_EQ(result.disagreement, "") << "seed " << seed;
    ++counts[result.starves];
  }
  EXPECT_GT(counts[true], 10);
  EXPECT_GT(counts[false], 10);
}

TEST(FairCycles, AReplayChecksEachClaimOfACycle) {
  const Program program = program_of(R"(fabric { cpu = sc; } host h { mem open: bool; }
    service door on h { loop { open = true; open = false; } }
    service guest on h { loop { await (open); fair progress; } })");
  Trace trace = search_cycles(program, {}, 100).trace.value();
  trace.groups.clear();
  const auto with = [&](const std::vector<Step>& cycle) {
    return [&, cycle] {
      trace.cycle = cycle;
      return replay(program, read_trace(write_trace(trace)));
    };
  };
  const Step door{StepKind::kThread, 0};
  const Step guest{StepKind::kThread, 1};
  EXPECT_EQ(with({door, door, guest})().kind, ViolationKind::kStarved);
  EXPECT_THAT(with({guest, door}), ThrowsMessage<ReplayError>(HasSubstr("does not lead back")));
  EXPECT_THAT(with({door, door}), ThrowsMessage<ReplayError>(HasSubstr("not fair: guest")));
  EXPECT_THAT(with({guest}), ThrowsMessage<ReplayError>(HasSubstr("not fair: door")));
  EXPECT_THAT(with({door, guest, door}), ThrowsMessage<ReplayError>(HasSubstr("lacks no fair goal")));
  EXPECT_THAT(with({{StepKind::kPlace, 7}}), ThrowsMessage<ReplayError>(HasSubstr("is not enabled")));
  EXPECT_THAT(with({}), ThrowsMessage<ReplayError>(HasSubstr("cycle")));
}

TEST(FairGoals, BadUsesNameTheirLines) {
  const auto with = [](const std::string& body, const Defines& defines = {}) {
    return [=] {
      std::string text =
          "param N = 2; fabric { } host h { mem x: bool; } stream s: N; service t on h { loop { x = true;\n";
      program_of(text.append(body).append(" } }"), defines);
    };
  };
  const auto says = [](const char* place, const char* words) {
    return ThrowsMessage<InputError>(testing::AllOf(HasSubstr(place), HasSubstr(words)));
  };
  EXPECT_THAT(with("fair progress;\nprogress;"), says("test.ring:3:", "the one on line 2 serve one goal"));
  EXPECT_THAT(with("progress(a);\nfair progress(a);"), says("test.ring:3:", "both or neither"));
  EXPECT_THAT(with("fair await (x);"), says("test.ring:2:", "'fair' goes before `progress`"));
  EXPECT_THAT(with("fair progress(a, b);"), says("test.ring:2:", "one goal"));
  EXPECT_THAT(with("fair progress;", {{"N", "any"}}),
              says("test.ring:2:", "needs a fixed length, but N is `any`"));
  EXPECT_THAT(with("} } fair finish; service u on h { loop { x = false;", {{"N", "any"}}),
              says("test.ring:2:", "needs a fixed length"));
  EXPECT_THAT(
      [] { program_of("fabric { } host h { }\nservice t on h { loop { mfence; progress; } } fair finish;"); },
      says("test.ring:2:", "needs a process or a stream"));
  EXPECT_NO_THROW(with("var fair: bool; fair = true; fair progress(a); progress;")());
}

}  // namespace
}  // namespace ringcheck

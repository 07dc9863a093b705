// Every litmus test and field bug, on literal steps.
#include "support/expectations.h"

#include <gmock/gmock.h>

#include "reference/sentences.h"
#include "reference/trace/narration.h"
#include "reference/trace/transplant.h"
#include "reference/variants.h"

namespace ringcheck {
namespace {

class Expected : public testing::TestWithParam<Expectation> {
 protected:
  const Program program_ = build_program(load_variant(GetParam().file, GetParam().defines));
};

TEST_P(Expected, GivesItsResultWithTracesThatReplay) {
  const ReferenceResult first = check_literally(program_);
  ASSERT_EQ(first.verdict, GetParam().safe ? ReferenceResult::kSafe : ReferenceResult::kViolation);
  if (GetParam().safe) {
    return;
  }
  const ReferenceResult all = check_literally(program_, {.all_kinds = true});
  EXPECT_EQ(first.traces.at(0).depth(), first.depth);
  EXPECT_EQ(write_trace(first.traces.at(0)), write_trace(all.traces.at(0)));
  std::set<ViolationKind> kinds;
  for (const Trace& found : all.traces) {
    kinds.insert(found.violation.kind);
    const Trace trace = read_trace(write_trace(found));
    const Narration narration = narrate(build_program(trace.variant), trace);
    EXPECT_EQ(narration.violation.message, found.violation.message);
    EXPECT_FALSE(narration.summary.empty());
    expect_true_sentences(narration);
    EXPECT_EQ(transplant(program_, trace, program_).result, Transplant::kViolates);
  }
  if (!GetParam().kinds.empty()) {
    EXPECT_EQ(kinds, GetParam().kinds);
  }
}

INSTANTIATE_TEST_SUITE_P(Files, Expected, testing::ValuesIn(all_expectations()),
                         [](const auto& test) { return test.param.name(); });

}  // namespace
}  // namespace ringcheck

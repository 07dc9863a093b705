#include <fmt/format.h>
#include <gtest/gtest.h>

#include "compiler/compile.h"
#include "compiler/forms/symmetry.h"
#include "forms/audit.h"
#include "forms/whole_search.h"
#include "language/frontend.h"
#include "support/expectations.h"

namespace ringcheck {
namespace {

using Defines = std::map<std::string, std::string>;

constexpr uint64_t kMostForms = 100'000;
constexpr uint32_t kRefinements = 4;

Variant at_length(const std::filesystem::path& file, Defines defines, const std::string& length = "any") {
  defines["MESSAGES"] = length;
  return load_variant(std::filesystem::path(RINGCHECK_SOURCE_DIR) / file, defines);
}

WholeSearch search(const Variant& variant, uint32_t refinement = 0, size_t batch = 256) {
  return {*compile(build_program(variant), {.refinement = refinement}),
          {.max_states = kMostForms, .batch = batch}};
}

int64_t step_of_symmetry(const std::string& file, const Defines& defines) {
  const Program program = build_program(at_length(file, defines));
  const Plan plan(program, {});
  return compiler::find_symmetry(plan, compiler::Layout(plan), 0).step;
}

void expect_proof(const Variant& variant, uint32_t refinement) {
  const FormAudit audit(variant, refinement, kMostForms);
  EXPECT_EQ(audit.outcome, "safe");
  EXPECT_EQ(audit.disagreement, "");
  EXPECT_GT(audit.states_found, 0U);
}

std::string name_of_line(const testing::TestParamInfo<Expectation>& line) { return line.param.name(); }

class Carrier : public testing::TestWithParam<Expectation> {};
TEST_P(Carrier, IsShiftedWithTheRest) { expect_proof(at_length(GetParam().file, GetParam().defines), 0); }
INSTANTIATE_TEST_SUITE_P(Forms, Carrier,
                         testing::ValuesIn(read_expectations(RINGCHECK_SOURCE_DIR
                                                             "/tests/forms/carriers.ring")),
                         name_of_line);

class LateBug : public testing::TestWithParam<Expectation> {};
TEST_P(LateBug, RaisesAnAlarmAtEveryRefinement) {
  const Expectation& line = GetParam();
  const bool has_bug = line.defines.contains("BUG");
  EXPECT_FALSE(search(at_length(line.file, line.defines, "3")).violation);
  const auto fails_at = [&](int length) {
    return search(at_length(line.file, line.defines, std::to_string(length))).violation.has_value();
  };
  EXPECT_EQ(fails_at(14) || fails_at(11) || fails_at(10) || fails_at(8) || fails_at(6), has_bug);
  for (uint32_t refinement = 0; refinement < kRefinements; ++refinement) {
    const WholeSearch proof = search(at_length(line.file, line.defines), refinement);
    EXPECT_EQ(proof.violation.has_value(), has_bug) << "refinement " << refinement;
  }
}
INSTANTIATE_TEST_SUITE_P(Forms, LateBug,
                         testing::ValuesIn(read_expectations(RINGCHECK_SOURCE_DIR "/tests/forms/late.ring")),
                         name_of_line);

INSTANTIATE_TEST_SUITE_P(Phases, LateBug,
                         testing::ValuesIn(read_expectations(RINGCHECK_SOURCE_DIR
                                                             "/tests/forms/phases.ring")),
                         name_of_line);

class Record : public testing::TestWithParam<Expectation> {};
TEST_P(Record, IsShiftedWithoutItsTag) {
  const Expectation& line = GetParam();
  if (!line.defines.contains("BUG")) return expect_proof(at_length(line.file, line.defines), 0);
  EXPECT_TRUE(search(at_length(line.file, line.defines, "6")).violation);
  for (uint32_t refinement = 0; refinement < kRefinements; ++refinement) {
    const WholeSearch proof = search(at_length(line.file, line.defines), refinement);
    EXPECT_TRUE(proof.violation) << "refinement " << refinement;
  }
}
INSTANTIATE_TEST_SUITE_P(Forms, Record,
                         testing::ValuesIn(read_expectations(RINGCHECK_SOURCE_DIR
                                                             "/tests/forms/records.ring")),
                         name_of_line);

TEST(Forms, HoldEveryStateOfTheExamples) {
  for (const std::string name :
       {"credit-ring", "fetch-add-tail", "pull-credits", "rendezvous", "standby-replay", "striped-flush"}) {
    SCOPED_TRACE(name);
    expect_proof(at_length("examples/" + name + ".ring", {}), 0);
  }
}

TEST(Forms, HoldEveryStateAtEachRefinement) {
  for (uint32_t refinement = 0; refinement < kRefinements; ++refinement) {
    expect_proof(at_length("tests/forms/late.ring", {}), refinement);
  }
}

TEST(Forms, HoldWhatFailuresLeaveBehind) {
  expect_proof(at_length("bench/failover-ring.ring", {{"SLOTS", "3"}}), 0);
  expect_proof(at_length("bench/coupled-night/failback-arm.ring", {{"WINDOW", "1"}, {"SIGNAL", "1"}}), 0);
}

TEST(Forms, ShiftAResultThatLandsAfterAClose) {
  const std::string file = "tests/forms/late-result.ring";
  EXPECT_EQ(search(at_length(file, {}, "32")).violation, ViolationKind::kAssertion);
  for (uint32_t refinement = 0; refinement < kRefinements; ++refinement) {
    EXPECT_EQ(search(at_length(file, {}), refinement).violation, ViolationKind::kAssertion) << refinement;
  }
  expect_proof(at_length(file, {{"WAITS", "1"}}), 0);
}

TEST(Forms, KeepAConstantAmongCountsOnceRefined) {
  for (const uint32_t refinement : {1, 2}) {
    EXPECT_FALSE(search(at_length("examples/shared-inbox.ring", {{"CLIENTS", "1"}}), refinement).violation);
  }
}

Variant of_any_length(const std::string& text) {
  return {{{"lone.ring", "param MESSAGES = 3; fabric { } " + text}}, {{"MESSAGES", "any"}}};
}

std::optional<ViolationKind> alarm_of(const std::string& process) {
  return search(of_any_length("host h { mem a: 0..MESSAGES; } process p on h { " + process + " }")).violation;
}

TEST(Forms, KeepANoticeAboveItsLowerBoundAmongLowerWords) {
  expect_proof(of_any_length(R"(
      host a { } host b { mem word: 0..1; mem copy: 0..1; } qp q: a <-> b { depth = 2; }
      process p on a {
        for (n in 1..MESSAGES) {
          write(q, b.word, 1); send(q, n); poll(q); poll(q); assert(MESSAGES != 1 || n == MESSAGES);
        }
      }
      service c on b { var last: 1..MESSAGES; loop { copy = word; last = recv(q); } })"),
               0);
}

// The right message must be proved, or any alarm would do for the wrong one.
TEST(Forms, TakeNoMessageInASmallWordForDelivered) {
  const auto alarm_with = [](const std::string& first_message) {
    return search(of_any_length("const FIRST = " + first_message + R"(;
      host a { mem number: 0..2 = FIRST; } host b { mem copy: 0..2; mem go: bool; mem count: 0..MESSAGES; }
      qp q: a <-> b; stream m: MESSAGES;
      process starter on a { write(q, b.go, true); }
      process p on b {
        read(q, a.number, copy); poll(q);
        while (count < MESSAGES) {
          await (go);
          var n: 0..MESSAGES = count;
          if (1 - n > 0) { deliver(m, copy); } else { deliver(m, n + 1); }
          count = n + 1;
        }
      })"))
        .violation;
  };
  EXPECT_EQ(alarm_with("1"), std::nullopt);
  EXPECT_NE(alarm_with("2"), std::nullopt);
}

TEST(Forms, NeverMakeTheLengthShorterThanItsLeast) {
  EXPECT_EQ(alarm_of(R"(
      var n: 0..MESSAGES;
      while (n < MESSAGES) { n += 1; a = n; }
      var k: 0..1 = any(0, 1);
      var few: 1..3 = min(MESSAGES, 3);
      k = any(0, 1);
      assert(few + k != 3 || MESSAGES > 1);)"),
            std::nullopt);
}

TEST(Forms, RaiseAnAlarmAtAnAnyWhoseRangeTheyHaveEmptied) {
  EXPECT_EQ(alarm_of(R"(
      var n: 0..MESSAGES;
      while (n < MESSAGES) {
        var k: 1..4 = 1;
        if (MESSAGES - n >= 2) { k = any(2, min(4, MESSAGES - n)); }
        n += k; a = n; await (a == n);
      })"),
            ViolationKind::kRange);
}

TEST(Forms, TakeACountThatOnlyRisesAsAWayToTheEnd) {
  EXPECT_EQ(alarm_of("for (n in 1..MESSAGES) { a = n; }"), std::nullopt);
  EXPECT_EQ(alarm_of("var n: 0..MESSAGES; while (n < MESSAGES) { n += 1; a = n; }"), std::nullopt);
  EXPECT_EQ(alarm_of("for (n in 1..MESSAGES) { await (a - 7 != 0); a = n; }"), ViolationKind::kStuck);
  EXPECT_EQ(
      alarm_of("var n: 0..MESSAGES; while (n < MESSAGES) { n += 1; a = n; if (n - 7 == 0) { n -= 1; } }"),
      ViolationKind::kStuck);
}

// It hangs at the length 14 alone. A case settles only the next test, and the other seems a way out.
TEST(Forms, TakeNoStepInDoubtAsAWay) {
  EXPECT_EQ(alarm_of(R"(
      var n: 0..MESSAGES;
      while (n < MESSAGES) {
        n += 1; a = n;
        loop {
          var k: 0..1 = any(0, 1);
          if (n - 7 != 0) { break; }
          k = any(0, 1);
          if (MESSAGES - n - 7 != 0) { break; }
        }
      })"),
            ViolationKind::kStuck);
}

TEST(Forms, GiveUpOnACountThatStraysFromItsLevel) {
  std::string sums = "var b0: 0..0x7FFFFFFFFFFFFFFF; b0 = n + 2048;";
  for (int sum = 1; sum < 8; ++sum) {
    sums += fmt::format(" var b{0}: 0..0x7FFFFFFFFFFFFFFF; b{0} = b{1} + 2048;", sum, sum - 1);
  }
  EXPECT_NE(alarm_of("for (n in 1..MESSAGES) { a = n; " + sums + " assert((b7 - n) % 3 == 0); }"),
            std::nullopt);
}

TEST(Forms, DoNotDependOnBatches) {
  const Variant variant = at_length("examples/standby-replay.ring", {});
  EXPECT_EQ(search(variant, 0, 1).records, search(variant, 0, 256).records);
}

TEST(Symmetry, TurnsByTheLeastStepThatOtherResiduesAllow) {
  EXPECT_EQ(step_of_symmetry("bench/failover-ring.ring", {{"SLOTS", "8"}}), 1);
  EXPECT_EQ(step_of_symmetry("examples/fetch-add-tail.ring", {{"SLOTS", "8"}}), 2);
  EXPECT_EQ(step_of_symmetry("tests/forms/late.ring", {{"BUG", "AT_A_RESIDUE"}}), 12);
}

TEST(Symmetry, FlipsALapBit) {
  EXPECT_EQ(step_of_symmetry("tests/forms/late.ring", {}), 1);
  EXPECT_EQ(step_of_symmetry("examples/standby-replay.ring", {{"SLOTS", "8"}}), 2);
}

TEST(Symmetry, TurnsPositionsThatWrap) {
  EXPECT_EQ(step_of_symmetry("tests/forms/phases.ring", {}), 1);
  EXPECT_EQ(step_of_symmetry("bench/coupled-night/failback-arm.ring", {{"SLOTS", "8"}}), 1);
  expect_proof(at_length("tests/forms/phases.ring", {}), 0);
  expect_proof(at_length("tests/forms/phases.ring", {{"fabric.cpu", "arm"}}), 0);
}

TEST(Symmetry, LeavesADeadLapBitBlank) {
  expect_proof(of_any_length(R"(
      host h { mem lap[2]: bool; } stream m: MESSAGES;
      process p on h {
        var n: 0..MESSAGES;
        while (n < MESSAGES) { lap[n % 2] = n / 2 % 2; await (lap[n % 2] == n / 2 % 2); n += 1; deliver(m, n); }
      })"),
               0);
}

TEST(Symmetry, LeavesASortedQueueInOrder) {
  expect_proof(of_any_length(R"(
      host a { mem head: 0..MESSAGES; } host b { mem at: mod 3; } stream m: MESSAGES;
      qp q: a <-> b { transport = srd; depth = 2; } qp back: b <-> a;
      process p on a { for (n in 0..MESSAGES - 1) { await (n - head < 2); send(q, n % 3); poll(q); } }
      service c on b {
        var n: 0..MESSAGES;
        loop {
          if ((recv(q) - n) % 3 == 1) { cover("early"); }
          at = n; n += 1; deliver(m, n); write(back, a.head, n); poll(back);
        }
      })"),
               1);
}

TEST(Symmetry, LeavesAWordThatIsNamedAlone) {
  EXPECT_EQ(step_of_symmetry("tests/forms/late.ring", {{"BUG", "ONE_SLOT"}}), 4);
}

}  // namespace
}  // namespace ringcheck

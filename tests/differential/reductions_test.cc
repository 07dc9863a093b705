#include "merge/reductions.h"

#include <gmock/gmock.h>

#include "compiler/compile.h"
#include "differential/pulled.h"
#include "language/frontend.h"
#include "random/event_loops.h"
#include "random/ticket_draws.h"

namespace ringcheck {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Program program_of(const std::string& text) { return build_program({{{"t.ring", text}}, {}}); }

// Two queue pairs, of which the first has those settings.
Program writer(const std::string& settings, const std::string& more = "") {
  return program_of(
      "fabric { loss = 1; } host a { mem old: 0..3; } host b { mem x: 0..3; }"
      "qp odd: a <-> b { " +
      settings +
      " } qp plain: a <-> b;"
      "process p on a { write(odd, b.x, 1); write(plain, b.x, 2); " +
      more + " }");
}

TEST(Reductions, ARowComesAfterThoseThatItRestsOn) {
  for (const Reduction reduction : kReductions) EXPECT_LT(kReductions[reduction].rests_on, bit_of(reduction));
}

TEST(Reductions, NoneIsOffForAPlainVariant) { EXPECT_THAT(reductions_off(writer(""), {}), IsEmpty()); }

TEST(Reductions, OneThatIsSwitchedOffIsNamedAndThoseOnItAreNot) {
  const Program with_reader = writer("", "} service reader on b { await (x == 1);");
  for (const Reduction reduction : kReductions) {
    const uint8_t waived = ~kReductions[reduction].preserves & Preserved::kLeastDepth;
    EXPECT_THAT(reductions_off(with_reader, Reductions{.waived = waived}.without(reduction)),
                ElementsAre(FieldsAre(kReductions[reduction].name, testing::_, IsEmpty())));
  }
}

TEST(Reductions, AQueuePairThatIsNotPulledIsNamed) {
  EXPECT_THAT(reductions_off(writer("transport = srd;", "write_from(odd, b.x, old);"), {}),
              ElementsAre(FieldsAre("pulled-steps", HasSubstr("resend"), ElementsAre("odd"))));
}

TEST(Reductions, OnlyAHastySearchKeepsThemBesideAnAvoidableAbort) {
  const Program program =
      program_of(R"(fabric { loss = 1; } host a { mem x: bool; } host b { mem y: bool; } qp q: a <-> b;
    process p on a { write(q, b.y, true); await (x); } may_abort loss > 0;
    service s on a { await (failed(q)); loop { choose { when (true) { abort; } when (true) { x = false; } } } })");
  EXPECT_THAT(reductions_off(program, {}),
              ElementsAre(FieldsAre("eager-steps", HasSubstr("every fair run"), IsEmpty())));
  EXPECT_THAT(reductions_off(program, kHasty),
              ElementsAre(FieldsAre("following-steps", HasSubstr("`abort`"), ElementsAre("p", "s"))));
}

TEST(Reductions, AThreadWhoseDeadValuesPassTheBudgetIsNamed) {
  const auto with_values = [](const std::string& most) {
    return reductions_off(
        program_of("fabric { } host h { mem x: 0..3; } process small on h { x = 1; } process big on h {"
                   "var i: 0.." +
                   most + "; var j: 0.." + most + "; var k: 0.." + most +
                   ";"
                   "i = any(0, " +
                   most + "); j = any(0, " + most + "); k = any(0, " + most + "); x = (i + j + k) % 4; }"),
        {});
  };
  EXPECT_THAT(with_values("3"), IsEmpty());
  EXPECT_THAT(with_values("255"),
              ElementsAre(FieldsAre("dead-values", HasSubstr("budget"), ElementsAre("big"))));
}

void expect_switch_to_work(Reduction reduction, bool PulledRules::* rule,
                           std::string (*variant_of)(uint64_t)) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const Program program = program_of(variant_of(seed));
    if (pulled_rules_reached(*compile(program)).*rule) {
      EXPECT_FALSE(pulled_rules_reached(*compile(program, {Reductions().without(reduction)})).*rule);
      return;
    }
  }
  ADD_FAILURE() << "no variant reaches " << kReductions[reduction].name;
}

TEST(Reductions, RareOnesObeyTheirSwitches) {
  expect_switch_to_work(Reduction::kDeferredPolls, &PulledRules::deferred_polls, random_event_loop);
  expect_switch_to_work(Reduction::kOutrunValues, &PulledRules::outrun_values, random_ticket_draws);
}

}  // namespace
}  // namespace ringcheck

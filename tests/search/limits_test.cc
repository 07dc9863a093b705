// What a search reports beside a step that passes a limit of the language, and beside a hang that is large or
// late.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "compiler/compile.h"
#include "compiler/pull/spell_out.h"
#include "job/threads.h"
#include "language/frontend.h"
#include "reference/checker/checker.h"
#include "reference/merged/merged.h"

namespace ringcheck {
namespace {

Program built(const std::string& text) { return build_program({{{"t.ring", text}}, {}}); }

// The trace of the violation that the fast engine finds, as the reference checker has replayed it.
Trace replayed_violation(const Program& program) {
  const SearchOutcome outcome = search_on_threads(compile(program), {});
  const FoundViolation found = outcome.violation.value_or(FoundViolation{.minimal = false});
  EXPECT_TRUE(found.minimal) << outcome.reason;
  const auto semantics = merged_semantics(program);
  TraceMaker maker(*semantics);
  spell_out(program, {}, found.path, found.kind, std::ref(maker));
  return maker.finish(found.kind);
}

TEST(Limits, AStepThatTakesNoPartKeepsNoTraceFromReplaying) {
  for (const std::string step : {"n = any(0, n);", "mfence; await (top != 0); while (n > 0) { n -= 1; }"}) {
    const Program program = built(R"(fabric { cpu = sc; } host a { mem top: 0..30000000 = 30000000; }
      host b { mem x: bool; } qp q: a <-> b; process p on a { write(q, b.x, true); } final !b.x;
      service s on a { var n: 0..30000000 = top; )" +
                                  step + " }");
    EXPECT_EQ(replayed_violation(program).violation.kind, ViolationKind::kFinal) << step;
  }
}

TEST(Limits, TheReferenceCheckerJudgesTheWholeLevel) {
  const std::string wide = "process wide on h { var n: 0..30000000 = top; await (!set); n = any(0, n); }";
  const std::string setter = "process setter on h { set = true; }";
  for (const std::string& threads : {wide + setter, setter + wide}) {
    const Program program =
        built("fabric { cpu = sc; } host h { mem set: bool; mem top: 0..30000000 = 30000000; }" + threads +
              "invariant !h.set;");
    const ReferenceResult result = check_reference(*merged_semantics(program));
    EXPECT_EQ(result.verdict, ReferenceResult::kViolation) << result.reason;
  }
}

TEST(LeastDepth, AHangIsMetBeforeItsThreadComesToWait) {
  const Trace trace =
      replayed_violation(built(R"(fabric { } host a { mem w: bool; mem never: bool; } host b { }
    qp q: b <-> a; service s on b { write(q, a.w, true); }
    process p on a { for (i in 1..6) { assert(w < 2 + never); } await (never); })"));
  EXPECT_EQ(trace.violation.kind, ViolationKind::kStuck);
  EXPECT_EQ(trace.depth(), 0);
}

// The invariant makes one write a step of its own, so that the first state has no rests.
TEST(LeastDepth, AStepOfTheFabricFailsThoughNobodyLooks) {
  for (const std::string property : {"", "invariant b.seen < 2 + b.full;", "invariant b.seen < 2 + a.old;"}) {
    const Trace trace = replayed_violation(built(R"(fabric { }
      host a { mem w: bool; mem old: bool; mem out: bool; } host b { mem full: bool = true; mem seen: bool; }
      qp q[3]: a <-> b; service s on b { write(q[2], a.w, true); }
      process p on a {
        write(q[0], b.seen, true); fetch_add(q[1], b.full, 1, out);
        for (i in 1..6) { assert(w < 2 + old); }
      })" + property));
    EXPECT_EQ(trace.violation.kind, ViolationKind::kRange) << property;
    EXPECT_EQ(trace.depth(), 1) << property;
  }
}

// A time-out can cut the queue in hundreds of ways. States that gave up on those would take small steps.
TEST(Limits, ADeepQueueThatCanTimeOutStaysPulled) {
  for (const std::string settings : {"", "atomics = ordered; landing = ordered;"}) {
    const Program program = built("fabric { loss = 1; frees = ack; " + settings + R"( }
      host a { mem old: 0..16; } host b { mem slot[16]: bool; mem tail: 0..16; } qp q: a <-> b { depth = 32; }
      process p on a { for (i in 0..15) { write(q, b.slot[i], true, signaled = false); fetch_add(q, b.tail, 1, old); } }
      service s on b { await (tail == 16); for (i in 0..15) { assert(slot[i]); } })");
    EXPECT_EQ(search_on_threads(compile(program), {.limits = {.max_states = 100}}).verdict, Verdict::kSafe);
  }
}

// Together, the heartbeats have more states than one search for a way can hold, the more so as each is wide.
TEST(LargeHang, IsFoundBesideHeartbeats) {
  for (const char* beat :
       {"beat[i] += by;", "assume(by == 0 || beat[i] != 7); beat[i] += by;", "atomic { beat[i] += by; }"}) {
    const Trace trace =
        replayed_violation(built(fmt::format(R"(fabric {{ }} host h {{ mem never: bool; mem beat[5]: mod 30;
      mem wide[400]: 0..0x100000000; }}
      invariant h.wide[h.beat[0]] == 0;
      process p on h {{ await (never); }}
      service heart[i in 5] on h {{ loop {{ var by: bool = any(0, 1); {} }} }})",
                                             beat)));
    EXPECT_EQ(trace.violation.kind, ViolationKind::kStuck) << beat;
    EXPECT_EQ(trace.depth(), 0) << beat;
  }
}

// A replay that listed each value at each of its 20,000 random steps would take minutes.
TEST(LargeHang, ReplaysBesideAWideChoice) {
  const Trace trace = replayed_violation(built(R"(fabric { } host h { mem never: bool; }
    process p on h { await (never); }
    service s on h { loop { var drawn: 0..2500000 = any(0, 2500000); assert(drawn >= never); } })"));
  EXPECT_THAT(trace.violation.message, testing::HasSubstr("s loops for ever"));
}

}  // namespace
}  // namespace ringcheck

// The files are those that old releases wrote, one for each rule that the next version of the fabric changed.
#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "base/error.h"
#include "reference/trace/trace.h"
#include "reference/variants.h"

namespace ringcheck {
namespace {

Trace trace_of(const std::string& release, const std::string& name) {
  std::ostringstream text;
  text << std::ifstream(RINGCHECK_SOURCE_DIR "/tests/reference/traces-of-" + release + "/" + name + ".trace")
              .rdbuf();
  return read_trace(text.str());
}

TEST(OldTraces, ReplayUnderTheirOwnRulesAlone) {
  for (const char* name : {"long-loop", "record-named-as-host", "field-update", "progress-never-runs",
                           "waiting-atomic", "load-in-order", "assume-in-one-round"}) {
    Trace trace = trace_of("0.3.0", name);
    EXPECT_EQ(replay(build_program(trace.variant), trace).message, trace.violation.message) << name;
    trace.variant.fabric = kFabricVersion;
    EXPECT_THROW(replay(build_program(trace.variant), trace), std::runtime_error) << name;
  }
}

TEST(OldTraces, KeepTheirFencesOnArmAndTheirHangs) {
  for (const char* name : {"comparison-is-a-dependency", "dependent-load-is-old", "dependent-test-is-early",
                           "lock-is-a-fence", "drain-before-abort"}) {
    Trace trace = trace_of("0.4.0", name);
    EXPECT_EQ(replay(build_program(trace.variant), trace).message, trace.violation.message) << name;
    trace.variant.fabric = kFabricVersion;
    EXPECT_THROW(replay(build_program(trace.variant), trace), std::runtime_error) << name;
  }
}

TEST(OldTraces, KeepTheirEarlyTestsWhetherOrNotAnAbortWasAvoidable) {
  for (const char* name : {"early-test-beside-a-sure-abort", "early-test-beside-an-avoidable-abort"}) {
    const Trace trace = trace_of("0.5.0", name);
    EXPECT_EQ(replay(build_program(trace.variant), trace).message, trace.violation.message) << name;
  }
}

TEST(OldTraces, KeepTheStreamsThatACrashExcused) {
  const Trace trace = trace_of("0.5.0", "closed-standby-owes-nothing");
  EXPECT_EQ(replay(build_program(trace.variant), trace).message, trace.violation.message);
}

TEST(OldTraces, KeepTheirAbortsAndWhatTheirCodeOwed) {
  for (const char* name : {"abort-with-names", "failover-is-defined", "fair-abort-in-a-routine",
                           "endless-process-beside-an-abort", "service-makes-for-its-end",
                           "crash-excuses-a-stream", "argument-switches-a-goal-off"}) {
    const Trace trace = trace_of("0.6.0", name);
    const Violation met = replay(build_program(trace.variant), trace);
    EXPECT_TRUE(trace.violation.message.starts_with(met.message))
        << name << ": " << met.message;  // Less advice.
    EXPECT_EQ(met.where.line, trace.violation.where.line) << name;
  }
}

TEST(OldTraces, KeepTheirCallsTheirDenialsAndTheirGoals) {
  for (const char* name : {"arm-call-shows-at-once", "late-denial-drops-an-atomic", "abort-beside-a-shutdown",
                           "abort-for-a-lifted-goal", "goal-named-as-a-thread", "finish-awaits-a-clock"}) {
    Trace trace = trace_of("0.7.0", name);
    EXPECT_EQ(replay(build_program(trace.variant), trace).message, trace.violation.message) << name;
    trace.variant.fabric = kFabricVersion;
    EXPECT_THROW(replay(build_program(trace.variant), trace), std::runtime_error) << name;
  }
  for (const char* name : {"end-falls-silent", "orphan-of-the-last-region"}) {
    const Trace trace = trace_of("0.7.0", name);
    EXPECT_EQ(replay(build_program(trace.variant), trace).message, trace.violation.message) << name;
  }
}

TEST(OldTraces, ReplayWhereTheRulesOnlyGrewStricter) {
  for (const char* name : {"hang-beside-assume", "abort-without-error"}) {
    const Trace trace = trace_of("0.3.0", name);
    EXPECT_EQ(replay(build_program(trace.variant), trace).message, trace.violation.message) << name;
  }
}

}  // namespace
}  // namespace ringcheck

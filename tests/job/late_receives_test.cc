// A job leaves out its round without late receives where late_receives_lose_no_run() says that it may, and
// the round with them where needs_of() does not ask for it.
#include <gtest/gtest.h>

#include <algorithm>

#include "differential/sights.h"
#include "job/default_bounds.h"
#include "language/frontend.h"
#include "random/buffered_calls.h"
#include "reference/checker/checker.h"

namespace ringcheck {
namespace {

// Gives false if the variant does not qualify, or is too large.
bool compare_with_late_receives(const Variant& variant) {
  const Program prompt = build_program(variant);
  if (!late_receives_lose_no_run(prompt)) return false;
  const Program late = with_bounds(prompt, {{"late_receives.q", 1}});
  const uint32_t declared = build_program({variant.files, {{"fabric.cpu", "sc"}}}).words;
  const SightRecorder first(prompt, declared);
  const SightRecorder second(late, declared);
  const ReferenceOptions all_runs{.max_states = 10'000, .all_kinds = true};
  const ReferenceResult without = check_reference(first, all_runs);
  // Once a notice has lacked the receive of a `recv`, the first round can have runs that are not real.
  if (!without.reason.empty() || !missed_recvs(prompt, without.coverage).empty()) return false;
  const ReferenceResult with = check_reference(second, all_runs);
  if (!with.reason.empty()) return false;
  EXPECT_TRUE(std::ranges::includes(second.sights(), first.sights()));
  const auto kind_of_trace = [](const Trace& trace) { return trace.violation.kind; };
  for (const Trace& trace : without.traces)
    EXPECT_EQ(std::ranges::count(with.traces, kind_of_trace(trace), kind_of_trace), 1);
  return true;
}

TEST(LateReceives, LoseNoRunWhereAJobTakesThemAtOnce) {
  uint64_t judged = 0;
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    const Variant variant = random_receive_posts(seed);
    SCOPED_TRACE(variant.files[0].text);
    judged += compare_with_late_receives(variant) ? 1 : 0;
  }
  EXPECT_GT(judged, 40);
}

TEST(LateReceives, AddNoRunWhereAJobDoesWithout) {
  uint64_t spared = 0;
  uint64_t needed = 0;
  for (uint64_t seed = 0; seed < 280 && !HasFailure(); ++seed) {
    const Variant variant = seed % 4 == 0 ? random_receive_posts(seed) : random_call_behind_a_receive(seed);
    SCOPED_TRACE(variant.files[0].text);
    const Program prompt = build_program(variant);
    const Program late = with_bounds(prompt, all_late_receives(prompt));
    const uint32_t declared = build_program({variant.files, {{"fabric.cpu", "sc"}}}).words;
    const SightRecorder first(prompt, declared);
    const SightRecorder second(late, declared);
    const ReferenceOptions all_runs{.max_states = 10'000, .all_kinds = true};
    const ReferenceResult without = check_reference(first, all_runs);
    if (!without.reason.empty() || !check_reference(second, all_runs).reason.empty()) continue;
    const bool adds_runs = !std::ranges::includes(first.sights(), second.sights());
    const bool is_asked_for = needs_of(prompt, prompt, without.coverage).wants_room();
    EXPECT_TRUE(is_asked_for || !adds_runs);
    spared += is_asked_for ? 0 : 1;
    needed += adds_runs ? 1 : 0;
  }
  EXPECT_GT(spared, 15);
  EXPECT_GT(needed, 15);
}

}  // namespace
}  // namespace ringcheck

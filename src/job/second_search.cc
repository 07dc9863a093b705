#include "job/second_search.h"

#include <map>

#include "job/default_bounds.h"
#include "job/replay.h"
#include "language/length/length.h"
#include "reference/checker/second_search.h"

namespace ringcheck {
namespace {

// The job may have done without late receives, so these get half of the work. They cannot have it all, since
// they lack the runs in which a receive would take the last place of a store buffer.
bool is_overturned(JobVerdict& safe, const Program& fixed, uint32_t shares) {
  const auto overturns = [&](const Program& program, const Trace& trace, Bounds raised) {
    safe.fall_back_on(violated_in(program, trace), write_trace(trace));
    raised.merge(raised_in(fixed, safe.raised));
    safe.violations[0].raised = std::move(raised);
    return true;
  };
  const Bounds late = all_late_receives(fixed);
  const bool has_late = !late.empty() && can_be_searched(fixed, late);
  shares *= has_late ? 2 : 1;
  if (const std::optional<Trace> trace = search_literally(fixed, shares)) return overturns(fixed, *trace, {});
  if (!has_late) return false;
  const Program with_late = with_bounds(fixed, late);
  const std::optional<Trace> trace = search_literally(with_late, shares);
  return trace && needs_of_trace(fixed, with_late, *trace).empty() && overturns(with_late, *trace, late);
}

}  // namespace

JobVerdict after_second_search(JobVerdict safe) {
  const Program& program = *safe.program;
  if (!has_any_length(program)) {
    is_overturned(safe, program, 1);
    return safe;
  }
  std::map<int64_t, Program> lengths;
  for (const int64_t length : {least_length(program), least_length(program) + 1, telling_length(program)}) {
    if (std::optional<Program> fixed = program_at_length(program, length))
      lengths.emplace(length, std::move(*fixed));
  }
  for (const auto& [length, fixed] : lengths) {
    if (is_overturned(safe, fixed, lengths.size())) {
      safe.length.value().searched = safe.violations[0].length = length;
      safe.length.value().skipped = true;
      break;
    }
  }
  return safe;
}

}  // namespace ringcheck

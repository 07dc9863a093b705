#include "job/second_search.h"

#include <map>

#include "job/default_bounds.h"
#include "language/length/length.h"
#include "reference/checker/second_search.h"

namespace ringcheck {
namespace {

bool is_overturned(JobVerdict& safe, const Program& fixed, uint32_t shares) {
  const std::optional<Trace> trace = search_literally(fixed, shares);
  if (!trace) return false;
  safe.fall_back_on(violated_in(fixed, *trace), write_trace(*trace));
  safe.violations[0].raised = raised_in(fixed, safe.raised);
  return true;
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

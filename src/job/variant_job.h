// What comes before and after the search of one variant, the same for `check` and for a worker: compiling it,
// and turning an outcome into a result. Code generation and replay, whose time and memory have no bound, run
// in child processes. Thread-safe.
#pragma once

#include <memory>

#include "compiler/compile.h"
#include "job/child_process.h"
#include "job/default_bounds.h"
#include "report/result.h"
#include "search/outcome.h"

namespace ringcheck {

// Throws as compile() and call_child() do. Model::optimise() heeds the same stop token. With `part`, the
// program is that one of independent_parts().
std::shared_ptr<const Model> compile_job(const Program& program, const CompileOptions& options,
                                         const ChildControl& control, uint32_t part = kNone);

// Searches again with larger bounds if the result is a `safe` that names one, and rewrites its caveats.
Result with_larger_bounds(Result result, const Variant& variant, const Bounds& raised,
                          const ChildControl& control);
// As make_result. Throws as call_child() does, if a replay fails.
Result finish_job(const Program& program, const SearchOutcome& outcome, double seconds,
                  const ChildControl& control);
// For one who has nowhere else to replay a violation: an incomplete result that names it.
Result unreplayed_result(const Program& program, SearchOutcome outcome, double seconds,
                         const ChildFailed& error);

// The value of a result's `profile`. Takes seconds, and throws as call_child() does.
nlohmann::json profile_job(const Variant& variant, const ChildControl& control);
// Adds that to a result which is incomplete at a limit of the search. Throws as call_child() does, except
// that a machine which is too small for it even with no search beside it leaves the result as it is.
void explain_limit(Result& result, const Variant& variant, const ChildControl& control);

// As sample_points(), for a variant whose length is `any`. Throws as call_child() does.
std::vector<uint8_t> sample_points_job(const Variant& variant, uint32_t depth, const ChildControl& control);

// Throws ChildFailed if this machine cannot compile even the smallest variant.
void test_children();

// The child's side of these.
[[noreturn]] void serve_job_child();

}  // namespace ringcheck

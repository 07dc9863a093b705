#include "length/comparison.h"

#include <fmt/core.h>

#include <set>

#include "base/error.h"
#include "compiler/compile.h"
#include "job/length/plan.h"
#include "job/length/points.h"
#include "job/threads.h"
#include "language/frontend.h"
#include "language/length/length.h"
#include "reference/checker/checker.h"
#include "reference/merged/merged.h"

namespace ringcheck {
namespace {

// Up to here the reference checker is quicker than generating code.
constexpr uint64_t kReferenceStates = 4000;

SearchOutcome search_fast(const Program& program, uint32_t refinement, uint64_t max_states) {
  return search_on_threads(compile(program, {.refinement = refinement}),
                           {.limits = {.max_states = max_states, .traces = !has_any_length(program)}});
}

SearchOutcome search_fixed(const Program& program, uint64_t max_states) {
  const ReferenceResult found = check_reference(*merged_semantics(program), {.max_states = kReferenceStates});
  if (found.verdict != ReferenceResult::kSafe && found.traces.empty())
    return search_fast(program, 0, max_states);
  return {.verdict = found.traces.empty() ? Verdict::kSafe : Verdict::kViolation,
          .states = found.states,
          .coverage = {found.coverage.begin(), found.coverage.end()}};
}

std::string missed_point(const Program& program, const Program& fixed, const SearchOutcome& outcome,
                         const std::vector<uint8_t>& proved) {
  std::vector<uint8_t> reached(program.points.count);
  add_points(fixed, outcome.coverage, program, reached);
  for (const auto& [point, where] : program.points.statements) {
    if (reached[point] > proved[point]) return fmt::format("reaches {}:{}", where.line, where.column);
  }
  for (const auto& [point, name] : program.points.goals) {
    if (reached[point] > proved[point]) return fmt::format("reaches \"{}\"", name);
  }
  return reached[Points::kDone] > proved[Points::kDone] ? "finishes" : "";
}

LengthComparison judge_proof(const Program& program, const LengthProgress& progress, uint64_t max_states) {
  const int64_t telling = telling_length(program);
  std::set<int64_t> lengths = {telling, 2 * telling + 1, 3 * telling + 2};
  for (int64_t length = 0; length < least_length(program) + 9; ++length) lengths.insert(length);
  std::vector<uint8_t> allowed = progress.witnessed;
  std::ranges::transform(allowed, progress.proof->coverage, allowed.begin(), std::bit_or{});
  LengthComparison result{.answer = LengthComparison::kProved};
  for (const int64_t length : lengths) {
    if (!program_at_length(program, length)) continue;
    const Program fixed = build_program(at_length(program, length));
    const SearchOutcome outcome = search_fixed(fixed, max_states);
    const std::string wrong =
        outcome.verdict == Verdict::kViolation ? "fails" : missed_point(program, fixed, outcome, allowed);
    if (!wrong.empty()) result.disagreement = fmt::format("it is proved, but length {} {}", length, wrong);
    if (!wrong.empty() || outcome.verdict != Verdict::kSafe) break;
    result.length = length;
  }
  return result;
}

}  // namespace

LengthComparison compare_lengths(const Variant& variant, uint64_t max_states) {
  Program program;
  try {
    program = build_program(variant);
    check_state_width(program);
  } catch (const InputError&) {
    return {};
  }
  const std::vector<Program> parts = parts_to_prove(program).programs;
  LengthPlan plan(program, program, std::max<size_t>(parts.size(), 1), std::nullopt);
  while (plan.standing() == LengthPlan::Standing::kSearching) {
    const LengthProgress now = plan.progress();
    if (now.length) {
      const Program fixed = build_program(at_length(program, *now.length));
      const SearchOutcome outcome = search_fixed(fixed, max_states);
      if (outcome.verdict == Verdict::kViolation) return {LengthComparison::kBroken, *now.length};
      if (outcome.verdict != Verdict::kSafe) return {LengthComparison::kTooLarge};
      plan.take_safe_length(fixed, outcome);
      continue;
    }
    const SearchOutcome outcome =
        search_fast(parts.empty() ? program : parts[now.part], now.refinement, max_states);
    if (outcome.verdict != Verdict::kSafe && !is_alarm(outcome)) return {LengthComparison::kTooLarge};
    outcome.verdict == Verdict::kSafe ? plan.take_proof(outcome) : plan.take_alarm(outcome);
  }
  return plan.standing() == LengthPlan::Standing::kProved ? judge_proof(program, plan.progress(), max_states)
                                                          : LengthComparison{LengthComparison::kUndecided};
}

}  // namespace ringcheck

#include "starved/native_comparison.h"

#include "base/error.h"
#include "language/frontend.h"
#include "language/held_clocks.h"
#include "reference/checker/checker.h"
#include "reference/trace/narration.h"

namespace ringcheck {
namespace {

using cycles::Starvation;

// Nothing, if the states are too many to tell.
std::optional<bool> hangs(const Program& program, uint64_t most_states) {
  const ReferenceResult found =
      check_reference(*literal_semantics(program), {.max_states = most_states, .all_kinds = true});
  const auto is_hang = [](const Trace& trace) { return trace.violation.kind == ViolationKind::kStuck; };
  if (std::ranges::any_of(found.traces, is_hang)) return true;
  return found.cause == Cause::kNone && !found.undecided_depth ? std::optional(false) : std::nullopt;
}

NativeComparison compare(const Program& program, const CycleOutcome& literal, uint64_t most_states,
                         bool by_depth) {
  const cycles::Limits limits{.max_states = 4 * most_states, .by_depth = by_depth};
  const Starvation small = cycles::find_starvation(program, {}, false, limits);
  if (!small.outcome.trace && !small.outcome.saw_all) return {};
  NativeComparison result{.starves = literal.trace.has_value(),
                          .needs_reference = small.by == Starvation::kReference};
  if (small.outcome.trace) narrate(program, read_trace(write_trace(*small.outcome.trace)));
  if (small.outcome.trace.has_value() != result.starves) {
    result.disagreement = small.outcome.trace ? "only small steps starve" : "small steps miss a cycle";
  } else if (!has_clock(program)) {
    const Starvation quick = cycles::find_starvation(program, {}, true, limits);
    result.is_proved_by_moves = quick.by == Starvation::kMoves && quick.outcome.saw_all;
    const std::optional<bool> is_excused =
        literal.trace && quick.outcome.saw_all ? hangs(program, most_states) : true;
    if (!is_excused) return {};
    if (!*is_excused) result.disagreement = "the proof by moves misses a cycle";
  }
  return result;
}

}  // namespace

NativeComparison compare_native_cycles(const Variant& variant, uint64_t most_states) {
  Program program;
  CycleOutcome literal;
  try {
    program = build_program(variant);
    if (!needs_cycle_search(program)) return {};
    literal = search_cycles(
        program, Reductions().without(Reduction::kEagerSteps).without(Reduction::kDeadValues), most_states);
  } catch (const InputError&) {
    return {};
  }
  if (!literal.trace && !literal.saw_all) return {};
  try {
    NativeComparison by_depth = compare(program, literal, most_states, true);
    return by_depth.disagreement.empty() ? compare(program, literal, most_states, false) : by_depth;
  } catch (const std::exception& error) {
    return {.starves = literal.trace.has_value(), .disagreement = error.what()};
  }
}

}  // namespace ringcheck

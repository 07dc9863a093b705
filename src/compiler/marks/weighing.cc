#include "compiler/marks/weighing.h"

#include "base/error.h"
#include "compiler/marks/marked_model.h"
#include "compiler/narrow_first.h"
#include "compiler/profile/counted_levels.h"

namespace ringcheck {
namespace {

constexpr uint64_t kMostWeighedStates = 8000;
constexpr uint64_t kMostWeighingWork = 100'000'000;
// Marks gain most once a ring has filled, which the first levels may not show.
constexpr uint64_t kLeastLossOfMarks = 2;

constexpr uint32_t kFirstWeighedWidth = 64;
constexpr uint32_t kAllLevels = UINT32_MAX;

// The levels that are complete within the budget.
std::optional<Reach> first_levels_of(const Model& model, uint64_t most_states) {
  const CountedLevels counted = count_levels(model, {most_states, kMostWeighingWork});
  if (counted.coverage[Points::kTooNarrow] != 0) return {};
  return Reach{counted.reach.states, counted.is_whole ? kAllLevels : counted.reach.depth};
}

uint64_t kept_in_vain(const Plan& plan, const compiler::Trust& trust) {
  uint64_t kept = 0;
  uint64_t marked = 0;
  for (uint32_t array = 0; array < plan.program.arrays.size(); ++array) {
    const auto marks_it = [&](const auto& loads) -> bool { return loads[array]; };
    kept |= plan.readers.keeps_values[array] ? Reductions::bit_of_array(array) : 0;
    marked |= std::ranges::any_of(trust.loads, marks_it) ? Reductions::bit_of_array(array) : 0;
  }
  return kept & ~marked;
}

std::optional<WeighedMarks> weigh_within(const Program& program, Reductions proof,
                                         const QueueWidths& widths) {
  proof.widths = widths;
  const auto native =
      std::make_shared<const compiler::NativeModel>(program, CompileOptions{proof}, CodeSource());
  if (native->initial_violation()) return WeighedMarks();
  WeighedMarks marks{.scouted = compiler::scout_marks(*native)};
  if (marks.scouted->is_void) return {};
  marks.unmarked = kept_in_vain(native->plan, marks.scouted->trust);
  CompileOptions options{proof};
  marks.apply_to(options);
  const std::shared_ptr<const Model> marked =
      marks.unmarked == 0 ? compiler::with_marks(native, *marks.scouted) : compile(program, options);
  const std::optional<Reach> with = first_levels_of(*marked, kMostWeighedStates);
  if (!with) return {};
  if (with->depth == 0 || with->depth == kAllLevels) return marks;
  const std::optional<Reach> without =
      first_levels_of(*compile(program, {careful(proof)}), with->states / kLeastLossOfMarks);
  if (!without) return {};
  marks.lose = without->depth >= with->depth;
  return marks;
}

}  // namespace

void WeighedMarks::apply_to(CompileOptions& proof) const {
  if (lose) proof.reductions = careful(proof.reductions);
  proof.reductions.unmarked = unmarked;
  proof.marks = scouted;
}

WeighedMarks weigh_marks(const Program& program, Reductions proof) {
  try {
    return narrow_first([&](const QueueWidths& widths) { return weigh_within(program, proof, widths); },
                        kFirstWeighedWidth);
  } catch (const InputError&) {
    return {};  // The proof will meet that limit of the language too.
  }
}

}  // namespace ringcheck

#include "induction/trial.h"

#include <fmt/format.h>

#include "induction/prove.h"
#include "language/frontend.h"
#include "reference/checker/checker.h"
#include "reference/merged/merged.h"

namespace ringcheck::induction {
namespace {

constexpr uint64_t kEffortOfATrial = 5'000'000;
constexpr uint64_t kStatesOfATrial = 10'000;

std::string text_of_variant(const Variant& variant) {
  std::string text = variant.files[0].name;
  for (const auto& [name, value] : variant.defines) text += fmt::format(" {}={}", name, value);
  return text + "\n" + variant.files[0].text;
}

}  // namespace

std::string Trials::summary() const {
  return fmt::format(
      "{} variants, {} translated, {} proved, {} violations rejected; runs: {} whole, {} by their steps, {} "
      "violations, {} "
      "excused, {} undecided, {} lost",
      variants, translated, proved, rejected, runs[MappedRun::kWhole], runs[MappedRun::kSteps],
      runs[MappedRun::kViolation], runs[MappedRun::kExcused], runs[MappedRun::kUndecided],
      runs[MappedRun::kLost]);
}

void map_runs(const Variant& variant, uint64_t runs, Trials& trials) {
  const Program program = build_program(variant);
  Effort effort(UINT64_MAX);
  const TermPool pool(effort);
  ++trials.variants;
  try {
    // What is tracked adds to what is `known`.
    std::vector<Tracking> trackings(translate(program, {}, effort).system.hints.operands.size());
    for (size_t operand = 0; operand < trackings.size(); ++operand) {
      trackings[operand] = {static_cast<Tracking::Kind>((operand + trials.variants) % 4), 2};
    }
    const Translation translation = translate(program, trackings, effort);
    ++trials.translated;
    const Fabric fabric(program);
    for (uint64_t seed = 0; seed < runs; ++seed) {
      const MappedRun mapped = map_random_run(fabric, translation, seed);
      ++trials.runs[mapped.kind];
      if (mapped.kind == MappedRun::kLost)
        trials.failures.push_back(text_of_variant(variant) + mapped.account);
      if (mapped.kind >= MappedRun::kUndecided) return;
    }
  } catch (const Unproved&) {
    return;
  }
}

void try_to_prove(const Variant& variant, std::optional<bool> has_violation, Trials& trials) {
  const Program program = build_program(variant);
  const Attempt attempt = prove(program, {.effort = kEffortOfATrial, .heeds_random_runs = false});
  ++trials.variants;
  if (attempt.obstacle == Obstacle::kRefused) return;
  ++trials.translated;
  trials.proved += attempt.is_proof() ? 1 : 0;
  if (!has_violation) {
    has_violation = check_reference(*merged_semantics(program), {.max_states = kStatesOfATrial}).verdict ==
                    ReferenceResult::kViolation;
  }
  if (*has_violation && attempt.is_proof())
    trials.failures.push_back("a violation is proved in " + text_of_variant(variant));
  trials.rejected += *has_violation && attempt.obstacle == Obstacle::kAlarm ? 1 : 0;
}

}  // namespace ringcheck::induction

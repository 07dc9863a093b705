#include "induction/trial.h"

#include <fmt/format.h>

#include <unordered_set>

#include "induction/prove.h"
#include "language/frontend.h"
#include "language/length/length.h"
#include "reference/checker/checker.h"
#include "reference/merged/merged.h"

namespace ringcheck::induction {
namespace {

constexpr uint64_t kStatesOfATrial = 10'000;
constexpr uint64_t kStatesOfAHang = 50'000;
constexpr uint64_t kStatesOfARace = 30'000;

std::string text_of_variant(const Variant& variant) {
  std::string text = variant.files[0].name;
  for (const auto& [name, value] : variant.defines) text += fmt::format(" {}={}", name, value);
  return text + "\n" + variant.files[0].text;
}

std::string key_of(const LiteralRun& run) {
  std::string key(1, static_cast<char>(run.is_violation));
  encode(run.state, key);
  for (const std::vector<SeenStep>& steps : run.seen) {
    key += static_cast<char>(steps.size());
    for (const SeenStep& step : steps) key += static_cast<char>(step.result.value_or(0));
  }
  return key;
}

// `work` gets the fabric, and a function that maps a run and gives whether another is worth it.
void with_mapping(const Variant& variant, Trials& trials, const auto& work) {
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
    work(Fabric(program), [&](const LiteralRun& run) {
      const MappedRun mapped = map_run(translation, run);
      ++trials.runs[mapped.kind];
      if (mapped.kind == MappedRun::kLost)
        trials.failures.push_back(text_of_variant(variant) + mapped.account);
      return mapped.kind < MappedRun::kUndecided;
    });
  } catch (const Unproved&) {
    return;
  }
}

}  // namespace

std::string Trials::summary() const {
  return fmt::format(
      "{} variants, {} translated, {} mapped whole, {} proved, {} violations rejected, {} of them hangs, {} "
      "by their cycles; runs: {} whole, {} by their steps, {} violations, {} excused, {} undecided, {} lost",
      variants, translated, whole, proved, rejected, hangs, cycles, runs[MappedRun::kWhole],
      runs[MappedRun::kSteps], runs[MappedRun::kViolation], runs[MappedRun::kExcused],
      runs[MappedRun::kUndecided], runs[MappedRun::kLost]);
}

void map_runs(const Variant& variant, uint64_t runs, Trials& trials) {
  with_mapping(variant, trials, [&](const Fabric& fabric, const auto& map) {
    for (uint64_t seed = 0; seed < runs && map(random_run(fabric, seed));) ++seed;
  });
}

void map_every_outcome(const Variant& variant, Trials& trials) {
  with_mapping(variant, trials, [&](const Fabric& fabric, const auto& map) {
    std::unordered_set<std::string> known;
    std::vector<LiteralRun> open = {LiteralRun(fabric)};
    while (!open.empty() && known.size() < kStatesOfARace) {
      const LiteralRun run = std::move(open.back());
      open.pop_back();
      const std::vector<Step> steps = run.enabled_steps();
      // Beside a hazard that can be met, the rest would only be excused.
      if (std::ranges::all_of(steps, is_fault, &Step::kind) && (!map(run) || run.is_violation)) return;
      for (const Step step : steps) {
        LiteralRun next = run;
        next.take(step);
        if (known.insert(key_of(next)).second) open.push_back(std::move(next));
      }
    }
    trials.whole += open.empty() ? 1 : 0;
  });
}

void try_to_prove_hang(const Variant& variant, Trials& trials) {
  const Program program = build_program(variant);
  const ReferenceResult result = check_reference(*merged_semantics(program), {.max_states = kStatesOfAHang});
  if (result.verdict == ReferenceResult::kIncomplete) return void(++trials.variants);
  const bool hangs = !result.traces.empty() && result.traces[0].violation.kind == ViolationKind::kStuck;
  const auto attempt = [&](const Variant& tried) {
    const Attempt made = try_to_prove(tried, result.verdict == ReferenceResult::kViolation, trials);
    if (!hangs || made.obstacle != Obstacle::kAlarm) return;
    ++trials.hangs;
    trials.cycles += made.why.find("a hang in the loop") != std::string::npos ? 1 : 0;
  };
  attempt(variant);
  const std::optional<Program> every = hangs ? program_at_any_length(program, "MESSAGES") : std::nullopt;
  if (every && program.streams.at(0).messages >= least_length(*every)) attempt(every->variant);
}

Attempt try_to_prove(const Variant& variant, std::optional<bool> has_violation, Trials& trials) {
  const Program program = build_program(variant);
  Attempt attempt = prove(program, {.effort = trials.effort, .heeds_random_runs = false});
  ++trials.variants;
  if (attempt.obstacle == Obstacle::kRefused) return attempt;
  ++trials.translated;
  trials.proved += attempt.is_proof() ? 1 : 0;
  if (!has_violation) {
    has_violation = check_reference(*merged_semantics(program), {.max_states = kStatesOfATrial}).verdict ==
                    ReferenceResult::kViolation;
  }
  if (*has_violation && attempt.is_proof())
    trials.failures.push_back("a violation is proved in " + text_of_variant(variant));
  trials.rejected += *has_violation && attempt.obstacle == Obstacle::kAlarm ? 1 : 0;
  return attempt;
}

}  // namespace ringcheck::induction

#include "job/larger_bounds.h"

#include <algorithm>

#include "base/error.h"
#include "job/round.h"
#include "language/frontend.h"
#include "language/length/length.h"
#include "language/tables/settings.h"

namespace ringcheck {
namespace {

constexpr uint64_t kStatesOfAllSearches = 20'000;
// A state can be very slow, so a search is also held to a multiple of the job's own.
constexpr uint64_t kLeastStates = 1'000;
constexpr uint64_t kMostGrowth = 16;
// One with fewer states than the job can only find a violation. Its states together have so many words at
// most.
constexpr uint64_t kWordsForAViolation = 400'000;
constexpr std::string_view kDepthName = "depth";

// `-D` gives all queue pairs one value, which must not lower that of any.
uint32_t largest_value(const Program& program, const BoundWait& wait) {
  uint32_t value = wait.value;
  for (const auto& row : kQueuePairSettings) {
    if (row.name != wait.setting) continue;
    for (const QueuePair& pair : program.queue_pairs) value = std::max<uint32_t>(value, row.field.get(pair));
  }
  return value;
}

// `depth` is a size of the real queue, so the others are judged at the depth that the variant gives.
std::vector<Bounds> settings_to_try(const JobVerdict& safe) {
  std::vector<Bounds> searches(2);
  for (const BoundWait& wait : waits_of(*safe.program, safe.reached())) {
    if (const auto value = larger_value(wait.setting, largest_value(*safe.program, wait)))
      searches[wait.setting == kDepthName ? 1 : 0][std::string(wait.setting)] = *value;
  }
  std::erase(searches, Bounds());
  return searches;
}

// Throws InputError if the settings pass a limit of the language.
Search search_with(Variant variant, Bounds raised, const Bounds& settings, uint64_t max_states) {
  for (const auto& [name, value] : settings) {
    if (name != kDepthName) forget_bounds_of_pairs(variant.defines, name);
  }
  std::erase_if(raised,
                [&](const auto& bound) { return settings.contains(std::string(setting_of(bound.first))); });
  const auto written =
      std::make_shared<const Program>(build_program(with_bounds(std::move(variant), settings)));
  const bool is_proof = has_any_length(*written);
  return {.written = written,
          .raised = raised,
          .program = std::make_shared<const Program>(with_bounds(*written, raised)),
          .compile = {kHasty},
          .limits = {.max_states = max_states, .traces = !is_proof, .stops_at_doubt = true},
          .aim = is_proof ? Search::Aim::kProve : Search::Aim::kDecide};
}

// Whether the larger search has a caveat that the job lacks, or a step still waits at a bound that it raised.
bool adds_a_caveat(const JobVerdict& safe, const JobVerdict& larger, const Bounds& settings) {
  const Points& points = larger.program->points;
  std::vector<bool> added = larger.reached();
  const auto was_raised = [&](const BoundWait& wait) { return settings.contains(std::string(wait.setting)); };
  if (std::ranges::any_of(waits_of(*larger.program, added), was_raised)) return true;
  const std::vector<bool> before = safe.reached();
  for (size_t point = 0; point < std::min(added.size(), before.size()); ++point)
    added[point] = added[point] && !before[point];
  for (uint32_t assumption = 0; assumption < points.assumptions.size(); ++assumption) {
    if (added[points.assumed(assumption, false)]) return true;
  }
  return added[Points::kAborted] || added[Points::kDrainedTrue] || !waits_of(*larger.program, added).empty();
}

LargerSearch try_with(const Search& search, const Bounds& settings, const JobVerdict& safe,
                      const Errands& errands) {
  const SmallOutcome outcome = errands.search(search);
  if (!outcome) return {settings};
  if (outcome->violation && search.aim == Search::Aim::kDecide)
    return {settings, Verdict::kViolation, outcome->violation->kind};
  const JobVerdict found = verdict_of(search.program, *outcome);
  if (has_any_length(*search.program) != has_any_length(*safe.program)) return {settings};
  if (!found.is(Verdict::kSafe) || !needs_of(*search.written, *search.program, found.reached()).empty())
    return {settings};
  // A variant can break at just one depth, by what `has_room` gives, so a larger one speaks for no other.
  return {.settings = settings,
          .verdict = Verdict::kSafe,
          .clears = !settings.contains(std::string(kDepthName)) && !adds_a_caveat(safe, found, settings)};
}

}  // namespace

std::vector<LargerSearch> try_larger_bounds(const Program& written, const JobVerdict& safe,
                                            const Errands& errands) {
  const std::vector<Bounds> searches = settings_to_try(safe);
  std::vector<LargerSearch> tried;
  for (const Bounds& settings : searches) {
    const uint64_t max_states =
        std::min(kStatesOfAllSearches / searches.size(), kLeastStates + kMostGrowth * safe.outcome.states);
    try {
      Search search = search_with(written.variant, safe.raised, settings, max_states);
      if (max_states < safe.outcome.states)
        search.limits.max_states =
            std::min(max_states, kWordsForAViolation / check_state_width(*search.program));
      tried.push_back(try_with(search, settings, safe, errands));
    } catch (const InputError&) {
      tried.push_back({settings});
    }
  }
  return tried;
}

}  // namespace ringcheck

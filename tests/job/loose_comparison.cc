#include "job/loose_comparison.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <random>
#include <set>
#include <tuple>

#include "random/aftermaths.h"
#include "random/buffered_calls.h"
#include "random/doorbells.h"
#include "random/failures.h"
#include "random/generator.h"
#include "random/giving_up.h"
#include "random/onlookers.h"
#include "random/reorderings.h"
#include "reference/fabric/sample_steps.h"
#include "reference/stuck/fault_free.h"
#include "reference/stuck/loose_runs.h"
#include "support/expectations.h"

namespace ringcheck {
namespace {

constexpr int kRunsToStarts = 6;
constexpr int kRunsFromAStart = 4;
constexpr int kStepsOfALooseCheck = 120;
constexpr uint64_t kStartsOfARun = 4;
constexpr uint64_t kMostLooseVisits = 20'000;

using LoosePlace = std::tuple<uint32_t, Pc, std::vector<int64_t>>;

// Until `visit` returns false.
void run_at_random(const Fabric& fabric, State state, bool has_faults, std::mt19937_64& dice,
                   const auto& visit) {
  for (int taken = 0; taken < kStepsOfALooseCheck && visit(state); ++taken) {
    std::vector<Step> steps = sample_steps(fabric, state, dice);
    if (!has_faults || dice() % 3 != 0)
      std::erase_if(steps, [&](Step step) { return is_never_a_way(fabric.program(), step); });
    if (!steps.empty() && !fabric.apply(state, steps[dice() % steps.size()]).ok()) return;
    if (steps.empty() && !has_faults) return;
  }
}

std::string place_outside(const std::set<LoosePlace>& places, const Fabric& fabric, const State& start,
                          std::mt19937_64& dice) {
  std::string missed;
  for (int run = 0; run < kRunsFromAStart && missed.empty(); ++run) {
    run_at_random(fabric, start, false, dice, [&](const State& state) {
      for (uint32_t id = 0; id < state.threads.size(); ++id) {
        const ThreadState& thread = state.threads[id];
        if (fabric.instruction(start, id).code == Code::kEnd ||
            places.contains({id, thread.pc, thread.variables}))
          continue;
        missed = fmt::format("no loose run brings {} from instruction {} to {} with [{}]",
                             fabric.program().threads[id].name, start.threads[id].pc, thread.pc,
                             fmt::join(thread.variables, ", "));
      }
      return missed.empty();
    });
  }
  return missed;
}

}  // namespace

Variant variant_for_loose_runs(uint64_t seed) {
  if (seed % 2 == 0) return {{{"random.ring", random_onlookers(seed)}}, {}};
  seed /= 2;
  const std::vector<std::string (*)(uint64_t)> texts = {
      random_draft,
      random_pending,
      random_giving_up,
      random_late_loads,
      [](uint64_t index) { return random_early_tests(index); },
      random_dated_loads};
  const std::vector<Variant (*)(uint64_t)> variants = {random_aftermath, random_buffered_calls,
                                                       random_doorbells, random_failure, litmus_test};
  const uint64_t kinds = texts.size() + variants.size();
  const uint64_t kind = seed % kinds;
  return kind < texts.size() ? Variant{{{"random.ring", texts[kind](seed / kinds)}}, {}}
                             : variants[kind - texts.size()](seed / kinds);
}

LooseComparison compare_loose_runs(const Program& program, uint64_t seed) {
  const Fabric fabric(program);
  std::mt19937_64 dice(seed);
  LooseComparison result;
  State first;
  bool goes_on = fabric.start(first).ok();
  std::set<std::string> tried;
  uint64_t visits = 0;
  for (uint64_t run = 1; run <= kRunsToStarts && goes_on; ++run) {
    run_at_random(fabric, first, true, dice, [&](const State& state) {
      if (!fabric.quiet(state)) return true;
      const State start = without_faults(program, state);
      std::string bytes;
      encode(start, bytes);
      if (!tried.insert(bytes).second) return true;
      std::set<LoosePlace> places;
      goes_on = visit_loose_places(fabric, start, [&](uint32_t thread, const ThreadState& place) {
        places.emplace(thread, place.pc, place.variables);
        return ++visits < kMostLooseVisits;
      });
      if (!goes_on) return false;
      result.disagreement = place_outside(places, fabric, start, dice);
      goes_on = result.disagreement.empty();
      return ++result.starts < run * kStartsOfARun && goes_on;
    });
  }
  return result;
}

}  // namespace ringcheck

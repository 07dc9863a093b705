// Measures how well a long proof spreads, in counts and on one core.
//
// Some stretches of one value each get their seeds, and the first gets no entries. They search in rounds, and
// pass their exits on between those. So after round N, the last one has all that can be found without waiting
// for anything N values before it. A proof spreads if that soon comes to the whole value.
#pragma once

#include <list>

#include "search/proof/scout.h"
#include "stretch/owner/stretch.h"

namespace ringcheck::stretch {

struct Sown {
  Sown(uint64_t value, Steps& steps, Store& store)
      : outlet(store.arena, steps.words, SearchTuning().batch_bytes, true),
        stretch({value, value + 1}, steps, store, outlet) {}

  Outlet outlet;
  Stretch stretch;
  size_t passed = 0;  // Of its batches.
};

struct SeedReach {
  double run_states = 0;        // That the runs expand for each value.
  uint64_t scout_states = 0;    // For each stretch.
  std::vector<uint64_t> found;  // In the last stretch, after each round.
};

inline SeedReach measure_seeds(const search::MemberSetup& setup, Values values, uint64_t scout_states) {
  SeedReach reach;
  Steps steps(setup);
  search::Scout scout(*setup.model, steps);
  Store store({});
  for (scout.aim({.values = {values.low, values.low + 1}, .states = 1}); !scout.is_done();) scout.advance();
  reach.run_states =
      static_cast<double>(std::exchange(steps.expanded, 0)) / static_cast<double>(values.low + 1);

  std::list<Sown> chain;
  for (uint64_t value = values.low; value < values.high; ++value) {
    Stretch& stretch = chain.emplace_back(value, steps, store).stretch;
    for (scout.aim({.values = stretch.values, .states = scout_states}); !scout.is_done();)
      stretch.sow(scout.advance());
  }
  reach.scout_states = steps.expanded / chain.size();

  for (; !chain.empty(); chain.pop_front()) {
    for (Sown& one : chain) {
      while (one.stretch.has_work()) one.stretch.expand();
      if (one.outlet.has_unsealed()) one.outlet.seal();
    }
    reach.found.push_back(chain.back().stretch.account().found.count);
    for (auto from = chain.begin(), to = std::next(from); to != chain.end(); from = to++) {
      while (from->passed < from->outlet.batches().size())
        to->stretch.enter(
            search::decode<ExitBatch>(from->outlet.batches()[from->passed++]).value_or(ExitBatch()));
    }
  }
  return reach;
}

}  // namespace ringcheck::stretch

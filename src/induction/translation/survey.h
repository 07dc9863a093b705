// Who does what to each location, end and stream, by the threads' flows. The rules ask it what others can
// see.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "induction/translation/layout.h"
#include "merge/usage.h"

namespace ringcheck::induction {

struct LocationUse {
  ThreadSet loads;  // CPU atomics count as both.
  ThreadSet stores;
  ThreadSet sends;                // As the source of a `write_from`.
  bool is_written = false;        // By a write, or by a result.
  bool is_read = false;           // By a read, or by a property.
  std::set<uint32_t> results_at;  // The locations that get the results of the atomics on it.
  bool is_swapped = false;

  bool is_observed() const { return !loads.empty() || !sends.empty() || is_read || !results_at.empty(); }
  bool others_write(uint32_t thread) const {
    return has_other(stores, thread) || is_written || !results_at.empty();
  }
  bool others_use(uint32_t thread) const {
    return others_write(thread) || has_other(loads, thread) || has_other(sends, thread) || is_read;
  }
};

class Survey {
 public:
  Survey(const Values& values, const std::vector<std::vector<Spot>>& flows);

  const Layout& layout() const { return layout_; }
  // The words of the span, or none if the address has no array.
  std::vector<Cell> cells_of(const Address& address, uint32_t words) const;
  const LocationUse& use_of(uint32_t location) const { return uses_[location]; }

  // Those that take such a step on that end, stream, pool or region.
  const ThreadSet& takers(Code code, uint32_t subject) const;
  // Whether a post of the end can show a key that is wrong, or becomes so.
  bool can_be_denied(EndId end) const { return deniable_.contains(end); }
  bool takes_ids(EndId end) const { return ids_taken_.contains(end); }

  const std::vector<const Action*>& actions() const { return actions_; }

 private:
  void note(const Action& action);

  std::vector<const Action*> actions_;
  Layout layout_;
  std::vector<LocationUse> uses_;
  std::map<std::pair<Code, uint32_t>, ThreadSet> takers_;
  ThreadSet nobody_;
  std::set<EndId> ids_taken_;
  std::set<EndId> deniable_;
};

}  // namespace ringcheck::induction

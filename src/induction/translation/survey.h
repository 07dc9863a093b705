// Who does what to each location, end and stream, by the threads' flows. The rules ask it what others can
// see.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "induction/translation/layout.h"

namespace ringcheck::induction {

class Threads {
 public:
  void add(uint32_t thread) { threads_.insert(thread); }
  bool any() const { return !threads_.empty(); }
  bool several() const { return threads_.size() > 1; }
  bool has(uint32_t thread) const { return threads_.contains(thread); }
  bool any_but(uint32_t thread) const { return threads_.size() > (has(thread) ? 1U : 0U); }

 private:
  std::set<uint32_t> threads_;
};

struct LocationUse {
  Threads loads;  // CPU atomics count as both.
  Threads stores;
  Threads sends;                  // As the source of a `write_from`.
  bool is_written = false;        // By a write, or by a result.
  bool is_read = false;           // By a read, or by a property.
  std::set<uint32_t> results_at;  // The locations that get the results of the atomics on it.
  bool is_swapped = false;

  bool is_observed() const { return loads.any() || sends.any() || is_read || !results_at.empty(); }
  bool others_write(uint32_t thread) const {
    return stores.any_but(thread) || is_written || !results_at.empty();
  }
  bool others_use(uint32_t thread) const {
    return others_write(thread) || loads.any_but(thread) || sends.any_but(thread) || is_read;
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
  const Threads& takers(Code code, uint32_t subject) const;
  // Whether a post of the end can show a key that is wrong, or becomes so.
  bool can_be_denied(EndId end) const { return deniable_.contains(end); }
  bool takes_ids(EndId end) const { return ids_taken_.contains(end); }

  const std::vector<const Action*>& actions() const { return actions_; }

 private:
  void note(const Action& action);

  std::vector<const Action*> actions_;
  Layout layout_;
  std::vector<LocationUse> uses_;
  std::map<std::pair<Code, uint32_t>, Threads> takers_;
  Threads nobody_;
  std::set<EndId> ids_taken_;
  std::set<EndId> deniable_;
};

}  // namespace ringcheck::induction

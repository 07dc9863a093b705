// States and steps as numbers, and the fair cycles among them.
//
// Take only the steps that lack one goal. A cycle lies within a strongly connected set, and one cycle can
// take all the steps of that set. If they all neglect one duty, no cycle there is fair. Nor is one with a
// step whose debt the set cannot pay. So such steps are dropped, and the sets found again, until a set loses
// none.
#pragma once

#include <deque>
#include <map>

#include "reference/starved/fairness.h"

namespace ringcheck {

// States are numbered from 0, in the order of a breadth-first search. Not thread-safe.
class CycleGraph {
 public:
  // Each step is a position in what Fabric::list_all() gives.
  struct Lasso {
    std::vector<uint32_t> prefix;
    std::vector<uint32_t> cycle;
  };

  // A step out of the first state that is not yet closed.
  void add_step(uint32_t position, uint32_t to, Conduct conduct);
  void close_state() { first_arcs_.push_back(arcs_.size()); }
  uint32_t closed_states() const { return first_arcs_.size() - 1; }
  size_t distinct_conducts() const { return conducts_.size(); }

  // A fair cycle through closed states that lacks the goal, and a shortest way to it.
  std::optional<Lasso> find_cycle_without(uint32_t goal) const;

 private:
  struct Arc {
    uint32_t to = 0;
    uint32_t conduct = 0;
    uint32_t position = 0;
  };
  using Kept = std::vector<bool>;  // By arc.

  // Calls `visit` with the states of each strongly connected set. It may drop arcs out of those.
  template <typename Visit>
  void each_set(const Kept& kept, const Visit& visit) const;
  // Says whether it left all arcs within the set, and there is one.
  bool prune(std::span<const uint32_t> set, Kept& kept, bool& may_have_split) const;
  // The arcs of a shortest way whose last `is_last`, which there must be.
  template <typename IsLast>
  std::vector<Arc> way(uint32_t from, const Kept& kept, const IsLast& is_last) const;
  Lasso lasso_through(uint32_t entry, const Kept& kept) const;

  std::deque<Arc> arcs_;
  std::vector<size_t> first_arcs_ = {0};  // By state.
  std::map<Conduct, uint32_t> numbers_;
  std::vector<const Conduct*> conducts_;
};

}  // namespace ringcheck

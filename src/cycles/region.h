// Some states as numbers, the steps among them, and their fair cycles. Not thread-safe.
#pragma once

#include <deque>
#include <optional>

#include "cycles/labels.h"

namespace ringcheck::cycles {

class Region {
 public:
  struct Step {
    uint32_t from = 0;
    uint32_t to = 0;
    uint32_t label = 0;
    auto operator<=>(const Step&) const = default;
  };
  struct Cycle {
    shard::Fingerprint start;
    std::vector<StepId> steps;
  };

  // Gives the next `count` states all their steps, which it sorts.
  void close(uint32_t count, std::vector<Step>& steps);
  uint32_t closed() const { return ends_.size() - 1; }

  // A fair cycle of closed states. It starts at the first state that has one, as far as that is cheap to
  // tell.
  std::optional<Cycle> find_fair_cycle(const Labels& labels) const;

  // With what that takes.
  size_t bytes() const;

  StateIndex states;

 private:
  struct Arc {
    uint32_t to = 0;
    uint32_t label = 0;
  };
  class Trimming;

  std::deque<Arc> arcs_;
  std::deque<uint32_t> ends_ = {0};  // The arcs of a state begin where those of the one before end.
};

}  // namespace ringcheck::cycles

// The numberings beside the states of a search. A key can come with several, and each pair is a state of its
// own, unless an earlier numbering of that key includes the new one. The fabric must outlive it. Not
// thread-safe.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "reference/stuck/state_set.h"
#include "reference/trace/numbering.h"

namespace ringcheck {

class NumberedStates {
 public:
  NumberedStates(const Fabric& fabric, int32_t precision) : initial_(fabric, precision) {}

  // Nothing, if no numbers allow those steps from `state`. That was the `index`th to be added, or is the
  // fabric's first with kNone.
  std::optional<Numbering> after(uint32_t index, State state, std::span<const Step> steps) const;

  // False if that is no new state. Keys are counted from 0, in the order in which they first come.
  bool add(uint32_t key, const Numbering& numbering);

 private:
  struct Entry {
    uint32_t numbering = 0;
    uint32_t earlier = kNone;  // Of the same key.
  };

  Numbering initial_;
  StateSet distinct_;
  std::deque<Numbering> numberings_;  // By index in distinct_.
  std::vector<Entry> states_;
  std::vector<uint32_t> latest_;  // By key.
};

}  // namespace ringcheck

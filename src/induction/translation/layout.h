// Divides memory into *locations*: single words, and rings of slots.
//
// The index of a slot is `first + stride * (cursor % slots)`, and the cursor is kept unwrapped. Words of one
// array that a message fills side by side thus belong to different rings. No word is in two locations.
#pragma once

#include <compare>
#include <vector>

#include "induction/translation/flow.h"

namespace ringcheck::induction {

struct MemoryLocation {
  uint32_t array = 0;
  int64_t first = 0;
  int64_t stride = 1;
  int64_t slots = 0;  // 0 for a single word.
  auto operator<=>(const MemoryLocation&) const = default;

  bool is_ring() const { return slots != 0; }
};

// A word that a step names.
struct Cell {
  uint32_t location = kNone;
  Term cursor;  // In a ring.
};

class Layout {
 public:
  // Of all the words that steps and properties name. Throws Unproved if two rings overlap.
  Layout(const Program& program, const std::vector<Address>& addresses);

  // The address must be one of those.
  Cell cell_of(const Address& address) const;

  const std::vector<MemoryLocation>& locations() const { return locations_; }

 private:
  std::pair<MemoryLocation, Term> place(const Address& address) const;

  const Program& program_;
  std::vector<MemoryLocation> locations_;
};

}  // namespace ringcheck::induction

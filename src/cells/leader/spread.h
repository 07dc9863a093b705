// Measures how many members' worth of states a group finds. If seeds reach little, each range waits for the
// one before, and further members add nothing. No answer depends on it. Not thread-safe.
#pragma once

#include <cstdint>

namespace ringcheck::cells {

class Spread {
 public:
  struct Spell {
    double us = 0;
    double member_us = 0;  // The same, for each member.
    double gained_us = 0;  // What the states that were found would take one member.
  };

  // Once the spells come to `window_us`, it judges them.
  void add(const Spell& spell, double window_us);
  uint32_t most_members() const { return most_members_; }

 private:
  Spell sum_;
  uint32_t most_members_ = UINT32_MAX;
};

}  // namespace ringcheck::cells

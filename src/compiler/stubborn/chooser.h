// Chooses a stubborn set for a state: one of the fewest actors that it can find, with its key.
//
// A test that fails rules out every set that has its victim and none of the actors to blame, so the next set
// to test is the smallest that no conflict so far rules out. The choice depends on the state alone. For one
// thread at a time.
#pragma once

#include "compiler/stubborn/run_ahead.h"

namespace ringcheck::compiler {

inline constexpr Actors kEveryone = ~Actors{0};

struct Choice {
  Actors set = kEveryone;
  Actors key = kEveryone;
  Move move;             // One that is a key, if there is a set or only one actor.
  bool is_only = false;  // No other move is in the set.
};

class Chooser {
 public:
  Chooser(Snapshot& snapshot, std::span<const Property> kept_covers);

  // For the snapshot's state.
  Choice choose();
  bool is_key_move(const Choice& choice, Move move) const;
  uint64_t effort() const { return run_ahead_.effort(); }

 private:
  std::optional<Actors> grow(Actors set, Actors key, int room);
  Choice choice_of(Actors set, Actors key) const;

  Snapshot& now_;
  Watches watches_;
  RunAhead run_ahead_;
  std::vector<Conflict> conflicts_;
  int tries_left_ = 0;
  uint64_t most_effort_ = 0;
  bool needs_room_ = false;
};

}  // namespace ringcheck::compiler

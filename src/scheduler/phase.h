// The life of a job under one scheduler. State::enter() makes every change.
#pragma once

#include <cstdint>

namespace ringcheck::fleet {

enum class Phase : uint8_t {
  kQueued,      // It has no group: it is new, or set aside, or to be tried elsewhere.
  kGathering,   // The same, but it may be running on workers that are not present.
  kTrial,       // It is not known to be large, and its members are guests.
  kOutgrown,    // It is large and still a guest, until it gets workers or a loan, or is set aside.
  kBorrowing,   // While it waits for workers, it goes on as a guest.
  kRunning,     // It has workers of its own.
  kSuspending,  // Its group is to write a checkpoint, and then give up its workers.
  kConcluding,  // A search is over. Its group waits while the leader finds out what follows.
  kDescribing,  // One guest does that alone.
  kSaving,      // It has its result.
};

const char* name_of(Phase phase);
bool may_follow(Phase before, Phase after);

}  // namespace ringcheck::fleet

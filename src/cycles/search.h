// Looks for a fair cycle of native steps that lacks a goal. For one thread at a time.
#pragma once

#include "base/scratch.h"
#include "cycles/steps.h"

namespace ringcheck::cycles {

struct Limits {
  uint64_t max_states = UINT64_MAX;  // For each goal.
  uint64_t memory_bytes = uint64_t{1} << 30;
  Scratch* scratch = nullptr;
  std::function<void(uint64_t states)> progress;  // It is told often.
  bool by_depth = false;                          // See search.cc.
};

struct Searched {
  enum End : uint8_t { kNoCycle, kCycle, kStateLimit, kNoRoom, kTooNarrow } end = kNoCycle;
  uint64_t states = 0;
  bool has_large_region = false;  // That left it no room, so a search by depth may have some.
  shard::Fingerprint start{};     // Of the cycle,
  std::vector<StepId> cycle;      // which lacks the tries that change nothing.
};

// After kNoRoom, the steps may be left half taken, and are of no further use. Throws InputError if a step
// passes a limit of the language, and FailedCheck or ScratchError if memory or the disk give back other
// bytes.
Searched search(Steps& steps, uint32_t goal, const Limits& limits);

// The steps of a shortest path to a state that such a search has met. Throws as search() does, and
// std::bad_alloc if it has no room.
std::vector<StepId> path_to(Steps& steps, shard::Fingerprint state, const Limits& limits);

}  // namespace ringcheck::cycles

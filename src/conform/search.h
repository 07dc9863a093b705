// Looks for a run of one model that has the events of some logs. For one thread at a time.
#pragma once

#include <numeric>

#include "compiler/native_model.h"
#include "conform/logs.h"

namespace ringcheck::conform {

using Positions = std::vector<uint32_t>;  // By thread, how many of its events a run has explained.

inline uint64_t total_of(const Positions& positions) {
  return std::reduce(positions.begin(), positions.end(), uint64_t{0});
}

// What the model can do in place of a thread's next event.
struct Alternative {
  uint32_t thread = 0;
  LoggedEvent event;
  Location where;
};

struct Searched {
  enum End : uint8_t { kExplained, kNoRun, kStalled, kStopped, kTooNarrow, kLogIsFull } end = kNoRun;
  uint64_t states = 0;
  std::vector<StepId> path;    // Of the fast search, to `furthest`.
  bool was_cut_short = false;  // A violation ended one of its steps, whose events it could not read.
  std::vector<bool> reached;

  // Of a run that explains most.
  Positions furthest;
  std::vector<Alternative> alternatives;
  std::optional<ViolationKind> violation;  // That a step from there meets.
  std::vector<uint32_t> suspects;          // The threads with events left. The likeliest cause is first.
};

// Adds it to those of the search, unless it has the same one or enough.
void keep_alternative(Searched& found, Alternative other);

// A run must explain so many more events to go before one with a fault less.
inline constexpr int64_t kEventsPerFault = 8;

// It is told the states and the most events explained so far, and gives false to end the search.
using Watcher = std::function<bool(uint64_t states, uint64_t events)>;

// It is told the points that were reached, whenever many states have explained no more.
using GivesUp = std::function<bool(const std::vector<bool>& reached)>;

// The model must have Reductions::logged_values, and keep dead values. Throws std::bad_alloc.
Searched search(const compiler::NativeModel& model, const Logs& logs, const Watcher& goes_on,
                const GivesUp& gives_up);

}  // namespace ringcheck::conform

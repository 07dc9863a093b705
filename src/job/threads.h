// The cluster's search on the threads of one process: a Member each, with queues for links and no logs.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/scratch.h"
#include "compiler/model.h"
#include "search/assignment.h"
#include "search/outcome.h"

namespace ringcheck {

struct ThreadOptions {
  uint32_t threads = 1;
  SearchLimits limits;
  // For all threads together. They share it if it is the process's limit, and else have equal parts.
  uint64_t memory_bytes = uint64_t{8} << 30;
  Scratch* scratch = nullptr;  // A search that outgrows both is incomplete.
  // The search runs on one thread until it has this many states. 0 starts on all of them.
  uint64_t spread_after_states = 10'000;
  SearchTuning tuning;
  uint64_t final_progress = 0;  // As in MemberConfig.
  // Called about ten times a second, on the calling thread.
  std::function<void(const MemberStatus&)> progress;
  // Called between any two slices of the calling thread's work, with the states so far. If it gives a
  // cause, the search ends for that.
  std::function<Cause(uint64_t states)> between_slices;
  // Once it is true, the search ends soon, as incomplete. A signal handler may set it.
  const std::atomic<bool>* cancel = nullptr;
};

// The reason for a search that has outgrown its memory, and its scratch if it has any.
std::string no_room_reason(uint64_t memory_bytes, const Scratch* scratch);

// Calls Model::optimise() if the search proves large.
SearchOutcome search_on_threads(const std::shared_ptr<const Model>& model, const ThreadOptions& options);

}  // namespace ringcheck

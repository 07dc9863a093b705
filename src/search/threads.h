// The cluster's search on the threads of one process: a Member each, with queues for links and no disk.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>

#include "compiler/model.h"
#include "search/assignment.h"
#include "search/outcome.h"

namespace ringcheck {

struct ThreadOptions {
  uint32_t threads = 1;
  SearchLimits limits;
  // For all threads together; a search that needs more is incomplete. 0 for most of what is free.
  uint64_t memory_bytes = 0;
  // The search runs on one thread until it has this many states. 0 starts on all of them.
  uint64_t spread_after_states = 200'000;
  SearchTuning tuning;
  // Called about ten times a second, on the calling thread.
  std::function<void(const MemberStatus&)> progress;
  // Once it is true, the search ends soon, as incomplete. A signal handler may set it.
  const std::atomic<bool>* cancel = nullptr;
};

// Calls Model::optimise() if the search proves large.
SearchOutcome search_on_threads(const std::shared_ptr<const Model>& model, const ThreadOptions& options);

}  // namespace ringcheck

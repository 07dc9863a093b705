// Tells when more workers reach this coordinator alone than reach the scheduler. Each tenure needs a new one.
//
// A scheduler hears no worker while it loads its queue, however long that takes. So its time to gather them
// begins with its first answer. Not thread-safe.
#pragma once

#include <functional>
#include <optional>

#include "coordinator/common/clock.h"

namespace ringcheck::coordinator {

class WorkerCensus {
 public:
  struct Counts {
    std::function<size_t()> orphans;                 // Workers that reach this coordinator and no scheduler.
    std::function<std::optional<size_t>()> reached;  // By the scheduler. Nothing, if it does not answer.
  };

  bool favours_takeover(Clock::time_point now, const Counts& count);

 private:
  bool scheduler_has_answered_ = false;
  Clock::time_point due_at_;
};

}  // namespace ringcheck::coordinator

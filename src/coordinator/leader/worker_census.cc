#include "coordinator/leader/worker_census.h"

#include <spdlog/spdlog.h>

namespace ringcheck::coordinator {

bool WorkerCensus::favours_takeover(Clock::time_point now, const Counts& count) {
  constexpr Duration kTimeToGatherWorkers = 5s;
  if (now < due_at_) return false;
  due_at_ = now + 1s;
  if (!scheduler_has_answered_) {
    scheduler_has_answered_ = count.reached().has_value();
    if (scheduler_has_answered_) due_at_ = now + kTimeToGatherWorkers;
    return false;
  }
  const size_t orphans = count.orphans();
  const std::optional<size_t> reached = orphans > 0 ? count.reached() : std::nullopt;
  if (!reached || orphans <= *reached) return false;
  spdlog::warn("{} workers cannot reach the scheduler, and {} can", orphans, *reached);
  return true;
}

}  // namespace ringcheck::coordinator

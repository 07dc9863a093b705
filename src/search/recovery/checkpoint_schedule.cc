#include "search/recovery/checkpoint_schedule.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace ringcheck::search {
namespace {

// Checkpoints are this part of the time since the last loss apart, which bounds what the next loss can cost.
constexpr uint64_t kGapsPerCalmTime = 32;
// A checkpoint stores whole states, so it waits until so many times its frontier's have been found.
constexpr uint64_t kFrontiersApart = 4;
// If those are large, it also waits this long for each of their bytes, which is 20 times what writing and
// copying one takes, though not beyond a part of the time since the last loss.
constexpr double kGapUsPerFrontierByte = 0.12;
constexpr uint64_t kLongGapsPerCalmTime = 10;
// To write and copy a snapshot of one byte of a member's memory.
constexpr double kSnapshotUsPerByte = 0.005;

}  // namespace

CheckpointSchedule::CheckpointSchedule(const EpochView& epoch, const Ledger& ledger, LoggingAccount& account,
                                       std::string& note)
    : epoch_(epoch),
      setup_(epoch.setup),
      plan_(epoch.plan),
      ledger_(ledger),
      account_(account),
      note_(note),
      now_us_(setup_.now_us()) {
  if (account_.calm_since_us == 0 || plan_.lost_holders || plan_.level == 0) {
    account_.calm_since_us = account_.checkpoint_us = now_us_;
    account_.checkpoint_level = plan_.level;
    account_.logs_levels = true;
    account_.credit_us = std::max(account_.credit_us, static_cast<double>(gap_us()) / 4);
  }
}

void CheckpointSchedule::closed_round(const RoundReport& all, uint32_t level) {
  level_ = level;
  const uint64_t now_us = setup_.now_us();
  const bool again = level_ + 1 < ledger_.size();
  const double share = again ? 1 : setup_.config.tuning.logging_percent / 100.0;
  account_.credit_us += share * static_cast<double>(now_us - now_us_) - static_cast<double>(all.logging_us);
  const bool logged = std::exchange(account_.logs_levels, (all.orders & kLogLevel) != 0);
  if (logged && !account_.logs_levels && plan_.logging && epoch_.leads()) {
    note_ = fmt::format("stops logging at level {}: {}", level_,
                        failed_ ? "a disk is full" : "it takes too much of the time");
  }
  now_us_ = now_us;
  group_memory_bytes_ = all.total_memory_bytes;
  frontier_bytes_ = all.frontier_bytes;
  failed_ = all.checkpoint_failed;
  disk_too_small_ = all.disk_too_small;
  ++rounds_;
  if ((all.orders & kCheckpoint) != 0) {
    account_.checkpoint_us = now_us;
    account_.checkpoint_level = level_;
    ++checkpoints_;
  }
}

uint32_t CheckpointSchedule::orders(bool pending) const {
  if (!epoch_.leads() || !plan_.logging) {
    return 0;
  }
  if (!pending && wants_checkpoint()) {
    return kCheckpoint | (account_.credit_us > 0 ? kLogLevel : 0U);
  }
  // Levels that no checkpoint follows were logged in vain, so a small debt is borne until the next.
  const bool logs =
      account_.logs_levels && !failed_ && account_.credit_us > -static_cast<double>(gap_us()) / 2;
  // Until the first copy after a loss is done, one more loss can cost the whole search.
  const bool late = (checkpoints_ == 1 && plan_.lost_holders) || now_us_ - account_.checkpoint_us > gap_us();
  return (logs ? kLogLevel : 0U) | (pending && late ? kHurryCopies : 0U);
}

uint64_t CheckpointSchedule::gap_us() const {
  return std::max(setup_.config.tuning.checkpoint_gap_us,
                  (now_us_ - account_.calm_since_us) / kGapsPerCalmTime);
}

bool CheckpointSchedule::wants_checkpoint() const {
  if (rounds_ == 0 || plan_.suspending) {  // New owners and keepers get their logs.
    return rounds_ == 0 && plan_.level > 0 &&
           (plan_.lost_holders || plan_.suspending || account_.logs_levels);
  }
  const uint32_t level = std::min(level_, ledger_.size());
  const Tally found =
      ledger_.states_before(level) - ledger_.states_before(std::min(account_.checkpoint_level, level));
  const double snapshot_us = kSnapshotUsPerByte * static_cast<double>(group_memory_bytes_) / plan_.members;
  const auto frontier_gap_us =
      std::min(static_cast<uint64_t>(kGapUsPerFrontierByte * static_cast<double>(frontier_bytes_)),
               (now_us_ - account_.calm_since_us) / kLongGapsPerCalmTime);
  return level > 0 && now_us_ - account_.checkpoint_us >= std::max(gap_us(), frontier_gap_us) &&
         found.count >= (kFrontiersApart - 1) * ledger_[level - 1].states.count &&
         (account_.logs_levels ? !failed_ : account_.credit_us >= snapshot_us && !disk_too_small_);
}

}  // namespace ringcheck::search

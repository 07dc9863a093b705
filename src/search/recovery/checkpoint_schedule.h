// Decides when the group logs its levels and takes a checkpoint. That costs time, never an answer.
//
// Logging earns a fixed share of the time that the group searches, and all of the time that it spends
// searching levels again after a loss. It pays the time by which it holds the rounds up. While it is in
// credit, every level is logged and checkpoints are cheap. Where disks or links are too slow for that, it
// stops, and saves up for a snapshot. It also stops when a disk is full, since a snapshot leaves out what is
// retired. Every member keeps the account, but only the leader's orders are sent.
#pragma once

#include <cstdint>
#include <string>

#include "search/common/statistics.h"
#include "search/plan/epoch_view.h"
#include "search/rounds/round_report.h"

namespace ringcheck::search {

class CheckpointSchedule {
 public:
  CheckpointSchedule(const EpochView& epoch, const Ledger& ledger, LoggingAccount& account,
                     std::string& note);

  // The Order bits for this member's report, given whether a checkpoint is under way.
  uint32_t orders(bool pending) const;
  // `level` is now the frontier.
  void closed_round(const RoundReport& all, uint32_t level);

 private:
  bool wants_checkpoint() const;
  uint64_t gap_us() const;

  const EpochView& epoch_;
  const MemberSetup& setup_;
  const Plan& plan_;
  const Ledger& ledger_;
  LoggingAccount& account_;
  std::string& note_;
  uint64_t now_us_;
  uint64_t rounds_ = 0;
  uint64_t checkpoints_ = 0;
  // As of the last round.
  uint32_t level_ = 0;
  uint64_t group_memory_bytes_ = 0;
  uint64_t frontier_bytes_ = 0;
  bool failed_ = false;
  bool disk_too_small_ = false;
};

}  // namespace ringcheck::search

// One member's part in the breadth-first search, for one epoch.
//
// A round either expands the frontier or audits it. Both kinds write the frontier's row in the ledger, or
// hold the frontier against that row if it is there already. An audit also holds the visited sets against the
// sum of all rows; one comes first in an epoch, and before every pause and every verdict.
#pragma once

#include <cstdint>
#include <optional>

#include "search/checkpoint_schedule.h"
#include "search/checkpoints.h"
#include "search/context.h"
#include "search/pacer.h"

namespace ringcheck::search {

class Explorer {
 public:
  // The context's share must be loaded.
  Explorer(Setting& setting, Exchange& exchange);

  // Returns true if it did anything. Not to be called once the setting is paused or in trouble, or it has
  // arrived.
  bool work();

  // The search has ended or, if a violation was known, is again as deep as the rest of its trace needs. The
  // share is between levels, and has passed an audit.
  bool arrived() const { return arrived_; }
  // Once it has arrived. Returns true if it did anything.
  bool move_copies() { return work_on_logs(true); }

 private:
  bool work_on_round();
  bool work_on_logs(bool idle);
  bool audit_next_partition();
  RoundReport make_report();
  void close_round(const RoundReport& all);
  void close_audit(const RoundReport& all);
  void close_level(const RoundReport& all);
  void advance(bool logged);
  void prepare_for_losses();
  bool reaches_trail() const;
  std::optional<Ending> ending_after(const RoundReport& all) const;
  void follow_orders(const RoundReport& all, bool logged_before);

  Setting& setting_;
  Context& context_;
  Exchange& exchange_;
  Share& share_;
  Shard& shard_;
  Pacer pacer_;
  CheckpointSchedule schedule_;
  Checkpoints checkpoints_;
  const Tally roll_;  // Of the members.

  uint64_t due_us_ = 0;  // When the next call of work() is due.

  uint64_t logging_us_ = 0;  // As in RoundReport.
  uint64_t idle_logging_us_ =
      0;  // The last such work, which holds this member up if the round closes meanwhile.
  bool hurry_copies_ = false;

  bool auditing_ = true;
  size_t audited_ = 0;  // Partitions.
  Shard::Cursor audit_cursor_;
  Tally audited_marks_;
  Tally visited_;
  bool pausing_ = false;
  std::optional<Ending> ending_;  // It stands only if the audit passes.
  bool arrived_ = false;
  bool masks_cleared_ = false;

  // What the round that found the frontier gave: this member's part, and then the group's.
  Tally frontier_;
  uint64_t min_progress_ = kNoProgress;
  uint64_t unprobed_ = 0;
  uint64_t transitions_ = 0;
  bool undecided_ = false;
};

}  // namespace ringcheck::search

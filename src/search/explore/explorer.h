// One member's part in the breadth-first search, for one epoch.
//
// A round either expands the frontier or audits it. Both kinds write the frontier's row in the ledger, or
// hold the frontier against that row if it is there already. An audit also holds the visited sets against the
// sum of all rows; one comes first in an epoch, and before every checkpoint, pause and verdict. The shard
// advances only once an audit has closed, so if a member ran out of room at the very end of a level, all can
// still take that level back.
#pragma once

#include <cstdint>
#include <optional>

#include "search/explore/move_schedule.h"
#include "search/recovery/checkpoints.h"
#include "search/rounds/exchange.h"
#include "search/rounds/loans.h"

namespace ringcheck::search {

class Explorer {
 public:
  // The share must be loaded.
  Explorer(const EpochView& epoch, EpochEnd& end, Exchange& exchange, Knowledge& knowledge, Share& share,
           Statistics& statistics);

  // Returns true if it did anything. Not to be called once the epoch has ended, or it has
  // arrived.
  bool work();

  // The search has ended or, if a violation was known, is again as deep as the rest of its trace needs. The
  // share is between levels, and has passed an audit.
  bool arrived() const { return arrived_ && !checkpoints_.writing() && share_.waypoints.recorded(); }
  // Once it has arrived. Returns true if it did anything.
  bool move_copies() { return checkpoints_.work(true); }
  Activity idleness() const {
    return !auditing_ && shard_.unexpanded() > 0 ? Activity::kBlocked : Activity::kWaiting;
  }
  // In some round of the epoch, no checkpoint has been under way.
  bool secured() const { return secured_; }

 private:
  bool work_on_round();
  bool audit_next_partition();
  RoundReport make_report();
  void close_round(const RoundReport& all);
  void close_audit(const RoundReport& all);
  void close_level(const RoundReport& all);
  void sum_up_level();
  void advance();
  void choose_grid(uint64_t width);
  void consider_claims(uint64_t last_width, uint64_t successors);
  bool save_some(bool idle);
  // The next loss may well come during the move. So the group audits until its checkpoint is through.
  bool saves_before_pause() const { return pausing_ && epoch_.plan.harried && !arrived_; }
  bool heeds_alarms() const;
  bool reaches_trail() const;
  std::optional<Ending> ending_after(const RoundReport& all) const;

  const EpochView& epoch_;
  const MemberSetup& setup_;
  EpochEnd& end_;
  Exchange& exchange_;
  Knowledge& knowledge_;
  Share& share_;
  Shard& shard_;
  WorkMeter& meter_;
  GroupProgress& progress_;
  TimeAccount& time_;
  Loans loans_;
  MoveSchedule moves_;
  Checkpoints checkpoints_;
  const Tally all_members_;  // Of the members.

  uint64_t due_us_ = 0;  // When the next call of work() is due.
  uint64_t level_busy_us_ = 0;
  uint64_t level_cpu_us_ = 0;
  uint64_t thread_us_ = 0;  // At the end of the last work().
  double own_rate_ = 0;     // States a microsecond, in the last level.
  uint32_t level_;          // Of the round. In an audit, it may be the one after the share's.
  bool secured_ = false;

  bool auditing_ = true;
  size_t audited_ = 0;  // Partitions.
  Shard::Cursor audit_cursor_;
  Tally read_;  // Of the partition at that cursor.
  Tally audited_marks_;
  Tally visited_;
  bool pausing_ = false;
  std::optional<Ending> ending_;  // It stands only if the audit passes.
  bool arrived_ = false;
  bool singly_ = false;

  // What the round that found the frontier gave: this member's part, and then the group's.
  Tally frontier_;
  uint64_t min_progress_ = kNoProgress;
  uint64_t unprobed_ = 0;
  uint64_t in_transit_ = 0;
  uint64_t transitions_ = 0;
  bool undecided_ = false;
  uint64_t alarms_ = 0;
};

}  // namespace ringcheck::search

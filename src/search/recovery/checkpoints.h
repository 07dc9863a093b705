// Decides when the group takes a checkpoint, and sees a member's part of it through. That costs time, never
// an answer.
//
// The leader reports what the work at stake is worth, by the rule of worth.h, and each member what a
// checkpoint would cost it, so all decide alike.
//
// That rule knows nothing of a rack that is about to fail. So a long search also takes one whenever a loss
// would otherwise cost more than SearchTuning::most_lost_us.
//
// A checkpoint begins after an audit, and is written, synced and copied while the search goes on. When every
// member is done with it and it is whole, the earlier ones are dropped. Only then may another begin.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "search/common/statistics.h"
#include "search/log/share.h"
#include "search/recovery/checkpoint_writer.h"
#include "search/recovery/copier.h"
#include "search/rounds/round_report.h"

namespace ringcheck::search {

class Checkpoints {
 public:
  Checkpoints(const EpochView& epoch, const Knowledge& knowledge, Share& share, Statistics& statistics);

  void add_to(RoundReport& report);
  void closed_round(const RoundReport& all);
  // Whether the group should begin one. All members agree on this, and on pending().
  bool due() const { return due_; }
  // The share must be resumable. An epoch takes at most one of each level. In the round that ended the last,
  // it only stays due, since a keeper that is still in that round would take its offer for part of the last.
  void begin();
  // The share must retire no states.
  bool writing() const { return writer_.has_value(); }
  // Nor may it advance.
  bool needs_frontier() const { return writer_ && writer_->stage() == CheckpointWriter::Stage::kFrontiers; }
  // The search had better wait: it has nothing else to do, or would spoil the checkpoint by overflowing.
  bool goes_first() const { return writer_ && (epoch_.plan.suspending || share_.shard.near_overflow()); }
  // Some member is not done with the last one that began.
  bool pending() const { return writer_ || copier_; }

  // Copies wait for the member to be `idle`, unless they are late. Returns true if it did anything.
  bool work(bool idle);

 private:
  double stake_us() const;
  bool proves_long() const;
  bool is_overdue() const;
  double worth_us() const;
  void measure();
  void drop(const std::function<bool(uint32_t level, bool is_new)>& unwanted);
  void drop_what_is_replaced(const RoundReport& all);
  void write_some();

  const EpochView& epoch_;
  const MemberSetup& setup_;
  const Knowledge& knowledge_;
  Share& share_;
  Statistics& statistics_;
  Log* log_;

  // As last measured: the next checkpoint, two parts of it, and one that builds on no other.
  uint64_t next_bytes_ = 0;
  uint64_t overflowed_bytes_ = 0;
  uint64_t frontier_bytes_ = 0;
  uint64_t whole_bytes_ = 0;
  double measured_us_ = 0;
  bool due_;
  bool has_just_ended_ = false;
  bool has_begun_ = false;  // One, in this epoch.
  bool wanted_;             // The job has taken one, or would have if it had room.

  uint32_t level_;                       // Of the last one that began.
  uint64_t began_us_ = setup_.now_us();  // Or when the epoch did.
  CheckpointCost cost_;                  // The group's, as of the last round in which none was due.
  double took_us_ = 0;                   // For the last one that ended.
  double late_us_ = 0;
  bool failed_ = false;
  std::optional<CheckpointWriter> writer_;
  std::optional<Copier> copier_;
  std::optional<uint32_t> broken_level_;  // Of the last one, if it was.
};

}  // namespace ringcheck::search

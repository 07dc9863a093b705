// The life of a member's checkpoints in one epoch. One is written before its level is expanded, synced once
// the ledger has its row, and copied meanwhile. When every member is done with it and none has failed, the
// earlier ones are dropped. Only then may another begin.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "search/log/share.h"
#include "search/recovery/copier.h"
#include "search/rounds/round_report.h"

namespace ringcheck::search {

class Checkpoints {
 public:
  Checkpoints(const EpochView& epoch, const Knowledge& knowledge, Share& share, std::string& note)
      : epoch_(epoch),
        knowledge_(knowledge),
        share_(share),
        note_(note),
        copier_(epoch),
        last_level_(epoch.plan.level) {}

  // The share must stay between levels while writing(). A `snapshot` is expected if a level was not logged.
  void begin(bool snapshot);
  bool writing() const { return stage_ == Stage::kWriting; }
  // The share's frontier must be recorded.
  void write_some();

  // These return true if they did anything.
  bool copy_some() { return copier_.work(); }
  bool compact_some();

  // Drops every checkpoint if the states that have overflowed from memory are about to need its room.
  void yield_to_search();

  void add_to(RoundReport& report, bool logs_levels) const;
  // Once the round's row is in the ledger.
  void closed_round(const RoundReport& all);

  // Some member is not done with the last one that began. All members agree on this, and on the rest.
  bool pending() const { return stage_ != Stage::kNone; }
  // Of the last one that all are done with, or else of the epoch's start.
  uint32_t last_level() const { return last_level_; }

 private:
  enum class Stage : uint8_t { kNone, kWriting, kWritten, kSyncing, kSynced };

  uint64_t snapshot_bytes() const;
  bool disk_too_small() const;
  size_t write_next(Log& log);
  void drop(const std::function<bool(uint32_t level)>& unwanted);

  const EpochView& epoch_;
  const Knowledge& knowledge_;
  Share& share_;
  std::string& note_;
  Copier copier_;
  uint32_t last_level_;
  std::optional<uint32_t> flawed_level_;  // Of the last one, if it failed on some member.

  Stage stage_ = Stage::kNone;
  uint32_t level_ = 0;
  std::vector<Manifest> written_;
  std::optional<PieceSource> source_;  // Of the next partition.
  uint64_t frontier_bytes_ = 0;
  bool failed_ = false;
  bool yielded_ = false;         // In this round.
  uint64_t overflow_bytes_ = 0;  // When the log last had room.
};

}  // namespace ringcheck::search

#include "search/checkpoints.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace ringcheck::search {

// With the copies that it keeps for others, which come to about as much again, and some slack.
uint64_t Checkpoints::snapshot_bytes() const {
  const Share& share = *context_.share;
  return (share.shard.live_states() * 12 + share.shard.unexpanded() * 24 +
          share.recorder.waypoints.stored_bytes()) *
         5 / 2;
}

void Checkpoints::begin(bool snapshot) {
  stage_ = Stage::kWriting;
  level_ = context_.share->level;
  failed_ = setting_.log() == nullptr;
  if (failed_) {
    return;
  }
  if (setting_.log()->crowded()) {
    drop([&](uint32_t level) { return level > level_; });
  }
  if (snapshot && setting_.log()->room_bytes() < snapshot_bytes() && !disk_too_small()) {
    drop([&](uint32_t level) { return level != level_; });
  }
}

bool Checkpoints::disk_too_small() const {
  const Log& log = *setting_.log();
  return log.room_bytes() < snapshot_bytes() - std::min(snapshot_bytes(), log.bytes());
}

void Checkpoints::yield_to_search() {
  Log* log = setting_.log();
  if (log != nullptr && !yielded_ && context_.share->shard.disk_bytes() > 0 && log->room_bytes() == 0) {
    log->drop_checkpoints([](uint32_t /*level*/) { return true; },
                          context_.share->recorder.waypoints.all_piece_ids());
    yielded_ = true;
  }
}

void Checkpoints::write_some() {
  const size_t partitions = context_.share->partitions.size();
  for (size_t bytes = 0; !failed_ && written_.size() < partitions; bytes += write_next(*setting_.log())) {
    if (bytes > context_.config.tuning.window_bytes) {
      return;
    }
  }
  if (failed_) {
    context_.note = fmt::format("cannot write its checkpoint of level {} to this disk", level_);
    written_.clear();
    source_.reset();
  }
  copier_.start(std::exchange(written_, {}));
  stage_ = Stage::kWritten;
}

size_t Checkpoints::write_next(Log& log) {
  Share& share = *context_.share;
  const uint32_t partition = share.partitions[written_.size()];
  if (!source_) {
    if (const Manifest* loaded =
            level_ == setting_.plan.level ? log.checkpoint(level_, partition) : nullptr) {
      written_.push_back(*loaded);
      return 0;
    }
    source_.emplace(share.recorder.pieces_of(partition, level_)).skip_logged();
  }
  const Piece piece = source_->next().value();
  failed_ = !log.put(piece.label, piece.bytes);
  if (piece.label.kind == PieceKind::kManifest) {
    share.recorder.adopt(written_.emplace_back(source_->manifest()));
    source_.reset();
  }
  return piece.bytes.size();
}

void Checkpoints::add_to(RoundReport& report) const {
  Log* log = setting_.log();
  const bool synced = stage_ == Stage::kSyncing && (log == nullptr || log->synced());
  report.checkpoint_pending = pending() && !(synced && copier_.done());
  report.checkpoint_failed = pending() && (failed_ || copier_.failed());
  report.disk_too_small = log != nullptr && !context_.vitals.logging.logs_levels && disk_too_small();
}

void Checkpoints::closed_round(const RoundReport& all) {
  Log* log = setting_.log();
  yielded_ = false;
  if (stage_ == Stage::kWritten) {
    stage_ = Stage::kSyncing;
    if (log != nullptr) {
      log->commit(context_.knowledge);
      log->start_sync();
    }
  }
  if (!pending() || all.checkpoint_pending) {
    return;
  }
  stage_ = Stage::kNone;
  last_level_ = level_;
  const std::optional<uint32_t> flawed =
      std::exchange(flawed_level_, all.checkpoint_failed ? std::optional(level_) : std::nullopt);
  // A flawed checkpoint may still serve, but so does the last sound one.
  // Those of later levels are from before a rewind, and serve again if a lost disk comes back.
  if (log != nullptr) {
    drop([&](uint32_t level) { return level < level_ && (!all.checkpoint_failed || level == flawed); });
  }
}

void Checkpoints::drop(const std::function<bool(uint32_t level)>& unwanted) {
  setting_.log()->drop_checkpoints(unwanted, context_.share->recorder.piece_ids());
}

}  // namespace ringcheck::search

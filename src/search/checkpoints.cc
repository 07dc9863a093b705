#include "search/checkpoints.h"

#include <utility>

namespace ringcheck::search {

void Checkpoints::begin() {
  stage_ = Stage::kWriting;
  level_ = context_.share->level;
  failed_ = setting_.log() == nullptr;
  if (!failed_ && setting_.log()->crowded()) {
    drop([&](uint32_t level) { return level != last_level_ && level != level_; });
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
  report.checkpoint_failed = failed_ || copier_.failed();
}

void Checkpoints::closed_round(const RoundReport& all) {
  Log* log = setting_.log();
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
  // A flawed checkpoint may still serve, but so does the last sound one, unless it leaves no room for more.
  // Those of later levels are from before a rewind, and serve again if a lost disk comes back.
  if (log != nullptr) {
    const bool replaces_all = !all.checkpoint_failed || log->crowded();
    drop([&](uint32_t level) { return level < level_ && (replaces_all || level == flawed); });
  }
}

void Checkpoints::drop(const std::function<bool(uint32_t level)>& unwanted) {
  setting_.log()->drop_checkpoints(unwanted, context_.share->recorder.piece_ids());
}

}  // namespace ringcheck::search

#include "search/checkpoints.h"

#include <algorithm>
#include <utility>

namespace ringcheck::search {

void Checkpoints::take(uint32_t orders) {
  Share& share = *context_.share;
  // A crowded disk first gives up what the others may still want, and then even its own last checkpoint.
  for (const uint32_t keep_from : {durable_, (orders & kSnapshot) != 0 ? share.level : durable_}) {
    if (Log* log = setting_.log(); log != nullptr && log->bytes() > context_.config.disk_bytes / 4 * 3) {
      collect(*log, keep_from, keep_from);
    }
  }
  const uint64_t floor = context_.knowledge.ledger.floor_at(share.level);
  const auto manifests =
      share.recorder.checkpoint(share.shard, share.partitions, share.level, floor, (orders & kSnapshot) != 0);
  copier_.checkpoint(share.level, manifests, (orders & kCopy) != 0);
  uncommitted_ = true;
  if (manifests.size() == share.partitions.size()) {
    written_ = share.level;
  }
}

void Checkpoints::add_to(RoundReport& report) const {
  report.keep_from = std::min(durable_, copier_.copying_level().value_or(kNoLevel));
  report.copied = copier_.copied_level();
  report.most_uncopied_bytes = copier_.uncopied_bytes();
}

void Checkpoints::closed_round(const RoundReport& all) {
  uint32_t& copied_level = context_.knowledge.history.copied_level;
  copied_level = all.copied > 0 ? all.copied : copied_level;
  Log* log = setting_.log();
  if (log == nullptr) {
    return;
  }
  context_.share->recorder.stream((all.orders & kStream) != 0);
  if (syncing_ && log->synced()) {
    durable_ = *std::exchange(syncing_, std::nullopt);
  }
  if (std::exchange(uncommitted_, false)) {
    log->commit(context_.knowledge);
  }
  // One sync at a time, so that on a slow disk they still end.
  if (!syncing_ && written_) {
    log->start_sync();
    syncing_ = std::exchange(written_, std::nullopt);
  }
  if (all.keep_from > collected_) {
    collect(*log, all.keep_from, copied_level);
  }
}

void Checkpoints::collect(Log& log, uint32_t keep_from, uint32_t keep_level) {
  log.collect(keep_from, keep_level, context_.share->recorder.segment_ids());
  collected_ = std::max(collected_, keep_from);
}

}  // namespace ringcheck::search

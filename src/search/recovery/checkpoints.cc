#include "search/recovery/checkpoints.h"

#include "search/recovery/worth.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <ranges>
#include <utility>

#include "search/plan/forecast.h"
#include "shard/encoding/fingerprint_list.h"

namespace ringcheck::search {
namespace {

// A job that has been sent back so often cannot count on a calm stretch to end in.
constexpr uint32_t kLossesToInsist = 4;

// A member needs room for its own part, about as much again for each keeper, and one such part to spare.
uint64_t room_for(uint64_t bytes, uint32_t keepers) { return (2 + keepers) * bytes; }

// A member that has none plans its room as for one.
uint32_t most_keepers(const EpochPlan& plan) { return std::max<uint32_t>(plan.keepers.front().size(), 1); }

bool any_level(uint32_t /*level*/, bool /*is_new*/) { return true; }

}  // namespace

Checkpoints::Checkpoints(const EpochView& epoch, const Knowledge& knowledge, Share& share,
                         Statistics& statistics)
    : epoch_(epoch),
      setup_(epoch.setup),
      knowledge_(knowledge),
      share_(share),
      statistics_(statistics),
      log_(share.log),
      due_(epoch.plan.suspending && epoch.plan.level > 0),
      wanted_(epoch.plan.saved_level > 0),
      level_(epoch.plan.saved_level),
      cost_{.keepers = most_keepers(epoch.plan)} {
  statistics.progress.saved_level = level_;
  share.sweep_log();
}

// The work since the last one began, to the end of the open level. Recent states may be dearer than the mean.
double Checkpoints::stake_us() const {
  return std::max(knowledge_.search_us(level_, share_.level + 1, epoch_.plan.members),
                  static_cast<double>(setup_.now_us() - began_us_));
}

// Half of the limit for any search leaves time to write all that it has. A group that has only just formed is
// likely to grow, so its forecast does not count.
bool Checkpoints::proves_long() const {
  const auto limit_us = static_cast<double>(setup_.config.tuning.most_lost_us);
  const uint32_t members = epoch_.plan.members;
  const double done_us = knowledge_.search_us(0, share_.level + 1, members);
  if (done_us < limit_us / 3) {
    return false;
  }
  const double ahead_us =
      states_ahead(knowledge_.ledger, setup_.config.final_progress) * knowledge_.state_us();
  return done_us >= 2 * limit_us || done_us + ahead_us / members >= 4 * limit_us;
}

// The next one is safe only after two more levels, and its own time.
bool Checkpoints::is_overdue() const {
  const auto limit_us = static_cast<double>(setup_.config.tuning.most_lost_us);
  const double level_us =
      knowledge_.search_us(std::max(share_.level, 1U) - 1, share_.level, epoch_.plan.members);
  const double own_us = std::clamp(std::max(cost_.us, 2 * took_us_), limit_us / 3, limit_us * 2 / 3);
  const double at_stake_us = stake_us();
  return statistics_.progress.is_long && at_stake_us >= 2 * cost_.repeated_us &&
         at_stake_us + 2 * level_us + own_us >= limit_us;
}

// The most that a checkpoint may cost now. Where states are cheap and losses frequent, none pays by that
// rule, so a job that keeps being sent back takes one at any price, halfway to its next loss.
double Checkpoints::worth_us() const {
  const History& history = knowledge_.history;
  const uint32_t members = epoch_.plan.members;
  const double redo_us = knowledge_.search_us(level_, share_.level + 1, members);
  const double own_rate = history.losses_per_us();
  if ((history.losses >= kLossesToInsist && redo_us * own_rate * members >= 0.5) || is_overdue()) {
    return std::numeric_limits<double>::infinity();
  }
  const double fleet_rate =
      std::max(setup_.config.tuning.least_losses_per_worker_s, statistics_.losses_per_worker_s) / 1e6;
  return checkpoint_worth_us(redo_us, std::max(own_rate, fleet_rate) * members);
}

void Checkpoints::measure() {
  next_bytes_ = overflowed_bytes_ = frontier_bytes_ = whole_bytes_ = 0;
  for (const uint32_t partition : share_.partitions) {
    const Shard& shard = share_.shard;
    const uint64_t frontier_bytes = shard.frontier_bytes(partition);
    const uint64_t whole_bytes = share_.describe(partition).live.count * shard::kFingerprintBytes +
                                 frontier_bytes + share_.waypoints.stored_bytes(partition);
    whole_bytes_ += whole_bytes;
    frontier_bytes_ += frontier_bytes;
    if (const LogManifest* base = share_.base_of(partition); base == nullptr) {
      next_bytes_ += whole_bytes;
      overflowed_bytes_ += shard.disk_bytes() == 0 || shard.unsaved_states(partition) ? 0 : whole_bytes;
    } else if (base->level != share_.level) {
      next_bytes_ += *shard.unsaved_states(partition) * shard::kFingerprintBytes + frontier_bytes;
    }
  }
}

void Checkpoints::add_to(RoundReport& report) {
  if (log_ == nullptr) {
    return;
  }
  const SearchTuning& tuning = setup_.config.tuning;
  // Measuring visits every table, which is too much for each of many short levels.
  if (const auto now_us = static_cast<double>(setup_.now_us());
      now_us >= measured_us_ + tuning.checkpoint_us) {
    measured_us_ = now_us;
    measure();
    statistics_.progress.is_long = statistics_.progress.is_long || proves_long();
  }
  const uint64_t room_bytes = log_->room_bytes();
  const uint32_t most = most_keepers(epoch_.plan);
  CheckpointCost& cost = report.checkpoint;
  // Others offer it about as much as it writes, for each partition that it keeps. After a move their copies
  // come whole, and a second keeper must leave room for that.
  const auto has_room_with = [&](uint32_t keepers) {
    uint64_t kept = 0;
    for (const std::vector<uint32_t>& planned : epoch_.plan.keepers)
      kept += std::ranges::count(planned | std::views::take(keepers), epoch_.self);
    const uint64_t copy_bytes = keepers > 1 ? whole_bytes_ : next_bytes_;
    return room_bytes >= next_bytes_ + copy_bytes * kept / std::max<size_t>(share_.partitions.size(), 1);
  };
  cost.keepers = has_room_with(most) ? most : has_room_with(1) ? 1 : 0;
  const double byte_us = tuning.checkpoint_us_per_byte * (1 + most) / 2;
  // A harried group will have to write each fingerprint once, so waiting saves it only the rest.
  const uint64_t priced_bytes =
      epoch_.plan.harried ? std::min(overflowed_bytes_ + frontier_bytes_, next_bytes_) : next_bytes_;
  cost.us = tuning.checkpoint_us + byte_us * static_cast<double>(priced_bytes);
  cost.repeated_us = tuning.checkpoint_us + byte_us * static_cast<double>(overflowed_bytes_);
  report.checkpoint_worth_us = epoch_.leads() ? worth_us() : 0;
  // Waypoints may take only half of a disk, so they ask for more than they fill. Checkpoints ask for less
  // than their room, since a group is sized to leave a part of its disks free.
  report.total_disk_bytes +=
      wanted_ ? room_for(whole_bytes_, most) * 5 / 6 : share_.waypoints.stored_bytes() * 3 / 2;
  report.checkpoint_pending = writer_ || (copier_ && !(copier_->done() && log_->synced()));
  report.checkpoint_failed = copier_ && (failed_ || copier_->failed());
  report.checkpoint_broken = copier_ && (failed_ || !copier_->has_copied_each());
}

// One that lacks some copies is whole, but only a member that is short of room gives up a sound one for it,
// or the one that the epoch began from. A broken one may still serve, until the next. Those of later levels
// are from before a rewind, and serve again if a lost disk comes back.
void Checkpoints::drop_what_is_replaced(const RoundReport& all) {
  const bool is_broken = all.checkpoint_broken;
  const std::optional<uint32_t> broken_before = broken_level_;
  broken_level_ = is_broken && level_ != epoch_.plan.level ? std::optional(level_) : std::nullopt;
  const uint32_t sound_level = std::max(statistics_.progress.saved_level, epoch_.plan.level);
  const bool is_short = log_->is_crowded();
  drop([&](uint32_t level, bool is_new) {
    if (level >= level_) return level == level_ && is_short && is_new == is_broken;
    return is_broken ? level == broken_before : !all.checkpoint_failed || is_short || level > sound_level;
  });
}

void Checkpoints::closed_round(const RoundReport& all) {
  has_just_ended_ = pending() && !all.checkpoint_pending;
  if (has_just_ended_) {
    copier_.reset();
    took_us_ = static_cast<double>(setup_.now_us() - began_us_);
    drop_what_is_replaced(all);
    if (!all.checkpoint_failed) {
      statistics_.progress.saved_level = level_;
      statistics_.note = epoch_.leads() ? fmt::format("has a checkpoint of level {}", level_) : "";
    }
  }
  if (log_ != nullptr && !pending() && !due_ && !epoch_.plan.suspending) {
    cost_ = all.checkpoint;
    const bool pays = share_.level > 0 && all.checkpoint_worth_us >= cost_.us;
    wanted_ = wanted_ || pays;
    due_ = pays && cost_.keepers > 0;
  }
}

void Checkpoints::begin() {
  if (has_just_ended_) {
    return;
  }
  due_ = failed_ = false;
  if (log_ == nullptr || (std::exchange(has_begun_, true) && level_ == share_.level)) {
    return;
  }
  level_ = share_.level;
  log_->age_catalogs();
  began_us_ = setup_.now_us();
  writer_.emplace(share_);
}

void Checkpoints::drop(const std::function<bool(uint32_t level, bool is_new)>& unwanted) {
  log_->drop(unwanted);
  share_.sweep_log();
}

bool Checkpoints::work(bool idle) {
  // States that overflow from memory come first. A log that has no room has still left them some.
  if (log_ != nullptr && !pending() && log_->has_catalogs() && share_.shard.disk_bytes() > 0 &&
      log_->room_bytes() == 0) {
    share_.saved.clear();
    drop(any_level);
  }
  if (writer_) {
    write_some();
    return true;
  }
  return copier_ && (idle || static_cast<double>(setup_.now_us()) >= late_us_) && copier_->work();
}

void Checkpoints::write_some() {
  using Stage = CheckpointWriter::Stage;
  const SearchTuning& tuning = setup_.config.tuning;
  writer_->write(tuning.window_bytes);
  if (!writer_->done()) {
    return;
  }
  failed_ =
      writer_->stage() != Stage::kWritten || !log_->publish(level_, share_.drafts, knowledge_.news_from(0));
  if (failed_) {
    statistics_.note =
        writer_->stage() == Stage::kOverflowed
            ? fmt::format("gives up its checkpoint of level {}, as states have overflowed", level_)
            : fmt::format("cannot write its checkpoint of level {} to this disk", level_);
    share_.drop_drafts();
  }
  writer_.reset();
  log_->start_sync();
  copier_.emplace(epoch_, *log_, level_, std::exchange(share_.drafts, {}), cost_.keepers);
  late_us_ = static_cast<double>(setup_.now_us()) +
             std::min(cost_.us, static_cast<double>(tuning.most_lost_us) / 10);
}

}  // namespace ringcheck::search

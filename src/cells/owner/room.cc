#include "cells/owner/room.h"

#include <algorithm>
#include <iterator>

namespace ringcheck::cells {
namespace {

constexpr double kAmpleFill = 0.75;  // As Arena::fill(). Below it, the disk is left to checkpoints.
constexpr uint64_t kSpillBytes = 2 << 20;
// Parts of the memory that is in use.
constexpr uint64_t kLastPagesShare = 16;  // Piles may keep this, so that their pages are full when they go.
constexpr uint64_t kPinnedShare = 16;     // Logs are dropped for this much at a time.

}  // namespace

Room::Room(const search::MemberSetup& setup, Store& store, Post& post, Holdings& holdings, Vault& vault,
           std::vector<Pile*> debts, std::function<bool()> drop_images)
    : setup_(setup),
      store_(store),
      post_(post),
      holdings_(holdings),
      vault_(vault),
      debts_(std::move(debts)),
      drop_images_(std::move(drop_images)) {
  store.keep_up = [this] {
    while (store_.arena.crowded() && make(setup_.now_us())) {
    }
  };
}

bool Room::spill_piles(const std::vector<Cell*>& cells) {
  std::vector<Pile*> piles;
  for (auto& [id, peer] : post_.peers()) std::ranges::copy(peer.copies(), std::back_inserter(piles));
  for (auto& [name, held] : vault_.pieces) piles.push_back(held.pile.get());
  for (Cell* cell : cells) piles.push_back(&cell->done);
  std::ranges::copy(debts_, std::back_inserter(piles));
  uint64_t moved = 0;
  uint64_t left = 0;
  for (Pile* pile : piles) {
    moved += moved < kSpillBytes ? pile->spill(kSpillBytes - moved, false) : 0;
    left += pile->memory_bytes() >= shard::kLeastPageBytes ? pile->memory_bytes() : 0;
  }
  if (moved > 0 || !store_.arena.crowded() || left <= store_.arena.used_bytes() / kLastPagesShare)
    return moved > 0;
  for (Pile* pile : piles) moved += moved < kSpillBytes ? pile->spill(kSpillBytes - moved, true) : 0;
  return moved > 0;
}

bool Room::pin_cold_cells(std::vector<Cell*> cells) const {
  std::erase_if(
      cells, [&](const Cell* cell) { return cell->done.bytes() == 0 || cell->band >= holdings_.due_bands; });
  std::ranges::sort(cells, {}, [](const Cell* cell) { return std::pair(cell->band, cell->last_turn); });
  uint64_t dropped = 0;
  for (Cell* cell : cells) {
    if (dropped > store_.arena.used_bytes() / kPinnedShare) break;
    dropped += cell->done.held_bytes();
    cell->pin();
  }
  return dropped > 0;
}

void Room::forget_refusals() {
  for (Store* store : {&store_, &vault_.store}) {
    store->file.forget_refusals();
    store->is_disk_full = !store->file.exists();
  }
}

bool Room::trim() {
  const bool gave = store_.file.trim();
  return vault_.store.file.trim() || gave;
}

bool Room::free_disk() {
  has_met_full_disk_ = true;
  if (!store_.file.exists() || (!trim() && !drop_images_())) return false;
  forget_refusals();
  holdings_.overflow().try_again();
  return true;
}

bool Room::move_to_disk(const std::vector<Cell*>& cells) {
  forget_refusals();
  return (store_.arena.fill() >= kAmpleFill && spill_piles(cells)) ||
         holdings_.overflow().make_room(std::vector<shard::Partition*>(cells.begin(), cells.end()));
}

// Free disk is no gain by itself: a table that does not fit leaves some behind at each try.
bool Room::take_a_step() {
  const std::vector<Cell*> cells = holdings_.live_cells();
  if (move_to_disk(cells)) return true;
  if (!store_.arena.crowded() || store_.arena.can_spill) return false;
  if (free_disk() && move_to_disk(cells)) return true;
  if (!(store_.file.exists() && drop_images_()) && !pin_cold_cells(cells) && !post_.stop_keeping())
    return false;
  holdings_.overflow().try_again();
  return true;
}

bool Room::make(uint64_t now_us) {
  if (has_met_full_disk_) trim();  // Threads share a disk, and another may be far shorter of room.
  if (now_us < next_try_us_ && (was_crowded_ || !store_.arena.crowded())) return false;
  if (store_.arena.fill() < kAmpleFill && !store_.arena.split_due) return false;
  if (take_a_step()) return true;
  was_crowded_ = store_.arena.crowded();
  next_try_us_ = now_us + Pace(setup_.config.tuning).slice_us;
  return false;
}

bool Room::make_enough() {
  if (vault_.store.is_disk_full && trim()) forget_refusals();
  while (store_.arena.crowded() && take_a_step()) {
  }
  return !store_.arena.crowded() && !(vault_.store.arena.crowded() && vault_.store.is_disk_full);
}

double Room::copies_fill() const {
  uint64_t bytes = 0;
  for (auto& [id, peer] : post_.peers()) {
    for (const Pile* pile : peer.copies()) bytes += pile->held_bytes();
  }
  return static_cast<double>(bytes) / static_cast<double>(setup_.usable_bytes());
}

double Room::fill() const {
  const auto disk_bytes = static_cast<double>(setup_.capacity_bytes() - setup_.config.memory_bytes);
  const auto memory_bytes = static_cast<double>(setup_.usable_bytes()) - disk_bytes;
  const double fill = store_.arena.fill();
  const double of_both =
      (fill * memory_bytes + static_cast<double>(store_.file.used_bytes() + vault_.store.file.used_bytes())) /
      (memory_bytes + disk_bytes);
  return fill > kAmpleFill + (1 - kAmpleFill) / 2 ? std::max(fill, of_both) : of_both;
}

}  // namespace ringcheck::cells

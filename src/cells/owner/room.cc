#include "cells/owner/room.h"

#include <algorithm>

namespace ringcheck::cells {
namespace {

constexpr double kAmpleFill = 0.75;  // As Arena::fill(). Below it, the disk is left to checkpoints.
constexpr uint64_t kSpillBytes = 2 << 20;
// Parts of the memory that is in use.
constexpr uint64_t kLastPagesShare = 16;  // Piles may keep this, so that their pages are full when they go.
constexpr uint64_t kPinnedShare = 16;     // Logs are dropped for this much at a time.

}  // namespace

Room::Room(const search::MemberSetup& setup, Store& store, Post& post, Holdings& holdings, Vault& vault)
    : setup_(setup), store_(store), post_(post), holdings_(holdings), vault_(vault) {
  store.relieve = [this] { relieve(); };
}

// Tables and the states that wait may be in use, so it leaves out step 2.
void Room::relieve() {
  while (store_.arena.crowded()) {
    const std::vector<Cell*> cells = holdings_.live_cells();
    if (!spill_piles(cells) && (store_.arena.can_spill || !pin_cold_cells(cells))) return;
  }
}

bool Room::spill_piles(const std::vector<Cell*>& cells) {
  std::vector<Pile*> piles;
  for (auto& [id, peer] : post_.peers()) piles.insert(piles.end(), {&peer.kept, &peer.trusted});
  for (auto& [name, held] : vault_.pieces) piles.push_back(held.pile.get());
  for (Cell* cell : cells) piles.push_back(&cell->done);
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
    dropped += cell->done.bytes();
    cell->pin();
  }
  return dropped > 0;
}

bool Room::make(uint64_t now_us) {
  if (now_us < next_try_us_ || (store_.arena.fill() < kAmpleFill && !store_.arena.split_due)) return false;
  const std::vector<Cell*> cells = holdings_.live_cells();
  store_.file.forget_refusals();
  vault_.store.file.forget_refusals();
  if (store_.arena.fill() >= kAmpleFill && spill_piles(cells)) return true;
  if (holdings_.overflow().make_room(std::vector<shard::Partition*>(cells.begin(), cells.end()))) return true;
  if (store_.arena.crowded() && !store_.arena.can_spill) {
    if (pin_cold_cells(cells) || post_.stop_keeping()) {
      holdings_.overflow().try_again();
      return true;
    }
  }
  next_try_us_ = now_us + Pace(setup_.config.tuning).slice_us;
  return false;
}

double Room::copies_fill() const {
  uint64_t bytes = 0;
  for (const auto& [id, peer] : post_.peers()) bytes += peer.kept.bytes() + peer.trusted.bytes();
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

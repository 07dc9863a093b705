#include "cells/owner/porter.h"

#include <algorithm>
#include <utility>

namespace ringcheck::cells {
namespace {

constexpr uint64_t kVaultsPerRoom = 3;  // The rest is for the lap that starts from it.

}  // namespace

void Porter::shed(const std::vector<PieceName>& spares) {
  takes_spares_ = false;
  for (const PieceName& name : spares) {
    if (vault_.pieces.erase(name) > 0) vault_.declined.push_back(name);
  }
}

void Porter::begin_lap(const Base& base) {
  vault_.drop_if([&](const Base& other) { return other.line <= base.line && other.id != base.id; });
  has_changed_ = true;
}

void Porter::make_piece(const Base& next, const Base& own) {
  vault_.drop_if([&](const Base& other) { return other.id != own.id && other.id != next.id; });
  has_changed_ = takes_spares_ = true;
  room_.trim();
  Vault::Held held{{}, std::make_unique<Pile>(vault_.store)};
  for (Cell* cell : holdings_.live_cells()) {
    if (cell->region.least_progress() < next.line) continue;
    room_.make_enough();
    holdings_.for_runs(*cell, [&](std::string_view run, bool /*is_done*/) { held.pile->add(run, 0); });
    held.states += cell->tally();
  }
  vault_.bases[next.id] = next;
  if (held.states.count > 0) vault_.pieces[{next.id, setup_.config.self}] = std::move(held);
}

// A piece that is damaged must not be offered again.
bool Porter::read_run(Errand& errand) {
  try {
    return vault_.pieces.at(errand.name).pile->read_run(errand.place, run_);
  } catch (const std::bad_alloc&) {
    throw;
  } catch (...) {
    vault_.pieces.erase(errand.name);
    throw;
  }
}

bool Porter::send() {
  bool has_sent = false;
  while (!copies_.empty()) {
    Errand& errand = copies_.front();
    Peer& to = post_.peer(errand.to);
    if (to.is_lost) {
      copies_.pop_front();
      continue;
    }
    if (post_.is_blocked(to)) break;
    has_sent = true;
    const auto held = vault_.pieces.find(errand.name);
    // A cell that has been expanded has a run for each frontier, and those may be of a few states.
    search::Writer runs;
    while (held != vault_.pieces.end() && runs.bytes.size() < setup_.config.tuning.batch_bytes &&
           read_run(errand))
      runs(run_);
    if (!runs.bytes.empty()) {
      post_.send(to, Parcel::kPiece, search::encode(PieceHead{errand.is_spare}), runs.bytes);
      continue;
    }
    PieceEnd end;
    if (held != vault_.pieces.end())
      end = {vault_.bases.at(errand.name.base), {errand.name, held->second.states}};
    post_.send(to, Parcel::kPiece, search::encode(PieceHead{errand.is_spare, end}));
    copies_.pop_front();
  }
  return has_sent;
}

bool Porter::has_room_for_spares() {
  const Store& store = vault_.store;
  return room_.make_enough() && takes_spares_ &&
         store.arena.used_bytes() + store.file.used_bytes() < setup_.usable_bytes() / kVaultsPerRoom;
}

// A spare copy only saves time after a loss, and running out of room is a loss for certain.
void Porter::take(MemberId from, std::string_view payload) {
  search::Reader reader(payload);
  PieceHead head;
  reader(head);
  if (!reader.ok()) throw search::Setback{search::Setback::kFailedCheck, "a piece is malformed"};
  const auto [entry, is_first] = arriving_.try_emplace(from);
  std::unique_ptr<Pile>& pile = entry->second;
  if (is_first) pile = std::make_unique<Pile>(vault_.store);
  if (!head.end) {
    if (!has_room_for_spares() && head.is_spare) pile.reset();
    for (std::string run; pile && reader.ok() && !reader.rest().empty();) {
      reader(run);
      pile->add(run, 0);
    }
    return;
  }
  const auto& [base, piece] = *head.end;
  Vault::Held held{piece.states, std::move(pile)};
  arriving_.erase(entry);
  if (held.states.count == 0) return;
  has_changed_ = true;
  vault_.bases.try_emplace(base.id, base);
  if (!held.pile) return vault_.declined.push_back(piece.name);
  vault_.pieces.try_emplace(piece.name, std::move(held));
}

bool Porter::is_filed(const PieceName& name) const {
  return std::ranges::any_of(books_.pieces, [&](const Piece& piece) {
    return piece.name == name && piece.states == vault_.pieces.at(name).states;
  });
}

void Porter::file(const PieceName& name) {
  check_own_work(vault_.pieces.contains(name), "a member lacks a piece that it had");
  if (!is_filed(name) && std::ranges::count(filings_, name, &Errand::name) == 0) filings_.push_back({name});
}

void Porter::file_a_run() {
  Errand& errand = filings_.front();
  if (errand.place.page + errand.place.byte == 0) books_.pieces.push_back({errand.name});
  Tally& filed = books_.pieces.back().states;
  if (!read_run(errand)) {
    const bool is_whole = filed == vault_.pieces.at(errand.name).states;
    if (!is_whole) vault_.pieces.erase(errand.name);
    check_own_work(is_whole, shard::kChangedState);
    return filings_.pop_front();
  }
  for_records(run_, vault_.store.words, [&](std::span<const uint64_t> records) {
    const Sums sums = holdings_.file(records);
    books_.initial += sums;
    filed += sums.total();
  });
}

std::optional<Inventory> Porter::take_inventory() {
  if (!std::exchange(has_changed_, false)) return std::nullopt;
  Inventory inventory{.domain = setup_.config.domain, .declined = vault_.declined};
  for (const auto& [id, base] : vault_.bases) inventory.bases.push_back(base);
  for (const auto& [name, held] : vault_.pieces) {
    inventory.pieces.push_back({name, held.states});
    if (is_filed(name)) inventory.filed.push_back(name);
  }
  return inventory;
}

}  // namespace ringcheck::cells

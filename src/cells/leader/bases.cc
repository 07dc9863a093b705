#include "cells/leader/bases.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <string_view>

#include "search/plan/keepers.h"

namespace ringcheck::cells {

auto Bases::pieces_of(auto& pieces, const Base& base) {
  return std::ranges::subrange(pieces.lower_bound({base.id, 0}), pieces.upper_bound({base.id, UINT64_MAX}));
}

void Bases::take(MemberId from, Inventory inventory) {
  for (const Piece& piece : inventories_[from].pieces) std::erase(pieces_.at(piece.name).members, from);
  for (const Piece& piece : inventory.pieces) {
    pieces_[piece.name].states = piece.states;
    pieces_[piece.name].members.push_back(from);
  }
  for (const PieceName& name : inventory.filed) pieces_[name].filer = from;
  for (Base& base : std::exchange(inventory.bases, {})) {
    if (!base.is_intact()) continue;
    furthest_line_ = std::max(furthest_line_, base.line);
    bases_.try_emplace(base.id, std::move(base));
  }
  inventories_[from] = std::move(inventory);
}

void Bases::forget(MemberId member) {
  take(member, {});
  inventories_.erase(member);
}

bool Bases::is_whole(const Base& base, std::map<PieceName, Tally> saved) const {
  for (const auto& [name, holders] : pieces_of(pieces_, base)) {
    if (!holders.members.empty()) saved[name] = holders.states;
  }
  Tally held;
  for (const auto& [name, states] : saved) held += states;
  return base.line == 0 || held == base.entries;
}

bool Bases::lacks_copies(const Base& base) const {
  return base.line > 0 && std::ranges::any_of(pieces_of(pieces_, base), [&](const auto& entry) {
           return entry.second.members.size() < std::min<size_t>(kKeepers + 1, inventories_.size());
         });
}

bool Bases::has_last_copy(const Base& base, MemberId member,
                          const std::function<bool(MemberId)>& counts) const {
  return has_heard(member) && std::ranges::any_of(inventories_.at(member).pieces, [&](const Piece& piece) {
           return piece.name.base == base.id && std::ranges::none_of(pieces_.at(piece.name).members, counts);
         });
}

Base Bases::furthest_whole() const {
  Base furthest;
  for (const auto& [id, base] : bases_) {
    if (base.line > furthest.line && is_whole(base)) furthest = base;
  }
  return furthest;
}

std::map<MemberId, std::vector<PieceName>> Bases::spares(const Base& base) const {
  std::map<MemberId, std::vector<PieceName>> spares;
  for (const auto& [name, holders] : pieces_of(pieces_, base)) {
    if (std::ranges::count(holders.members, holders.filer) == 0) continue;
    for (const MemberId member : holders.members) {
      if (member != holders.filer) spares[member].push_back(name);
    }
  }
  return spares;
}

std::string Bases::describe(const Base& base) const {
  uint64_t pieces = 0;
  uint64_t copies = 0;
  uint64_t most_states = 0;
  for (const auto& [name, holders] : pieces_of(pieces_, base)) {
    ++pieces;
    copies += holders.members.size();
    most_states = std::max(most_states, holders.states.count);
  }
  return fmt::format("its base of {} states has {} copies of {} pieces, the largest with {}",
                     base.entries.count, copies, pieces, most_states);
}

void Bases::file(const Base& base, const Send& send) {
  for (auto& [name, holders] : pieces_of(pieces_, base)) {
    if (has_heard(holders.filer)) continue;
    const bool has_maker = std::ranges::count(holders.members, name.maker) > 0;
    holders.filer = has_maker ? name.maker : std::ranges::min(holders.members);
    send(holders.filer, FileOrder{name});
  }
}

void Bases::choose_keepers(const Base& base, const std::vector<MemberId>& stayers) {
  std::map<std::string_view, uint32_t> numbers;
  std::vector<uint32_t> domains;
  domains.reserve(stayers.size());
  for (const MemberId member : stayers)
    domains.push_back(numbers.try_emplace(inventories_.at(member).domain, numbers.size()).first->second);
  std::vector<uint32_t> firsts;
  std::vector<std::vector<uint32_t>> places;
  std::vector<search::PartitionCost> costs;
  for (const auto& [name, holders] : pieces_of(pieces_, base)) {
    std::vector<uint32_t>& held = places.emplace_back();
    for (const MemberId member : holders.members) {
      const auto found = std::ranges::lower_bound(stayers, member);
      if (found != stayers.end() && *found == member) held.push_back(found - stayers.begin());
    }
    firsts.push_back(held.empty() ? firsts.size() % stayers.size() : held.front());
    costs.push_back({.bytes = static_cast<double>(holders.states.count)});
  }
  const std::vector<std::vector<uint32_t>> others = search::choose_keepers(firsts, domains, places, costs);
  for (size_t index = 0; auto& [name, holders] : pieces_of(pieces_, base)) {
    std::map<MemberId, Errand> before = std::exchange(holders.keepers, {});
    for (const uint32_t place : others[index]) holders.keepers[stayers[place]] = before[stayers[place]];
    holders.keepers[stayers[firsts[index]]] = before[stayers[firsts[index]]];
    ++index;
  }
}

bool Bases::secure(const Base& base, const std::vector<MemberId>& stayers, const Send& send) {
  if (base.line == 0 || stayers.empty()) return base.line == 0;
  if (std::exchange(chosen_from_[base.id], stayers) != stayers) choose_keepers(base, stayers);
  bool is_secure = true;
  for (auto& [name, holders] : pieces_of(pieces_, base)) {
    bool is_spare = std::ranges::find_first_of(holders.members, stayers) != holders.members.end();
    for (auto& [keeper, errand] : holders.keepers) {
      const bool has_declined = std::ranges::count(inventories_.at(keeper).declined, name) > 0;
      if (std::ranges::count(holders.members, keeper) > 0 || (is_spare && has_declined)) continue;
      is_secure = false;
      if (!has_heard(errand.sender) || (errand.is_spare && has_declined)) {
        errand = {holders.members.front(), is_spare};
        send(errand.sender, CopyOrder{name, keeper, is_spare});
      }
      is_spare = true;
    }
  }
  return is_secure;
}

}  // namespace ringcheck::cells

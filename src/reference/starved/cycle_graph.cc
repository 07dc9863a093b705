#include "reference/starved/cycle_graph.h"

#include <algorithm>
#include <unordered_map>
#include <utility>

namespace ringcheck {

void CycleGraph::add_step(uint32_t position, uint32_t to, Conduct conduct) {
  const auto [entry, is_new] = numbers_.try_emplace(std::move(conduct), conducts_.size());
  if (is_new) conducts_.push_back(&entry->first);
  // The many values of an `any` often lead to one state.
  if (arcs_.size() > first_arcs_.back() && arcs_.back().to == to && arcs_.back().conduct == entry->second)
    return;
  arcs_.push_back({to, entry->second, position});
}

// Tarjan's algorithm, with a stack of its own.
template <typename Visit>
void CycleGraph::each_set(const Kept& kept, const Visit& visit) const {
  constexpr uint32_t kUnseen = 0;
  constexpr uint32_t kInASet = UINT32_MAX;
  struct Frame {
    uint32_t state = 0;
    uint32_t height = 0;  // Of `open`, with this state on top.
    size_t arc = 0;
  };
  std::vector<uint32_t> lowest(closed_states(), kUnseen);
  std::vector<uint32_t> open;
  std::vector<Frame> frames;
  const auto enter = [&](uint32_t state) {
    open.push_back(state);
    lowest[state] = open.size();
    frames.push_back({state, lowest[state], first_arcs_[state]});
  };
  for (uint32_t root = 0; root < closed_states(); ++root) {
    if (lowest[root] == kUnseen) enter(root);
    while (!frames.empty()) {
      const auto [state, height, arc] = frames.back();
      if (arc == first_arcs_[state + 1]) {
        frames.pop_back();
        if (lowest[state] != height) continue;
        const std::span<uint32_t> set = std::span(open).subspan(height - 1);
        for (const uint32_t member : set) lowest[member] = kInASet;
        std::ranges::sort(set);
        visit(set);
        open.resize(height - 1);
      } else if (kept[arc] && lowest[arcs_[arc].to] == kUnseen) {
        enter(arcs_[arc].to);
      } else {
        if (kept[arc]) lowest[state] = std::min(lowest[state], lowest[arcs_[arc].to]);
        ++frames.back().arc;
      }
    }
  }
}

bool CycleGraph::prune(std::span<const uint32_t> set, Kept& kept, bool& may_have_split) const {
  const auto keep_if = [&](const auto& stays) {
    for (const uint32_t state : set) {
      for (size_t arc = first_arcs_[state]; arc < first_arcs_[state + 1]; ++arc)
        kept[arc] = kept[arc] && stays(arcs_[arc]);
    }
  };
  FairnessAccount account;
  keep_if([&](const Arc& arc) {
    if (!std::ranges::binary_search(set, arc.to)) return false;
    account.add(*conducts_[arc.conduct]);
    return true;
  });
  if (account.is_fair()) return true;
  may_have_split |= account.neglects_nothing();
  keep_if([&](const Arc& arc) {
    return account.neglects_nothing() && account.pays_for(*conducts_[arc.conduct]);
  });
  return false;
}

template <typename IsLast>
std::vector<CycleGraph::Arc> CycleGraph::way(uint32_t from, const Kept& kept, const IsLast& is_last) const {
  std::unordered_map<uint32_t, std::pair<uint32_t, size_t>> origins;  // The state before, and the arc.
  for (std::deque<uint32_t> open = {from};; open.pop_front()) {
    const uint32_t state = open.at(0);
    for (size_t arc = first_arcs_[state]; arc < first_arcs_[state + 1]; ++arc) {
      if (!kept[arc] || arcs_[arc].to >= closed_states()) continue;
      if (is_last(arcs_[arc])) {
        std::vector<Arc> arcs = {arcs_[arc]};
        for (uint32_t at = state; at != from; at = origins.at(at).first)
          arcs.push_back(arcs_[origins.at(at).second]);
        std::ranges::reverse(arcs);
        return arcs;
      }
      if (origins.try_emplace(arcs_[arc].to, state, arc).second) open.push_back(arcs_[arc].to);
    }
  }
}

// Goes to the nearest step that makes the cycle fairer, and once it is fair, home.
CycleGraph::Lasso CycleGraph::lasso_through(uint32_t entry, const Kept& kept) const {
  const auto enters = [&](const Arc& arc) { return arc.to == entry; };
  Lasso lasso;
  if (entry != 0) {
    for (const Arc& arc : way(0, Kept(arcs_.size(), true), enters)) lasso.prefix.push_back(arc.position);
  }
  FairnessAccount account;
  const auto helps = [&](const Arc& arc) { return account.gains_by(*conducts_[arc.conduct]); };
  for (uint32_t at = entry; at != entry || !account.is_fair();) {
    for (const Arc& arc : account.is_fair() ? way(at, kept, enters) : way(at, kept, helps)) {
      account.add(*conducts_[arc.conduct]);
      lasso.cycle.push_back(arc.position);
      at = arc.to;
    }
  }
  return lasso;
}

std::optional<CycleGraph::Lasso> CycleGraph::find_cycle_without(uint32_t goal) const {
  Kept kept;
  kept.reserve(arcs_.size());
  for (const Arc& arc : arcs_)
    kept.push_back(arc.to < closed_states() && is_among(goal, conducts_[arc.conduct]->lacks));
  uint32_t entry = kNone;
  for (bool may_have_split = true; entry == kNone && std::exchange(may_have_split, false);) {
    each_set(kept, [&](std::span<const uint32_t> set) {
      if (prune(set, kept, may_have_split)) entry = std::min(entry, set.front());
    });
  }
  return entry == kNone ? std::nullopt : std::optional(lasso_through(entry, kept));
}

}  // namespace ringcheck

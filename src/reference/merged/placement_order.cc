// Under `srd`, the order of a placement queue matters only between a notice and the words of its write, and
// across the point up to which a `settle` waits. Each place gets the least item that can be moved there.
#include <algorithm>
#include <numeric>

#include "reference/merged/forget.h"

namespace ringcheck::merged {
namespace {

// The state must have lost its dead values.
std::vector<uint32_t> sorted_items(const Plan& plan, const State& state, EndId end) {
  const std::vector<Pending>& queue = state.ends[peer_of(end)].placement;
  std::vector<uint32_t> order(queue.size());
  std::iota(order.begin(), order.end(), 0);
  const auto rank = [&](uint32_t index) {
    const Pending& item = queue[order[index]];
    return std::tuple(item.kind, item.address, item.words, item.value);
  };
  const auto waits_for = [&](uint32_t notice, uint32_t word) {
    return queue[word].kind == Pending::kWord &&
           queue[word].address - queue[notice].address < queue[notice].words;
  };
  const auto can_move = [&](uint32_t index, uint32_t place) {
    return std::ranges::none_of(state.threads,
                                [&](const ThreadState& thread) {
                                  return thread.settle_end == peer_of(end) && thread.settle_ahead > place &&
                                         thread.settle_ahead <= index;
                                }) &&
           std::none_of(order.begin() + place, order.begin() + index, [&](uint32_t passed) {
             return waits_for(order[index], passed) || waits_for(passed, order[index]);
           });
  };
  for (uint32_t place = 0; plan.dead().ends[end].placement_order && place < order.size(); ++place) {
    uint32_t least = place;
    for (uint32_t index = place + 1; index < order.size(); ++index) {
      least = rank(index) < rank(least) && can_move(index, place) ? index : least;
    }
    std::rotate(order.begin() + place, order.begin() + least, order.begin() + least + 1);
  }
  return order;
}

auto rank_of(const SrdPiece& datagram) { return std::pair(datagram.value, datagram.unseen); }

State with_stand_ins(const Plan& plan, const Fabric& fabric, State state) {
  forget_values(plan, fabric, state);
  forget_leftovers(plan, fabric, state);
  return state;
}

}  // namespace

void sort_by_datagram(const Plan& plan, const Fabric& fabric, const State& state, std::vector<Step>& steps) {
  if (steps.size() > 1 && plan.dead().ends[steps[0].actor].datagram_order) {
    const State blanked = with_stand_ins(plan, fabric, state);
    std::ranges::sort(steps, {}, [&](Step step) {
      return std::pair(rank_of(blanked.ends[step.actor].pieces[step.which]), step.which);
    });
  }
}

std::vector<uint32_t> placement_order(const Plan& plan, const Fabric& fabric, const State& state, EndId end) {
  if (!plan.dead().ends[end].placement_order || state.ends[peer_of(end)].placement.size() < 2) {
    return sorted_items(plan, state, end);
  }
  return sorted_items(plan, with_stand_ins(plan, fabric, state), end);
}

void forget_orders(const Plan& plan, State& state, EndId end) {
  if (plan.dead().ends[end].datagram_order) {
    std::ranges::sort(state.ends[end].pieces, {}, rank_of);
  }
  std::vector<Pending> sorted;
  for (const uint32_t item : sorted_items(plan, state, end)) {
    sorted.push_back(state.ends[peer_of(end)].placement[item]);
  }
  state.ends[peer_of(end)].placement = sorted;
}

}  // namespace ringcheck::merged

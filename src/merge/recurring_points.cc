// In an endless run, a thread stays from some time on within one strongly connected set of its flow. It
// cannot pass these points of such a set again and again, so they are taken out, which may break up the set:
//
// - a `deliver`;
// - an assignment that raises a variable which the set only raises, or lowers one that it only lowers;
// - a `poll` or `recv`, if no set of any thread still has a post that feeds it.
#include "merge/recurring_points.h"

#include <algorithm>
#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/strong_components.hpp>
#include <map>

#include "merge/counters.h"

namespace ringcheck {
namespace {

std::vector<std::vector<ExprId>> indexes_of_picks(const Thread& thread) {
  std::vector<ExprId> indexes(thread.code.size());
  std::ranges::transform(thread.code, indexes.begin(), [](const Instruction& at) { return at.pick.index; });
  return {indexes};
}

}  // namespace

RecurringPoints::RecurringPoints(const Plan& plan, uint32_t thread)
    : plan_(plan),
      flow_(plan.program, plan.liveness, thread, indexes_of_picks(plan.program.threads[thread]), {}),
      recurs_(flow_.points().size(), true) {}

bool RecurringPoints::narrow(const std::vector<bool>& is_fed, const Allows& allows) {
  const std::vector<bool> before = recurs_;
  const std::vector<uint32_t> set_of = keep_cycles(allows);
  std::map<std::pair<uint32_t, uint32_t>, uint8_t> drifts;  // By set and variable.
  for_each([&](uint32_t point, const Instruction& at) {
    drifts[{set_of[point], at.variable}] |= drift_of(plan_.program, at);
    for (const uint32_t other : {at.id_variable, at.which_variable})
      drifts[{set_of[point], other}] = kEitherWay;
  });
  for_each([&](uint32_t point, const Instruction& at) {
    const auto feeds = [&](EndId end) { return is_fed[at.code == Code::kRecv ? peer_of(end) : end]; };
    const bool runs_dry =
        (at.code == Code::kPoll || at.code == Code::kRecv) &&
        std::ranges::none_of(polls_shared_queue(at) ? at.pick.ids : flow_.picked(point), feeds);
    const bool runs_out = drifts.at({set_of[point], at.variable}) != kEitherWay;
    recurs_[point] = !runs_dry && !runs_out && at.code != Code::kDeliver;
  });
  return recurs_ != before;
}

void RecurringPoints::add_fed_ends(std::vector<bool>& is_fed) const {
  for_each([&](uint32_t point, const Instruction& at) {
    if (at.code != Code::kPost) return;
    for (const EndId end : flow_.picked(point)) is_fed[end] = true;
  });
}

// The flow lets every `poll` give an error.
bool RecurringPoints::is_possible(uint32_t point, uint32_t next) const {
  const Instruction& at = flow_.instruction(point);
  const auto can_fail = [&](EndId end) {
    return plan_.can_fail[end] || plan_.program.queue_pair_of(end).has_pieces();
  };
  return at.code != Code::kPoll || at.variable == kNone || polls_shared_queue(at) ||
         flow_.variable(next, at.variable).value_or(0) == 0 ||
         std::ranges::any_of(flow_.picked(point), can_fail);
}

std::vector<uint32_t> RecurringPoints::keep_cycles(const Allows& allows) {
  std::vector<std::pair<uint32_t, uint32_t>> edges;
  for_each([&](uint32_t point, const Instruction&) {
    for (const uint32_t next : flow_.next(point)) {
      if (is_possible(point, next) && (!allows || allows(point, next))) edges.emplace_back(point, next);
    }
  });
  std::vector<uint32_t> set_of(recurs_.size());
  boost::strong_components(boost::adjacency_list<>(edges.begin(), edges.end(), set_of.size()), set_of.data());
  recurs_.assign(recurs_.size(), false);
  for (const auto& [from, to] : edges) {
    if (set_of[from] == set_of[to]) recurs_[from] = true;
  }
  return set_of;
}

void narrow_together(const std::vector<RecurringPoints>& threads, uint32_t ends,
                     const std::function<bool(uint32_t, const std::vector<bool>&)>& narrow) {
  constexpr int kMostNarrowings = 32;
  bool has_narrowed = true;
  for (int round = 0; round < kMostNarrowings && std::exchange(has_narrowed, false); ++round) {
    std::vector<bool> is_fed(ends);
    for (const RecurringPoints& thread : threads) thread.add_fed_ends(is_fed);
    for (uint32_t id = 0; id < threads.size(); ++id) has_narrowed |= narrow(id, is_fed);
  }
}

}  // namespace ringcheck

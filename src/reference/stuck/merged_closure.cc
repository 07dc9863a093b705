// A state here can take far more bytes than the fast engine's, so its size must not decide how many fit. The
// search is breadth-first, and keeps only a 128-bit hash of each state and the steps that led to it. Waiting
// states are kept whole while there is room, and else made again from their steps.
//
// Heartbeats would multiply the states, so each team is searched alone, while the others stand still.
// Datagrams in any order multiply them too, so a search that grows large first asks the loose runs.
#include "reference/stuck/merged_closure.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <deque>
#include <functional>
#include <ranges>
#include <set>

#include "base/error.h"
#include "merge/parts.h"
#include "reference/merged/merged.h"
#include "reference/stuck/fault_free.h"
#include "reference/stuck/loose_runs.h"
#include "reference/stuck/state_set.h"

namespace ringcheck {
namespace {

constexpr size_t kMostWaitingBytes = size_t{32} << 20U;
constexpr uint32_t kStatesBeforeLooseRuns = 5'000;
constexpr uint32_t kFirstFabricOfLooseRuns = 7;  // Earlier ones have ways out that those lack.

class MergedClosure {
 public:
  MergedClosure(const Semantics& merged, const State& start)
      : merged_(&merged), start_(start), has_cuts_(has_avoidable_end(merged.fabric().program())) {}

  std::optional<Hopelessness> search(uint32_t goal, Observer* observer,
                                     const std::function<bool()>& is_hopeless) {
    add(kNone, {}, start_);
    HangGraph graph;
    State state;
    for (uint32_t node = 0; node < nodes_.size(); ++node) {
      if (node == kStatesBeforeLooseRuns && is_hopeless())
        return Hopelessness{steps_back_from(nodes_.size() - 1).size()};
      take(node, state);
      if (has_cuts_ && is_called_off(merged_->fabric(), state, goal)) graph.add_exempt(node);
      const auto follow = [&](const Transition& step) {
        const uint32_t next = add(node, step.steps, step.state);
        if (has_cuts_) graph.add_step(node, next, deed_of(step), step.outcome.goals);
      };
      if (any_progress(*merged_, state, goal, follow, std::bind_front(&HangGraph::add_cut, &graph, node),
                       observer)) {
        return std::nullopt;
      }
    }
    Hopelessness found{steps_back_from(nodes_.size() - 1).size(), graph.has_cuts()};
    if (!graph.has_cuts()) return found;
    const std::vector<bool> hang = graph.find_hang(merged_->fabric().program(), nodes_.size());
    if (hang.empty()) return std::nullopt;
    found.shunned = graph.abort_ahead_of(hang);
    return found;
  }

 private:
  struct Node {
    uint32_t parent = kNone;
    const std::vector<Step>* steps = nullptr;
  };

  uint32_t add(uint32_t parent, std::span<const Step> steps, const State& state) {
    merged_->key(state, bytes_);
    const XXH128_hash_t hash = XXH3_128bits(bytes_.data(), bytes_.size());
    const auto [index, is_new] = seen_.insert({reinterpret_cast<const char*>(&hash), sizeof(hash)});
    if (!is_new) {
      return index;
    }
    if (nodes_.size() == kMaxHangStates) {
      throw InputError(
          fmt::format("it takes more than {} states to tell whether the run is stuck", kMaxHangStates));
    }
    if (waiting_bytes_ < kMostWaitingBytes) {
      encode(state, bytes_);
      waiting_bytes_ += waiting_.emplace_back(nodes_.size(), bytes_).second.size() + sizeof(waiting_[0]);
    }
    nodes_.push_back({parent, &*runs_.emplace(steps.begin(), steps.end()).first});
    return index;
  }

  void take(uint32_t node, State& state) {
    if (!waiting_.empty() && waiting_.front().first == node) {
      decode(waiting_.front().second, state);
      waiting_bytes_ -= waiting_.front().second.size() + sizeof(waiting_[0]);
      waiting_.pop_front();
      return;
    }
    state = start_;
    const std::vector<Step> steps = steps_back_from(node);
    for (const Step step : steps | std::views::reverse) {
      merged_->fabric().apply(state, step);
    }
  }

  std::vector<Step> steps_back_from(uint32_t node) const {
    std::vector<Step> steps;
    for (; node != kNone; node = nodes_[node].parent) {
      steps.insert(steps.end(), nodes_[node].steps->rbegin(), nodes_[node].steps->rend());
    }
    return steps;
  }

  const Semantics* merged_;
  const State& start_;
  const bool has_cuts_;
  StateSet seen_;
  std::deque<Node> nodes_;
  std::set<std::vector<Step>> runs_;  // Of literal steps, each of which makes a merged one.
  std::deque<std::pair<uint32_t, std::string>> waiting_;
  size_t waiting_bytes_ = 0;
  std::string bytes_;
};

std::vector<uint32_t> threads_of(const Team& team) {
  std::vector<uint32_t> threads;
  for (uint32_t thread = 0; thread < team.has_thread.size(); ++thread) {
    if (team.has_thread[thread]) threads.push_back(thread);
  }
  return threads;
}

}  // namespace

std::optional<Hopelessness> confirm_stuck(const Program& program, const State& start, uint32_t goal,
                                          Observer* observer) {
  Hopelessness all;
  for (const Team& team : find_teams(Plan(program, {}), goal)) {
    if (!team.has_work) continue;
    std::vector<bool> others = team.has_thread;
    others.flip();
    const auto is_hopeless = [&] {
      if (observer != nullptr || watches_duties(program) || program.variant.fabric < kFirstFabricOfLooseRuns)
        return false;
      return outlook_with_any_room(Fabric(program), start, threads_of(team), goal) == Outlook::kNothing;
    };
    const auto own =
        MergedClosure(*merged_semantics(program, {}, others), start).search(goal, observer, is_hopeless);
    if (!own) return std::nullopt;
    all = {all.distance + own->distance, all.can_be_cut || own->can_be_cut,
           all.shunned.line != 0 ? all.shunned : own->shunned};
  }
  return all;
}

}  // namespace ringcheck

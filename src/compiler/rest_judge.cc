#include "compiler/rest_judge.h"

#include <algorithm>
#include <cstring>
#include <string>
#include <unordered_set>

namespace ringcheck::compiler {
namespace {

// Most states reach progress within this many first choices, which needs no visited set.
constexpr int kWalkSteps = 24;
// The search gives up once its states take this much.
constexpr size_t kSearchBytes = size_t{256} << 20U;
constexpr size_t kBytesOfOverhead = 80;

}  // namespace

RestJudge::RestJudge(const Plan& plan, const ActionTable& table, size_t words)
    : stepper_(table, words, plan.program.points.count),
      actions_(table.actions),
      rest_(words),
      here_(words),
      next_(words) {
  for (const Action& action : actions_) {
    uint32_t tier = 1;
    if (action.kind == ActionKind::kThread) {
      const bool delivers = std::ranges::any_of(
          plan.usage.deliverers, [&](const ThreadSet& threads) { return threads.contains(action.actor); });
      tier = delivers ? 0 : plan.program.threads[action.actor].is_service ? 3 : 2;
    }
    rank_.push_back(is_fault(action.kind) ? kNone : tier * actions_.size() + rank_.size());
  }
}

bool RestJudge::is_quiet() {
  stepper_.scan(rest_.data());
  bool quiet = true;
  stepper_.for_each_candidate([&](uint32_t action) {
    if (quiet && actions_[action].kind != ActionKind::kThread && !is_fault(actions_[action].kind)) {
      stepper_.take_all(
          action, rest_.data(), [&] { return next_.data(); }, [&](int64_t, uint32_t) { quiet = false; });
    }
  });
  return quiet;
}

bool RestJudge::is_progress(int64_t status, const uint64_t* state) {
  return status != kTaken || stepper_.run(stepper_.kernel->progress, state) != progress_;
}

const std::vector<uint32_t>& RestJudge::ranked_candidates() {
  ranked_.clear();
  stepper_.for_each_candidate([&](uint32_t action) {
    if (rank_[action] != kNone) {
      ranked_.push_back(action);
    }
  });
  std::ranges::sort(ranked_, {}, [&](uint32_t action) { return rank_[action]; });
  return ranked_;
}

bool RestJudge::walks_to_progress() {
  here_ = rest_;
  for (int steps = 0; steps < kWalkSteps; ++steps) {
    if ((stepper_.scan(here_.data()) & kStatusMask) != kTaken) {
      return true;
    }
    int64_t status = kNotEnabled;
    const bool moved = std::ranges::any_of(ranked_candidates(), [&](uint32_t action) {
      status = stepper_.take(action, actions_[action].choice, here_.data(), next_.data());
      return status != kNotEnabled && status != kNoMoreChoices;
    });
    if (!moved || is_progress(status, next_.data())) {
      return moved;
    }
    here_.swap(next_);
  }
  return false;
}

RestJudge::Answer RestJudge::search() {
  const size_t bytes = stepper_.words * sizeof(uint64_t);
  std::unordered_set<std::string> seen;
  std::vector<const std::string*> stack;
  const auto push = [&](const std::vector<uint64_t>& state) {
    if (const auto [entry, is_new] = seen.emplace(reinterpret_cast<const char*>(state.data()), bytes);
        is_new) {
      stack.push_back(&*entry);
    }
  };
  for (push(rest_); !stack.empty();) {
    if (seen.size() * (bytes + kBytesOfOverhead) > kSearchBytes) {
      return Answer::kUndecided;
    }
    std::memcpy(here_.data(), stack.back()->data(), bytes);
    stack.pop_back();
    bool progress = (stepper_.scan(here_.data()) & kStatusMask) != kTaken;
    const size_t before = stack.size();
    for (const uint32_t action : ranked_candidates()) {
      stepper_.take_all(
          action, here_.data(), [&] { return next_.data(); },
          [&](int64_t status, uint32_t) {
            progress = progress || is_progress(status, next_.data());
            push(next_);
          });
    }
    if (progress) {
      return Answer::kProgress;
    }
    std::reverse(stack.begin() + before, stack.end());
  }
  return Answer::kStuck;
}

RestJudge::Verdict RestJudge::judge(const Kernel& kernel, const uint64_t* state, bool done) {
  stepper_.kernel = &kernel;
  const int64_t finals = done ? stepper_.run(kernel.check_finals, state) : int64_t{kTaken};
  if (done && finals == kTaken) {
    return {};
  }
  std::copy_n(state, rest_.size(), rest_.begin());
  stepper_.run(kernel.come_to_rest, rest_.data());
  if (!is_quiet()) {
    return {};
  }
  if (done) {
    return {violation_of(finals)};
  }
  progress_ = stepper_.run(kernel.progress, state);
  if (is_progress(stepper_.run(kernel.finish, rest_.data()), rest_.data()) || walks_to_progress()) {
    return {};
  }
  const Answer answer = search();
  return {answer == Answer::kStuck ? std::optional(ViolationKind::kStuck) : std::nullopt,
          answer == Answer::kUndecided};
}

}  // namespace ringcheck::compiler

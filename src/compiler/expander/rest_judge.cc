#include "compiler/expander/rest_judge.h"

#include <algorithm>
#include <cstring>
#include <map>

namespace ringcheck::compiler {
namespace {

// Most states reach progress within this many first choices, which needs no visited set.
constexpr int kWalkSteps = 512;
// The search gives up once its states take this much.
constexpr size_t kSearchBytes = size_t{256} << 20U;
// After that, a search costs about as much as a walk, and still finds a state that is plainly stuck.
constexpr size_t kShortSearchStates = 1024;
constexpr size_t kHopefulBytes = size_t{16} << 20U;
constexpr size_t kBytesOfOverhead = 80;

}  // namespace

RestJudge::RestJudge(const Plan& plan, const Layout& layout, const ActionTable& table)
    : stepper_(table, layout.words, plan.program.points.count),
      actions_(table.actions),
      rest_(layout.words),
      here_(layout.words),
      next_(layout.words) {
  tiers_.fill(std::vector<uint64_t>(stepper_.candidates.size()));
  std::map<uint32_t, Deliverer> deliverers;
  for (uint32_t index = 0; index < actions_.size(); ++index) {
    const Action& action = actions_[index];
    Tier tier = kFabric;
    if (action.kind == ActionKind::kThread) {
      const bool delivers = std::ranges::any_of(
          plan.usage.deliverers, [&](const ThreadSet& threads) { return threads.contains(action.actor); });
      tier = delivers ? kDeliverers : plan.program.threads[action.actor].is_service ? kServices : kProcesses;
    }
    if (!is_fault(action.kind)) {
      tiers_[tier][index / 64] |= uint64_t{1} << index % 64;
    }
    if (tier == kDeliverers) {
      const ThreadLayout& thread = layout.threads[action.actor];
      Deliverer& deliverer = deliverers[action.actor];
      deliverer.position = thread.position.bit_field();
      deliverer.actions.resize(thread.rests.size());
      deliverer.actions[thread.position_of(action.pc)].push_back(index);
    }
  }
  for (auto& [thread, deliverer] : deliverers) {
    deliverers_.push_back(std::move(deliverer));
  }
}

// Stops at the first for which `visit` gives true.
template <typename Visit>
bool RestJudge::any_candidate(Tier first, Tier last, const Visit& visit) const {
  for (size_t tier = first; tier <= last; ++tier) {
    for (size_t word = 0; word < stepper_.candidates.size(); ++word) {
      for (uint64_t bits = stepper_.candidates[word] & tiers_[tier][word]; bits != 0; bits &= bits - 1) {
        if (visit(static_cast<uint32_t>(word * 64 + std::countr_zero(bits)))) {
          return true;
        }
      }
    }
  }
  return false;
}

bool RestJudge::is_quiet(const uint64_t* state) {
  come_to_rest(state, here_);
  stepper_.scan(here_.data());
  return !any_candidate(kFabric, kFabric,
                        [&](uint32_t action) { return is_enabled(take_first_choice(action)); });
}

void RestJudge::come_to_rest(const uint64_t* state, std::vector<uint64_t>& rest) {
  std::copy_n(state, rest.size(), rest.begin());
  stepper_.run(stepper_.kernel->come_to_rest, rest.data());
}

int64_t RestJudge::take_first_choice(uint32_t action) {
  return stepper_.take(action, actions_[action].choice, here_.data(), next_.data());
}

bool RestJudge::is_progress(int64_t status, const uint64_t* state) {
  expect_finished(status);
  return status != kTaken || stepper_.coverage()[Points::kProgress] != 0 ||
         stepper_.run(stepper_.kernel->progress, state) != progress_;
}

bool RestJudge::walks_to_progress() {
  here_ = rest_;
  int64_t status = kNotEnabled;
  const auto moves = [&](uint32_t action) { return is_enabled(status = take_first_choice(action)); };
  const auto deliverer_moves = [&](const Deliverer& thread) {
    const auto [word, shift, bits] = thread.position;
    return std::ranges::any_of(thread.actions[here_[word] >> shift & ((uint64_t{1} << bits) - 1)], moves);
  };
  // Threads take turns, or a producer would fill its whole window before the next thread in line saw a
  // message.
  uint32_t next_thread = 0;
  const auto a_thread_moves = [&](uint32_t first, uint32_t end) {
    return any_candidate(kProcesses, kServices, [&](uint32_t action) {
      const uint32_t thread = actions_[action].actor;
      if (thread < first || thread >= end || !moves(action)) {
        return false;
      }
      next_thread = thread + 1;
      return true;
    });
  };
  for (int steps = 0; steps < kWalkSteps; ++steps) {
    if (std::ranges::none_of(deliverers_, deliverer_moves)) {
      stepper_.scan(here_.data());
      if (!any_candidate(kFabric, kFabric, moves) && !a_thread_moves(next_thread, kNone) &&
          !a_thread_moves(0, next_thread)) {
        return false;
      }
    }
    if (is_progress(status, next_.data())) {
      return true;
    }
    here_.swap(next_);
  }
  return false;
}

RestJudge::Answer RestJudge::search() {
  const size_t bytes = stepper_.words * sizeof(uint64_t);
  Seen seen;
  std::vector<const Seen::value_type*> stack;
  const Seen::value_type* from = nullptr;
  const auto push = [&](const std::vector<uint64_t>& state) {
    if (const auto [entry, is_new] =
            seen.try_emplace(std::string(reinterpret_cast<const char*>(state.data()), bytes), Origin{from});
        is_new) {
      stack.push_back(&*entry);
    }
  };
  for (push(rest_); !stack.empty();) {
    if (seen.size() * (bytes + kBytesOfOverhead) > kSearchBytes ||
        (gave_up_ && seen.size() > kShortSearchStates)) {
      return Answer::kUndecided;
    }
    from = stack.back();
    stack.pop_back();
    if (hopeful_.contains(from->first)) {
      remember_way_to(from->second.parent);
      return Answer::kProgress;
    }
    std::memcpy(here_.data(), from->first.data(), bytes);
    bool progress = (stepper_.scan(here_.data()) & kStatusMask) != kTaken;
    const size_t before = stack.size();
    any_candidate(kDeliverers, kServices, [&](uint32_t action) {
      stepper_.take_all(
          action, here_.data(), [&] { return next_.data(); },
          [&](int64_t status, uint32_t) {
            progress = progress || is_progress(status, next_.data());
            push(next_);
          });
      return progress;
    });
    if (progress) {
      remember_way_to(from);
      return Answer::kProgress;
    }
    std::reverse(stack.begin() + before, stack.end());
  }
  return Answer::kStuck;
}

// If the way is too long to keep, its start is what the next searches will meet.
void RestJudge::remember_way_to(const Seen::value_type* last) {
  const size_t room = kHopefulBytes / (stepper_.words * sizeof(uint64_t) + kBytesOfOverhead);
  std::vector<const std::string*> way;
  for (; last != nullptr; last = last->second.parent) {
    way.push_back(&last->first);
  }
  if (hopeful_.size() + way.size() > room) {
    hopeful_.clear();
  }
  for (auto state = way.rbegin(); state != way.rend() && hopeful_.size() < room; ++state) {
    hopeful_.insert(**state);
  }
}

RestJudge::Verdict RestJudge::judge(const Kernel& kernel, const uint64_t* state, bool done) {
  stepper_.kernel = &kernel;
  if (done) {
    const int64_t finals = stepper_.run(kernel.check_finals, state);
    return {finals != kTaken && is_quiet(state) ? std::optional(violation_of(finals)) : std::nullopt};
  }
  stepper_.coverage()[Points::kProgress] = 0;
  progress_ = stepper_.run(kernel.progress, state);
  come_to_rest(state, rest_);
  if (is_progress(stepper_.run(kernel.finish, rest_.data()), rest_.data()) || walks_to_progress() ||
      !is_quiet(state)) {
    return {};
  }
  const Answer answer = search();
  gave_up_ = gave_up_ || answer == Answer::kUndecided;
  return {answer == Answer::kStuck ? std::optional(ViolationKind::kStuck) : std::nullopt,
          answer == Answer::kUndecided};
}

}  // namespace ringcheck::compiler

#include "compiler/pull/cover_runs.h"

#include <algorithm>
#include <random>

namespace ringcheck::compiler {
namespace {

constexpr int kMostRuns = 64;
constexpr int kMostStepsOfARun = 1 << 14;
// A wide state has dearer steps, and needs more of them to come to an extreme.
constexpr uint64_t kWorkPerWord = 2 * Stepper::kSliceWork;
constexpr size_t kLeastWordsOfWork = 16;
constexpr size_t kMostWordsOfWork = 512;

// Most covers ask for an extreme, such as a full ring. So each run ranks the actors, and lets the highest
// that can move do so. Now and then it moves one to the bottom, which also gets it out of a loop that spins.
class CoverRun {
 public:
  CoverRun(const ActionTable& table, Stepper& stepper, std::span<const uint64_t> initial_state, uint64_t seed)
      : actions_(table.actions),
        stepper_(stepper),
        random_(seed),
        patience_(uint64_t{16} << seed % 4 * 3),
        state_(initial_state.begin(), initial_state.end()),
        next_(state_.size()) {}

  // Gives false once the run has ended.
  bool step() {
    if ((stepper_.scan(state_.data()) & kStatusMask) != kTaken) {
      return false;
    }
    ranked_.clear();
    stepper_.for_each_candidate(
        [&](uint32_t action) { ranked_.push_back({rank_of(action), random_(), action}); });
    std::ranges::sort(ranked_, std::greater());
    for (const auto& [rank, luck, action] : ranked_) {
      const uint32_t first = actions_[action].choice;
      const uint32_t choice = first + (actions_[action].more_choices ? luck % 4 : 0);
      int64_t status = stepper_.take(action, choice, state_.data(), next_.data());
      if (!is_enabled(status) && choice != first) {
        status = stepper_.take(action, first, state_.data(), next_.data());
      }
      if (is_enabled(status) && (status != kTaken || next_ != state_)) {
        if (random_() % patience_ == 0) {
          rank_of(action) = --bottom_;
        }
        state_.swap(next_);
        return status == kTaken;
      }
    }
    return false;
  }

 private:
  // A thread's commits go with its steps, and faults by themselves.
  int64_t& rank_of(uint32_t index) {
    const Action& action = actions_[index];
    const int kind = is_fault(action.kind) ? 2 : is_of_thread(action.kind) ? 1 : 0;
    const auto [rank, is_new] = ranks_.try_emplace({kind, action.actor});
    return is_new ? rank->second = static_cast<int64_t>(random_() >> 1U) : rank->second;
  }

  std::span<const Action> actions_;
  Stepper& stepper_;
  std::mt19937_64 random_;
  uint64_t patience_;
  std::map<std::pair<int, uint32_t>, int64_t> ranks_;
  int64_t bottom_ = 0;
  std::vector<std::tuple<int64_t, uint64_t, uint32_t>> ranked_;
  std::vector<uint64_t> state_;
  std::vector<uint64_t> next_;
};

}  // namespace

void reach_covers(const Program& program, const ActionTable& table, const Kernel& kernel,
                  std::span<const uint64_t> initial_state, std::span<uint8_t> coverage) {
  Stepper stepper(table, initial_state.size(), program.points.count);
  stepper.kernel = &kernel;
  const auto is_reached = [&](const Property& cover) { return stepper.coverage()[cover.point] != 0; };
  const uint64_t most_work =
      kWorkPerWord * std::clamp(initial_state.size(), kLeastWordsOfWork, kMostWordsOfWork);
  const auto goes_on = [&] {
    return stepper.work() < most_work && !std::ranges::all_of(program.covers, is_reached);
  };
  for (int seed = 0; seed < kMostRuns && goes_on(); ++seed) {
    CoverRun run(table, stepper, initial_state, seed);
    for (int steps = 0; steps < kMostStepsOfARun && goes_on() && run.step(); ++steps) {
    }
  }
  for (const Property& cover : program.covers) {
    coverage[cover.point] |= stepper.coverage()[cover.point];
  }
}

}  // namespace ringcheck::compiler

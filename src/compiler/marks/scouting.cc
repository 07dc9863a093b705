#include "compiler/marks/scouting.h"

#include <random>

#include "compiler/marks/marker.h"
#include "compiler/profile/fullness.h"
#include "compiler/pull/pulled_expander.h"

namespace ringcheck::compiler {
namespace {

constexpr uint64_t kScoutingRuns = 64;
constexpr uint64_t kFirstScoutingRuns = 4;
constexpr uint64_t kScoutingWork = 32 * Stepper::kSliceWork;
constexpr size_t kMostMarksOfAState = 4096;

// One for each word, and for a cursor one for each slot.
size_t likely_marks(const MarkTable& table) {
  size_t words = 0;
  size_t largest = 0;
  for (uint32_t array = 0; array < table.is_marked.size(); ++array) {
    const size_t size = table.is_marked[array] ? table.model.program.arrays[array].size : 0;
    words += size;
    largest = std::max(largest, size);
  }
  return std::min(words + largest, kMostMarksOfAState);
}

class Scout {
 public:
  explicit Scout(const MarkTable& table)
      : marker(table),
        model_(table.model),
        expander_(pulled_expander(model_, true)),
        length_(256 + 16 * likely_marks(table)) {}

  std::optional<Race> run_all() {
    for (uint64_t seed = 0; seed < kScoutingRuns && has_time() && (seed < kFirstScoutingRuns || pays());
         ++seed) {
      if (const std::optional<Race> race = run(seed)) return race;
      has_seen_a_run = has_seen_a_run || has_time();
    }
    return std::nullopt;
  }

  // In a tiny variant, marks cost nothing.
  bool pays() const { return steps_at_once != 0 && 16 * steps_at_once + 256 >= steps; }

  Marker marker;
  uint64_t steps = 0;
  uint64_t steps_at_once = 0;
  size_t most_marks = 0;
  bool has_seen_a_run = false;  // To its end.

 private:
  // A large ring has dear steps, and takes many to go round.
  bool has_time() const {
    return work_ + marker.stepper().work() < kScoutingWork * std::clamp<uint64_t>(length_ / 1024, 1, 8);
  }

  void find_successors(const std::vector<uint64_t>& state) {
    const std::span<const uint64_t> at_once = marker.take_at_once();
    successors_.assign(at_once.begin(), at_once.end());
    ++steps;
    steps_at_once += at_once.empty() ? 0 : 1;
    if (!at_once.empty()) return;
    finish_batch(*expander_, expander_->take_steps(state), [&](const Expansion& part) {
      successors_.insert(successors_.end(), part.records.begin(), part.records.end());
      work_ += part.work;
    });
  }

  // Most successors spend a fault, so each run shuns those for a while.
  std::optional<Race> run(uint64_t seed) {
    constexpr int kTries = 64;
    std::mt19937_64 random(seed);
    const uint64_t calm = seed == 0 ? length_ : random() % (longest_ / (1 + seed % 4 * 4) + 1);
    const uint64_t length = seed % 4 == 0 ? length_ : calm + 256;
    std::vector<uint64_t> state(model_.initial_state().begin(), model_.initial_state().end());
    Marks marks;
    for (uint64_t step = 0; step < length && has_time(); ++step) {
      if (const std::optional<Race> race = marker.open(state.data(), marks)) return race;
      find_successors(state);
      if (successors_.empty()) break;
      const auto pick = [&] {
        return &successors_[random() % (successors_.size() / state.size()) * state.size()];
      };
      const uint64_t* next = pick();
      for (int tries = 0; tries < kTries && step < calm && spends_fault(model_, state.data(), next); ++tries)
        next = pick();
      marks = marker.marks_after(next);
      std::copy_n(next, state.size(), state.begin());
      most_marks = std::max(most_marks, marks.all.size());
      longest_ = std::max(longest_, step);
    }
    return std::nullopt;
  }

  const NativeModel& model_;
  std::unique_ptr<Expander> expander_;
  uint64_t length_;
  uint64_t longest_ = 0;
  uint64_t work_ = 0;
  std::vector<uint64_t> successors_;
};

}  // namespace

std::optional<Scouted> scout_marks(const NativeModel& model) {
  for (Trust trust = Trust::all(model);;) {
    const MarkTable table(model, trust);
    Scout scout(table);
    if (const std::optional<Race> race = scout.run_all()) {
      const uint32_t array = table.array_of(race->word);
      if (race->reader != kNone) {
        trust.loads[race->reader][array] = false;
      } else {
        trust.early[array] = !trust.by_word[array];
        trust.by_word[array] = true;
      }
      continue;
    }
    if (!scout.pays()) return std::nullopt;
    const size_t likely = likely_marks(MarkTable(model, scout.marker.used()));
    const size_t seen = scout.has_seen_a_run ? scout.most_marks : std::max(scout.most_marks, likely);
    if (seen > kMostMarksOfAState) return std::nullopt;
    return Scouted{scout.marker.used(), likely == 0 ? 0 : std::max(seen, std::min(2 * seen, likely)) + 4};
  }
}

}  // namespace ringcheck::compiler

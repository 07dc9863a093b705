// An actor's steps of one kind follow from each other, so only its last ones can be needless. One pass from
// the end therefore finds them all, and it tries no earlier step of an actor and kind once it has kept one.
#include "reference/trace/needless.h"

#include <set>

namespace ringcheck {
namespace {

constexpr size_t kSavedStates = 64;
constexpr uint64_t kMostReplayedSteps = 2'000'000;  // About a second. Past that, the other steps stay.

class Dropper {
 public:
  Dropper(const Fabric& fabric, std::vector<Step> steps)
      : fabric_(fabric),
        steps_(std::move(steps)),
        dropped_(steps_.size()),
        gap_(steps_.size() / kSavedStates + 1) {
    State state;
    bool running = fabric.start(state).ok();
    for (size_t index = 0; running && index < steps_.size() && fabric.enabled(state, steps_[index]);
         ++index) {
      if (index % gap_ == 0) saved_.push_back(state);
      running = fabric.apply(state, steps_[index]).ok();
    }
    if (!saved_.empty()) ending_ = ending_from(0);
  }

  // Call it from the last step to the first.
  bool drops(size_t index) {
    const std::pair lane(steps_[index].kind, steps_[index].actor);
    if (!ending_ || kept_lanes_.contains(lane) || replayed_ > kMostReplayedSteps) return false;
    dropped_[index] = true;
    dropped_[index] = ending_from(index / gap_) == ending_;
    if (!dropped_[index]) keep(index);
    return dropped_[index];
  }
  void keep(size_t index) {
    if (steps_[index].kind == StepKind::kCrash)
      kept_lanes_.clear();  // No step follows from one that it undid.
    kept_lanes_.emplace(steps_[index].kind, steps_[index].actor);
  }

 private:
  // The message of the failing last step, or of the invariant that the last state breaks.
  std::optional<std::string> ending_from(size_t saved) {
    State state = saved_.at(saved);
    for (size_t index = saved * gap_; index < steps_.size(); ++index, ++replayed_) {
      if (dropped_[index]) continue;
      if (!fabric_.enabled(state, steps_[index])) return std::nullopt;
      const Outcome outcome = fabric_.apply(state, steps_[index]);
      if (outcome.ok()) continue;
      const bool as_before = outcome.kind == Outcome::kViolation && index + 1 == steps_.size();
      return as_before ? std::optional(outcome.violation.message) : std::nullopt;
    }
    const std::optional<Violation> broken = fabric_.broken_invariant(state);
    return broken ? std::optional(broken->message) : std::nullopt;
  }

  const Fabric& fabric_;
  const std::vector<Step> steps_;
  std::vector<bool> dropped_;
  const size_t gap_;
  std::vector<State> saved_;  // Before every gap_-th step.
  std::optional<std::string> ending_;
  std::set<std::pair<StepKind, uint32_t>> kept_lanes_;
  uint64_t replayed_ = 0;
};

}  // namespace

void drop_needless_steps(const Fabric& fabric, Trace& trace, ViolationKind kind) {
  if (kind == ViolationKind::kFinal || kind == ViolationKind::kStuck) return;
  size_t index = trace.steps().size();
  Dropper dropper(fabric, trace.steps());
  const auto thin = [&](std::vector<Step>& steps, size_t least) {
    for (size_t at = steps.size(); at-- > 0;) {
      --index;
      if (steps.size() <= least) {
        dropper.keep(index);
      } else if (dropper.drops(index)) {
        steps.erase(steps.begin() + static_cast<ptrdiff_t>(at));
      }
    }
  };
  thin(trace.closing, 0);
  for (size_t group = trace.groups.size(); group-- > 0;) thin(trace.groups[group], 1);
  thin(trace.opening, 0);
}

}  // namespace ringcheck

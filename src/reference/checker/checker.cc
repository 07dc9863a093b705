#include "reference/checker/checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/error.h"
#include "base/memory_limit.h"
#include "reference/checker/numbered_states.h"
#include "reference/stuck/progress_search.h"
#include "reference/stuck/state_set.h"

namespace ringcheck {
namespace {

// Once one search for progress is undecided, each further one might take as long. These still find a small
// hang.
constexpr uint64_t kShortSearchStates = 128;

class BreadthFirstSearch {
 public:
  BreadthFirstSearch(const Semantics& semantics, const ReferenceOptions& options,
                     std::optional<int32_t> precision)
      : semantics_(semantics),
        fabric_(semantics.fabric()),
        options_(options),
        coverage_(fabric_.program()),
        progress_(semantics) {
    if (precision) numbered_.emplace(fabric_, *precision);
  }

  ReferenceResult run() {
    State initial;
    if (numbered_) fabric_.start(initial);
    semantics_.start(&coverage_, [&](const Transition& start) { take(kNone, initial, start); });
    close_level();
    while (!frontier_.empty() && (options_.all_kinds || findings_.empty())) {
      if (result_.states > options_.max_states) {
        result_.reason = fmt::format("the search passed its limit of {} states", options_.max_states);
        result_.cause = Cause::kStateLimit;
        break;
      }
      result_.reason = options_.why_stop ? options_.why_stop(result_) : "";
      if (!result_.reason.empty()) {
        result_.cause = Cause::kStopped;
        break;
      }
      if (!try_to_expand_level()) {
        break;
      }
      const bool goes_deeper = std::ranges::any_of(
          findings_, [&](const auto& finding) { return finding.second.depth > result_.depth; });
      const bool ends_here = !options_.all_kinds && std::ranges::any_of(findings_, [&](const auto& finding) {
        return finding.second.depth == result_.depth;
      });
      if (ends_here || (next_.empty() && !goes_deeper)) {
        break;
      }
      close_level();
    }
    return conclude();
  }

 private:
  // How a state was first reached, or how a failing step is.
  struct Origin {
    uint32_t parent = kNone;
    StepId step = 0;
  };
  struct Found {
    uint64_t depth = 0;
    Origin origin;
  };

  void take(uint32_t parent, const State& from, const Transition& transition) {
    const auto numbering = numbered_ ? numbered_->after(parent, from, transition.steps) : std::nullopt;
    if (numbered_ && !numbering) return;
    if (transition.outcome.kind == Outcome::kViolation) {
      note(transition.outcome.violation.kind, result_.levels.size(), {parent, transition.id});
    } else if (transition.outcome.ok()) {
      semantics_.key(transition.state, bytes_);
      const auto [key, is_new] = visited_.insert(bytes_);
      if (numbered_ ? numbered_->add(key, numbering.value()) : is_new) {
        next_digest_ += StateSet::hash(bytes_);
        origins_.push_back({parent, transition.id});
        encode(transition.state, bytes_);
        next_.push_back(bytes_);
      }
    }
  }

  void note(ViolationKind kind, uint64_t depth, Origin origin) {
    const auto [found, is_new] = findings_.try_emplace(kind, Found{depth, origin});
    if (!is_new && depth < found->second.depth) {
      found->second = {depth, origin};
    }
  }

  void narrow_frontier() {
    std::vector<std::pair<uint64_t, size_t>> ranks;
    ranks.reserve(frontier_.size());
    for (const std::string& bytes : frontier_) ranks.emplace_back(StateSet::hash(bytes), ranks.size());
    std::ranges::sort(ranks);
    for (size_t rank = options_.beam; rank < ranks.size(); ++rank) frontier_[ranks[rank].second].clear();
  }

  void close_level() {
    frontier_ = std::exchange(next_, {});
    if (frontier_.size() > options_.beam) narrow_frontier();
    result_.coverage = coverage_.flags;
    result_.depth = result_.levels.size();
    result_.levels.push_back(frontier_.size());
    result_.states += frontier_.size();
    result_.digest += std::exchange(next_digest_, 0);
    if (options_.on_level) {
      options_.on_level(result_);
    }
  }

  // A step can pass a limit of the language, or of memory. The rest of its level might have held a shallower
  // violation than the failing steps found so far.
  bool try_to_expand_level() {
    try {
      expand_level();
      return true;
    } catch (const InputError& error) {
      result_.reason = error.what();
      result_.cause = Cause::kBadVariant;
      step_passed_limit_ = true;
    } catch (const std::bad_alloc&) {
      visited_ = {};
      next_.clear();
      result_.cause = Cause::kNoRoom;
      result_.reason =
          fmt::format("the search passed its limit of {} MiB of memory", memory_limit_bytes() >> 20);
    }
    std::erase_if(findings_, [&](const auto& finding) { return finding.second.depth > result_.depth; });
    return false;
  }

  void expand_level() {
    State state;
    uint32_t index = result_.states - frontier_.size();
    const TransitionVisitor visit = [&](const Transition& transition) {
      ++result_.transitions;
      take(index, state, transition);
    };
    std::optional<InputError> limit;  // The rest of the level is still judged.
    for (const std::string& bytes : frontier_) {
      if (bytes.empty()) {
        ++index;
        continue;
      }
      decode(bytes, state);
      if (options_.judges_states) judge(state, origins_[index]);
      try {
        if (!limit) semantics_.expand(state, &coverage_, visit);
      } catch (const InputError& error) {
        limit = error;
      }
      ++index;
    }
    if (limit) throw InputError(*limit);
  }

  ProgressSearch::Answer search_for_progress(const State& state) {
    try {
      return progress_.from(state, result_.undecided_depth ? kShortSearchStates : options_.max_states);
    } catch (const InputError&) {
      return ProgressSearch::kUndecided;  // The search itself will meet that limit.
    }
  }

  void judge(const State& state, Origin origin) {
    if (const auto broken = fabric_.broken_invariant(state)) {
      note(broken->kind, result_.depth, origin);
    }
    if (!semantics_.quiet(state)) {
      return;
    }
    if (fabric_.done(state)) {
      if (const auto broken = fabric_.broken_final(state)) {
        note(broken->kind, result_.depth, origin);
      }
    } else if (!findings_.contains(ViolationKind::kStuck)) {
      const ProgressSearch::Answer answer = search_for_progress(state);
      if (answer == ProgressSearch::kUndecided) {
        result_.undecided_depth = result_.undecided_depth.value_or(result_.depth);
      } else if (answer == ProgressSearch::kImpossible) {
        note(ViolationKind::kStuck, result_.depth, origin);
      }
    }
  }

  ReferenceResult conclude() {
    std::vector<std::pair<ViolationKind, Found>> ordered(findings_.begin(), findings_.end());
    std::ranges::sort(ordered, {},
                      [](const auto& finding) { return std::pair(finding.second.depth, finding.first); });
    if (!options_.all_kinds && !ordered.empty()) {
      ordered.resize(1);
    }
    for (const auto& [kind, found] : ordered) {
      std::vector<StepId> path;
      for (Origin origin = found.origin; origin.parent != kNone; origin = origins_[origin.parent]) {
        path.push_back(origin.step);
      }
      std::ranges::reverse(path);
      if (result_.traces.empty()) result_.path = path;
      result_.traces.push_back(make_trace(semantics_, path, kind));
    }
    if (result_.undecided_depth && !step_passed_limit_ && (ordered.empty() || options_.all_kinds)) {
      result_.cause = Cause::kMaybeStuck;
      result_.reason =
          fmt::format("a search for progress passed the limit of {} states", options_.max_states);
    }
    if (!ordered.empty()) {
      result_.verdict = ReferenceResult::kViolation;
    } else if (!result_.reason.empty()) {
      result_.verdict = ReferenceResult::kIncomplete;
    }
    result_.coverage = std::move(coverage_.flags);
    return std::move(result_);
  }

  const Semantics& semantics_;
  const Fabric& fabric_;
  const ReferenceOptions& options_;
  Coverage coverage_;
  ProgressSearch progress_;
  StateSet visited_;                   // Keys.
  std::vector<Origin> origins_;        // Of each state.
  std::vector<std::string> frontier_;  // Whole states, in the order of origins_. Empty outside the beam.
  std::vector<std::string> next_;
  std::optional<NumberedStates> numbered_;
  uint64_t next_digest_ = 0;
  std::string bytes_;
  std::map<ViolationKind, Found> findings_;  // The first of each kind at its least depth.
  bool step_passed_limit_ = false;
  ReferenceResult result_;
};

}  // namespace

ReferenceResult check_reference(const Semantics& semantics, const ReferenceOptions& options) {
  const Program& program = semantics.fabric().program();
  if (!options.numbered || !has_sequence_numbers(program))
    return BreadthFirstSearch(semantics, options, {}).run();
  if (options.exact_numbers) return BreadthFirstSearch(semantics, options, Numbering::kExact).run();
  const auto is_real = [&](const Trace& trace) { return why_misnumbered(program, trace).empty(); };
  ReferenceResult found;
  for (const int32_t precision : Numbering::kPrecisions) {
    found = BreadthFirstSearch(semantics, options, precision).run();
    if (std::ranges::all_of(found.traces, is_real)) break;
  }
  return found;
}

}  // namespace ringcheck

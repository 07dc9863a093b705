// The old trace becomes a list of events in words, and the new variant is searched for a run that has the
// same events in the same order.
//
// A fix usually adds steps, such as a flush and the poll for it, so the run may take others in between. These
// may not be faults, or events that the old trace has yet to reach. Nor may they be further posts, stores or
// deliveries by a statement that the old trace ran, or the run could get round a fix by working through other
// messages. Events that only poll or carry a request along may be left out. The search always goes on from
// the furthest event that it has matched, and backs up only when that fails.
#include "reference/trace/transplant.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <map>
#include <set>
#include <unordered_map>

#include "base/error.h"
#include "language/frontend.h"
#include "reference/fabric/names.h"
#include "reference/merged/merged.h"
#include "reference/stuck/hang.h"
#include "reference/stuck/progress_search.h"
#include "reference/stuck/state_set.h"
#include "reference/trace/step_words.h"

namespace ringcheck {
namespace {

constexpr uint32_t kSpareStates = 200'000;  // Beyond a few for each event.
constexpr uint32_t kStatesPerEvent = 16;
constexpr uint32_t kMostLargeSearches = 3;

struct ToldStep {
  std::string actor;
  StepWords words;
  bool optional = false;
  Location where;    // Only for a thread's step.
  std::string work;  // For a post, a store or a delivery: the thread and the text of its statement.

  std::string text() const { return actor + " " + words.action + words.detail; }
};

std::string actor_name(const Fabric& fabric, Step step) {
  const Program& program = fabric.program();
  if (is_of_thread(step.kind)) {
    return program.threads[step.actor].name;
  }
  if (is_of_host(step.kind)) {
    return program.hosts[step.actor] + "'s memory";
  }
  if (!is_of_end(step.kind)) {
    return adapter_name(fabric, step.actor);
  }
  return program.hosts[program.host_of(scene_of(step))] + "'s adapter";
}

// Takes the step from `before` into `after`.
ToldStep perform(const Fabric& fabric, const State& before, Step step, State& after, Outcome& outcome) {
  Effects effects;
  after = before;
  outcome = fabric.apply(after, step, &effects);
  ToldStep told{actor_name(fabric, step), words_for(fabric, before, step, effects)};
  told.optional = step.kind == StepKind::kTransmit || step.kind == StepKind::kCommitStore;
  if (step.kind == StepKind::kThread) {
    const Instruction& at = fabric.instruction(before, step.actor);
    told.optional = at.in_guard || at.code == Code::kChoose || is_fence(at.code);
    told.where = at.where;
    if (at.code == Code::kPost || at.code == Code::kStore || at.code == Code::kDeliver) {
      const std::string line = source_line(fabric.program().variant, at.where);
      const size_t start = std::min<size_t>(at.where.column - 1, line.size());
      told.work = told.actor + " " + line.substr(start, line.find(';', start) - start);
    }
  }
  return told;
}

class Matcher {
 public:
  Matcher(const Program& program, const Trace& trace, const Program& other)
      : fabric_(other), kind_(trace.violation.kind), merged_(merged_semantics(other)), progress_(*merged_) {
    const Fabric old(program, {.repaired_losses = true});
    State state;
    State next;
    Outcome outcome = old.start(state);
    std::vector<Step> steps = trace.steps();
    cycle_begins_ = steps.size();
    steps.insert(steps.end(), trace.cycle.begin(), trace.cycle.end());
    for (const Step step : steps) {
      old_steps_.push_back(perform(old, state, step, next, outcome));
      std::swap(state, next);
      if (!old_steps_.back().work.empty()) {
        old_work_.insert(old_steps_.back().work);
      }
      if (!old_steps_.back().optional) {
        last_due_[old_steps_.back().text()] = old_steps_.size() - 1;
      }
    }
  }

  Transplant run() {
    State state;
    if (const Outcome outcome = fabric_.start(state); !outcome.ok()) {
      return violates({}, outcome.violation.kind);
    }
    add(state, {});
    while (!open_.empty() && large_searches_ < kMostLargeSearches &&
           nodes_.size() < kSpareStates + kStatesPerEvent * old_steps_.size()) {
      const auto furthest = std::prev(open_.end());
      const uint32_t node = furthest->second.front();
      furthest->second.pop_front();
      if (furthest->second.empty()) {
        open_.erase(furthest);
      }
      if (std::optional<Transplant> found = expand(node)) {
        return std::move(*found);
      }
    }
    if (limit_) throw InputError(*limit_);
    return nodes_[furthest_].matched == old_steps_.size() ? harmless() : blocked();
  }

 private:
  struct Node {
    uint32_t parent = kNone;
    std::optional<Step> step;  // Nothing if it only leaves an event out.
    uint32_t matched = 0;      // Events so far.
  };

  void add(const State& state, const Node& node) {
    encode(state, bytes_);
    bytes_ += fmt::format(" {}", node.matched);  // decode() does not look past the state.
    if (const auto [index, is_new] = seen_.insert(bytes_); is_new) {
      nodes_.push_back(node);
      open_[node.matched].push_back(index);
      if (node.matched > nodes_[furthest_].matched) {
        furthest_ = index;
        instead_.reset();
      }
    }
  }

  // A step that passes a limit of the language may take no part in the violation, which then still stands.
  bool is_within_limits(const auto& act) {
    try {
      act();
      return true;
    } catch (const InputError& error) {
      limit_ = error;
      return false;
    }
  }

  std::optional<Transplant> expand(uint32_t index) {
    const Node node = nodes_[index];
    const ToldStep* due = node.matched < old_steps_.size() ? &old_steps_[node.matched] : nullptr;
    decode(seen_[index], state_);
    if (has_old_violation(due == nullptr)) {
      return violates(node, kind_);
    }
    if (kind_ == ViolationKind::kStarved && due == nullptr) {
      return starves(node);
    }
    std::vector<Step> steps;
    for (const StepKind kind : kSteps) {
      for (uint32_t actor = 0; actor < fabric_.actors(kind); ++actor) {
        is_within_limits([&] { fabric_.list(state_, kind, actor, steps); });
      }
    }
    for (const Step step : steps) {
      Outcome outcome;
      ToldStep told;
      if (!is_within_limits([&] { told = perform(fabric_, state_, step, next_, outcome); })) {
        continue;
      }
      const std::string text = told.text();
      const bool matches = due != nullptr && text == due->text();
      if (!matches && due != nullptr && node.matched == nodes_[furthest_].matched) {
        consider_instead(*due, told);
      }
      const auto last = last_due_.find(text);
      const bool comes_later = !told.optional && last != last_due_.end() && last->second >= node.matched;
      const bool works_ahead = due != nullptr && old_work_.contains(told.work);
      if (!matches && (is_fault(step.kind) || comes_later || works_ahead)) {
        continue;
      }
      const Node child{index, step, node.matched + (matches ? 1 : 0)};
      if (outcome.ok()) {
        add(next_, child);
      } else if (outcome.kind == Outcome::kViolation && (matches || outcome.violation.kind == kind_)) {
        return violates(child, outcome.violation.kind);
      }
    }
    if (due != nullptr && due->optional) {
      add(state_, {index, std::nullopt, node.matched + 1});
    }
    return std::nullopt;
  }

  // A large hang takes the search that confirms a trace, which is too dear to repeat from many states.
  bool is_stuck() {
    const ProgressSearch::Answer answer = progress_.from(state_, kSpareStates);
    if (answer != ProgressSearch::kUndecided) {
      return answer == ProgressSearch::kImpossible;
    }
    ++large_searches_;
    try {
      return find_hang(fabric_, state_).has_value();
    } catch (const InputError&) {
      large_searches_ = kMostLargeSearches;
      return false;
    }
  }

  bool has_old_violation(bool at_the_end) {
    if (kind_ == ViolationKind::kStuck) {
      return at_the_end && !fabric_.done(state_) && fabric_.quiet(state_) && is_stuck();
    }
    std::optional<Violation> broken = fabric_.broken_invariant(state_);
    if (!broken && fabric_.done(state_) && fabric_.quiet(state_)) {
      broken = fabric_.broken_final(state_);
    }
    return broken && broken->kind == kind_;
  }

  // Keeps what best explains why `due` does not happen: the same action with other values, or else the first
  // thing of note that its thread does.
  void consider_instead(const ToldStep& due, const ToldStep& told) {
    if (told.actor != due.actor) {
      return;
    }
    const auto same_action = [&](const ToldStep& candidate) {
      return candidate.words.action == due.words.action;
    };
    if (same_action(told) ? !instead_ || !same_action(*instead_)
                          : !instead_ && !told.optional && told.where.line != 0) {
      instead_ = told;
    }
  }

  std::vector<Step> steps_to(const Node& last) const {
    std::vector<Step> steps;
    for (const Node* node = &last; node->parent != kNone; node = &nodes_[node->parent]) {
      if (node->step) {
        steps.push_back(*node->step);
      }
    }
    std::ranges::reverse(steps);
    return steps;
  }

  // Nothing, unless the steps that match the old cycle are a cycle too, and starve a goal.
  std::optional<Transplant> starves(const Node& last) const {
    const Node* first = &last;
    while (first->parent != kNone && nodes_[first->parent].matched >= cycle_begins_) {
      first = &nodes_[first->parent];
    }
    const std::vector<Step> before = steps_to(*first);
    const std::vector<Step> all = steps_to(last);
    try {
      return violates(last,
                      make_trace(fabric_.program(), before, {all.begin() + std::ssize(before), all.end()}));
    } catch (const ReplayError&) {
      return std::nullopt;
    }
  }

  Transplant violates(const Node& last, ViolationKind kind) const {
    return violates(last, make_trace(fabric_.program(), steps_to(last), kind));
  }

  Transplant violates(const Node& last, Trace trace) const {
    const std::string how = last.matched == old_steps_.size()
                                ? "The old execution is still possible, and ends"
                                : fmt::format(
                                      "The first {} of the {} events of the old execution are still "
                                      "possible, and can lead on",
                                      last.matched, old_steps_.size());
    std::string explanation =
        fmt::format("{} {} a violation ({}): {}.", how, last.matched == old_steps_.size() ? "in" : "to",
                    name_of(trace.violation.kind), trace.violation.message);
    return {Transplant::kViolates, last.matched, trace.violation.where, std::move(explanation),
            std::move(trace)};
  }

  Transplant harmless() const {
    return {
        .result = Transplant::kHarmless,
        .event = nodes_[furthest_].matched,
        .explanation =
            "Every event of the old execution is still possible, but its violation was not found after them.",
        .run = steps_to(nodes_[furthest_])};
  }

  Transplant blocked() {
    const Program& program = fabric_.program();
    const uint32_t event = nodes_[furthest_].matched;
    Transplant result{.result = Transplant::kBlocked, .event = event, .run = steps_to(nodes_[furthest_])};
    result.explanation = fmt::format("The old execution stops being possible at event {} of {}, where {}. ",
                                     event + 1, old_steps_.size(), old_steps_[event].text());
    const auto thread = std::ranges::find(program.threads, old_steps_[event].actor, &Thread::name);
    if (instead_) {
      result.where = instead_->where;
      const bool located = result.where.line != 0;
      result.explanation +=
          fmt::format("Now {}{}.", instead_->text(),
                      located ? ", at " + file_and_line(program.variant, result.where) : "");
    } else if (thread != program.threads.end()) {
      decode(seen_[furthest_], state_);
      const Instruction& at = fabric_.instruction(state_, thread - program.threads.begin());
      result.where = at.code == Code::kEnd ? Location{} : at.where;
      result.explanation += at.code == Code::kEnd
                                ? fmt::format("Now {} has ended by then.", thread->name)
                                : fmt::format("Now {} does not get past {}, `{}`.", thread->name,
                                              file_and_line(program.variant, at.where),
                                              statement_at(program.variant, at.where));
    } else {
      result.explanation += "The new variant has no such step at that point.";
    }
    if (!open_.empty()) {
      result.explanation +=
          fmt::format(" The search for a way round stopped after {} states.", nodes_.size());
    }
    return result;
  }

  Fabric fabric_;
  ViolationKind kind_;
  std::unique_ptr<Semantics> merged_;
  ProgressSearch progress_;
  uint32_t large_searches_ = 0;
  std::vector<ToldStep> old_steps_;
  size_t cycle_begins_ = 0;                             // Among those.
  std::unordered_map<std::string, uint32_t> last_due_;  // The last event with this text that is not optional.
  std::set<std::string> old_work_;
  StateSet seen_;
  std::vector<Node> nodes_;                        // By index in seen_.
  std::map<uint32_t, std::deque<uint32_t>> open_;  // Nodes to expand, by Node::matched.
  uint32_t furthest_ = 0;                          // The first node that matched the most events.
  std::optional<ToldStep> instead_;
  State state_;
  State next_;
  std::string bytes_;
  std::optional<InputError> limit_;
};

}  // namespace

Transplant transplant(const Program& program, const Trace& trace, const Program& other) {
  replay(program, trace);
  return Matcher(program, trace, other).run();
}

}  // namespace ringcheck

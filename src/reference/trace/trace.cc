// Making and replaying traces. trace_file.cc reads and writes them.
#include "reference/trace/trace.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "language/frontend.h"
#include "reference/starved/cycle.h"
#include "reference/stuck/hang.h"
#include "reference/trace/needless.h"
#include "reference/trace/numbering.h"
#include "reference/trace/step_text.h"

namespace ringcheck {
namespace {

struct Replayed {
  State state;
  Outcome outcome;
  std::string obstacle;  // Why the run could not go on to its last step; empty if it did.
};

Replayed run_steps(const Fabric& fabric, const Trace& trace) {
  Replayed replayed;
  replayed.outcome = fabric.start(replayed.state);
  size_t taken = 0;
  trace.each_step([&](Step step) {
    if (!replayed.outcome.ok()) {
      replayed.obstacle =
          fmt::format("the run is over after {} of its {} literal steps", taken, trace.literal_steps());
    } else if (!fabric.enabled(replayed.state, step)) {
      replayed.obstacle = fmt::format("literal step {} of {}, `{}`, is not enabled", taken + 1,
                                      trace.literal_steps(), name_of(step.kind));
    } else {
      replayed.outcome = fabric.apply(replayed.state, step);
      ++taken;
    }
    return replayed.obstacle.empty();
  });
  return replayed;
}

std::optional<Violation> violation_at(const Fabric& fabric, const Replayed& replayed, ViolationKind kind,
                                      std::string_view told, std::vector<Step>* continuation) {
  if (!replayed.outcome.ok()) {
    return replayed.outcome.kind == Outcome::kViolation ? std::optional(replayed.outcome.violation)
                                                        : std::nullopt;
  }
  if (kind == ViolationKind::kStuck) {
    const std::optional<Hang> hang = find_hang(fabric, replayed.state, told);
    if (hang && continuation != nullptr) {
      *continuation = hang->continuation;
    }
    return hang ? std::optional(hang->violation) : std::nullopt;
  }
  std::optional<Violation> violation = fabric.broken_invariant(replayed.state);
  if ((!violation || violation->kind != kind) && fabric.done(replayed.state) &&
      fabric.quiet(replayed.state)) {
    violation = fabric.broken_final(replayed.state);
  }
  return violation;
}

Violation replay_to(const Fabric& fabric, const Trace& trace, ViolationKind kind,
                    std::vector<Step>* continuation) {
  const Replayed replayed = run_steps(fabric, trace);
  if (!replayed.obstacle.empty()) {
    throw ReplayError(replayed.obstacle);
  }
  std::optional<Violation> violation;
  try {
    if (kind == ViolationKind::kStarved && replayed.outcome.ok()) {
      if (continuation != nullptr) *continuation = trace.cycle;
      return judge_cycle(fabric, replayed.state, trace.cycle);
    }
    violation =
        violation_at(fabric, replayed, kind, trace.confirmed ? trace.violation.message : "", continuation);
  } catch (const InputError& error) {
    throw ReplayError(error.what());
  }
  if (!violation || violation->kind != kind) {
    throw ReplayError(
        fmt::format("it should end in a violation of kind {}, but {}", name_of(kind),
                    violation ? fmt::format("ends in {}", name_of(violation->kind)) : "does not"));
  }
  return *violation;
}

using Groups = std::vector<std::vector<Step>>;

// Moves all that the timed-out end's packets still do to just before its time-out, groups[group][index].
// There are as many groups afterwards as before. Gives nothing if no packet arrives after the time-out.
std::optional<Groups> with_arrivals_first(const Groups& groups, size_t group, size_t index) {
  const EndId end = groups[group][index].actor;
  const auto arrives = [end](Step step) {
    return (step.kind == StepKind::kAccept || step.kind == StepKind::kExecute ||
            step.kind == StepKind::kOvertake) &&
           step.actor == end;
  };
  const auto lands = [end](Step step) { return step.kind == StepKind::kPlace && step.actor == peer_of(end); };
  Groups before(groups.begin(), groups.begin() + group);
  Groups after;
  std::vector<Step> moved(groups[group].begin(), groups[group].begin() + index);
  bool late = false;
  for (size_t from = group; from < groups.size(); ++from) {
    std::vector<Step> kept;
    for (size_t at = from == group ? index : 0; at < groups[from].size(); ++at) {
      const Step step = groups[from][at];
      late = late || arrives(step);
      (arrives(step) || lands(step) ? moved : kept).push_back(step);
    }
    if (kept.empty()) {
      before.push_back(std::exchange(moved, {}));
    } else {
      after.push_back(std::move(kept));
    }
  }
  after.front().insert(after.front().begin(), moved.begin(), moved.end());
  before.insert(before.end(), after.begin(), after.end());
  return late ? std::optional(before) : std::nullopt;
}

// "It arrived, then the sender timed out" and "the sender timed out, then it arrived" often lead to the same
// state in as many steps. The first is the everyday lost acknowledgement, so a trace shows a late arrival
// only when it matters.
void prefer_lost_acknowledgements(const Fabric& fabric, Trace& trace) {
  const Replayed original = run_steps(fabric, trace);
  if (!original.obstacle.empty()) {
    return;
  }
  for (EndId end = 0; end < fabric.program().ends(); ++end) {  // An end times out at most once.
    for (size_t group = 0; group < trace.groups.size(); ++group) {
      const std::vector<Step>& steps = trace.groups[group];
      const auto found = std::ranges::find_if(
          steps, [end](Step step) { return is_time_out(step.kind) && step.actor == end; });
      if (found == steps.end()) {
        continue;
      }
      if (std::optional<Groups> other = with_arrivals_first(trace.groups, group, found - steps.begin())) {
        trace.groups.swap(*other);
        const Replayed replayed = run_steps(fabric, trace);
        // A step that fails in the same words needs no more: the rest of its state is never looked at.
        const bool same_end = original.outcome.kind == Outcome::kViolation
                                  ? replayed.outcome.violation.message == original.outcome.violation.message
                                  : replayed.state == original.state;
        if (!replayed.obstacle.empty() || !same_end || replayed.outcome.kind != original.outcome.kind) {
          trace.groups.swap(*other);
        }
      }
      break;
    }
  }
}

Trace finish_trace(const Fabric& fabric, Trace trace, ViolationKind kind) {
  trace.variant = fabric.program().variant;
  if (trace.packed.empty()) {
    Trace tidy = trace;
    prefer_lost_acknowledgements(fabric, tidy);
    drop_needless_steps(fabric, tidy, kind);
    tidy.violation = replay_to(fabric, tidy, kind, &tidy.continuation.emplace());
    // A packet may have been there only to use up a sequence number.
    if (why_misnumbered(fabric.program(), tidy).empty()) return tidy;
  }
  trace.violation = replay_to(fabric, trace, kind, &trace.continuation.emplace());
  return trace;
}

}  // namespace

bool Trace::each_step(const std::function<bool(Step)>& take) const {
  const auto takes_all = [&](const std::vector<Step>& steps) {
    return std::ranges::all_of(steps, std::cref(take));
  };
  const auto takes_block = [&](const std::string& block) { return each_packed_step(block, take); };
  return takes_all(opening) && std::ranges::all_of(packed, takes_block) &&
         std::ranges::all_of(groups, takes_all) && takes_all(closing);
}

size_t Trace::literal_steps() const {
  size_t count = 0;
  each_step([&](Step) { return ++count > 0; });
  return count;
}

std::vector<Step> Trace::steps() const {
  std::vector<Step> all;
  each_step([&](Step step) {
    all.push_back(step);
    return true;
  });
  return all;
}

TraceMaker::TraceMaker(const Semantics& semantics) : semantics_(semantics) {
  semantics.start(nullptr, [&](const Transition& start) {
    trace_.opening.assign(start.steps.begin(), start.steps.end());
    state_ = start.state;
    running_ = start.outcome.ok();
  });
}

void TraceMaker::operator()(std::span<const StepId> steps, bool closes) {
  std::vector<Step> literal;
  for (const StepId id : steps) {
    std::optional<State> next;
    if (running_) {
      semantics_.follow(state_, id, [&](const Transition& transition) {
        if (!next) {
          literal.insert(literal.end(), transition.steps.begin(), transition.steps.end());
          next = transition.state;
          running_ = transition.outcome.ok();
        }
      });
    }
    if (!next)
      throw ReplayError(fmt::format("step {}, with the id {}, is not enabled", trace_.depth() + 1, id));
    state_ = std::move(*next);
  }
  unpacked_steps_ += literal.size();
  (closes ? trace_.closing : trace_.groups.emplace_back()) = std::move(literal);
  if (unpacked_steps_ >= kPackedSteps) {
    trace_.packed_depth = trace_.depth();
    trace_.packed.push_back(pack_groups(std::exchange(trace_.groups, {})));
    unpacked_steps_ = 0;
  }
}

Trace TraceMaker::finish(ViolationKind kind) {
  return finish_trace(semantics_.fabric(), std::move(trace_), kind);
}

Trace TraceMaker::without_violation() && {
  trace_.variant = semantics_.fabric().program().variant;
  trace_.continuation.emplace();
  return std::move(trace_);
}

Trace make_trace(const Semantics& semantics, std::span<const StepId> path, ViolationKind kind) {
  TraceMaker maker(semantics);
  for (const StepId& id : path) maker({&id, 1}, false);
  return maker.finish(kind);
}

Trace make_trace(const Program& program, std::span<const Step> steps, ViolationKind kind) {
  Trace trace;
  for (const Step step : steps) {
    trace.groups.push_back({step});
  }
  return finish_trace(Fabric(program, {.repaired_losses = true}), std::move(trace), kind);
}

Trace make_trace(const Program& program, std::span<const Step> steps, std::vector<Step> cycle) {
  Trace trace;
  trace.variant = program.variant;
  for (const Step step : steps) trace.groups.push_back({step});
  trace.cycle = std::move(cycle);
  trace.violation = replay_to(Fabric(program), trace, ViolationKind::kStarved, &trace.continuation.emplace());
  return trace;
}

Violation replay(const Program& program, const Trace& trace, std::vector<Step>* continuation) {
  Violation met =
      replay_to(Fabric(program, {.repaired_losses = true}), trace, trace.violation.kind, continuation);
  // A stuck state can lead to several hangs, so its line is only that of the one that was shown.
  if (met.kind != ViolationKind::kStuck &&
      (met.where.file != trace.violation.where.file || met.where.line != trace.violation.where.line)) {
    throw ReplayError(fmt::format("its violation is on line {}, not on line {}", met.where.line,
                                  trace.violation.where.line));
  }
  // Nothing is left of the rules by which its release found no excuse.
  if (met.kind == ViolationKind::kAbort && program.old.infers_intent) met.message = trace.violation.message;
  return met;
}

}  // namespace ringcheck

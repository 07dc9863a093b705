// Making and replaying traces. trace_file.cc reads and writes them.
#include "reference/trace/trace.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "language/frontend.h"
#include "reference/stuck/hang.h"
#include "reference/trace/needless.h"

namespace ringcheck {
namespace {

struct Replayed {
  State state;
  Outcome outcome;
  std::string obstacle;  // Why the run could not go on to its last step; empty if it did.
};

Replayed run_steps(const Fabric& fabric, const std::vector<Step>& steps) {
  Replayed replayed;
  replayed.outcome = fabric.start(replayed.state);
  for (size_t index = 0; index < steps.size(); ++index) {
    if (!replayed.outcome.ok()) {
      replayed.obstacle =
          fmt::format("the run is over after {} of its {} literal steps", index, steps.size());
      break;
    }
    if (!fabric.enabled(replayed.state, steps[index])) {
      replayed.obstacle = fmt::format("literal step {} of {}, `{}`, is not enabled", index + 1, steps.size(),
                                      name_of(steps[index].kind));
      break;
    }
    replayed.outcome = fabric.apply(replayed.state, steps[index]);
  }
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
  const Replayed replayed = run_steps(fabric, trace.steps());
  if (!replayed.obstacle.empty()) {
    throw ReplayError(replayed.obstacle);
  }
  std::optional<Violation> violation;
  try {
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
  const Replayed original = run_steps(fabric, trace.steps());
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
        const Replayed replayed = run_steps(fabric, trace.steps());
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

void join_groups(const std::vector<size_t>& lengths, Trace& trace) {
  const std::vector<std::vector<Step>> parts = std::exchange(trace.groups, {});
  auto part = parts.begin();
  const auto join = [&](size_t length) {
    std::vector<Step> steps;
    for (; length > 0; --length, ++part) {
      steps.insert(steps.end(), part->begin(), part->end());
    }
    return steps;
  };
  std::ranges::transform(lengths, std::back_inserter(trace.groups), join);
  trace.closing = join(parts.end() - part);
}

Trace finish_trace(const Fabric& fabric, Trace trace, ViolationKind kind) {
  trace.variant = fabric.program().variant;
  prefer_lost_acknowledgements(fabric, trace);
  drop_needless_steps(fabric, trace, kind);
  trace.violation = replay_to(fabric, trace, kind, &trace.continuation.emplace());
  return trace;
}

}  // namespace

std::vector<Step> Trace::steps() const {
  std::vector<Step> all = opening;
  for (const std::vector<Step>& group : groups) {
    all.insert(all.end(), group.begin(), group.end());
  }
  all.insert(all.end(), closing.begin(), closing.end());
  return all;
}

Trace make_trace(const Semantics& semantics, std::span<const StepId> path, ViolationKind kind,
                 const std::vector<size_t>* lengths) {
  Trace trace;
  State state;
  bool running = true;
  semantics.start(nullptr, [&](const Transition& start) {
    trace.opening.assign(start.steps.begin(), start.steps.end());
    state = start.state;
    running = start.outcome.ok();
  });
  for (const StepId id : path) {
    std::optional<State> next;
    if (running) {
      semantics.follow(state, id, [&](const Transition& transition) {
        if (!next) {
          trace.groups.emplace_back(transition.steps.begin(), transition.steps.end());
          next = transition.state;
          running = transition.outcome.ok();
        }
      });
    }
    if (!next) {
      throw ReplayError(
          fmt::format("step {} of {}, with the id {}, is not enabled", trace.depth() + 1, path.size(), id));
    }
    state = std::move(*next);
  }
  if (lengths != nullptr) {
    join_groups(*lengths, trace);
  }
  return finish_trace(semantics.fabric(), std::move(trace), kind);
}

Trace make_trace(const Program& program, std::span<const Step> steps, ViolationKind kind) {
  Trace trace;
  for (const Step step : steps) {
    trace.groups.push_back({step});
  }
  return finish_trace(Fabric(program, {.repaired_losses = true}), std::move(trace), kind);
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
  return met;
}

}  // namespace ringcheck

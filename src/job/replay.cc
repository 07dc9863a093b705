// More room only adds runs, so most violations stand whatever the bounds. Two kinds may not. A full queue of
// notices never drains by itself, so a run can be refused there, or fall quiet. And a hang is a hang only
// while no added run leads out of it.
//
// So the replay lists what can follow the stuck state, for each team that has work, and doubles each bound
// that waits there until none does. If that gives a way out, the job is searched again with more room. If a
// bound still waits with much room, or the states are too many, the hang stands only if loose runs from the
// end of its continuation make no progress. An avoidable end counts as progress there only if notices or
// posts wait, since no other bound stops a thread in a quiet state.
#include "job/replay.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>

#include "base/failed_check.h"
#include "compiler/pull/spell_out.h"
#include "job/numbered_search.h"
#include "language/frontend.h"
#include "merge/parts.h"
#include "reference/merged/merged.h"
#include "reference/stuck/fault_free.h"
#include "reference/stuck/loose_runs.h"
#include "reference/stuck/merged_closure.h"
#include "reference/stuck/progress_search.h"
#include "reference/stuck/state_set.h"
#include "reference/trace/numbering.h"
#include "reference/trace/trace.h"

namespace ringcheck {
namespace {

constexpr size_t kMostHangBytes = size_t{16} << 20;
constexpr uint64_t kMostHangStates = 100'000;
// A way out of a hang is sought until each bound that still makes a step wait has this much room.
constexpr uint32_t kEnoughForAHang = 32;

// Nothing, if a step of the trace is not enabled.
std::optional<State> last_state(const Program& program, const Trace& trace) {
  const Fabric fabric(program, {.repaired_losses = true});
  State state;
  fabric.start(state);
  const bool runs = trace.each_step([&](Step step) {
    if (!fabric.enabled(state, step)) return false;
    fabric.apply(state, step);
    return true;
  });
  return runs ? std::optional(std::move(state)) : std::nullopt;
}

bool replays_on(const Program& program, const Trace& trace) {
  try {
    replay(program, trace);
    return true;
  } catch (const ReplayError&) {
    return false;
  }
}

// The default bounds at which a notice can wait.
Bounds waiting_notices(const Program& written, const Program& searched) {
  Bounds bounds;
  for (const DefaultBound& bound : default_bounds(written, searched)) {
    if (!bound.refuses && bound.holds_notices())
      bounds[bound.name] = std::max(bounds[bound.name], bound.value);
  }
  return bounds;
}

Program with_most_of(const Program& searched, Bounds bounds) {
  for (auto& [name, value] : bounds) value = most_of(name, value);
  return with_bounds(searched, bounds);
}

// The trace may have a notice take a receive that a `recv` had given back behind buffered stores.
Bounds late_recvs_it_defies(const Program& searched, const Trace& trace, const StillShows& shows) {
  Bounds late = all_late_recvs(searched);
  if (late.empty()) return late;
  Program exact = searched;
  for (Thread& thread : exact.threads)
    std::ranges::copy(thread.prompt_receives, std::back_inserter(thread.buffered_calls));
  return (shows ? shows(exact) : replays_on(exact, trace)) ? Bounds() : late;
}

Bounds notices_it_rests_on(const Program& written, const Program& searched, const Trace& trace,
                           const StillShows& shows) {
  Bounds now = waiting_notices(written, searched);
  if (now.empty()) return now;
  const Program roomy = with_most_of(searched, now);
  const bool stands = shows                                           ? shows(roomy)
                      : trace.violation.kind == ViolationKind::kStuck ? last_state(roomy, trace).has_value()
                                                                      : replays_on(roomy, trace);
  return stands ? Bounds() : now;
}

// False if there are too many states to see them all.
bool observe_all_from(const Semantics& semantics, const State& start, Observer& observer) {
  StateSet keys;
  std::deque<std::string> open(1);
  encode(start, open.front());
  std::string key;
  size_t bytes = 0;
  for (State state; !open.empty() && bytes < kMostHangBytes; open.pop_front()) {
    decode(open.front(), state);
    semantics.expand(state, &observer, [&](const Transition& step) {
      if (!step.outcome.ok() || is_never_a_way(semantics.fabric().program(), step.steps[0])) return;
      semantics.key(step.state, key);
      if (!keys.insert(key).is_new) return;
      encode(step.state, open.emplace_back());
      bytes += key.size() + open.back().size();
    });
  }
  return open.empty();
}

// What can follow a trace's last state without a fault. A team with no work has no way, whatever room it has.
class HangSight {
 public:
  HangSight(const Program& searched, const Trace& trace) : program_(searched), goal_(trace.violation.goal) {
    const std::optional<State> last = last_state(program_, trace);
    if (!last || !fabric_.quiet(*last)) return;
    start_ = without_faults(program_, *last);
    for (const Team& team : find_teams(Plan(program_, {}), goal_)) {
      std::vector<bool> others = team.has_thread;
      others.flip();
      if (team.has_work) teams_.push_back(merged_semantics(program_, {}, others));
    }
  }

  const Program& program() const { return program_; }

  ProgressSearch::Answer way_out() const {
    ProgressSearch::Answer worst = start_ ? ProgressSearch::kImpossible : ProgressSearch::kPossible;
    for (const auto& team : teams_) {
      const ProgressSearch::Answer answer =
          ProgressSearch(*team).towards(goal_, start_.value(), kMostHangStates);
      if (answer == ProgressSearch::kPossible) return answer;
      if (answer == ProgressSearch::kUndecided) worst = answer;
    }
    return worst;
  }

  // False if there are too many states to see them all at little cost.
  bool observe_briefly(Observer& observer) const {
    return std::ranges::all_of(
        teams_, [&](const auto& team) { return observe_all_from(*team, start_.value(), observer); });
  }

  void observe_all(Observer& observer) const { confirm_stuck(program_, start_.value(), goal_, &observer); }

 private:
  const Program program_;
  const uint32_t goal_;
  const Fabric fabric_{program_};
  std::optional<State> start_;  // Nothing, if the trace does not lead to a quiet state.
  std::vector<std::unique_ptr<Semantics>> teams_;
};

// The quiet state that the trace and its continuation lead to, if no default holds notices back. Nothing, if
// they then lead elsewhere.
std::optional<State> state_of_hang(const Fabric& roomy, const Program& searched, const Trace& trace) {
  const std::optional<State> last = last_state(roomy.program(), trace);
  if (!last) return {};
  std::vector<Step> steps = trace.continuation.value_or(std::vector<Step>());
  if (!trace.continuation) replay(searched, trace, &steps);
  State state = without_faults(roomy.program(), *last);
  const auto take = [&](Step step) {
    if (!roomy.enabled(state, step)) return false;
    const Outcome outcome = roomy.apply(state, step);
    return outcome.ok() && !is_progress(outcome, trace.violation.goal);
  };
  if (!std::ranges::all_of(steps, take)) return {};
  for (uint64_t taken = 0; !roomy.quiet(state); ++taken) {
    steps.clear();
    roomy.list_all(state, steps);
    std::erase_if(
        steps, [&](Step step) { return step.kind == StepKind::kThread || is_never_a_way(searched, step); });
    if (taken == kMostHangStates || steps.empty() || !take(steps.front())) return {};
  }
  return state;
}

Outlook outlook_of_hang(const Program& written, const Program& searched, const Trace& trace) {
  const Program roomy = with_most_of(searched, waiting_notices(written, searched));
  const Fabric fabric(roomy);
  const std::optional<State> hang = state_of_hang(fabric, searched, trace);
  if (!hang) return Outlook::kProgress;
  std::vector<uint32_t> threads;
  for (const Team& team : find_teams(Plan(searched, {}), trace.violation.goal)) {
    for (uint32_t thread = 0; team.has_work && thread < team.has_thread.size(); ++thread) {
      if (team.has_thread[thread]) threads.push_back(thread);
    }
  }
  return outlook_with_any_room(fabric, *hang, threads, trace.violation.goal);
}

// Those that make a step wait in a hang, from which these points can be reached. The default depth is one
// that a send queue may have, so a hang stands in which `has_room` says no, but no post is left waiting.
std::vector<DefaultBound> waiting_in_hang(const Program& written, const Program& searched,
                                          const Program& raised, const Trace& trace,
                                          const std::vector<bool>& reached) {
  const auto holds_up_a_post = [&](const DefaultBound& bound) {
    const Fabric fabric(searched);
    Coverage waits(searched);
    const std::optional<State> hang = state_of_hang(fabric, searched, trace);
    if (hang) fabric.observe(*hang, waits);
    return !hang || waits.flags[bound.point];
  };
  std::vector<DefaultBound> bounds = default_bounds(written, raised);
  std::erase_if(bounds, [&](const DefaultBound& bound) {
    return !reached[bound.point] || bound.refuses || (bound.is_visible && !holds_up_a_post(bound));
  });
  return bounds;
}

// A `stores` that rose only a little gives calls a choice that they lack with more room.
bool has_same_steps(const Program& one, const Program& other) {
  const auto length = [](const Thread& thread) { return thread.code.size(); };
  return std::ranges::equal(one.threads, other.threads, {}, length, length);
}

// Gives the hang more room for as long as a step waits in it. That is far cheaper than to search again.
Needs needs_of_hang(const Program& written, const Program& searched, const Trace& trace) {
  std::optional<Outlook> known;
  const auto outlook = [&] {
    return known ? *known : known.emplace(outlook_of_hang(written, searched, trace));
  };
  // A run that avoids an end stays fair with more room, unless a bound can keep a thread from moving while
  // the fabric is quiet.
  Outlook harmless = Outlook::kAvoidableEnd;
  Bounds raised;
  Needs needs;
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    const Program roomier = with_bounds(searched, raised);
    if (!has_same_steps(searched, roomier)) break;
    const HangSight sight(roomier, trace);
    const ProgressSearch::Answer way = raised.empty() ? ProgressSearch::kImpossible : sight.way_out();
    if (way == ProgressSearch::kPossible) return needs;
    if (way == ProgressSearch::kUndecided) break;
    Coverage reached(sight.program());
    if (!sight.observe_briefly(reached)) {
      if (outlook() == Outlook::kNothing) return {};
      sight.observe_all(reached);
    }
    Bounds late = late_receives_for_hang(sight.program(), reached.flags, trace.violation.awaits_stores);
    if (!late.empty()) return {.late_receives = std::move(late)};
    needs = {};
    for (const DefaultBound& bound :
         waiting_in_hang(written, searched, sight.program(), trace, reached.flags)) {
      needs.add(bound);
      if (bound.is_visible) needs.unsized[bound.name] = searched.queue_pairs[bound.pair].depth;
      if (bound.holds_notices() || bound.queue == Points::kSendQueue) harmless = Outlook::kNothing;
    }
    if (needs.empty()) return {};
    Bounds full = needs.waiting;
    full.insert(needs.unsized.begin(), needs.unsized.end());
    for (const auto& [name, value] : full) {
      if (raised.contains(name) && value >= kEnoughForAHang) continue;
      const std::optional<uint32_t> larger = larger_value(name, value);
      if (!larger) return needs.unsized.empty() ? Needs{.waiting = {{name, value}}} : needs;
      raised[name] = *larger;
      has_grown = true;
    }
  }
  return outlook() <= harmless ? Needs() : needs;
}

Replayed rejected_for(const std::exception& error) {
  return {.cause = Cause::kRejected,
          .obstacle = fmt::format(
              "its trace does not replay on the reference checker, which is a bug in ringcheck: {}",
              error.what())};
}

Replayed judge_trace(const Program& written, const Program& searched, const Trace& trace) {
  if (std::optional<Unreal> unreal = why_unreal(written, searched, trace)) {
    if (unreal->misnumbered.empty()) return {.needs = std::move(unreal->needs)};
    return {.cause = Cause::kLeftOutRuns, .obstacle = std::move(unreal->misnumbered)};
  }
  std::string file = write_trace(trace);
  if (file.size() > kMaxTraceBytes)
    return {.cause = Cause::kNoTrace,
            .obstacle = fmt::format("its trace is larger than {} MiB", kMaxTraceBytes >> 20)};
  return {violated_in(searched, trace), std::move(file)};
}

}  // namespace

Needs needs_of_trace(const Program& written, const Program& searched, const Trace& trace,
                     const StillShows& shows) {
  if (Bounds late = late_recvs_it_defies(searched, trace, shows); !late.empty())
    return {.late_receives = std::move(late)};
  if (Bounds notices = notices_it_rests_on(written, searched, trace, shows); !notices.empty())
    return {.waiting = std::move(notices)};
  const bool is_hang = !shows && trace.violation.kind == ViolationKind::kStuck;
  return is_hang ? needs_of_hang(written, searched, trace) : Needs();
}

std::optional<Unreal> why_unreal(const Program& written, const Program& searched, const Trace& trace,
                                 const StillShows& shows) {
  if (std::string why = why_misnumbered(searched, trace); !why.empty())
    return Unreal{.misnumbered = std::move(why)};
  Needs needs = needs_of_trace(written, searched, trace, shows);
  return needs.empty() ? std::nullopt : std::optional(Unreal{.needs = std::move(needs)});
}

Replayed replay_found(const Program& written, const Program& searched, Reductions reductions,
                      const FoundViolation& found) {
  try {
    const auto semantics = merged_semantics(searched, reductions);
    TraceMaker maker(*semantics);
    spell_out(searched, reductions, found.path, found.kind, std::ref(maker));
    const Trace trace = maker.finish(found.kind);
    if (trace.depth() != found.depth) throw ReplayError(fmt::format("its path has {} steps", trace.depth()));
    return judge_trace(written, searched, trace);
  } catch (const ReplayError& error) {
    return rejected_for(error);
  } catch (const FailedCheck& error) {
    return rejected_for(error);
  }
}

}  // namespace ringcheck

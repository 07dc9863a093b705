// More room only adds runs, so most violations stand whatever the bounds. Two kinds may not. A full queue of
// notices never drains by itself, so a run can be refused there, or fall quiet. And a hang is a hang only
// while no added run leads out of it.
#include "job/replay.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>

#include "compiler/pull/spell_out.h"
#include "job/filling_runs.h"
#include "language/frontend.h"
#include "merge/parts.h"
#include "reference/merged/merged.h"
#include "reference/stuck/fault_free.h"
#include "reference/stuck/progress_search.h"
#include "reference/stuck/state_set.h"
#include "reference/trace/trace.h"

namespace ringcheck {
namespace {

constexpr size_t kMostHangBytes = size_t{16} << 20;
constexpr uint64_t kMostHangStates = 100'000;
// A hang is confirmed until each bound that still makes a step wait has this much room,
constexpr uint32_t kEnoughForAHang = 32;
// and then stands if a run fills this much too.
constexpr uint32_t kRoomOfEndlessHang = 1024;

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

Bounds notices_it_rests_on(const Program& written, const Program& searched, const Trace& trace) {
  Bounds now;
  Bounds most;
  for (const DefaultBound& bound : default_bounds(written, searched)) {
    if (bound.refuses || !bound.holds_notices()) continue;
    now[bound.name] = std::max(now[bound.name], bound.value);
    most[bound.name] = most_of(bound.name);
  }
  if (now.empty()) return now;
  const Program roomy = with_bounds(searched, most);
  const bool stands = trace.violation.kind == ViolationKind::kStuck ? last_state(roomy, trace).has_value()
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
      if (!step.outcome.ok() || is_never_a_way(step.steps[0].kind)) return;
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

  // If there are too many states to see them all, runs that aim at each bound stand in for the rest.
  std::vector<bool> points(const Program& written) const {
    Coverage coverage(program_);
    bool is_sample = false;
    for (const auto& team : teams_) is_sample |= !observe_all_from(*team, start_.value(), coverage);
    for (const DefaultBound& bound : default_bounds(written, program_)) {
      if (is_sample && !coverage.flags[bound.point])
        coverage.flags[bound.point] = filling(bound) != Filling::kNever;
    }
    return std::move(coverage.flags);
  }

  Filling filling(const DefaultBound& bound) const {
    return start_ ? filling_of(fabric_, *start_, bound) : Filling::kNever;
  }

  bool has_way_when_full(const DefaultBound& bound) const {
    return start_ && fills_a_way(fabric_, *start_, bound, goal_);
  }

 private:
  const Program program_;
  const uint32_t goal_;
  const Fabric fabric_{program_};
  std::optional<State> start_;  // Nothing, if the trace does not lead to a quiet state.
  std::vector<std::unique_ptr<Semantics>> teams_;
};

// Those of the bounds at which the hang would stop waiting, given enough room.
Bounds with_an_end(const Program& written, const Program& searched, const Trace& trace, Bounds waiting) {
  Bounds most;
  for (const auto& [name, value] : waiting) most[name] = std::min(most_of(name), kRoomOfEndlessHang);
  const HangSight roomy(with_bounds(searched, most), trace);
  for (const DefaultBound& bound : default_bounds(written, roomy.program())) {
    // A thread that counts may get to its end, if a queue that only threads drain does not stop it first.
    const bool can_block = bound.holds_notices() || bound.queue == Points::kSendQueue;
    if (waiting.contains(bound.name) &&
        roomy.filling(bound) >= (can_block ? Filling::kInACycle : Filling::kOnce))
      waiting.erase(bound.name);
  }
  return waiting;
}

// Whether a run gets out of the hang, with as much room as a job would give these bounds.
bool has_way_with_most_room(const Program& written, const Program& searched, const Trace& trace,
                            Bounds raised, const Bounds& waiting) {
  for (const auto& [name, value] : waiting) raised[name] = std::max({raised[name], value, kEnoughForEndless});
  const HangSight roomy(with_bounds(searched, raised), trace);
  return std::ranges::any_of(default_bounds(written, roomy.program()), [&](const DefaultBound& bound) {
    return waiting.contains(bound.name) && roomy.has_way_when_full(bound);
  });
}

// Gives the hang more room for as long as a step waits in it. That is far cheaper than to search again.
Footing footing_of_hang(const Program& written, const Program& searched, const Trace& trace) {
  Bounds raised;
  Bounds waiting;
  for (bool is_first = true;; is_first = false) {
    const HangSight sight(with_bounds(searched, raised), trace);
    const ProgressSearch::Answer way = is_first ? ProgressSearch::kImpossible : sight.way_out();
    if (way == ProgressSearch::kPossible) return {{waiting}};
    if (way == ProgressSearch::kUndecided) break;
    const std::vector<bool> reached = sight.points(written);
    Bounds late = late_receives_for_hang(sight.program(), reached, trace.violation.awaits_stores);
    if (!late.empty()) return {{.late_receives = std::move(late)}};
    waiting = needs_of(written, sight.program(), reached, Claimed::kShortest).waiting;
    if (waiting.empty()) return {};
    bool has_grown = false;
    for (const auto& [name, value] : waiting) {
      if (raised.contains(name) && value >= kEnoughForAHang) continue;
      const std::optional<uint32_t> larger = larger_value(name, value);
      if (!larger) return {{{{name, value}}}};
      raised[name] = *larger;
      has_grown = true;
    }
    if (!has_grown) break;
  }
  const Bounds finite = with_an_end(written, searched, trace, waiting);
  if (!finite.empty()) return {{finite}};
  if (has_way_with_most_room(written, searched, trace, raised, waiting)) return {{waiting}};
  return {.confirmed_up_to = waiting};
}

}  // namespace

Footing footing_of(const Program& written, const Program& searched, const Trace& trace) {
  if (Bounds notices = notices_it_rests_on(written, searched, trace); !notices.empty())
    return {{std::move(notices)}};
  return trace.violation.kind == ViolationKind::kStuck ? footing_of_hang(written, searched, trace)
                                                       : Footing();
}

Replayed replay_found(const Program& written, const Program& searched, Reductions reductions,
                      const FoundViolation& found) {
  try {
    const auto semantics = merged_semantics(searched, reductions);
    TraceMaker maker(*semantics);
    spell_out(searched, reductions, found.path, found.kind, std::ref(maker));
    const Trace trace = maker.finish(found.kind);
    if (trace.depth() != found.depth) throw ReplayError(fmt::format("its path has {} steps", trace.depth()));
    Footing footing = footing_of(written, searched, trace);
    if (!footing.needs.empty()) return {.needs = std::move(footing.needs)};
    std::string file = write_trace(trace);
    if (file.size() > kMaxTraceBytes)
      return {.cause = Cause::kNoTrace,
              .obstacle = fmt::format("its trace is larger than {} MiB", kMaxTraceBytes >> 20)};
    Violated violation =
        violated_in(searched, trace, found.minimal ? Violated::kNoDoubt : Violated::kNotSearchedFor);
    violation.confirmed_up_to = std::move(footing.confirmed_up_to);
    return {std::move(violation), std::move(file)};
  } catch (const ReplayError& error) {
    return {.cause = Cause::kRejected,
            .obstacle = fmt::format(
                "its trace does not replay on the reference checker, which is a bug in ringcheck: {}",
                error.what())};
  }
}

}  // namespace ringcheck

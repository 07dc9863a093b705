// A default bound must decide nothing here either. More room adds cycles, so the search is repeated until no
// step waits. And it can make a cycle unfair, by letting a step go on that waited all the way round.
#include "job/fair_cycles.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/child_messages.h"
#include "cycles/starvation.h"
#include "job/letting_go.h"
#include "job/round.h"
#include "language/frontend.h"
#include "reference/trace/numbering.h"
#include "shard/shard.h"

namespace ringcheck {
namespace {

constexpr int kMostRaisesForCycles = 3;
// Where the code shows that there is no such cycle, the search only checks that proof. Its budget then fits
// the smallest worker.
constexpr uint64_t kMostStatesBesideProof = 200'000;
constexpr uint64_t kMostBytesBesideProof = uint64_t{32} << 20;
// The reference checker sees so many in less time than it takes to compile a variant.
constexpr uint64_t kStatesOfOpening = 5'000;
constexpr uint64_t kBytesOfCode = 96 << 20;  // With what its parent claims ahead of it.

CyclesJudged cycles_left_open(Cause cause, std::string_view why) {
  CyclesJudged open;
  open.found.cause = cause;
  open.found.obstacle = undecided_cycles(why);
  return open;
}

// The bounds that make a step wait in some state of the cycle.
Bounds holding_up(const Program& written, const Program& searched, const Trace& trace) {
  const Fabric fabric(searched);
  State state;
  fabric.start(state);
  for (const Step step : trace.steps()) fabric.apply(state, step);
  Coverage reached(searched);
  for (const Step step : trace.cycle) {
    fabric.observe(state, reached);
    fabric.apply(state, step);
  }
  return needs_of(written, searched, reached.flags).waiting;
}

CyclesJudged starved_in(const Program& searched, const Bounds& raised, const Trace& trace) {
  if (const std::string why = why_misnumbered(searched, trace); !why.empty())
    return cycles_left_open(Cause::kLeftOutRuns, fmt::format("it found one, but {}", why));
  CyclesJudged judged;
  judged.found.trace = write_trace(trace);
  if (judged.found.trace.size() > kMaxTraceBytes) {
    return cycles_left_open(Cause::kNoTrace, fmt::format("it found one, whose trace is larger than {} MiB",
                                                         kMaxTraceBytes >> 20));
  }
  Violated& violation = judged.found.violation.emplace(violated_in(searched, trace));
  violation.doubt = Violated::kFirstCycle;
  violation.raised = raised_in(searched, raised);
  return judged;
}

cycles::Starvation search_for_cycle(const Program& searched, const CycleRequest& request, bool is_proved) {
  const uint64_t states = std::min(request.max_states, is_proved ? kMostStatesBesideProof : kStatesOfOpening);
  CycleOutcome opening = search_cycles(searched, request.reductions, states, kMostBytesBesideProof);
  if (is_proved || opening.trace || opening.saw_all) return {std::move(opening)};
  DiskQuota quota(request.room.disk_bytes);
  const std::unique_ptr<Scratch> scratch =
      request.room.disk_bytes == 0 ? nullptr : scratch_in(request.room.folder, quota);
  const uint64_t free_bytes = request.room.memory_bytes;
  const uint64_t memory_bytes = free_bytes - std::min(kBytesOfCode, free_bytes / 3 * 2);
  return cycles::find_starvation(searched, request.reductions, request.is_safe_with_any_room,
                                 {request.max_states, memory_bytes, scratch.get(), tell_parent});
}

CyclesJudged judge_with_room(const Program& written, const CycleRequest& request) {
  Bounds raised = request.raised;
  bool is_proved = !has_fair_goal(written) && holders_surely_let_go(written);
  for (int raises = 0;; ++raises) {
    const auto searched = std::make_shared<const Program>(with_bounds(written, raised));
    const cycles::Starvation starvation = search_for_cycle(*searched, request, is_proved);
    const CycleOutcome& found = starvation.outcome;
    is_proved &= !found.trace;
    const auto left_open = [&](Cause cause, std::string_view why) {
      return is_proved ? CyclesJudged{.states = found.states} : cycles_left_open(cause, why);
    };
    Needs needs;
    if (found.trace) {
      needs = needs_of_cycle(written, raised, *searched, *found.trace);
      if (needs.empty()) return starved_in(*searched, raised, *found.trace);
    } else if (starvation.lacks_room) {
      return left_open(Cause::kNoRoom,
                       fmt::format("it {}ran out of memory{} at {} states",
                                   starvation.lacks_path ? "found one, but on the way there " : "",
                                   request.room.disk_bytes == 0 ? "" : " and disk", found.states));
    } else if (!found.saw_all) {
      return left_open(Cause::kStateLimit, fmt::format("it passed its limit at {} states", found.states));
    } else {
      const JobVerdict own = verdict_of(
          searched, {.verdict = Verdict::kSafe, .coverage = {found.reached.begin(), found.reached.end()}});
      if (!own.is(Verdict::kSafe)) return left_open(own.outcome.cause, own.outcome.reason);
      needs = needs_of(written, *searched, found.reached);
      if (needs.empty()) return {{}, found.states};
    }
    const std::optional<Bounds> larger = raise_bounds(written, raised, needs);
    if (!needs.wants_room() || !larger || raises == kMostRaisesForCycles) {
      if (!needs.unsized.empty()) return left_open(Cause::kDefaultBound, undecided_by(written, needs));
      return left_open(Cause::kDefaultBound, needs.waiting.empty()
                                                 ? "a `post_recv` can be late"
                                                 : fmt::format("a default bound makes a step wait; {}",
                                                               how_to_state(written, needs.waiting)));
    }
    raised = *larger;
  }
}

}  // namespace

std::string undecided_cycles(std::string_view why) {
  return fmt::format("only `starved` is left to rule out, but the search for fair cycles is undecided: {}",
                     why);
}

Needs needs_of_cycle(const Program& written, const Bounds& raised, const Program& searched,
                     const Trace& trace) {
  if (Needs needs = needs_of_trace(written, searched, trace); !needs.empty()) return needs;
  Needs needs;
  needs.waiting = holding_up(written, searched, trace);
  const std::optional<Bounds> larger = needs.empty() ? std::nullopt : raise_bounds(written, raised, needs);
  if (!larger) return needs;
  try {
    replay(with_bounds(written, *larger), trace);
    return {};
  } catch (const ReplayError&) {
    return needs;
  }
}

CyclesJudged judge_cycles(const CycleRequest& request) {
  try {
    return judge_with_room(build_program(request.written), request);
  } catch (const ReplayError& error) {
    return cycles_left_open(
        Cause::kRejected,
        fmt::format("its cycle does not replay, which is a bug in ringcheck: {}", error.what()));
  } catch (const InputError& error) {
    return cycles_left_open(Cause::kBadVariant, error.what());
  } catch (const ScratchError& error) {
    return cycles_left_open(Cause::kUnsound, error.what());
  } catch (const FailedCheck& error) {
    return cycles_left_open(Cause::kUnsound, error.what());
  }
}

void add_cycles(JobVerdict& safe, CyclesJudged cycles) {
  // The searches with larger bounds have seen no cycles.
  std::erase_if(safe.larger, [&](const LargerSearch& larger) {
    return !cycles.states || larger.verdict == Verdict::kSafe;
  });
  safe.cycle_states = cycles.states;
  safe.awaits_cycles = !cycles.states;
  if (cycles.states) return;
  safe.withhold(cycles.found.cause, std::move(cycles.found.obstacle));
  if (cycles.found.violation)
    safe.fall_back_on(*std::move(cycles.found.violation), std::move(cycles.found.trace));
}

}  // namespace ringcheck

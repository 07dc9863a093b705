// The last question of a job that is otherwise safe: whether a fair cycle starves a fair goal. It has its own
// search, of the whole variant, so it owes nothing to the method of that proof. See docs/design/methods.md.
// Thread-safe.
#pragma once

#include "job/child_process.h"
#include "job/replay.h"

namespace ringcheck {

struct CycleRequest {
  Variant written;
  Bounds raised;  // What the job has needed so far.
  Reductions reductions;
  uint64_t max_states = 0;
  bool is_safe_with_any_room = false;  // But for starvation, whatever its default bounds are.
  ChildRoom room;                      // The errand fills it in.
};

// A violation, or why there is no answer, or else the states of a search that found no cycle. It has seen
// them all, unless the code shows that there is none.
struct CyclesJudged {
  Replayed found;
  std::optional<uint64_t> states;
};

// Not all its memory can be limited, so it is an errand.
CyclesJudged judge_cycles(const CycleRequest& request);

// The name of its step in the plan, and the reason of a job that ends there.
inline constexpr std::string_view kCyclesName = "cycles";
std::string undecided_cycles(std::string_view why);

// As needs_of_trace(), for a trace of `starved`. `searched` is `written` with `raised`.
Needs needs_of_cycle(const Program& written, const Bounds& raised, const Program& searched,
                     const Trace& trace);

// It stays safe only if the search has `states`.
void add_cycles(JobVerdict& safe, CyclesJudged cycles);

}  // namespace ringcheck

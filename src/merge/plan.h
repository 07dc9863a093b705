// Which steps of a program merge, and which of its values are dead. plan.cc argues each rule.
//
// The plan only decides. Each engine carries the decisions out in its own way. A plan is immutable once made,
// and points into its program.
#pragma once

#include <mutex>
#include <vector>

#include "language/program.h"
#include "merge/action.h"
#include "merge/dead/dead_values.h"
#include "merge/liveness.h"
#include "merge/readers.h"
#include "merge/reductions.h"
#include "merge/stale_words.h"
#include "merge/usage.h"

namespace ringcheck {

// What one end posts, from its send queue to its peer's notice queue.
struct Direction {
  bool used = false;
  bool eager = false;  // Its packets are accepted, and its requests acknowledged, as soon as they can be.
  bool eager_notices = false;    // A notice moves to the notice queue as soon as it can.
  bool drops_packets = false;    // Packets that a responder in error will never accept are dead.
  bool fences = false;           // A fence can make a request wait.
  bool uses_device = false;      // A request names a word of device memory.
  bool reads_device = false;     // A read does, as its remote word.
  uint32_t word_places = 0;      // If words can overtake packets, how many the placement queue holds; else 0.
  bool can_be_refused = false;   // For want of a receive.
  uint32_t pool = kNone;         // That its notices draw on.
  bool defers_atomics = false;   // It has atomics, and each runs in a step after its accept.
  bool atomics_pass = false;     // And one can run ahead of a word or a notice.
  bool flushes_ranges = false;   // It has a flush with Post::covers.
  bool lands_early = false;      // Results land in steps of their own, which acknowledge nothing.
  bool lands_unordered = false;  // And more than one word can be the next to land.
  bool late_notices = false;     // Placing a notice only delays it, and another step raises it.
  bool late_errors = false;      // Each error completion is a step of its own.
  bool late_successes = false;   // And an end in error can still acknowledge what was served before.
  bool acknowledgements_act = false;  // One can land a result or lift a fence, besides giving a completion.
  bool mixes_connections = false;     // Its placement queue can hold items of several, which keep no order.
  bool resends = false;               // Under `srd`, a loss can have a source word fetched again.
  bool shows_time_outs = false;       // Under `srd`, a test can tell that a request has timed out.
};

// What the search for `stuck` makes of an avoidable end. See hang_graph.cc.
enum class Cuts : uint8_t {
  kWaysOut,  // There is none, or no run can put one off.
  kDoubted,  // It leaves the state undecided.
  kJudged,   // By a HangGraph.
};

struct Plan {
  Plan(const Program& checked, Reductions asked);

  bool starts_step(uint32_t thread, Pc pc) const;  // Whether a merged step can start there.
  // How many ages a thread's step can load, if it rests at `pc` and picks that arm. For a `poll` of a
  // shared queue, how many ends it can pick.
  uint32_t ages(uint32_t thread, Pc pc, uint32_t arm) const;
  bool is_fenced_post(uint32_t thread, Pc pc) const {
    return program.threads[thread].code[pc].code == Code::kPost && !buffered_posts[thread].contains(pc);
  }

  // Whether nothing can tell if the result of this atomic was returned, other than by its completion.
  bool result_is_dead(uint32_t remote_array, uint32_t local_array) const;

  // Worked out when first asked for, since it takes far longer than the rest. Thread-safe.
  const DeadValues& dead() const;

  const Program& program;
  Liveness liveness;
  StaleWords stale;
  Usage usage;
  std::vector<bool> can_fail;         // For each end: it can go into error.
  std::vector<Direction> directions;  // For each end, as the requester.
  Cuts cuts;
  bool may_hide_hangs;  // Cuts are judged, though some fair runs are left out.
  bool asks_each_duty;  // In each state that can be cut; see language/passes/duties.cc.
  QueueWidths widths;
  bool for_cycles;
  uint32_t logged_values;
  ChosenReductions reductions;
  Readers readers;
  std::vector<std::vector<bool>> eager;      // By thread and pc.
  std::vector<std::set<Pc>> buffered_posts;  // By thread. Its other posts wait for the store buffer to empty.

 private:
  mutable std::once_flag finding_dead_;
  mutable DeadValues dead_;
};

}  // namespace ringcheck

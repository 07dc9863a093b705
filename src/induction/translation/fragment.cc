// Every field of a program is named here, and every instruction and setting has a case. So a new one does not
// compile until somebody has said what it means to a proof. If in doubt, refuse it.
#include "induction/translation/fragment.h"

#include <functional>

#include "induction/logic/unproved.h"
#include "language/failures.h"
#include "language/frontend.h"
#include "language/sequences.h"
#include "language/shared_calls.h"
#include "language/tables/steps.h"

namespace ringcheck::induction {
namespace {

// A new step of the fabric need not come with a field. Give it a rule or a refusal before you count it here.
static_assert(std::ranges::distance(kSteps) == 57);

void refuse_if(bool is_used, const char* what) {
  if (is_used) refuse(what);
}

// Fields that the rules read.
void modelled(const auto&...) {}
// Bounds that only make a step wait until the fabric has gone on. The translation has every value of them.
void unbounded(const auto&...) {}
// Fields that only name things, steer a search, or serve a feature that is refused.
void immaterial(const auto&...) {}

// Null if it has a rule.
const char* lack_of(Code code) {
  // clang-format off
  switch (code) {
    case Code::kAssign: case Code::kEvaluate: case Code::kBranch: case Code::kJump: case Code::kAssert:
    case Code::kFail: case Code::kReach: case Code::kEnterLoop: case Code::kRound: case Code::kAwait:
    case Code::kRetry: case Code::kEnd: case Code::kLoad: case Code::kStore: case Code::kPost: case Code::kPoll:
    case Code::kRecv: case Code::kHasCompletion: case Code::kHasNotice: case Code::kHasRoom: case Code::kFailed:
    case Code::kDrained: case Code::kClose: case Code::kBeginSettle: case Code::kFinishSettle:
    case Code::kDeliver: case Code::kFence: case Code::kAwaitStores: case Code::kLoadFence:
    case Code::kStoreFence: case Code::kCpuFetchAdd: case Code::kCpuCompareSwap: case Code::kAny:
    case Code::kChoose: case Code::kPostRecv: case Code::kBeginRevoke: case Code::kFinishRevoke: case Code::kProgress:
    case Code::kAbort:  // It is an alarm, whatever may permit it.
      return nullptr;
    case Code::kLeave: return "an older fabric";
    case Code::kDate: case Code::kOutdated: case Code::kRenew: case Code::kAcquire: return "`cpu = arm`";
    case Code::kQuiet: return "`quiet()`";
    case Code::kReset: return "`reset`";
    case Code::kCut: return "`assume`";
    case Code::kPersist: return "`persist`";
    case Code::kStartTimer: case Code::kStopTimer: case Code::kExpired: return "timers";
    case Code::kArm: case Code::kHasEvent: case Code::kGetEvent: return "events";
  }
  // clang-format on
  return "that instruction";
}

void admit(const Post& post) {
  const auto& [verb, remote, local, words, values, notice, signaled, fence, id, key, region, strict, notation,
               covers, persists] = post;
  modelled(remote, local, words, values, notice, signaled, id, key, strict, covers);
  unbounded(fence);
  immaterial(notation, persists);
  refuse_if(verb == Verb::kSend && region != kNone, "a `send` that revokes");
}

void admit(const Program& program, const Instruction& at) {
  const auto& [code, where, next, other, arms, in_guard, is_avoidable, own_goals, is_fair, lingers, is_late,
               follows_pick, shows_at_once, left_timers, variable, id_variable, which_variable, number, date,
               after, index, value, last, word, pick, post, text] = at;
  modelled(next, other, arms, in_guard, variable, id_variable, number, index, value, last, word);
  immaterial(is_avoidable, own_goals, is_fair, lingers, is_late, follows_pick, shows_at_once, left_timers,
             date, after, text);
  if (const char* lack = lack_of(code)) refuse(lack + (" at " + file_and_line(program.variant, where)));
  admit(post);
  const auto& [ids, pick_index, completion_queue] = pick;
  modelled(pick_index, completion_queue);
  refuse_if(which_variable != kNone && code != Code::kPoll, "timers");
  // The denial of an orphaned read drops the atomics that were accepted behind it.
  refuse_if(code == Code::kPost && is_atomic(post.verb) &&
                std::ranges::any_of(ids, std::bind_front(leaves_orphans, std::cref(program))),
            "an atomic beside reads of a region");
  for (const EndId end : code == Code::kHasRoom ? ids : std::vector<EndId>()) {
    refuse_if(!program.queue_pair_of(end).states_depth, "`has_room` where `depth` is not stated");
  }
}

void admit(const Program& program, const Thread& thread) {
  const auto& [name, host, is_service, recovers, is_clock, variables, dates, answer_dates, code, loops,
               stores_privately, buffers_signals, revoke_bit, exemption, may_abort, buffered_calls,
               prompt_receives] = thread;
  modelled(is_service, variables);
  immaterial(name, host, dates, answer_dates, loops, stores_privately, buffers_signals, revoke_bit,
             may_abort);
  refuse_if(exemption != kNone, "`exempt`");
  refuse_if(recovers, "crashes");
  refuse_if(is_clock, "timers");
  // Any other only gives a receive back late. The store can be that of a late receive, which this program
  // lacks.
  const bool gives_receives =
      !prompt_receives.empty() || std::ranges::count(code, Code::kPostRecv, &Instruction::code) != 0;
  refuse_if(std::ranges::any_of(buffered_calls, &BufferedCall::is_shared) ||
                (program.cpu != Cpu::kSc && gives_receives && language::shares_calls(program, thread)),
            "a call that another thread sees only behind stores");
  for (const Instruction& at : code) admit(program, at);
}

void admit(const QueuePair& pair) {
  const auto& [name, hosts, path, path_number, reliable, depth, states_depth, added_posts, notices,
               own_receives, stale_requests, copies, states_notices, states_stale, late_receives, overflows,
               frees_on_ack, unplaced, states_unplaced, placement, early_notice, ordered_atomics, any_arrival,
               ordered_landing, signaled, reuses, completions, receives, rnr_fails, transport, lends, strays,
               flush_bits] = pair;
  modelled(path, reliable, depth, states_depth, notices, states_notices, overflows, frees_on_ack,
           ordered_atomics, ordered_landing, completions, receives, own_receives, rnr_fails);
  unbounded(unplaced, states_unplaced, stale_requests, states_stale);
  immaterial(name, path_number, copies, signaled, reuses, lends, flush_bits);
  refuse_if(std::ranges::any_of(strays, &Strays::are_kept),
            "a `drained` that is not only waited for, or `reset`");
  refuse_if(hosts[0] == hosts[1], "a loopback");
  refuse_if(added_posts != 0 || late_receives, "a bound that a job has raised");
  refuse_if(early_notice, "`notice = early`");
  switch (placement) {
    case Placement::kWord:
    case Placement::kMessage:
      refuse_if(any_arrival, "`arrival = any` with this placement");
      break;
    case Placement::kAny:
      break;
  }
  switch (transport) {
    case Transport::kRc:
      break;
    case Transport::kSrd:
    case Transport::kUc:
    case Transport::kUd:
      refuse("transports other than `rc`");
  }
}

void admit(const Array& array) {
  const auto& [name, host, first, size, shape, type, initial, region, device, is_lock, doorbell_of,
               persistent, is_crash_mark] = array;
  modelled(size, type, initial, region);
  immaterial(name, host, first, shape, is_lock);
  refuse_if(device, "device memory");
  refuse_if(doorbell_of != kNone, "a bound that a job has raised");
  refuse_if(persistent || is_crash_mark, "crashes");
}

void admit(const ProgressGoal& goal) {
  const auto& [name, threads, point, is_fair, where, exemption, is_watched, stream, is_end] = goal;
  immaterial(name, threads, point, where);
  refuse_if(is_fair, "`fair progress`");
  refuse_if(exemption != kNone || is_watched || stream != kNone || is_end, "`exempt`");
}

void admit(const Stream& stream) {
  const auto& [name, messages, ordered, sequence, excess, exemption] = stream;
  modelled(messages, sequence, excess);
  immaterial(name, ordered);  // A delivery out of order is an alarm either way.
  refuse_if(exemption != kNone, "`exempt`");
}

}  // namespace

void refuse_what_is_not_modelled(const Program& program) {
  const auto& [variant, old, params, loss, link_failures, nic_failures, crashes, cpu, stores, states_stores,
               ownership, dead_adapters_flush, dead_adapters_ignore_close, has_progress, goals, fair_finish,
               tally, permits, survived, hosts, arrays, words, paths, queue_pairs, completion_queues, pools,
               doorbells, regions, timers, armed_queues, streams, sequences, notations, threads, exprs,
               invariants, finals, covers, exemptions, exempted, points] = program;
  modelled(loss, link_failures, paths, regions, sequences, exprs, invariants, finals);
  unbounded(stores, states_stores);
  immaterial(old, params, dead_adapters_flush, dead_adapters_ignore_close, tally, permits, survived, exempted,
             hosts, words, notations, covers, points);
  refuse_if(variant.fabric != kFabricVersion, "an older fabric");
  switch (cpu) {
    case Cpu::kTso:
    case Cpu::kSc:
      break;
    case Cpu::kArm:
      refuse("`cpu = arm`");
  }
  refuse_if(nic_failures != 0, "adapters that die");
  refuse_if(most_tags(program) != 0, "a count in a record");
  refuse_if(crashes != 0, "crashes");
  refuse_if(ownership, "`ownership`");
  refuse_if(!exemptions.empty(), "`exempt`");
  refuse_if(has_progress && (!streams.empty() || !std::ranges::all_of(threads, &Thread::is_service)),
            "`progress` beside a stream or a process");
  refuse_if(fair_finish.line != 0, "`fair finish`");
  refuse_if(!goals.empty() && (!has_progress || !permits.empty()),
            "duties beside a permitted `abort` or an `assume`");
  for (const ProgressGoal& goal : goals) admit(goal);
  for (const QueuePair& pair : queue_pairs) admit(pair);
  for (const auto* queues : {&completion_queues, &pools}) {
    for (const auto& [name, host, size, ends, posted, waits_for_stores] : *queues) {
      modelled(size, ends, posted, waits_for_stores);
      immaterial(name, host);
    }
  }
  refuse_if(!doorbells.empty(), "receives that a notice can outrun");
  refuse_if(!timers.empty(), "timers");
  refuse_if(!armed_queues.empty(), "events");
  for (const Array& array : arrays) admit(array);
  for (const Stream& stream : streams) admit(stream);
  for (const Thread& thread : threads) admit(program, thread);
}

}  // namespace ringcheck::induction

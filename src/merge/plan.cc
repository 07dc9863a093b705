// Which steps of queue pairs are eager; eager.cc has those of threads.
//
// Steps that touch memory are always explicit: fetching, placing, running an atomic, sampling, returning a
// result and draining a device queue. So is Answer, which rules out a time-out.
//
// Transmitting is always eager. A packet has no effect until it is accepted, and after an error it may
// vanish, as if it had not been sent.
//
// Accepting, and an acknowledgement that returns nothing, only enable others. They are eager on a direction
// where all this holds:
//
// - Neither end can go into error or be reset. If the direction carries keys, both its ends count as able to
//   fail.
// - There is no `write_from`, `settle`, overtaking, pool, shared completion queue, send that revokes, or read
//   of device memory.
// - No doorbell of the requester's adapter can be outrun, since an accept shows that adapter its receives.
// - No two-way test sees completions, room or early notices.
//
// Of the other steps:
// - `post_recv`: Explicit, since a receive that is given early can no longer be missed. So is `recv` on `srd`
//   or `ud`, or under `rnr = fail` without a pool.
// - Accepting an atomic, under `atomics = any`: Timed like accepting a read. Its update goes ahead of later
//   packets whenever they are accepted, and takes no place. But it can hold up a notice or a flush. So no
//   notice moves eagerly there, and with a flush the direction is not eager. Nor is any direction with a
//   ranged or persistent flush.
// - Raising a notice: Eager, unless `has_notice` or `drained` is tested two-way, an adapter's death can lose
//   it, or a send revokes. It is then delayed eagerly, which only lets others go on. Where only sends follow
//   it and its place is not needed, a delay changes nothing, so placing it is one explicit step.
// - Land: A step of its own only where that can show. It cannot if every result is dead. Nor can it on an
//   eager direction whose results are single words that land in order with no fence waiting, since their
//   acknowledgements follow at once. Where it is a step, a request whose result has landed is acknowledged
//   like a write.
// - A `poll` of a shared queue: Explicit, since it picks an end. So is a post there if the queue can overrun
//   and the end can fail, since it then makes a completion.
// - A post, `poll` or `recv` on an end that another thread resets: Explicit, since a reset takes away room,
//   completions and notices. Transmitting stays eager: stale packets vanish newest first, which undoes it.
// - Any step of an `srd` or `ud` queue pair: Explicit. Posts, `poll` and `recv` are as usual, except a post
//   on an `srd` end whose `drained` another thread tests, which it can make false again.
//
// A failed request's completion is eager. It only enables a `poll` or a test that waits, and all that the
// request could still do is transmit or land a dead result. The exception is a direction with *late errors*:
//
// - `has_completion` is tested two-way. An eager completion would hide an empty queue between two error
//   completions.
// - The end can fall silent. An eager completion would hide a death that keeps the rest from coming.
// - It has a `write_from`. An eager completion would hide a source that is read after the error.
// - It has late successes, or is `srd` and is closed. An eager completion would hide an `OK`, or a result
//   that lands, after the error.
// - A result is live, and `failed` or `drained` is tested or either end resets. An eager completion would
//   hide a result that lands between a time-out and its completion.
// - Its shared completion queue can overrun. An eager completion would hide nothing; but the eager step could
//   fail, and both engines must meet the same violation.
//
// An end that is closed, denies a key or loses its adapter can still acknowledge what was served by then.
// Those steps were enabled just before the error too, and moving them there only enables others. So the
// search leaves them out, except on a direction with *late successes*, where the move could show:
//
// - `has_completion` is tested two-way, or `has_room` is and an acknowledgement frees a place;
// - a result is live, or a fence can wait for one;
// - the shared completion queue can overrun;
// - the queue pair is `ud`, where `unplaced` can hold up an acknowledgement until the error.
//
// An eager step can meet a violation before another thread has met one of another kind. The verdict is the
// same, but `--all-kinds` has no eager steps of threads, so its depths are greater. A bound is reported if it
// made a small step wait, or made `has_room` false. On an eager direction, requests back up in the placement
// queue first, so that is the queue that is named.
#include "merge/plan.h"

#include <algorithm>

#include "language/doorbells.h"
#include "language/failures.h"
#include "language/signals.h"
#include "language/traverse.h"
#include "merge/buffered_posts.h"
#include "merge/eager.h"
#include "merge/failing_ends.h"
#include "merge/finite_runs.h"
#include "merge/phases.h"

namespace ringcheck {
namespace {

bool has_live_results(const Plan& plan, EndId end) {
  return std::ranges::any_of(plan.usage.ends[end].posts, [&](const Post* post) {
    return has_result(post->verb) && !plan.result_is_dead(post->remote.array, post->local.array);
  });
}

// A result that lands by itself shows nothing new if it is dead, or if it is one word, the next in order, and
// its acknowledgement follows at once.
void plan_landings(const Plan& plan, EndId end, Direction& direction) {
  const QueuePair& queue_pair = plan.program.queue_pair_of(end);
  const bool unordered = queue_pair.placement == Placement::kAny ||
                         std::ranges::any_of(plan.usage.ends[end].posts, [](const Post* post) {
                           return has_result(post->verb) && post->words > 1;
                         });
  direction.lands_early = !queue_pair.ordered_landing && !queue_pair.has_pieces() &&
                          has_live_results(plan, end) && (unordered || !direction.eager || direction.fences);
  direction.lands_unordered = direction.lands_early && unordered;
}

// By a `close`, by denying a key, or by its adapter's death.
bool can_be_stopped(const Plan& plan, EndId end) {
  return !plan.usage.ends[end].threads(&EndUse::enables, of(Condition::kInError)).empty() ||
         plan.usage.ends[peer_of(end)].posts_keys() || outlives_death(plan.program, end);
}

// An acknowledgement after an error could as well come just before it, unless a test or a result can tell, it
// lifts a fence, it could overrun a queue there, or the bound of `ud` could hold it up. Under `srd`,
// `late_errors` is enough.
bool has_late_successes(const Plan& plan, EndId end, const Direction& direction) {
  const QueuePair& queue_pair = plan.program.queue_pair_of(end);
  const Guards shown = of(Condition::kCompletion) | (queue_pair.holds_places() ? 0 : of(Condition::kRoom));
  return direction.used && plan.can_fail[end] && can_be_stopped(plan, end) && !queue_pair.is_srd() &&
         (!plan.usage.ends[end].threads(&EndUse::two_way, shown).empty() || has_live_results(plan, end) ||
          direction.fences || can_overrun(plan.program, plan.program.completion_queue_of(end)) ||
          queue_pair.is_ud());
}

// A result that lands between a time-out and its completion could as well land before both, unless a thread
// can learn of the error meanwhile. Its peer can tell it, but could also have paid for the first time-out
// itself. That leaves a discard, which needs a reset.
bool can_land_after_time_out(const Plan& plan, EndId end, const Direction& direction) {
  const Guards error = of(Condition::kInError, Condition::kIsDrained);
  return direction.lands_early &&
         (!plan.usage.ends[end].threads(&EndUse::tests, error).empty() || plan.usage.resets_either_end(end));
}

// An error completion can come at once unless something could tell that it has not: a test, the end's falling
// silent, a word that the request can still read or write, or its `OK`. Nor may it overrun a queue.
bool has_late_errors(const Plan& plan, EndId end, const Direction& direction) {
  const Program& program = plan.program;
  const EndUsage& usage = plan.usage.ends[end];
  const bool succeeds =
      direction.late_successes || (program.queue_pair_of(end).is_srd() && can_be_stopped(plan, end));
  return direction.used && plan.can_fail[end] &&
         (!usage.threads(&EndUse::two_way, of(Condition::kCompletion)).empty() ||
          can_fall_silent(program, end) || usage.posts_any(has_source) || succeeds ||
          can_land_after_time_out(plan, end, direction) ||
          can_overrun(program, program.completion_queue_of(end)));
}

Direction plan_direction(const Plan& plan, EndId end) {
  const QueuePair& queue_pair = plan.program.queue_pair_of(end);
  const EndUsage& requester = plan.usage.ends[end];
  const EndUsage& responder = plan.usage.ends[peer_of(end)];
  const auto a_post = [&](const auto& test) { return std::ranges::any_of(requester.posts, test); };
  const auto asked = [&](Guards EndUse::* how, Guards conditions) {
    return !requester.threads(how, conditions & ~kOfArrivals).empty() ||
           !responder.threads(how, conditions & kOfArrivals).empty();
  };
  // Whether a two-way test can tell that the step has not yet been taken.
  const auto seen = [&](StepKind step, Guards except = 0) {
    return asked(&EndUse::two_way, kSteps[step].enables & ~except);
  };
  const bool early_notices = queue_pair.early_notice && requester.posts_notices();
  const bool disturbed = plan.can_fail[end] || plan.can_fail[peer_of(end)];
  const bool has_sources = requester.posts_any(has_source);

  Direction direction;
  direction.used = !requester.posts.empty();
  direction.defers_atomics = !queue_pair.ordered_atomics && requester.posts_any(is_atomic);
  direction.atomics_pass = relaxes_atomics(plan.program, end) &&
                           a_post([](const Post* post) { return is_atomic(post->verb) && !post->strict; }) &&
                           (requester.posts_any(is_write) || requester.posts_notices());
  direction.flushes_ranges = a_post([](const Post* post) { return post->covers != 0; });
  // Execute can hold up a flush or a notice that was ready, so neither is then eager.
  const bool flush_can_wait = direction.defers_atomics && requester.posts_any(is_flush);
  direction.word_places = unordered_places(plan.program, end);
  const bool resets = plan.usage.resets_either_end(end);
  const auto is_device = [&](const WordRef& word) {
    return word.array != kNone && plan.program.arrays[word.array].device;
  };
  direction.uses_device =
      a_post([&](const Post* post) { return is_device(post->remote) || is_device(post->local); });
  direction.reads_device =
      a_post([&](const Post* post) { return is_read(post->verb) && is_device(post->remote); });
  direction.can_be_refused = queue_pair.rnr_fails && !queue_pair.is_ud() && requester.posts_notices();
  direction.pool = requester.posts_notices() ? plan.program.pool_of(peer_of(end)) : kNone;
  // With these, it matters when a packet is accepted or a completion made.
  const bool is_timed = queue_pair.has_pieces() || resets || requester.posts_revocations() ||
                        direction.reads_device || direction.pool != kNone ||
                        is_behind_a_doorbell(plan.program, end) ||
                        plan.program.completion_queue_of(end) != kNone;
  direction.eager =
      !disturbed && !is_timed && !has_sources && !flush_can_wait && !direction.flushes_ranges &&
      direction.word_places == 0 && responder.settlers().empty() && !seen(StepKind::kAcknowledge) &&
      !seen(StepKind::kAccept, of(Condition::kIsDrained) | (early_notices ? 0 : of(Condition::kNotice)));
  const bool can_be_lost = can_die(plan.program, end);
  // Where only sends follow a notice, delaying it does no more than free its place in the placement queue.
  // An early notice has no such place, so only a delay lets even its own acknowledgement pass it.
  const bool notice_is_timed = seen(StepKind::kPlace) || can_be_lost;
  const bool notice_is_passed = early_notices ||
                                !std::ranges::all_of(requester.posts, is_send, &Post::verb) ||
                                queue_pair.unplaced < plan.program.notice_places(peer_of(end));
  direction.late_notices = plan.program.notices_can_lag(end) && !queue_pair.has_pieces() &&
                           requester.posts_notices() &&
                           ((notice_is_timed && notice_is_passed) || requester.posts_revocations());
  direction.eager_notices =
      !queue_pair.has_pieces() && (!notice_is_timed || direction.late_notices) && !direction.defers_atomics;
  direction.drops_packets = !queue_pair.has_pieces() && !resets && !seen(StepKind::kVanish);
  direction.fences = requester.posts_any(replies) && a_post([&](const Post* post) {
                       return plan.program.exprs[post->fence].range.high != 0;
                     });
  direction.acknowledgements_act = queue_pair.ordered_landing || direction.fences;
  direction.mixes_connections = responder.resets() && !queue_pair.reuses && !queue_pair.has_pieces();
  direction.resends = queue_pair.is_srd() && has_sources && plan.program.loss > 0 && !queue_pair.reliable;
  direction.shows_time_outs = queue_pair.is_srd() && direction.used &&
                              asked(&EndUse::tests, of(Condition::kInError, Condition::kIsDrained));
  plan_landings(plan, end, direction);
  direction.late_successes = has_late_successes(plan, end, direction);
  direction.late_errors = has_late_errors(plan, end, direction);
  return direction;
}

Cuts choose_cuts(const Plan& plan, Reductions asked) {
  const Program& program = plan.program;
  if (!has_avoidable_end(program)) return Cuts::kWaysOut;
  // In a form, a step that raises a count is a cut too, and may be taken for ever.
  if (!may_hide_hangs(program, asked) || !program.sequences.empty()) return Cuts::kJudged;
  // A run may shun an `abort` that only an old value leads to. A thread's flow has no crashes. And the
  // deadlock that would show the hang may be exempt.
  const bool may_be_finite = asked.is_for_proof() && !asked.is_off(Reduction::kFiniteRuns) &&
                             program.cpu != Cpu::kArm && program.crashes == 0 && !watches_duties(program);
  if (may_be_finite && runs_are_finite(plan)) return Cuts::kWaysOut;
  return (asked.waived & Preserved::kCutRuns) != 0 ? Cuts::kDoubted : Cuts::kJudged;
}

// A crash wipes no event from a log, and the next one of a `recover` block may be that of its next life.
bool hides_a_log(const Thread& thread, const Instruction& at) {
  return thread.recovers && (at.code == Code::kPost || at.code == Code::kPoll || at.code == Code::kRecv);
}

}  // namespace

Plan::Plan(const Program& checked, Reductions asked)
    : program(checked),
      liveness(checked),
      stale(checked),
      usage(find_usage(checked)),
      can_fail(find_failing_ends(checked, usage)),
      cuts(choose_cuts(*this, asked)),
      may_hide_hangs(cuts == Cuts::kJudged && ringcheck::may_hide_hangs(checked, asked)),
      asks_each_duty(cuts == Cuts::kJudged || (cuts == Cuts::kDoubted && !asked.is_for_proof())),
      widths(asked.widths),
      for_cycles(asked.for_cycles),
      logged_values(asked.logged_values) {
  for (EndUsage& end : usage.ends) end.ids_read |= logged_values != 0;
  if (for_cycles && asked.is_off(Reduction::kEagerSteps)) show_contests(program, usage);
  if (cuts == Cuts::kJudged) usage.may_pause.assign(program.threads.size(), true);
  for (uint32_t thread = 0; logged_values != 0 && thread < program.threads.size(); ++thread) {
    if (program.threads[thread].recovers) usage.may_pause[thread] = true;
  }
  for (EndId end = 0; end < program.ends(); ++end) {
    directions.push_back(plan_direction(*this, end));
  }
  reductions = ChosenReductions(*this, asked);
  readers = Readers(*this, asked);
  const bool keeps_every_step = !reductions.applies(Reduction::kEagerSteps);
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    eager.push_back(keeps_every_step ? std::vector<bool>(program.threads[thread].code.size())
                                     : find_eager_steps(program, usage, can_fail, thread));
    for (Pc pc = 0; pc < eager[thread].size(); ++pc) {
      const Instruction& at = program.threads[thread].code[pc];
      // A longer timer can expire just while the thread stands where it has left its own.
      // A clock can hold up the end of a run.
      if (at.left_timers != 0 || (is_early_end(at) && has_clock(program)) ||
          (logged_values != 0 && hides_a_log(program.threads[thread], at)) ||
          readers.hold_back(*this, thread, at))
        eager[thread][pc] = false;
    }
  }
  buffered_posts = find_buffered_posts(*this, keeps_every_step);
}

const DeadValues& Plan::dead() const {
  std::call_once(finding_dead_, [this] { dead_ = DeadValues(*this); });
  return dead_;
}

bool Plan::starts_step(uint32_t thread, Pc pc) const {
  return is_step(program.threads[thread].code[pc].code) && !eager[thread][pc];
}

uint32_t Plan::ages(uint32_t thread, Pc pc, uint32_t arm) const {
  const Thread& code = program.threads[thread];
  if (polls_shared_queue(code.code[pc])) {
    return code.code[pc].pick.ids.size();
  }
  const auto is_stale = [&](Pc first) { return stale.can_be_stale(thread, code.code[first]); };
  return !stale.of(thread).empty() && std::ranges::any_of(first_steps(code, pc, arm), is_stale)
             ? program.stores + 1
             : 1;
}

bool Plan::result_is_dead(uint32_t remote_array, uint32_t local_array) const {
  const Type& from = program.arrays[remote_array].type;
  const Type& to = program.arrays[local_array].type;
  const bool fits = is_sink(to) || (from.excess <= to.excess && to.low <= from.low && from.high <= to.high);
  return fits && !usage.arrays[local_array].read && !program.arrays[local_array].device;
}

}  // namespace ringcheck

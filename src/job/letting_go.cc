// Suppose that in a fair cycle one timer holds a longer one back all the way round. Then nobody stops it, it
// has expired at each test, the longer one has not, and an arm for it is tried. That rules out many of the
// threads' loops: see merge/recurring_points.h and reference/starved/held_time.h.
//
// A thread with no loop left only waits. Take the holders, all threads that can affect what they may wait
// for, all that can affect those, and so on. If none of them has a loop left, then what they wait for does
// not change in the cycle, and the fabric has done all that it can for them. So they never move in any other
// run without faults either, and the clock never ends. That is `stuck`, which the job has ruled out.
#include "job/letting_go.h"

#include <algorithm>

#include "language/locks.h"
#include "language/signals.h"
#include "language/traverse.h"
#include "merge/fair_goals.h"
#include "merge/recurring_points.h"

namespace ringcheck {
namespace {

bool is(const Instruction& at, Code code, uint32_t timer) { return at.code == code && at.number == timer; }
bool sets(const Instruction& at, uint32_t timer) {
  return is(at, Code::kStartTimer, timer) || is(at, Code::kStopTimer, timer);
}
bool uses(const Instruction& at, EndId end) {
  return is_on_end(at.code) && std::ranges::count(at.pick.ids, end) != 0;
}

bool revokes(const Instruction& at, uint32_t region) {
  return is(at, Code::kBeginRevoke, region) ||
         (at.code == Code::kPost && is_send(at.post.verb) && at.post.region == region);
}

ThreadSet threads_with(const Program& program, const auto& test) {
  ThreadSet threads;
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    if (std::ranges::any_of(program.threads[id].code, test)) threads.insert(id);
  }
  return threads;
}

// Whether the step can wait for more than its own thread's stores.
bool can_block(const Program& program, const Instruction& at) {
  using enum Code;
  return takes_lock(program, at) ||
         std::ranges::count(std::array{kPost, kPoll, kRecv, kGetEvent, kFinishSettle, kFinishRevoke},
                            at.code) != 0;
}

// Whether no block of that lock waits or loops. Then a thread at it keeps finding it free, and so takes it.
bool is_always_freed(const Program& program, uint32_t lock) {
  bool is_freed = true;
  for (const Thread& thread : program.threads) {
    for (Pc taking = 0; taking < thread.code.size(); ++taking) {
      if (thread.code[taking].word.array != lock || !takes_lock(program, thread.code[taking])) continue;
      walk(thread, taking, [&](Pc pc) {
        const Instruction& at = thread.code[pc];
        if (at.code == Code::kStore && at.word.array == lock) return false;
        is_freed &= pc == taking ||
                    !(can_block(program, at) || tries_guard(at) || is_early_end(at) || at.code == Code::kEnd);
        for_each_target(at, [&](Pc next) {
          is_freed &= next > pc || (next == taking && pc == thread.code[taking].next);
        });
        return true;
      });
    }
  }
  return is_freed;
}

// Whether the step at `point` is known to give that truth on its way to `next`.
bool gives(const ThreadFlow& flow, uint32_t point, uint32_t next, bool truth) {
  const std::optional<int64_t> result = flow.variable(next, flow.instruction(point).variable);
  return result && (*result != 0) == truth;
}

// By point: it is one that `starts`, or can follow one by edges that each `passes(point, next)`.
std::vector<bool> points_from(const ThreadFlow& flow, const auto& starts, const auto& passes) {
  std::vector<bool> reached(flow.points().size());
  std::vector<uint32_t> work;
  const auto reach = [&](uint32_t point) {
    if (!reached[point]) work.push_back(point);
    reached[point] = true;
  };
  for (uint32_t point = 0; point < reached.size(); ++point) {
    if (starts(point)) reach(point);
  }
  while (!work.empty()) {
    const uint32_t point = work.back();
    work.pop_back();
    for (const uint32_t next : flow.next(point)) {
      if (passes(point, next)) reach(next);
    }
  }
  return reached;
}

// What the threads can do in such a cycle.
class HeldCycle {
 public:
  HeldCycle(const Plan& plan, std::vector<RecurringPoints> threads, uint32_t longer, uint32_t shorter)
      : program_(plan.program), threads_(std::move(threads)), longer_(longer), shorter_(shorter) {
    for (uint32_t id = 0; id < threads_.size(); ++id) can_be_at_.push_back(places_of(id));
    narrow_together(threads_, program_.ends(),
                    [&](uint32_t id, const auto& is_fed) { return narrow(id, is_fed); });
  }

  const RecurringPoints& recurring(uint32_t id) const { return threads_[id]; }
  bool can_be_at(uint32_t id, uint32_t point) const { return can_be_at_[id][point]; }

  // Whether it may do more than fail at guards and locks.
  bool may_move(uint32_t id) const {
    const ThreadFlow& flow = threads_[id].flow();
    return threads_[id].any_of([&](uint32_t point, const Instruction& at) {
      const auto passes_guard = [&](uint32_t next) {
        return at.code != Code::kRetry && flow.instruction(next).code == Code::kChoose &&
               threads_[id].recurs(next);
      };
      return !tries_guard(at) || std::ranges::any_of(flow.next(point), passes_guard);
    });
  }

 private:
  // The only thread that starts the timer is between a `start` and its own next `stop`.
  std::vector<bool> places_of(uint32_t id) const {
    const auto starts = [&](const Instruction& at) { return is(at, Code::kStartTimer, shorter_); };
    const bool is_sole = threads_with(program_, starts) == ThreadSet{id};
    const ThreadFlow& flow = threads_[id].flow();
    return points_from(
        flow, [&](uint32_t point) { return !is_sole || starts(flow.instruction(point)); },
        [&](uint32_t point, uint32_t) { return !is(flow.instruction(point), Code::kStopTimer, shorter_); });
  }

  // A restart of the shorter timer lets go, unless a call on the longer one is still in a store buffer.
  bool may_hide_a_call() const {
    return std::ranges::any_of(threads_, [&](const RecurringPoints& thread) {
      return thread.any_of([&](uint32_t, const Instruction& at) { return sets(at, longer_); }) &&
             thread.any_of([&](uint32_t, const Instruction& at) { return buffers_store(program_, at.code); });
    });
  }

  bool narrow(uint32_t id, const std::vector<bool>& is_fed) {
    const Thread& thread = program_.threads[id];
    const ThreadFlow& flow = threads_[id].flow();
    const bool may_restart = may_hide_a_call();
    const bool has_expired = !may_restart && program_.timers[shorter_].outlasts.empty();
    std::vector<bool> pc_recurs(thread.code.size());
    threads_[id].for_each(
        [&](uint32_t point, const Instruction&) { pc_recurs[flow.points()[point].pc] = true; });
    std::vector<bool> shuns_an_arm(thread.code.size());
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      shuns_an_arm[pc] = pc_recurs[pc] && std::ranges::any_of(thread.code[pc].arms, [&](Pc arm) {
                           return !pc_recurs[arm] && arm_heeds(thread, arm, {shorter_});
                         });
    }
    return threads_[id].narrow(is_fed, [&](uint32_t point, uint32_t next) {
      const Instruction& at = flow.instruction(point);
      if (!can_be_at(id, point) || shuns_an_arm[flow.points()[point].pc]) return false;
      if (sets(at, shorter_)) return at.code == Code::kStartTimer && may_restart;
      if (is(at, Code::kExpired, shorter_)) return !has_expired || !gives(flow, point, next, false);
      // To find a lock taken is to wait for it.
      return !(is(at, Code::kExpired, longer_) || takes_lock(program_, at)) ||
             !gives(flow, point, next, true);
    });
  }

  const Program& program_;
  std::vector<RecurringPoints> threads_;
  const uint32_t longer_;
  const uint32_t shorter_;
  std::vector<std::vector<bool>> can_be_at_;
};

// The holders, and whoever can end a wait of one of these threads.
class Awaited {
 public:
  Awaited(const Program& program, const HeldCycle& cycle) : program_(program), cycle_(cycle) {}

  bool all_stand_still(ThreadSet first) {
    threads_ = std::move(first);
    for (ThreadSet done; done != threads_;) {
      const uint32_t id =
          *std::ranges::find_if(threads_, [&](uint32_t each) { return !done.contains(each); });
      if (cycle_.may_move(id)) return false;
      done.insert(id);
      add_for_thread(id);
    }
    return true;
  }

 private:
  void add(const auto& test) { threads_.merge(threads_with(program_, test)); }

  // Only stated receives can hold a request up for good. A default bound decides nothing.
  void add_receivers_for(const Post& post, EndId sender) {
    const uint32_t pool = program_.pool_of(peer_of(sender));
    if (pool == kNone && !program_.queue_pair_of(sender).states_notices) return;
    add([&](const Instruction& at) { return uses(at, peer_of(sender)); });
    // A change of its key ends the wait too, by a denial.
    if (post.key != kNone) add([&](const Instruction& at) { return revokes(at, post.region); });
    if (pool == kNone) return;
    add([&](const Instruction& at) {
      return is(at, Code::kPostRecv, pool) || pool_rung_by(program_, at) == pool;
    });
    for (const EndId end : program_.pools[pool].ends)
      add([&](const Instruction& at) { return uses(at, end); });
  }

  void add_own_side(EndId end) {
    add([&](const Instruction& at) {
      return uses(at, end) || (at.code == Code::kReset && uses(at, peer_of(end)));
    });
  }

  // The words that a `revoke` waits for wait for no thread. But later ones in their queue can pass them.
  void add_senders_to(uint32_t region) {
    for (const Thread& thread : program_.threads) {
      for (const Instruction& at : thread.code) {
        if (at.code != Code::kPost || at.post.region != region) continue;
        for (const EndId end : at.pick.ids) add_own_side(end);
      }
    }
  }

  void add_for_step(const Instruction& step, bool has_its_notice) {
    using enum Code;
    if (takes_lock(program_, step) && is_always_freed(program_, step.word.array)) return;
    if (step.code == kQuiet) add([](const Instruction&) { return true; });
    if (step.code == kFinishRevoke) add_senders_to(step.number);
    if (step.code == kExpired) {
      add([&](const Instruction& at) {
        return sets(at, step.number) || (sets(at, at.number) && outlasts(program_, step.number, at.number));
      });
    }
    if (const uint32_t array = step.word.array; array != kNone) {
      add([&](const Instruction& at) {
        if (at.code != kPost) return at.word.array == array && writes_word(at.code);
        return (at.post.remote.array == array && !is_sampled(at.post.verb)) ||
               (at.post.local.array == array && replies(at.post.verb));
      });
    }
    if (!is_on_end(step.code)) return;
    const bool is_own =
        has_its_notice ||
        std::ranges::count(std::array{kPost, kPoll, kHasCompletion, kHasRoom}, step.code) != 0;
    for (const EndId end : step.pick.ids) {
      add_own_side(end);
      if (!is_own) add_own_side(peer_of(end));
    }
  }

  // By point: the thread has found a notice on that end, which nobody can have taken since.
  std::vector<bool> has_notice_on(uint32_t id, EndId end) const {
    const ThreadFlow& flow = cycle_.recurring(id).flow();
    const auto takes = [&](const Instruction& at) {
      return uses(at, end) && disables(at.code, of(Condition::kNotice));
    };
    const bool is_sole = threads_with(program_, takes) == ThreadSet{id};
    const auto may_lack = [&](uint32_t point) {
      return !is_sole || point == 0 || std::ranges::any_of(flow.before(point), [&](uint32_t before) {
        return takes(flow.instruction(before));
      });
    };
    std::vector<bool> has_one = points_from(flow, may_lack, [&](uint32_t point, uint32_t next) {
      return flow.instruction(point).code != Code::kHasNotice ||
             !std::ranges::equal(flow.picked(point), std::array{end}) || !gives(flow, point, next, true);
    });
    has_one.flip();
    return has_one;
  }

  void add_for_thread(uint32_t id) {
    const RecurringPoints& recurring = cycle_.recurring(id);
    const ThreadFlow& flow = recurring.flow();
    std::map<EndId, std::vector<bool>> notices;
    std::set<std::pair<Pc, bool>> waits;
    for (uint32_t point = 0; point < flow.points().size(); ++point) {
      const Instruction& at = flow.instruction(point);
      // A thread may stay at an `any` for as long as what it would find behind that leaves it no pick.
      const bool can_keep_it = can_block(program_, at) || at.follows_pick;
      if (!recurring.recurs(point) && !(can_keep_it && cycle_.can_be_at(id, point))) continue;
      const bool has_its_notice =
          at.code == Code::kRecv && std::ranges::all_of(flow.picked(point), [&](EndId end) -> bool {
            if (!notices.contains(end)) notices[end] = has_notice_on(id, end);
            return notices[end][point];
          });
      if (waits.emplace(flow.points()[point].pc, has_its_notice).second) add_for_step(at, has_its_notice);
    }
    for (const Instruction& at : program_.threads[id].code) {
      if (at.code != Code::kPost || at.post.notice == kNone) continue;
      for (const EndId end : at.pick.ids) add_receivers_for(at.post, end);
    }
  }

  const Program& program_;
  const HeldCycle& cycle_;
  ThreadSet threads_;
};

bool surely_lets_go(const Plan& plan, const std::vector<RecurringPoints>& threads, uint32_t longer,
                    uint32_t shorter) {
  const Program& program = plan.program;
  ThreadSet first = threads_with(program, [&](const Instruction& at) { return sets(at, shorter); });
  if (first.empty()) return true;
  // The early end of another timer's holder does not wait for the clock, and so could keep a state from being
  // `stuck`. Nor does an assumption behind an `any`, but the state before that pick is judged too: see
  // language/passes/picks.cc.
  for (const uint32_t other : program.timers[longer].outlasts) {
    for (const uint32_t id : program.timers[other].holders) {
      if (!first.contains(id) && std::ranges::any_of(program.threads[id].code, is_early_end)) return false;
    }
  }
  const HeldCycle cycle(plan, threads, longer, shorter);
  return Awaited(program, cycle).all_stand_still(std::move(first));
}

}  // namespace

bool holders_surely_let_go(const Program& program) {
  const Plan plan(program, {});
  std::vector<RecurringPoints> threads;
  threads.reserve(program.threads.size());
  for (uint32_t id = 0; id < program.threads.size(); ++id) threads.emplace_back(plan, id);
  for (uint32_t longer = 0; longer < program.timers.size(); ++longer) {
    for (const uint32_t shorter : program.timers[longer].outlasts) {
      if (!surely_lets_go(plan, threads, longer, shorter)) return false;
    }
  }
  return true;
}

}  // namespace ringcheck

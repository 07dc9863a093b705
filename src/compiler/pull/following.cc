// Some steps are explicit, but in the states given below nothing that others could do first makes a
// difference. So they join the step before them. None does at a `choose`, in a guard, at one chosen step of
// each other long loop, or in a thread that may pause.
//
// These follow at once:
// - `any`, if it has at most 8 values.
// - Load, if only the thread's own stores and results change the word, and no result is due there.
// - The start of `settle`: always, since it then waits for less.
// - `close`, `recv`, if the end is in error and serves nothing, and no other thread resets it or receives
//   there. A `close` shows its adapter its receives, so no doorbell there may be one that can be outrun.
// - `failed`, `has_completion`, `has_notice`, if it is true and no other thread can make it false; or no
//   notice can come.
// - `post_recv`, if the pool has room, and none of its ends has `rnr = fail` or a doorbell that can be
//   outrun. Without room, each event is a step, since an accept would make some.
//
// Two guards could as well be taken later, so they take the next step with them. One is `has_completion` of a
// shared queue, with its `poll`. The other is `has_notice` and `recv`, with their `post_recv`, if the thread
// is the pool's only poster, the notice's place is not needed, and the thread keeps no old values, which a
// later `recv` would end.
#include "compiler/pull/following.h"

#include <algorithm>

#include "compiler/pull/puller.h"
#include "language/doorbells.h"

namespace ringcheck::compiler {
namespace {

constexpr uint32_t kMostBitsOfAFollower = 3;  // Of the values of an `any`.
// A step takes no more steps with it than this.
constexpr uint32_t kMostFollowers = 48;

bool overlap(const Program& program, const WordRef& word, const WordRef& span, uint32_t words) {
  const auto range = [&](const WordRef& of) {
    return of.index == kNone ? Type() : program.exprs[of.index].range;
  };
  return word.array == span.array && range(word).low < range(span).high + words &&
         range(span).low <= range(word).high;
}

// Whether only the thread's own stores, and the results of its own requests, can change the word.
bool is_own(const Plan& plan, uint32_t thread, const WordRef& word) {
  const Program& program = plan.program;
  const auto changes = [&](uint32_t other, const Instruction& at) {
    if (at.code != Code::kPost) {
      return is_undeclared(at.code) ||
             (other != thread && writes_word(at.code) && overlap(program, word, at.word, 1));
    }
    const auto is_srd = [&](EndId end) { return program.queue_pair_of(end).is_srd(); };
    const uint8_t writes = kVerbs[at.post.verb].words.writes;
    return ((writes & Access::kRemote) != 0 && overlap(program, word, at.post.remote, at.post.words)) ||
           ((writes & Access::kLocal) != 0 && overlap(program, word, at.post.local, at.post.words) &&
            (other != thread || std::ranges::any_of(at.pick.ids, is_srd)));
  };
  for (uint32_t other = 0; other < program.threads.size(); ++other) {
    if (std::ranges::any_of(program.threads[other].code,
                            [&](const Instruction& at) { return changes(other, at); })) {
      return false;
    }
  }
  return !program.arrays[word.array].device && !program.arrays[word.array].is_crash_mark;
}

// Whether no other thread resets one of the ends, or waits for, tests or takes away one of those conditions
// there.
bool is_alone(const Plan& plan, uint32_t thread, std::span<const EndId> ends, Guards conditions) {
  return std::ranges::none_of(ends, [&](EndId end) {
    const EndUsage& usage = plan.usage.ends[end];
    return has_other(usage.resetters(), thread) ||
           has_other(usage.threads(&EndUse::waits_for, conditions), thread) ||
           has_other(usage.threads(&EndUse::tests, conditions), thread) ||
           has_other(usage.threads(&EndUse::disables, conditions), thread);
  });
}

bool is_lone_poster(const Program& program, uint32_t thread, uint32_t pool) {
  for (uint32_t other = 0; other < program.threads.size(); ++other) {
    const auto posts = [&](const Instruction& at) { return at.code == Code::kPostRecv && at.number == pool; };
    if (other != thread && std::ranges::any_of(program.threads[other].code, posts)) {
      return false;
    }
  }
  return true;
}

Follows when_post_recv_follows(const Plan& plan, uint32_t thread, uint32_t pool) {
  const std::vector<EndId>& ends = plan.program.pools[pool].ends;
  if (!is_alone(plan, thread, ends, 0) || doorbell_at(plan.program, ends[0]) != kNone) {
    return Follows::kNever;
  }
  const bool can_refuse =
      std::ranges::any_of(ends, [&](EndId end) { return plan.program.queue_pair_of(end).rnr_fails; });
  return can_refuse ? Follows::kAfterRecv : Follows::kAlways;
}

int64_t result_is_due(const PullTable& table, const uint64_t* state, uint32_t thread, uint32_t word) {
  for (const EndId end : table.used_ends) {
    const Queue& requests = table.layout.directions[end].requests;
    const PullTable::OfDirection& facts = table.directions[end];
    for (uint32_t entry = facts.results.empty() ? 0 : requests.read_size(state); entry-- > 0;) {
      if (has_local(facts.due_kinds[requests.read(state, entry, Part::kKind)]) &&
          facts.results[requests.read(state, entry, Part::kLocal)] == word) {
        return 1;
      }
    }
  }
  return table.layout.threads[thread].buffered.posts.read_size(state) != 0;
}

// Whether the notice that was just received would have left room for every receive of the pool.
int64_t has_room_for_notices(const PullTable& table, const uint64_t* state, uint32_t pool,
                             uint32_t /*unused*/) {
  return std::ranges::all_of(table.program.pools[pool].ends, [&](EndId end) {
    const DirectionLayout& arriving = table.layout.directions[peer_of(end)];
    int64_t held = arriving.notices.read_size(state) + 1;
    for (uint32_t item = arriving.placing.read(state); item-- > 0;) {
      held += table.directions[peer_of(end)].item_kinds[arriving.items.read(state, item, Part::kKind)] ==
                      Item::kNotice
                  ? 1
                  : 0;
    }
    return arriving.notices.capacity() == 0 ||
           held + table.layout.receives[pool].read(state) <= arriving.notices.capacity();
  });
}

}  // namespace

Follows when_it_follows(const Plan& plan, uint32_t thread, Pc pc) {
  const Program& program = plan.program;
  const Instruction& at = program.threads[thread].code[pc];
  if (plan.eager[thread][pc] || !plan.reductions.applies(Reduction::kFollowingSteps, thread) ||
      plan.readers.hold_back(plan, thread, at)) {
    return Follows::kNever;
  }
  const auto only_if = [](bool holds, Follows follows) { return holds ? follows : Follows::kNever; };
  const auto alone = [&](Guards conditions) { return is_alone(plan, thread, at.pick.ids, conditions); };
  switch (at.code) {
    case Code::kAny:
      return only_if(Range(program.exprs[at.value].range.low, program.exprs[at.last].range.high).bits() <=
                         kMostBitsOfAFollower,
                     Follows::kAlways);
    case Code::kLoad:
      return only_if(is_own(plan, thread, at.word) && !plan.stale.can_be_stale(thread, at),
                     Follows::kUnlessResultIsDue);
    case Code::kBeginSettle:
      return Follows::kAlways;
    case Code::kClose:
      return only_if(alone(0) && program.doorbells.empty(), Follows::kInError);
    case Code::kRecv:
      return only_if(alone(of(Condition::kNotice)), Follows::kInError);
    case Code::kFailed:
    case Code::kHasNotice:
    case Code::kHasCompletion:
      return only_if(alone(at.code == Code::kFailed ? 0 : kInstructions[at.code].tests), Follows::kIfSettled);
    case Code::kPostRecv:
      return when_post_recv_follows(plan, thread, at.number);
    default:
      return Follows::kNever;
  }
}

bool can_be_put_off(const Plan& plan, uint32_t thread, Pc pc) {
  const Program& program = plan.program;
  const Thread& code = program.threads[thread];
  const Instruction& test = code.code[pc];
  if (!is_test(test.code) || !plan.usage.waits[thread][pc] ||
      !plan.reductions.applies(Reduction::kFollowingSteps, thread) ||
      !is_alone(plan, thread, test.pick.ids, kInstructions[test.code].tests)) {
    return false;
  }
  const auto all_next = [&](Pc from, const auto& holds) {
    const std::vector<Pc> steps = next_steps(code, code.code[from].next, false);
    return !steps.empty() && std::ranges::all_of(steps, holds);
  };
  if (test.code == Code::kHasCompletion) {
    const uint32_t queue = test.pick.completion_queue;
    return queue != kNone && all_next(pc, [&](Pc poll) {
             return code.code[poll].code == Code::kPoll && code.code[poll].pick.completion_queue == queue;
           });
  }
  const auto gives_back = [&](Pc recv) {
    return all_next(recv, [&](Pc post) {
      const Instruction& at = code.code[post];
      return at.code == Code::kPostRecv && is_lone_poster(program, thread, at.number) &&
             std::ranges::all_of(code.code[recv].pick.ids,
                                 [&](EndId end) { return program.pool_of(end) == at.number; });
    });
  };
  // A `recv` orders loads, so a later one would leave the thread fewer old values.
  return test.code == Code::kHasNotice && plan.stale.of(thread).empty() && all_next(pc, [&](Pc recv) {
           return code.code[recv].code == Code::kRecv && plan.eager[thread][recv] && gives_back(recv);
         });
}

// `step` is a try of it in `state`.
bool Puller::follows(uint32_t thread, const PullTable::OfPosition& rest, const Tape::Taken& step,
                     State state) {
  const Instruction& at = *rest.at;
  const auto in_error = [&] {
    const DirectionLayout& end = table_.layout.directions[at.pick.ids[step.pick]];
    return tape_.read(end.error, state) != 0 && tape_.read(end.serving, state) == 0;
  };
  switch (rest.follows) {
    case Follows::kNever:
      return false;
    case Follows::kAlways:
      return true;
    case Follows::kUnlessResultIsDue:
      return tape_.ask_of_note(result_is_due, state, thread, step.note) == 0;
    case Follows::kInError:
      return in_error();
    case Follows::kIfSettled: {
      const DirectionLayout& arriving = table_.layout.directions[peer_of(at.pick.ids[step.pick])];
      return step.holds ||
             (at.code == Code::kHasNotice && in_error() && tape_.read(arriving.placing, state) == 0 &&
              tape_.read(arriving.delayed, state) == 0);
    }
    case Follows::kAfterRecv:
      return tape_.ask(has_room_for_notices, state, at.number) != 0;
  }
  return false;
}

// Gives false if no step follows.
bool Puller::take_follower(State state, uint32_t waiter, uint32_t followers) {
  const auto position_to_follow = [](const PullTable& table, const uint64_t* words, uint32_t id,
                                     uint32_t) -> int64_t {
    const PullTable::OfThread& thread = table.threads[id];
    return thread.position_in(words).follows == Follows::kNever ? -1 : thread.position.read(words);
  };
  const std::span<const PullTable::OfThread* const> threads = table_.followers;
  const size_t first =
      waiter == kNone
          ? 0
          : std::ranges::lower_bound(threads, waiter, {}, &PullTable::OfThread::id) - threads.begin();
  for (size_t turn = 0; turn < threads.size(); ++turn) {
    const uint32_t thread = threads[(first + turn) % threads.size()]->id;
    const int64_t position = tape_.ask(position_to_follow, state, thread);
    if (position < 0) {
      continue;
    }
    const PullTable::OfPosition& rest = table_.threads[thread].positions[position];
    if (rest.follows == Follows::kAfterRecv && thread != waiter) {
      continue;
    }
    const bool branches = table_.actions[rest.action].more_choices;
    bool followed = false;
    for (uint32_t choice = 0, more = 1; more != 0; ++choice) {
      const Tape::Taken step = tape_.take({rest.action, choice}, state);
      more = stepper_.has_next_choice(rest.action, step.status) ? 1 : 0;
      if (is_enabled(step.status) && !fails_only_before_events(*rest.at, step.status) &&
          follows(thread, rest, step, state)) {
        followed = true;
        go_on(step.status, step.next, kNone, followers + (branches ? kMostFollowers / 2 : 1));
      }
    }
    if (followed) {
      return true;
    }
  }
  return false;
}

// Likewise.
bool Puller::take_gated_commit(State state, uint32_t followers) {
  const auto gated_thread = [](const PullTable& table, const uint64_t* words, uint32_t, uint32_t) -> int64_t {
    return table.gated_commits.thread_in(words);
  };
  const int64_t thread = tape_.ask(gated_thread, state, 0);
  if (thread == kNone) return false;
  const Tape::Taken commit = tape_.take({table_.threads[thread].commit.first, 0}, state);
  go_on(commit.status, commit.next, kNone, followers + 1);
  return true;
}

// `waiter` is a thread whose step so far could have been put off, or kNone.
void Puller::go_on(int64_t status, State state, uint32_t waiter, uint32_t followers) {
  if (status != kTaken || followers >= kMostFollowers ||
      (!tape_.add_last_step(state) && !take_follower(state, waiter, followers) &&
       !take_gated_commit(state, followers))) {
    tape_.add_step(status, state);
  }
}

}  // namespace ringcheck::compiler

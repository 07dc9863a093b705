// Some calls act at once in the fabric, though in real code they end in a store, which cannot pass the
// thread's earlier ones. A `close` gets a wait for the store buffer, which orders no loads under `cpu = arm`.
// The others are no fences, so this pass lists those whose place in the buffer could show, and gives a store
// of their own to those that another can find missing. docs/fabric.md, "Calls behind stores", has the rules.
#include <algorithm>
#include <utility>

#include "language/doorbells.h"
#include "language/flow_graph.h"
#include "language/guards.h"
#include "language/passes/appender.h"
#include "language/passes/passes.h"
#include "language/shared_calls.h"

namespace ringcheck::language {
namespace {

// A job raises the default to at least this, and its traces must replay on the same code there.
constexpr uint32_t kAmpleStores = 8;

// By pc: the store buffer can hold a store there whose pc passes the test.
std::vector<bool> behind_stores(const Program& program, const Thread& thread, const auto& counts) {
  std::vector<bool> follows(thread.code.size());
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    follows[pc] = buffers_store(program, thread.code[pc].code) && counts(pc);
  }
  spread(thread, true, of(Condition::kStoresCommitted), follows);
  return follows;
}

void keep_closes_behind(const Program& program, Thread& thread, const auto& counts) {
  const std::vector<bool> follows = behind_stores(program, thread, counts);
  for (Pc pc = 0; pc < follows.size(); ++pc) {
    if (follows[pc] && thread.code[pc].code == Code::kClose)
      put_before(thread, pc, {.code = Code::kAwaitStores});
  }
}

// keep_receives_behind_stores() has done this for the stores that the variant names.
void keep_receives_behind_calls(Program& program, Thread& thread) {
  const std::vector<bool> follows = behind_stores(program, thread, [](Pc) { return true; });
  for (Pc pc = 0; pc < follows.size(); ++pc) {
    if (!follows[pc] || thread.code[pc].code != Code::kPostRecv) continue;
    program.pools[thread.code[pc].number].waits_for_stores = true;
    put_before(thread, pc, {.code = Code::kAwaitStores});
  }
}

// Whether a step of another thread on the same end can tell that the call was made. A post cannot tell of
// another, since it waits for its turn.
bool can_tell_of(Code call, Code step) {
  return call == Code::kPoll   ? needs(step, kOfSendQueue)
         : call == Code::kRecv ? needs(step, of(Condition::kNotice))
                               : call == Code::kPost && step == Code::kHasRoom;
}

bool shows_to_threads(const Program& program, const Thread& self, Code call, EndId end) {
  const auto can_tell = [&](const Instruction& at) {
    return can_tell_of(call, at.code) && std::ranges::count(at.pick.ids, end) != 0;
  };
  return std::ranges::any_of(program.threads, [&](const Thread& other) {
    return &other != &self && std::ranges::any_of(other.code, can_tell);
  });
}

// Whether a `recv` gives a receive back, and the peer can tell when. A default that only makes it wait is
// raised instead.
bool shows_receives(const Program& program, EndId end) {
  const QueuePair& pair = program.queue_pair_of(end);
  return program.pool_of(end) == kNone &&
         (pair.rnr_fails || pair.states_notices || (program.old.depth_states_receives && pair.states_depth));
}

// Whether another thread can act on finding no room on one of the ends.
bool can_miss_room(const Program& program, const Thread& self, const std::vector<EndId>& ends) {
  return std::ranges::any_of(program.threads, [&](const Thread& other) {
    return &other != &self && std::ranges::any_of(other.code, [&](const Instruction& at) {
      return at.code == Code::kHasRoom && std::ranges::find_first_of(ends, at.pick.ids) != ends.end() &&
             !retries_if_false(program, other, at);
    });
  });
}

// Whether another thread can act on finding the post missing: by the room that is left, or by a reset that it
// outlives.
bool can_miss_post(const Program& program, const Thread& self, const Instruction& post) {
  const auto resets = [&](const Instruction& at) {
    return at.code == Code::kReset &&
           std::ranges::find_first_of(post.pick.ids, at.pick.ids) != post.pick.ids.end();
  };
  return can_miss_room(program, self, post.pick.ids) ||
         std::ranges::any_of(program.threads, [&](const Thread& other) {
           return &other != &self && other.recovers == self.recovers &&
                  std::ranges::any_of(other.code, resets);
         });
}

// Whether a test of another thread could still find what the `poll` or `recv` takes.
bool can_find_taken(const Program& program, const Thread& self, const Instruction& call) {
  const auto finds = [&](const Instruction& at) {
    return at.code == (call.code == Code::kPoll ? Code::kHasCompletion : Code::kHasNotice) &&
           std::ranges::find_first_of(call.pick.ids, at.pick.ids) != call.pick.ids.end();
  };
  return (call.code == Code::kPoll || call.code == Code::kRecv) &&
         std::ranges::any_of(program.threads, [&](const Thread& other) {
           return &other != &self && std::ranges::any_of(other.code, finds);
         });
}

// By pc: the store in which an earlier call ends can still be buffered there.
std::vector<bool> behind_calls(const Thread& thread) {
  std::vector<bool> follows(thread.code.size());
  for (const Instruction& at : thread.code) {
    if (at.code == Code::kPost || at.code == Code::kPoll || at.code == Code::kRecv) follows[at.next] = true;
  }
  spread(thread, true, of(Condition::kStoresCommitted), follows);
  return follows;
}

// By thread and pc: it is a post or a call of one of those kinds.
std::vector<std::vector<bool>> find_missable_calls(const Program& program) {
  std::vector<std::vector<bool>> found;
  for (const Thread& thread : program.threads) {
    std::vector<bool>& calls = found.emplace_back(behind_calls(thread));
    for (Pc pc = 0; pc < calls.size(); ++pc) {
      const Instruction& at = thread.code[pc];
      calls[pc] = !program.old.asks_who_looks && program.cpu != Cpu::kSc &&
                  (at.code == Code::kPost ? can_miss_post(program, thread, at)
                                          : calls[pc] && (can_find_taken(program, thread, at) ||
                                                          (at.code == Code::kArm && thread.buffers_signals)));
    }
  }
  return found;
}

bool hides_calls_from_threads(const Program& program) {
  return program.cpu == Cpu::kTso || (program.cpu == Cpu::kArm && !program.old.arm_shows_calls);
}

BufferedCall call_of(const Program& program, const Thread& thread, Code code, EndId end) {
  const bool is_shared = hides_calls_from_threads(program) && shows_to_threads(program, thread, code, end);
  return {code, end, is_shared, is_shared && program.cpu == Cpu::kArm};
}

// Whether the call is left to a search with late receives. See docs/design/methods.md.
bool is_prompt(const Program& program, const Thread& thread, const BufferedCall& call) {
  return program.cpu == Cpu::kTso && !call.is_shared && !program.queue_pair_of(call.end).late_receives &&
         !late_receives_stay_unseen(program, call.end) &&
         std::ranges::none_of(thread.code,
                              [&](const Instruction& at) { return pool_rung_by(program, at) != kNone; });
}

// By pc: a step that can pass a buffered store may follow.
std::vector<bool> before_passing_steps(const Program& program, const Thread& thread) {
  std::vector<bool> passes(thread.code.size());
  for (Pc pc = 0; program.cpu != Cpu::kSc && pc < thread.code.size(); ++pc) {
    const Code code = thread.code[pc].code;
    const bool counts_entries = is_on_events(code) && !program.old.signals_fence_as_written;
    passes[pc] = code == Code::kLoad || is_test(code) || counts_entries ||
                 (program.cpu == Cpu::kArm && buffers_store(program, code));
  }
  spread(thread, false, of(Condition::kStoresCommitted), passes);
  return passes;
}

// Lets the thread skip the store at `pc`.
void make_optional(Program& program, Thread& thread, Pc pc) {
  const Instruction store = thread.code[pc];
  put_before(thread, pc, {});
  Appender appender(program, thread);
  appender.resume(pc);
  appender.either("gives its next call a store of its own", thread.code[pc].next, store.next, store.where);
}

// A post takes room by a store, a `poll` makes it by one, and a `recv` gives its receive back by one. Others
// read those without a lock. Where a later step can pass that store, and another can act on its absence, the
// call gets a store to wait behind, to a word that nothing reads. Gives whether any call has one, or would
// with late receives.
bool give_calls_stores(Program& program, Thread& thread, const std::vector<bool>& can_be_missed) {
  const std::vector<bool> can_be_passed = before_passing_steps(program, thread);
  const WordRef word{static_cast<uint32_t>(program.arrays.size())};
  // In a small buffer that no job raises, the store would push out one of the thread's own.
  const bool is_tight = program.states_stores && program.stores < kAmpleStores;
  const std::vector<bool> follows_store = behind_stores(program, thread, [](Pc) { return true; });
  bool needs_one = false;
  for (Pc pc = 0; pc < can_be_passed.size(); ++pc) {
    const Instruction& at = thread.code[pc];
    if (!can_be_passed[pc]) continue;
    bool is_late = at.code == Code::kPoll && hides_calls_from_threads(program) &&
                   can_miss_room(program, thread, at.pick.ids);
    is_late = is_late || can_be_missed[pc];
    for (const EndId end : at.pick.ids) {
      if (at.code != Code::kRecv || program.pool_of(end) != kNone || !program.queue_pair_of(end).rnr_fails)
        continue;
      needs_one = true;
      is_late = is_late || !is_prompt(program, thread, call_of(program, thread, at.code, end));
    }
    if (!is_late) continue;
    needs_one = true;
    if (word.array == program.arrays.size()) {
      program.arrays.push_back(
          {.name = "(call of " + thread.name + ")", .host = thread.host, .first = program.words++});
    }
    const ExprId zero = Appender(program, thread).constant(0, at.where);
    put_before(thread, pc,
               {.code = Code::kStore,
                .value = zero,
                .word = word,
                .text = at.code == Code::kPost   ? "begins a post"
                        : at.code == Code::kPoll ? "begins a poll"
                        : at.code == Code::kArm  ? "begins an arm"
                                                 : "begins a recv"});
    if (is_tight && follows_store[pc]) make_optional(program, thread, pc);
  }
  return needs_one;
}

// If no call can follow a store, none needs to be buffered. Else all are, so that they keep their order among
// themselves.
std::vector<BufferedCall> find_buffered_calls(const Program& program, const Thread& thread,
                                              const std::vector<bool>& is_shared_write,
                                              bool has_storing_call) {
  const std::vector<bool> follows = behind_stores(
      program, thread, [&](Pc pc) { return !program.old.asks_who_looks || is_shared_write[pc]; });
  std::map<std::pair<Code, EndId>, bool> can_follow;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const Instruction& at = thread.code[pc];
    if (!is_on_end(at.code)) continue;
    for (const EndId end : at.pick.ids) can_follow[{at.code, end}] |= follows[pc];
  }
  std::vector<BufferedCall> calls;
  bool can_show = has_storing_call;
  for (const auto& [kind, follows_store] : can_follow) {
    const BufferedCall call = call_of(program, thread, kind.first, kind.second);
    const bool holds_receive = call.code == Code::kRecv && shows_receives(program, call.end);
    if (call.is_shared || holds_receive) {
      // On Arm a barrier comes before the doorbell, though none does before what another thread sees.
      if (call.passes_stores && call.code == Code::kRecv && program.pool_of(call.end) == kNone)
        calls.push_back({call.code, call.end});
      calls.push_back(call);
      can_show = can_show || follows_store;
    }
  }
  return can_show ? calls : std::vector<BufferedCall>();
}

// On Arm, other threads can see a call ahead of earlier stores, or as late as under `tso`. So it gets a copy
// that shows at once.
void let_calls_pass_stores(Program& program, Thread& thread) {
  const std::vector<bool> follows_store = behind_stores(program, thread, [](Pc) { return true; });
  Appender appender(program, thread);
  for (Pc pc = 0; pc < follows_store.size(); ++pc) {
    const auto can_pass = [&](const BufferedCall& call) {
      return call.passes_stores && call.code == thread.code[pc].code &&
             std::ranges::count(thread.code[pc].pick.ids, call.end) != 0;
    };
    if (!follows_store[pc] || std::ranges::none_of(thread.buffered_calls, can_pass)) continue;
    const Instruction call = thread.code[pc];
    put_before(thread, pc, {});
    const Pc late = thread.code[pc].next;
    const Pc early = thread.code.size();
    thread.code.emplace_back(call).shows_at_once = true;
    appender.resume(pc);
    appender.either("lets other threads see its next call ahead of its stores", early, late, call.where);
  }
}

}  // namespace

bool shares_calls(const Program& program, const Thread& thread) {
  return std::ranges::any_of(thread.code, [&](const Instruction& at) {
    return is_on_end(at.code) && std::ranges::any_of(at.pick.ids, [&](EndId end) {
             return shows_to_threads(program, thread, at.code, end);
           });
  });
}

void keep_closes_behind_receives(Program& program) {
  for (Thread& thread : program.threads) {
    keep_closes_behind(program, thread,
                       [&](Pc pc) { return pool_rung_by(program, thread.code[pc]) != kNone; });
  }
}

void keep_verbs_behind_stores(Program& program) {
  std::vector<std::vector<bool>> missable = find_missable_calls(program);
  // Threads that index one array of queue pairs often share none of them.
  if (std::ranges::any_of(missable, [](const auto& calls) { return std::ranges::count(calls, true) != 0; }))
    missable = find_missable_calls(with_narrow_picks(program));
  std::vector<bool> has_storing_call(program.threads.size());
  for (uint32_t id = 0; id < program.threads.size(); ++id)
    has_storing_call[id] = give_calls_stores(program, program.threads[id], missable[id]);
  const std::vector<std::vector<bool>> shared_writes = find_shared_writes(program);
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    Thread& thread = program.threads[id];
    for (const BufferedCall& call :
         find_buffered_calls(program, thread, shared_writes[id], has_storing_call[id])) {
      (is_prompt(program, thread, call) ? thread.prompt_receives : thread.buffered_calls).push_back(call);
    }
    if (has_storing_call[id] && !program.old.receives_pass_calls) keep_receives_behind_calls(program, thread);
    keep_closes_behind(program, thread, [](Pc) { return true; });
    let_calls_pass_stores(program, thread);
  }
}

}  // namespace ringcheck::language

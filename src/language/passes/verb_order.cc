// Some calls act at once in the fabric, though in real code they end in a store, which cannot pass the
// thread's earlier ones. A `close` gets a wait for the store buffer, which orders no loads under `cpu = arm`.
// The others are no fences, so this pass only lists those whose place in the buffer could show.
// docs/fabric.md, "Calls behind stores", has the rules.
#include <algorithm>
#include <utility>

#include "language/flow_graph.h"
#include "language/guards.h"
#include "language/passes/appender.h"
#include "language/passes/passes.h"

namespace ringcheck::language {
namespace {

constexpr std::string_view kOfPoll = "begins a poll";  // As the text of a store.

void put_before(Thread& thread, Pc pc, Instruction added) {
  added.where = thread.code[pc].where;
  added.next = static_cast<Pc>(thread.code.size());
  thread.code.push_back(std::exchange(thread.code[pc], std::move(added)));
}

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
         (pair.rnr_fails || pair.is_ud() || pair.states_depth || pair.states_notices);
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

// A `poll` makes room by a store, which others read without a lock, and a later load can pass. Where that
// could show, the `poll` gets a store to wait behind, to a word that nothing reads.
void let_loads_pass_polls(Program& program, Thread& thread) {
  std::vector<bool> leads_to_load(thread.code.size());
  for (Pc pc = 0; program.cpu == Cpu::kTso && pc < thread.code.size(); ++pc) {
    leads_to_load[pc] = thread.code[pc].code == Code::kLoad || is_test(thread.code[pc].code);
  }
  spread(thread, false, of(Condition::kStoresCommitted), leads_to_load);
  const WordRef tail{static_cast<uint32_t>(program.arrays.size())};
  for (Pc pc = 0; pc < leads_to_load.size(); ++pc) {
    const Instruction& at = thread.code[pc];
    if (!leads_to_load[pc] || at.code != Code::kPoll || !can_miss_room(program, thread, at.pick.ids))
      continue;
    if (tail.array == program.arrays.size()) {
      program.arrays.push_back(
          {.name = "(poll of " + thread.name + ")", .host = thread.host, .first = program.words++});
    }
    const ExprId zero = Appender(program, thread).constant(0, at.where);
    put_before(thread, pc, {.code = Code::kStore, .value = zero, .word = tail, .text = std::string(kOfPoll)});
  }
}

// If no call can follow a store that others use, none needs to be buffered. Else all are, so that they keep
// their order among themselves.
std::vector<BufferedCall> find_buffered_calls(const Program& program, const Thread& thread,
                                              const std::vector<bool>& is_shared_write) {
  const std::vector<bool> follows = behind_stores(
      program, thread, [&](Pc pc) { return is_shared_write[pc] || thread.code[pc].text == kOfPoll; });
  std::map<std::pair<Code, EndId>, bool> can_follow;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const Instruction& at = thread.code[pc];
    if (!is_on_end(at.code)) continue;
    for (const EndId end : at.pick.ids) can_follow[{at.code, end}] |= follows[pc];
  }
  std::vector<BufferedCall> calls;
  bool can_show = false;
  for (const auto& [call, follows_store] : can_follow) {
    const auto [code, end] = call;
    // On Arm no barrier comes before what another thread sees of a call, but one does before a doorbell.
    const bool is_shared = program.cpu == Cpu::kTso && shows_to_threads(program, thread, code, end);
    if (is_shared || (code == Code::kRecv && shows_receives(program, end))) {
      calls.push_back({code, end, is_shared});
      can_show = can_show || follows_store;
    }
  }
  return can_show ? calls : std::vector<BufferedCall>();
}

// Whether the call is left to a search with late receives. See docs/design/methods.md.
bool is_prompt(const Program& program, const Thread& thread, const BufferedCall& call) {
  return program.cpu == Cpu::kTso && !call.is_shared && !program.queue_pair_of(call.end).late_receives &&
         std::ranges::none_of(thread.code,
                              [&](const Instruction& at) { return pool_rung_by(program, at) != kNone; });
}

}  // namespace

void keep_closes_behind_receives(Program& program) {
  for (Thread& thread : program.threads) {
    keep_closes_behind(program, thread,
                       [&](Pc pc) { return pool_rung_by(program, thread.code[pc]) != kNone; });
  }
}

void keep_verbs_behind_stores(Program& program) {
  for (Thread& thread : program.threads) let_loads_pass_polls(program, thread);
  const std::vector<std::vector<bool>> shared_writes = find_shared_writes(program);
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    Thread& thread = program.threads[id];
    for (const BufferedCall& call : find_buffered_calls(program, thread, shared_writes[id])) {
      (is_prompt(program, thread, call) ? thread.prompt_receives : thread.buffered_calls).push_back(call);
    }
    keep_closes_behind(program, thread, [](Pc) { return true; });
  }
}

}  // namespace ringcheck::language

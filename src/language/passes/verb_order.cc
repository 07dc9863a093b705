// Some calls act at once in the fabric, though in real code they end in a store, which cannot pass the
// thread's earlier ones. Where that could show, this pass puts a wait for the store buffer before the call.
// The wait orders no loads under `cpu = arm`. docs/fabric.md, "Calls behind stores", has the rules.
#include <algorithm>
#include <utility>

#include "language/flow_graph.h"
#include "language/passes/passes.h"

namespace ringcheck::language {
namespace {

// Puts the wait before each call whose pc passes the second test, and that can follow a buffered store that
// passes the first.
void keep_behind(const Program& program, Thread& thread, const auto& is_earlier, const auto& is_later,
                 std::string_view text = "") {
  std::vector<bool> follows(thread.code.size());
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    follows[pc] = buffers_store(program, thread.code[pc].code) && is_earlier(thread.code[pc]);
  }
  spread(thread, true, of(Condition::kStoresCommitted), follows);
  for (Pc pc = 0; pc < follows.size(); ++pc) {
    if (!follows[pc] || !is_later(pc)) continue;
    const Instruction wait{.code = Code::kAwaitStores,
                           .where = thread.code[pc].where,
                           .next = static_cast<Pc>(thread.code.size()),
                           .text = std::string(text)};
    thread.code.push_back(std::exchange(thread.code[pc], wait));
  }
}

bool is_any_store(const Instruction& /*unused*/) { return true; }

auto is_late_receive(const Program& program) {
  return [&](const Instruction& at) { return pool_rung_by(program, at) != kNone; };
}

auto is_close(const Thread& thread) {
  return [&](Pc pc) { return thread.code[pc].code == Code::kClose; };
}

// Whether another thread has a step that passes the test, on one of the ends or streams that `own` picks.
bool another_has(const Program& program, const Thread& self, const Instruction& own, const auto& is_sought) {
  const auto is_match = [&](const Instruction& at) {
    return is_sought(at.code) && std::ranges::find_first_of(at.pick.ids, own.pick.ids) != at.pick.ids.end();
  };
  return std::ranges::any_of(program.threads, [&](const Thread& other) {
    return &other != &self && std::ranges::any_of(other.code, is_match);
  });
}

// Whether it is a `poll` or a `recv`, and another thread sees what it takes.
bool takes_from_shared_end(const Program& program, const Thread& thread, const Instruction& at) {
  const Guards seen = at.code == Code::kPoll ? kOfSendQueue : of(Condition::kNotice);
  return (at.code == Code::kPoll || at.code == Code::kRecv) &&
         another_has(program, thread, at, [&](Code code) { return needs(code, seen); });
}

// Whether it is a `recv` that gives a receive back, and the peer can tell when. A default that only makes it
// wait is raised instead.
bool shows_receive(const Program& program, const Instruction& at) {
  return at.code == Code::kRecv && std::ranges::any_of(at.pick.ids, [&](EndId end) {
           const QueuePair& pair = program.queue_pair_of(end);
           return program.pool_of(end) == kNone &&
                  (pair.rnr_fails || pair.is_ud() || pair.states_depth || pair.states_notices);
         });
}

// Whether the instruction can do anything at some time that it cannot do later.
bool tells_time(const Program& program, const Thread& thread, const Instruction& at) {
  // clang-format off
  switch (at.code) {
    case Code::kStore: case Code::kPostRecv: case Code::kLoadFence: case Code::kStoreFence:
    case Code::kAny: case Code::kChoose: case Code::kAbort: case Code::kCut: return false;
    case Code::kDeliver: return another_has(program, thread, at, is_on_stream);
    case Code::kPost: case Code::kPoll: case Code::kRecv:
      return another_has(program, thread, at, [](Code code) { return code == Code::kReset; });
    default: return is_step(at.code);
  }
  // clang-format on
}

// A wait also holds back all that follows its call. It loses no run if none of that tells the time.
void keep_takes_behind_stores(const Program& program, Thread& thread) {
  std::vector<bool> loses_runs(thread.code.size());
  for (Pc pc = 0; pc < thread.code.size(); ++pc)
    loses_runs[pc] = tells_time(program, thread, thread.code[pc]);
  spread(thread, false, of(Condition::kStoresCommitted), loses_runs);
  keep_behind(program, thread, is_any_store, [&](Pc pc) {
    // On Arm no barrier comes before what another thread sees of a call, but one does before a doorbell.
    const Instruction& at = thread.code[pc];
    return !loses_runs[pc] && (takes_from_shared_end(program, thread, at) ? program.cpu == Cpu::kTso
                                                                          : shows_receive(program, at));
  });
}

// On x86 the lock of a queue that threads share is a fence.
void keep_locked_takes_behind_receives(const Program& program, Thread& thread) {
  const auto takes_lock = [&](Pc pc) {
    return program.cpu == Cpu::kTso && takes_from_shared_end(program, thread, thread.code[pc]);
  };
  keep_behind(program, thread, is_late_receive(program), takes_lock, "lock");
}

}  // namespace

void keep_closes_behind_receives(Program& program) {
  for (Thread& thread : program.threads) {
    keep_behind(program, thread, is_late_receive(program), is_close(thread));
  }
}

void keep_verbs_behind_stores(Program& program) {
  for (Thread& thread : program.threads) {
    keep_behind(program, thread, is_any_store, is_close(thread));
    keep_takes_behind_stores(program, thread);
    keep_locked_takes_behind_receives(program, thread);
  }
}

}  // namespace ringcheck::language

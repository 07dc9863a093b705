// Some calls act at once in the fabric, though in real code they end in a store, which cannot pass the
// thread's earlier ones. Where that could show, this pass puts a wait for the store buffer before the call.
// The wait orders no loads under `cpu = arm`. docs/fabric.md, "Threads", has the rules.
#include <algorithm>
#include <utility>

#include "language/flow_graph.h"
#include "language/passes/passes.h"

namespace ringcheck::language {
namespace {

// Puts the wait before each call that passes the second test and can follow a buffered store that passes the
// first.
void keep_behind(const Program& program, Thread& thread, const auto& is_earlier, const auto& is_later) {
  std::vector<bool> follows(thread.code.size());
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    follows[pc] = buffers_store(program, thread.code[pc].code) && is_earlier(thread.code[pc]);
  }
  spread(thread, true, of(Condition::kStoresCommitted), follows);
  for (Pc pc = 0; pc < follows.size(); ++pc) {
    if (!follows[pc] || !is_later(thread.code[pc])) continue;
    const Instruction wait{.code = Code::kAwaitStores,
                           .where = thread.code[pc].where,
                           .next = static_cast<Pc>(thread.code.size())};
    thread.code.push_back(std::exchange(thread.code[pc], wait));
  }
}

bool is_close(const Instruction& at) { return at.code == Code::kClose; }

auto is_late_receive(const Program& program) {
  return [&](const Instruction& at) { return pool_rung_by(program, at) != kNone; };
}

bool is_needed_by_another(const Program& program, const Thread& self, EndId end, Guards conditions) {
  const auto is_need = [&](const Instruction& at) {
    return needs(at.code, conditions) && std::ranges::count(at.pick.ids, end) != 0;
  };
  return std::ranges::any_of(program.threads, [&](const Thread& other) {
    return &other != &self && std::ranges::any_of(other.code, is_need);
  });
}

// Whether it is a `poll` or a `recv` that shows to others, by a store that keeps its order. Another thread
// sees what it takes from a shared end, but on Arm no barrier comes before that. The peer sees the receive
// that a `recv` gives back without a pool, whose doorbell has a barrier.
bool shows_in_order(const Program& program, const Thread& thread, const Instruction& at) {
  const bool polls = at.code == Code::kPoll;
  return (polls || at.code == Code::kRecv) && std::ranges::any_of(at.pick.ids, [&](EndId end) {
           return (!polls && program.pool_of(end) == kNone) ||
                  (program.cpu == Cpu::kTso &&
                   is_needed_by_another(program, thread, end, polls ? kOfSendQueue : of(Condition::kNotice)));
         });
}

}  // namespace

void keep_closes_behind_receives(Program& program) {
  for (Thread& thread : program.threads) keep_behind(program, thread, is_late_receive(program), is_close);
}

void keep_verbs_behind_stores(Program& program) {
  for (Thread& thread : program.threads) {
    keep_behind(program, thread, [](const Instruction&) { return true; }, is_close);
    keep_behind(program, thread, is_late_receive(program),
                [&](const Instruction& at) { return shows_in_order(program, thread, at); });
  }
}

}  // namespace ringcheck::language

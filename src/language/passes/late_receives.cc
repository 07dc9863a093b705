// A real `post_recv` ends in a barrier and a plain store, to a word that the adapter reads when it needs a
// receive. So its thread can run on while a notice still misses that receive. Under `late_receives` each such
// step becomes a store to its pool's doorbell. docs/design/methods.md says why a job needs this only where a
// pool has run dry.
#include <algorithm>

#include "base/error.h"
#include "language/flow_graph.h"
#include "language/passes/passes.h"

namespace ringcheck::language {
namespace {

constexpr std::string_view kOfReceive = "receive";  // As the text of a fence.

void add_barriers(Thread& thread) {
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    if (thread.code[pc].code != Code::kPostRecv) continue;
    ensure(pc > 0 && thread.code[pc - 1].code == Code::kJump, "a post_recv has a place for its barrier");
    thread.code[pc - 1].code = Code::kStoreFence;
    thread.code[pc - 1].text = kOfReceive;
  }
}

}  // namespace

void buffer_receives(Program& program) {
  if (program.cpu != Cpu::kSc && !program.old.receives_pass_stores) {
    std::ranges::for_each(program.threads, add_barriers);
  }
  for (uint32_t pool = 0; program.cpu != Cpu::kSc && pool < program.pools.size(); ++pool) {
    const SharedQueue& declared = program.pools[pool];
    if (std::ranges::none_of(declared.ends,
                             [&](EndId end) { return program.queue_pair_of(end).late_receives; })) {
      continue;
    }
    const WordRef doorbell{static_cast<uint32_t>(program.arrays.size())};
    program.arrays.push_back({.name = "(doorbell of " + declared.name + ")",
                              .host = declared.host,
                              .first = program.words++,
                              .doorbell_of = pool});
    const ExprId zero = program.exprs.size();
    program.exprs.push_back({.op = Op::kConst});
    for (Thread& thread : program.threads) {
      for (Instruction& at : thread.code) {
        if (at.code == Code::kPostRecv && at.number == pool) {
          at.code = Code::kStore;
          at.word = doorbell;
          at.value = zero;
          at.number = 0;
        }
      }
    }
  }
}

void keep_receives_behind_stores(Program& program, Thread& thread) {
  std::vector<bool> follows_store(thread.code.size());
  for (Pc pc = 0; pc < thread.code.size(); ++pc) follows_store[pc] = thread.code[pc].code == Code::kStore;
  spread(thread, true, of(Condition::kStoresCommitted), follows_store);
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    Instruction& barrier = thread.code[pc];
    if (barrier.code != Code::kStoreFence || barrier.text != kOfReceive) continue;
    const Instruction& receive = thread.code[barrier.next];
    if (receive.code == Code::kPostRecv && follows_store[pc]) {
      barrier.code = Code::kAwaitStores;
      program.pools[receive.number].waits_for_stores = true;
    } else if (program.cpu != Cpu::kArm) {
      barrier.code = Code::kJump;
    }
  }
  simplify_flow(program, thread);
}

}  // namespace ringcheck::language

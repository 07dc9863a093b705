// A real `post_recv` ends in a barrier and a plain store, to a word that the adapter reads when it needs a
// receive. So its thread can run on while a notice still misses that receive. Under `late_receives` each such
// step becomes a store to its pool's doorbell.
//
// That multiplies states, so a job's first round has none. Unless a notice there found a pool empty, no late
// receive can be missed. Take the first run that misses one, and cut each thread off before its oldest
// buffered `post_recv`. Nobody has seen what the thread did after that: its stores and posts are behind in
// the buffer, and on hardware so is all else that another could see. That leaves a run of the first round in
// which the same notice finds the pool empty. Any other run is one of the first round once each receive is
// committed at once, since the adapter may dawdle over the posts that were behind it.
//
// The argument fails, and the second round follows anyway:
// - Where a call, a signal or a post of that thread can be missed while it waits behind a store. The receive
//   hides it, and the thread's later loads go ahead.
// - Under `cpu = arm`, for every pool that a notice could miss, since a later store can pass the receive.
// - Where an adapter can see EFA's doorbell by reading memory, or by another thread's call. A late receive
//   can ring after that, and be outrun once it has left the buffer.
// - Where one thread posts receives and another resets the end, since a late one can outlive that.
// - Where a store can come before a `post_recv` with no `mfence` between. No real receive passes such a
//   store, so the first round waits there for the store buffer, without ordering loads. Its runs are then
//   real, but it lacks those in which a later load passes the stores. So the second round follows its `safe`,
//   and any hang within which a thread waits there, since such a run may be its way out. A deadlock has no
//   such wait.
//
// In that round the commit is an explicit step, no post behind it counts as a fence unless all that follows
// can be put off, and the pool's queue pairs pull nothing.
//
// Under `tso`, the receive that a `recv` gives back is not late at first either, unless threads share the
// end, or its doorbell can be seen in that way or by an earlier post that still waits behind a store. The
// same cut shows that this changes nothing until a notice finds no receive. So the second round starts as
// soon as one has, where its store can hide something as above, and in place of any violation whose trace
// does not replay with such receives late.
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

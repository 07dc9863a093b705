// Finds the receives whose doorbell a notice can outrun: see language/doorbells.h.
#include <fmt/format.h>

#include <algorithm>

#include "language/doorbells.h"
#include "language/flow_graph.h"
#include "language/passes/passes.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

bool rings(const Program& program, const Doorbell& doorbell, const Instruction& at) {
  return gives_receive(program, at, doorbell.ends.front());
}

// Null if no step rings it.
const Instruction* first_to_ring(const Program& program, const Doorbell& doorbell) {
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      if (rings(program, doorbell, at)) return &at;
    }
  }
  return nullptr;
}

bool can_be_outrun(const Program& program, const Doorbell& doorbell) {
  const EndId first = doorbell.ends.front();
  bool has_another_adapter = false;
  for (EndId end = 0; end < program.ends(); ++end) {
    has_another_adapter |=
        program.host_of(end) == program.host_of(first) && !is_behind(program, doorbell, end);
  }
  // The end of a lease carries news too.
  const bool has_lease =
      !program.old.asks_who_looks && std::ranges::any_of(program.timers, [&](const DeclaredTimer& timer) {
        return std::ranges::any_of(timer.outlasts, [&](uint32_t lease) {
          return program.timers[lease].host == program.host_of(first);
        });
      });
  return (has_another_adapter || has_lease) &&
         std::ranges::any_of(doorbell.ends,
                             [&](EndId end) { return drops_missed_notices(program.queue_pair_of(end)); }) &&
         first_to_ring(program, doorbell) != nullptr;
}

// Whether a `recv` can ring it while an earlier post on its adapter still waits behind a store.
bool can_ring_ahead_of_a_post(const Program& program, const Doorbell& doorbell, const Thread& thread) {
  std::vector<bool> waits(thread.code.size());
  for (Pc pc = 0; pc < waits.size(); ++pc) waits[pc] = buffers_store(program, thread.code[pc].code);
  spread(thread, true, of(Condition::kStoresCommitted), waits);
  for (Pc pc = 0; pc < waits.size(); ++pc) {
    const Instruction& at = thread.code[pc];
    waits[pc] = waits[pc] && at.code == Code::kPost && std::ranges::any_of(at.pick.ids, [&](EndId end) {
                  return is_behind(program, doorbell, end);
                });
  }
  spread(thread, true, of(Condition::kStoresCommitted), waits);
  for (Pc pc = 0; pc < waits.size(); ++pc) {
    if (waits[pc] && thread.code[pc].code == Code::kRecv && rings(program, doorbell, thread.code[pc]))
      return true;
  }
  return false;
}

// Otherwise one thread's rings, posts, closes and resets keep their order. The adapter's reads of memory keep
// none.
bool is_seen_out_of_turn(const Program& program, const Doorbell& doorbell) {
  uint32_t users = 0;
  for (const Thread& thread : program.threads) {
    if (can_ring_ahead_of_a_post(program, doorbell, thread)) return true;
    bool uses = false;
    for (const Instruction& at : thread.code) {
      uses = uses || rings(program, doorbell, at);
      const bool posts = at.code == Code::kPost;
      if (!posts && at.code != Code::kClose && at.code != Code::kReset) continue;
      for (const EndId end : at.pick.ids) {
        uses = uses || is_behind(program, doorbell, end);
        if (posts && (has_source(at.post.verb) || has_result(at.post.verb)) &&
            is_behind(program, doorbell, has_source(at.post.verb) ? end : peer_of(end)))
          return true;
      }
    }
    users += uses ? 1 : 0;
  }
  return users > 1;
}

void add_doorbell(Program& program, const Doorbell& doorbell) {
  program.doorbells.push_back(doorbell);
  program.doorbells.back().is_seen_out_of_turn = is_seen_out_of_turn(program, doorbell);
  for (const EndId end : doorbell.ends) {
    if (unseen_bits(program, end) > kMostUnseenBits) {
      refuse(first_to_ring(program, doorbell)->where,
             "the adapter of '{}' has too many receive queues: their counts take more than the limit of {} "
             "bits; let its ends share a pool",
             program.queue_pair_of(end).name, kMostUnseenBits);
    }
  }
}

}  // namespace

void find_outrun_doorbells(Program& program) {
  for (EndId end = 0; !program.old.doorbells_are_prompt && end < program.ends(); ++end) {
    const uint32_t pool = program.pool_of(end);
    const Doorbell doorbell = pool == kNone ? Doorbell{{end}, program.notice_places(end)}
                                            : Doorbell{program.pools[pool].ends, program.pools[pool].size};
    if (doorbell.ends.front() == end && can_be_outrun(program, doorbell)) {
      add_doorbell(program, doorbell);
    }
  }
}

}  // namespace ringcheck::language

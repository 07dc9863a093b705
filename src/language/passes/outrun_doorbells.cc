// Finds the receives whose doorbell a notice can outrun: see language/doorbells.h.
#include <fmt/format.h>

#include <algorithm>

#include "language/doorbells.h"
#include "language/passes/passes.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

// Null if no step rings it.
const Instruction* first_to_ring(const Program& program, const Doorbell& doorbell) {
  const EndId first = doorbell.ends.front();
  const uint32_t pool = program.pool_of(first);
  const auto rings = [&](const Instruction& at) {
    return pool != kNone ? at.code == Code::kPostRecv && at.number == pool
                         : at.code == Code::kRecv && std::ranges::count(at.pick.ids, first) != 0;
  };
  for (const Thread& thread : program.threads) {
    if (const auto found = std::ranges::find_if(thread.code, rings); found != thread.code.end())
      return &*found;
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
  return has_another_adapter &&
         std::ranges::any_of(doorbell.ends,
                             [&](EndId end) { return drops_missed_notices(program.queue_pair_of(end)); }) &&
         first_to_ring(program, doorbell) != nullptr;
}

void add_doorbell(Program& program, const Doorbell& doorbell) {
  program.doorbells.push_back(doorbell);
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

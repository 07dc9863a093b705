// Finds the receives whose doorbell a notice can outrun: see language/doorbells.h.
#include <algorithm>

#include "language/doorbells.h"
#include "language/passes/passes.h"

namespace ringcheck::language {
namespace {

bool can_be_outrun(const Program& program, const Doorbell& doorbell) {
  const EndId first = doorbell.ends.front();
  const uint32_t pool = program.pool_of(first);
  const auto rings = [&](const Instruction& at) {
    return pool != kNone ? at.code == Code::kPostRecv && at.number == pool
                         : at.code == Code::kRecv && std::ranges::count(at.pick.ids, first) != 0;
  };
  bool has_another_adapter = false;
  for (EndId end = 0; end < program.ends(); ++end) {
    has_another_adapter |=
        program.host_of(end) == program.host_of(first) && !is_behind(program, doorbell, end);
  }
  return has_another_adapter &&
         std::ranges::any_of(doorbell.ends,
                             [&](EndId end) { return drops_missed_notices(program.queue_pair_of(end)); }) &&
         std::ranges::any_of(program.threads,
                             [&](const Thread& thread) { return std::ranges::any_of(thread.code, rings); });
}

}  // namespace

void find_outrun_doorbells(Program& program) {
  for (EndId end = 0; !program.old.doorbells_are_prompt && end < program.ends(); ++end) {
    const uint32_t pool = program.pool_of(end);
    const Doorbell doorbell = pool == kNone ? Doorbell{{end}, program.notice_places(end)}
                                            : Doorbell{program.pools[pool].ends, program.pools[pool].size};
    if (doorbell.ends.front() == end && can_be_outrun(program, doorbell)) {
      program.doorbells.push_back(doorbell);
    }
  }
}

}  // namespace ringcheck::language

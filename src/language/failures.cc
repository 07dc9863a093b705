#include "language/failures.h"

#include <algorithm>

namespace ringcheck {
namespace {

bool end_has_instruction(const Program& program, EndId end, const auto& test) {
  return std::ranges::any_of(program.threads, [&](const Thread& thread) {
    return std::ranges::any_of(thread.code, [&](const Instruction& at) {
      return test(at) && std::ranges::count(at.pick.ids, end) != 0;
    });
  });
}

bool reads_a_region(const Instruction& at) {
  return at.code == Code::kPost && is_sampled(at.post.verb) && at.post.region != kNone;
}

}  // namespace

bool leaves_orphans(const Program& program, EndId end) {
  const auto shows_error = [](const Instruction& at) {
    return at.code == Code::kPost || at.code == Code::kFailed || at.code == Code::kDrained;
  };
  return !program.old.errors_end_reads && end_has_instruction(program, end, reads_a_region) &&
         (!program.old.asks_who_looks || end_has_instruction(program, peer_of(end), shows_error));
}

bool resends_reads(const Program& program, EndId end) {
  const auto can_lose_key = [&](const Instruction& at) {
    return reads_a_region(at) && program.regions[at.post.region].revocable;
  };
  return program.loss + program.link_failures + program.nic_failures > 0 &&
         !program.queue_pair_of(end).reliable && end_has_instruction(program, end, can_lose_key) &&
         leaves_orphans(program, end);
}

}  // namespace ringcheck

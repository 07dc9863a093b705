#include "merge/failing_ends.h"

#include "language/crashes.h"

namespace ringcheck {

std::vector<bool> find_failing_ends(const Program& program, const Usage& usage) {
  const auto awaits_replies = [&](EndId end) {
    return !usage.ends[end].posts.empty() && !program.queue_pair_of(end).is_ud();
  };
  const auto by_itself = [&](EndId end) {
    if (program.queue_pair_of(end).rnr_fails && awaits_replies(end) && usage.ends[end].posts_notices()) {
      return true;
    }
    const bool times_out = program.loss + program.link_failures > 0 && awaits_replies(end);
    return !usage.ends[end].threads(&EndUse::enables, of(Condition::kInError)).empty() ||
           usage.ends[peer_of(end)].posts_keys() || can_crash(program, program.host_of(end)) ||
           (!program.queue_pair_of(end).reliable && (program.nic_failures > 0 || times_out));
  };
  std::vector<bool> can_fail(program.ends());
  for (EndId end = 0; end < program.ends(); ++end) {
    can_fail[end] =
        by_itself(end) || ((by_itself(peer_of(end)) || usage.resets_either_end(end)) && awaits_replies(end));
  }
  return can_fail;
}

}  // namespace ringcheck

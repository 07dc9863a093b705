#include "merge/plan.h"

#include <algorithm>

#include "merge/eager.h"

namespace ringcheck {
namespace {

std::vector<bool> find_failing_ends(const Program& program, const Usage& usage) {
  const auto by_itself = [&](EndId end) {
    const bool times_out = program.loss + program.link_failures > 0 && !usage.ends[end].posts.empty();
    return !usage.ends[end].closers.empty() ||
           (!program.queue_pair_of(end).reliable && (program.nic_failures > 0 || times_out));
  };
  std::vector<bool> can_fail(program.ends());
  for (EndId end = 0; end < program.ends(); ++end) {
    can_fail[end] = by_itself(end) || (by_itself(peer_of(end)) && !usage.ends[end].posts.empty());
  }
  return can_fail;
}

bool has_fences(const Program& program, const EndUsage& end) {
  const bool fenced = std::ranges::any_of(
      end.posts, [&](const Post* post) { return program.exprs[post->fence].range.high != 0; });
  return fenced && std::ranges::any_of(end.posts, [](const Post* post) {
           return post->verb != Verb::kWrite && post->verb != Verb::kWriteFrom && post->verb != Verb::kSend;
         });
}

Direction plan_direction(const Plan& plan, EndId end) {
  const QueuePair& queue_pair = plan.program.queue_pair_of(end);
  const EndUsage& requester = plan.usage.ends[end];
  const EndUsage& responder = plan.usage.ends[peer_of(end)];
  const bool early_notices = queue_pair.early_notice && requester.posts_notices();
  const bool notices_timed = !responder.notice.two_way.empty();
  const bool completions_timed = !requester.completion.two_way.empty() || !requester.room.two_way.empty();
  const bool draining_timed = !requester.drained.two_way.empty();
  const bool disturbed = plan.can_fail[end] || plan.can_fail[peer_of(end)];
  const bool has_sources = requester.posts_any(Verb::kWriteFrom);

  Direction direction;
  direction.used = !requester.posts.empty();
  if (!disturbed && !has_sources && responder.settlers.empty() && !completions_timed &&
      !(early_notices && notices_timed)) {
    direction.timing = Timing::kEager;
  } else if (!early_notices && !draining_timed) {
    direction.timing = Timing::kLazy;
  }
  direction.lazy_sources =
      has_sources && direction.timing == Timing::kLazy &&
      std::ranges::none_of(requester.posts, [&](const Post* post) {
        return post->verb == Verb::kWriteFrom && plan.usage.arrays[post->local.array].fabric_writes;
      });
  const bool can_be_lost = plan.program.nic_failures > 0 && !queue_pair.reliable;
  direction.eager_notices = !notices_timed && !draining_timed && !can_be_lost;
  direction.drops_packets = !draining_timed;
  direction.fences = has_fences(plan.program, requester);
  return direction;
}

}  // namespace

Plan::Plan(const Program& checked, const MergeOptions& options)
    : program(checked),
      liveness(checked),
      usage(find_usage(checked)),
      can_fail(find_failing_ends(checked, usage)) {
  std::vector<std::vector<EndId>> failing_ends(program.threads.size());
  for (EndId end = 0; end < program.ends(); ++end) {
    directions.push_back(plan_direction(*this, end));
    if (can_fail[end] && directions[end].used) {
      for (const uint32_t thread : usage.ends[end].senders()) {
        failing_ends[thread].push_back(end);
      }
    }
  }
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    eager.push_back(options.keep_all_kinds ? std::vector<bool>(program.threads[thread].code.size())
                                           : find_eager_steps(program, usage, thread));
    leftovers.push_back(find_leftovers(program, program.threads[thread], failing_ends[thread]));
  }
}

bool Plan::result_is_dead(uint32_t remote_array, uint32_t local_array) const {
  const Type& from = program.arrays[remote_array].type;
  const Type& to = program.arrays[local_array].type;
  return !usage.arrays[local_array].read && to.low <= from.low && from.high <= to.high;
}

}  // namespace ringcheck

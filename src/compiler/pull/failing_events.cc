#include "compiler/pull/failing_events.h"

namespace ringcheck::compiler {
namespace {

bool narrows(const Program& program, const Post& post) {
  if (post.local.array == kNone || post.remote.array == kNone) return false;
  const Type& from = program.arrays[(is_write(post.verb) ? post.local : post.remote).array].type;
  const Type& to = program.arrays[(is_write(post.verb) ? post.remote : post.local).array].type;
  return !to.wraps && (from.low < to.low || from.high > to.high);
}

}  // namespace

FailingEvents::FailingEvents(const PullTable& table) {
  const Program& program = table.program;
  for (const EndId end : table.used_ends) {
    const auto& posts = table.plan.usage.ends[end].posts;
    const bool overflows = std::ranges::any_of(posts, [&](const Post* post) {
      return is_atomic(post->verb) && !program.arrays[post->remote.array].type.wraps;
    });
    if (overflows) overflowing_ends_.push_back(end);
    if (std::ranges::any_of(posts, [&](const Post* post) { return narrows(program, *post); }))
      failing_parts_.push_back(end);
  }
  const auto is_receive = [&](uint32_t word) {
    return word != kNone && program.arrays[table.array_of[word]].doorbell_of != kNone;
  };
  for (const uint32_t thread : table.storers) {
    if (std::ranges::any_of(table.threads[thread].stored, is_receive))
      failing_parts_.push_back(table.part_of_commits(thread));
  }
}

bool FailingEvents::may_be_in(const Backlog& backlog) const {
  return std::ranges::any_of(failing_parts_,
                             [&](uint32_t part) { return !backlog.shape(part).uses.empty(); }) ||
         std::ranges::any_of(overflowing_ends_,
                             [&](EndId end) { return !backlog.shape(end).updates.empty(); });
}

}  // namespace ringcheck::compiler

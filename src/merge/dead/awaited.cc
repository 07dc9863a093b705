#include "merge/dead/awaited.h"

#include <algorithm>
#include <utility>

namespace ringcheck {
namespace {

// What the signaled requests of an end are, whichever way the thread came to a point.
struct Unpolled {
  enum Kind : uint8_t { kUnreached, kFailed, kNothing, kOne, kUnknown };
  Kind kind = kUnreached;
  Awaited result;  // Of the one.
  bool operator==(const Unpolled&) const = default;
};

// No poll behind an error completion gives `OK`, so whatever is claimed of such a poll holds for it too.
Unpolled either(const Unpolled& a, const Unpolled& b) {
  if (std::min(a.kind, b.kind) <= Unpolled::kFailed) {
    return a.kind < b.kind ? b : a;
  }
  return a == b ? a : Unpolled{Unpolled::kUnknown};
}

Unpolled after_post(const Program& program, const ThreadFlow& flow, uint32_t point, EndId end,
                    const Unpolled& before) {
  const Post& post = flow.instruction(point).post;
  const std::optional<int64_t> signaled = flow.value(point, post.signaled);
  if (before.kind != Unpolled::kNothing || !signaled) {
    return {before.kind == Unpolled::kFailed ? Unpolled::kFailed : Unpolled::kUnknown};
  }
  if (*signaled == 0) {
    return before;
  }
  const std::optional<int64_t> index =
      has_result(post.verb) ? flow.value(point, post.local.index) : std::nullopt;
  if (!index || *index < 0 || *index + post.words > program.arrays[post.local.array].size) {
    return {Unpolled::kOne};
  }
  return {Unpolled::kOne,
          {end, static_cast<uint32_t>(program.arrays[post.local.array].first + *index), post.words}};
}

Unpolled after_step(const Program& program, const ThreadFlow& flow, uint32_t point, uint32_t next, EndId end,
                    const Unpolled& before) {
  const Instruction& at = flow.instruction(point);
  const bool changes = at.code == Code::kPost || at.code == Code::kPoll || at.code == Code::kReset;
  const std::span<const uint32_t> picked = changes ? flow.picked(point) : std::span<const uint32_t>();
  if (std::ranges::count(picked, end) == 0) {
    return before;
  }
  if (picked.size() > 1) {
    return {Unpolled::kUnknown};
  }
  if (at.code == Code::kPost) {
    return after_post(program, flow, point, end, before);
  }
  if (at.code == Code::kReset) {
    return {Unpolled::kNothing};
  }
  if (flow.variable(next, at.variable).value_or(0) != 0) {
    return {Unpolled::kFailed};
  }
  // A poll with nothing signaled to wait for can only give an error.
  return {before.kind == Unpolled::kOne       ? Unpolled::kNothing
          : before.kind == Unpolled::kUnknown ? Unpolled::kUnknown
                                              : Unpolled::kFailed};
}

void add_awaited(const Program& program, const ThreadFlow& flow, std::span<const uint32_t> representatives,
                 EndId end, std::map<uint32_t, Awaited>& found) {
  std::vector<Unpolled> unpolled(flow.points().size());
  unpolled[0] = {Unpolled::kNothing};
  for (std::vector<uint32_t> work = {0}; !work.empty();) {
    const uint32_t point = work.back();
    work.pop_back();
    for (const uint32_t next : flow.next(point)) {
      Unpolled& there = unpolled[representatives[next]];
      const Unpolled joined = either(there, after_step(program, flow, point, next, end, unpolled[point]));
      if (std::exchange(there, joined) != joined) {
        work.push_back(representatives[next]);
      }
    }
  }
  for (uint32_t point = 0; point < unpolled.size(); ++point) {
    const Awaited& result = unpolled[representatives[point]].result;
    if (flow.instruction(point).code == Code::kPoll && result.words != 0 &&
        std::ranges::equal(flow.picked(point), std::array{end})) {
      found[point] = result;
    }
  }
}

}  // namespace

std::map<uint32_t, Awaited> find_awaited(const Program& program, const Usage& usage, uint32_t thread,
                                         const ThreadFlow& flow, std::span<const uint32_t> representatives) {
  std::map<uint32_t, Awaited> found;
  for (EndId end = 0; end < program.ends(); ++end) {
    const EndUsage& use = usage.ends[end];
    if (use.posts_any(has_result) && use.senders() == ThreadSet{thread} &&
        !has_other(use.resetters(), thread) && !program.queue_pair_of(end).is_srd() &&
        program.completion_queue_of(end) == kNone) {
      add_awaited(program, flow, representatives, end, found);
    }
  }
  return found;
}

}  // namespace ringcheck

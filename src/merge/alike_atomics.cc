#include "merge/alike_atomics.h"

#include <array>
#include <set>

namespace ringcheck {

Likeness likeness_of_atomics(const Plan& plan, EndId end) {
  // A read between two of them can be sampled amid the later one only.
  if (!plan.directions[end].defers_atomics || plan.directions[end].atomics_pass ||
      plan.usage.ends[end].posts_any(is_sampled) || plan.usage.resets_either_end(end)) {
    return Likeness::kNoTwo;
  }
  const auto range = [&](ExprId expr) { return expr == kNone ? Type() : plan.program.exprs[expr].range; };
  std::set<std::array<int64_t, 3>> operands;
  for (const Post* post : plan.usage.ends[end].posts) {
    if (is_atomic(post->verb)) {
      if (post->verb != Verb::kFetchAdd || !plan.result_is_dead(post->remote.array, post->local.array)) {
        return Likeness::kNoTwo;
      }
      const Type index = range(post->remote.index);
      const Type addend = range(post->values.back());
      operands.insert(
          {{post->remote.array, index.low, addend.low}, {post->remote.array, index.high, addend.high}});
    }
  }
  return operands.size() == 1 ? Likeness::kAll : Likeness::kByOperands;
}

}  // namespace ringcheck

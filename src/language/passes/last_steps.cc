#include "language/passes/last_steps.h"

#include <algorithm>

namespace ringcheck::language {
namespace {

// The thread learns nothing by it that could keep it from giving up.
bool is_blind(const Thread& thread, const Instruction& at) {
  using enum Code;
  if (at.code == kPoll)
    return !can_reach(thread, at.next, [](const Instruction& next) { return next.code == kBranch; });
  return !is_step(at.code) || is_fence(at.code) || at.code == kPost || at.code == kStore ||
         at.code == kClose || at.code == kAbort;
}

}  // namespace

bool looks_for_errors(const Instruction& at) {
  return at.code == Code::kPoll || at.code == Code::kFailed || at.code == Code::kDrained;
}

bool LastSteps::is_on_it(const Instruction& at) const {
  return is_on_end(at.code) && std::ranges::any_of(at.pick.ids, [&](EndId end) { return end / 2 == pair_; });
}

bool LastSteps::looks_at(const Instruction& at, const Pairs& others) const {
  return looks_for_errors(at) && std::ranges::any_of(at.pick.ids, [&](EndId end) {
           return end / 2 != pair_ && std::ranges::count(others, end / 2) != 0;
         });
}

bool LastSteps::cuts_off_aborts(const Thread& pruned, const Pairs& others) const {
  bool gives_up = false;
  for (const Instruction& at : thread_.code) {
    if (!looks_at(at, others)) continue;
    if (can_reach(pruned, at.next, is_plain_abort)) return false;
    gives_up = gives_up || can_reach(thread_, at.next, is_plain_abort);
  }
  return gives_up;
}

bool LastSteps::must_post(const Pairs& others) const {
  Thread pruned = thread_;
  const auto is_sure = [&](const Instruction& at) { return is_post(at) && at.pick.ids.size() == 1; };
  std::ranges::replace_if(pruned.code, is_sure, Instruction{.code = Code::kEnd});
  return cuts_off_aborts(pruned, others);
}

bool LastSteps::must_find_failed(const Pairs& others) const {
  Thread pruned = thread_;
  for (const Instruction& at : thread_.code) {
    if (at.code != Code::kFailed || !is_on_it(at) || at.pick.ids.size() != 1) continue;
    Instruction& branch = pruned.code[at.next];
    if (branch.code != Code::kBranch) continue;
    const bool negates = program_.exprs[branch.value].op == Op::kNot;
    const Expr& tested = program_.exprs[negates ? program_.exprs[branch.value].a : branch.value];
    if (tested.op == Op::kVar && tested.value == at.variable)
      branch.next = branch.other = negates ? branch.next : branch.other;
  }
  return cuts_off_aborts(pruned, others);
}

bool LastSteps::may_work_on() const {
  return std::ranges::any_of(thread_.code, [&](const Instruction& post) {
    return is_post(post) && can_reach(thread_, post.next, [&](const Instruction& at) {
             return at.code == Code::kEnd || &at == &post;
           });
  });
}

bool LastSteps::may_heed_outcome(const Pairs& others) const {
  Thread pruned = thread_;
  std::ranges::replace_if(
      pruned.code, [&](const Instruction& at) { return looks_at(at, others) && !is_on_it(at); },
      Instruction{.code = Code::kEnd});
  const auto decides = [&](const Instruction& at) {
    return !is_blind(pruned, at) && can_reach(pruned, &at - pruned.code.data(), is_plain_abort);
  };
  return std::ranges::any_of(pruned.code, [&](const Instruction& at) {
    return is_post(at) ? can_reach(pruned, at.next, decides) : is_on_it(at) && decides(at);
  });
}

bool LastSteps::posts_only_if_refused() const {
  const auto is_refusal = [&](ExprId id) {
    return program_.exprs[id].op == Op::kConst && program_.exprs[id].value == kRefusedStatus;
  };
  Thread pruned = thread_;
  for (Instruction& at : pruned.code) {
    if (at.code != Code::kBranch) continue;
    const Expr& test = program_.exprs[at.value];
    if ((test.op == Op::kEq || test.op == Op::kNe) && (is_refusal(test.a) || is_refusal(test.b)))
      at.next = at.other = test.op == Op::kNe ? at.next : at.other;
  }
  return !can_reach(pruned, 0, [&](const Instruction& at) { return is_post(at); });
}

}  // namespace ringcheck::language

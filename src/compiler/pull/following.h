// Which explicit steps of a thread need no state of their own before them.
//
// Some commute with all that others could do first, at least in some states, and so follow at once. Others
// could as well be taken later, and so take the thread's next step with them. following.cc argues
// each.
#pragma once

#include "compiler/code/codegen.h"
#include "compiler/pull/pull_table.h"

namespace ringcheck::compiler {

Follows when_it_follows(const Plan& plan, uint32_t thread, Pc pc);

// A notice that took a receive first would have made room in the pool, and a commit would have come before
// the loan. So such a step neither follows nor hides the events.
inline bool fails_only_before_events(const Instruction& at, int64_t status) {
  return (at.code == Code::kPostRecv && status == status_of(ViolationKind::kOverflow)) ||
         (at.code == Code::kPost && status == status_of(ViolationKind::kOwnership));
}

// See PullTable::OfThread::can_wait.
bool can_be_put_off(const Plan& plan, uint32_t thread, Pc pc);

}  // namespace ringcheck::compiler

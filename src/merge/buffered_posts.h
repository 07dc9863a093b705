// Which posts must be able to wait in the store buffer. Any other waits for the buffer to empty, as if it
// were a full fence, and needs no room in a state.
//
// A fence holds a thread's later steps back until its earlier stores are in memory. That loses no run if the
// stores can be moved earlier, because nothing else can tell when they reach memory; or if the later steps
// can be moved later, because nothing else can change or see them. buffered_posts.cc has the argument.
#pragma once

#include <set>
#include <vector>

#include "language/program.h"

namespace ringcheck {

struct Plan;
struct Usage;

// For each thread. Of the plan, it reads `usage`, `can_fail` and `directions`.
std::vector<std::set<Pc>> find_buffered_posts(const Plan& plan, bool keep_all_kinds);

// Whether a post that leaves the thread's buffer sooner takes no run away.
bool buffered_posts_only_enable(const Plan& plan, uint32_t thread);
// Whether others can tell when its stores reach memory, by a call behind them that they need not wait for.
bool buffered_calls_tell(const Program& program, uint32_t thread);
// Likewise by a post. `can_fail` is by end.
bool posts_tell(const Program& program, const Usage& usage, const std::vector<bool>& can_fail,
                uint32_t thread);

}  // namespace ringcheck

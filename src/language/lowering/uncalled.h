// Calls are inlined, so a routine that nothing calls has no code. Its statements and covers must still count
// as not reached, or a lost call would take the variant's checks with it. An import that declares no
// thread is a library, which holds routines for other variants, so this leaves it out.
#pragma once

#include "language/lowering/program_builder.h"

namespace ringcheck::language {

void mark_uncalled_routines(ProgramBuilder& builder, const std::vector<Declaration>& declarations);

// The goals that a block would serve if it were lowered, also by way of the routines that it calls. A
// thread's own has no name. A name ends in the `[` of its first index that only lowering could tell, such as
// one that has the constant `unknown`.
std::set<std::string> goals_named_in(ProgramBuilder& builder, const Block& block, const Scope& scope,
                                     const std::string& unknown);

}  // namespace ringcheck::language

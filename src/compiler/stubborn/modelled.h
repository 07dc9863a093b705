// Whether the run-ahead knows all that a variant uses.
//
// It names what it knows, so whatever is added to the language or the fabric is unknown until someone teaches
// it: an action, a setting that is switched on, a kind of queue entry, an operand, or any bit of the state.
#pragma once

#include <string>

#include "compiler/actions/actions.h"

namespace ringcheck::compiler {

// The first thing that it does not know, in words; empty if there is none.
std::string unmodelled_part(const Plan& plan, const Layout& layout, const ActionTable& table);

}  // namespace ringcheck::compiler

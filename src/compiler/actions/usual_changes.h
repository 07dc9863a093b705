// Which parts of a state change together. These are guesses, which only guide the choice of owners and the
// pruning order.
#pragma once

#include "compiler/actions/actions.h"

namespace ringcheck::compiler {

// The bits that an action usually changes.
std::vector<uint64_t> usual_changes(const Plan& plan, const Layout& layout, const Action& action);

// The layout's components that have any bits. An array is cut where its writers change, so that each ring of
// several has its own slots.
std::vector<Component> fine_components(const Plan& plan, const Layout& layout, const ActionTable& table);

}  // namespace ringcheck::compiler

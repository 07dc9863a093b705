// Which components of the state an action usually changes. A guess, which only guides the pruning order.
#pragma once

#include "compiler/footprint.h"

namespace ringcheck::compiler {

std::vector<size_t> usual_changes(const Plan& plan, const Layout& layout, const Action& action,
                                  const Footprint& footprint);

}  // namespace ringcheck::compiler

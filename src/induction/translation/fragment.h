// Which programs the translation models.
#pragma once

#include "language/program.h"

namespace ringcheck::induction {

// Throws Unproved, naming the first feature or setting that has no rule.
void refuse_what_is_not_modelled(const Program& program);

}  // namespace ringcheck::induction

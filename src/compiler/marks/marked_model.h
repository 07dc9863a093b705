// A model whose states carry marks, and in which a step that commutes with all others is the only one. A race
// is a finding, so it can only prove `safe`. marker.cc has the argument.
#pragma once

#include "compiler/marks/scouting.h"

namespace ringcheck::compiler {

// Gives `native` itself where marks would not pay.
std::shared_ptr<const Model> with_marks(std::shared_ptr<const NativeModel> native);
// For one who has already scouted it.
std::shared_ptr<const Model> with_marks(std::shared_ptr<const NativeModel> native, const Scouted& scouted);

}  // namespace ringcheck::compiler

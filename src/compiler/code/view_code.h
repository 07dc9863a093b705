// The view of an action that starts with a load: all that its thread keeps of the loaded value.
//
// A write commutes with such an action in any state where it leaves the view as it was. That is so when it
// writes another word, and for `await (tail > taken)` also when it moves a tail that was already ahead.
#pragma once

#include "compiler/actions/actions.h"
#include "compiler/code/codegen.h"

namespace ringcheck::compiler {

// Writes a function that gives the view of whichever of `actions` the thread rests at. They share a slot.
void write_view(const Codegen& codegen, const std::vector<const Action*>& actions);

}  // namespace ringcheck::compiler

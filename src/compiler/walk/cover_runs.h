// A cover asks only whether some state has it. Once one is known to, the words that it reads need not be
// visible. So a few runs of small steps look for such states before the search.
#pragma once

#include "compiler/native_model.h"

namespace ringcheck::walking {

// Sets the points of the covers that it reaches in `coverage`. Which those are depends on the variant alone.
// The model needs no pulls yet.
void reach_covers(const compiler::NativeModel& model, std::span<uint8_t> coverage);

}  // namespace ringcheck::walking

// Proves from the threads' code that no fair run holds a timer back for ever, so that a large variant with a
// lease needs no search for fair cycles. See docs/design/methods.md. Thread-safe.
#pragma once

#include "language/program.h"

namespace ringcheck {

// It speaks only of a variant with no violation of another kind, `stuck` above all. False means nothing.
bool holders_surely_let_go(const Program& program);

}  // namespace ringcheck

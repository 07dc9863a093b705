// A `post_recv` that takes effect at once is ahead of its thread's buffered stores, as no real one is.
// Thread-safe.
#pragma once

#include "reference/trace/trace.h"

namespace ringcheck {

// Whether a receive is taken while a store that came before its `post_recv` is still buffered. If none is,
// each `post_recv` could as well have waited for those stores. The trace must replay on `program`.
bool takes_early_receive(const Program& program, const Trace& trace);

}  // namespace ringcheck

// A small search that every `safe` must survive. Most of it takes literal steps, so it shares none of the
// reductions and none of the generated code. Whatever it finds is a bug in ringcheck. Its work is counted, so
// its answer depends on the variant alone. It takes under a second and a few MiB. Thread-safe.
#pragma once

#include <optional>

#include "reference/trace/trace.h"

namespace ringcheck {

// Searches breadth-first; then likewise in merged steps that forget no value, which get much further; and
// then in seeded random runs of literal ones. It has one of `shares` equal shares of the work. The trace has
// been replayed.
std::optional<Trace> search_literally(const Program& program, uint32_t shares = 1);

}  // namespace ringcheck

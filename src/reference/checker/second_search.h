// A small search that every `safe` must survive. It takes literal steps, so it shares none of the reductions
// and none of the generated code, and whatever it finds is a bug in ringcheck. Its work is counted, so its
// answer depends on the variant alone. It takes under a second and a few MiB. Thread-safe.
#pragma once

#include <optional>

#include "reference/trace/trace.h"

namespace ringcheck {

// Searches breadth-first, and then in seeded random runs, with one of `shares` equal shares of the work. The
// trace has been replayed.
std::optional<Trace> search_literally(const Program& program, uint32_t shares = 1);

}  // namespace ringcheck

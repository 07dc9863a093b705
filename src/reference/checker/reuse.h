// Finds the arrays whose slots a variant reuses, by seeded runs of literal steps. Thread-safe.
#pragma once

#include <cstdint>
#include <set>

#include "language/program.h"

namespace ringcheck {

// The arrays that only threads fill, and from which a `read` or a `write_from` takes words.
std::set<uint32_t> source_arrays(const Program& program);

// Those of `arrays` in which one of a few random runs gave some word a second message. A state does not tell
// that from a retry, or from the first write to a word that a thread had set, so no search can.
std::set<uint32_t> reused_arrays(const Program& program, const std::set<uint32_t>& arrays);

}  // namespace ringcheck

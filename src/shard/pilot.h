// Picks a job's projection by a short search of its own.
#pragma once

#include <cstdint>

#include "compiler/model.h"
#include "shard/layout.h"

namespace ringcheck {

// The layout of `partitions` partitions with the least estimated cost on a group of about `members`. Its
// projection is a union of the model's components, or empty if none beats hashing the whole state. It is a
// function of the arguments alone, and takes a fraction of a second. Thread-safe. It throws what
// Expander::expand() throws.
Layout choose_layout(const Model& model, uint32_t members, uint32_t partitions);

}  // namespace ringcheck

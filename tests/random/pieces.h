#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

// A variant with several `srd` requests or datagrams under way at once, whose threads record the order in
// which those arrive and complete. A few have additions instead, which are alike or outlive a `close`.
Variant random_pieces(uint64_t seed);

// A variant that gives up a rail, and may or may not look again at what is left there.
Variant random_rails(uint64_t seed);

}  // namespace ringcheck

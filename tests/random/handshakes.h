#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

// A variant whose ends reset for connections that they name, and tell each other those names.
Variant random_handshakes(uint64_t seed);

}  // namespace ringcheck

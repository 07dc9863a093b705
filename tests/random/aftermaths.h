#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

// A variant that looks at what is still under way after a `revoke`, an error, a reset, a death or a
// `post_recv`.
Variant random_aftermath(uint64_t seed);

}  // namespace ringcheck

#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

// A variant in which a thread polls, receives and posts between its stores and loads, while another thread
// and the peer watch the same queues and words.
Variant random_buffered_calls(uint64_t seed);

// A variant in which threads post receives for `q` between their loads, calls and perhaps stores, while the
// peer sends. Each thread tells a word of what it saw. No receive is late.
Variant random_receive_posts(uint64_t seed);

// A variant in which a thread gives a receive for `q`, which no notice need miss, then makes a call on `p`
// and loads. Another thread stores, fences and looks at `p`. No receive is late.
Variant random_call_behind_a_receive(uint64_t seed);

}  // namespace ringcheck

#pragma once

#include <cstdint>

namespace ringcheck::search {

// What this process could still take: the machine's available memory, within its container's limit and its
// own limit on address space.
uint64_t free_memory_bytes();

}  // namespace ringcheck::search

// Puts every `new` of the program under the limit on memory. The other forms of both operators call these.
#include <cstdlib>
#include <new>

#include "base/memory_limit.h"

// The sanitizers have their own.
#ifndef RINGCHECK_SANITIZED
void* operator new(size_t bytes) { return ringcheck::allocate_within_limit(bytes); }
void operator delete(void* block) noexcept { std::free(block); }
void operator delete(void* block, size_t /*bytes*/) noexcept { std::free(block); }
#endif

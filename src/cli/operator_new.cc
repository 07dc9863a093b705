// Puts every `new` of the program under the limit on memory. The other forms of both operators call these.
#include <cstdlib>
#include <new>

#include "base/memory_limit.h"

// The sanitizers have their own.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
void* operator new(size_t bytes) { return ringcheck::allocate_within_limit(bytes); }
void operator delete(void* block) noexcept { std::free(block); }
void operator delete(void* block, size_t /*bytes*/) noexcept { std::free(block); }
#endif

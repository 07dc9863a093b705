#pragma once

#include <cstdint>
#include <string>

namespace ringcheck {

// A variant whose atomics can run ahead of earlier writes and notices, unless they are strict.
std::string random_relaxed_atomics(uint64_t seed);

// A variant under `cpu = arm` whose stores and posts can pass earlier loads. Its slots are overwritten with
// its parameter NEW. If that is 1, they never change, so it cannot matter when they are loaded.
std::string random_late_loads(uint64_t seed);

// Under `cpu = arm`, an adapter and a thread write words that another thread loads by computed indices and
// behind locks.
std::string random_dated_loads(uint64_t seed);

// Loads and tests under `cpu = arm`, in guards and outside. With `as_words`, a word stands for each notice.
std::string random_early_tests(uint64_t seed, bool as_words = false);

// Likewise, but loads pick the ends of the tests. It has a cover for each outcome of its loads and tests.
std::string random_dependent_tests(uint64_t seed, bool as_words = false);

}  // namespace ringcheck

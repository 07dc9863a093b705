#include "compiler/model.h"

#include <cstring>

namespace ringcheck {
namespace {

[[gnu::always_inline]] inline uint64_t sum_by_lanes(std::span<const uint64_t> words) {
  using Lanes = uint64_t __attribute__((vector_size(32)));
  Lanes even = {};
  Lanes odd = {};
  for (; words.size() >= 8; words = words.subspan(8)) {
    Lanes first;
    Lanes second;
    std::memcpy(&first, words.data(), sizeof first);
    std::memcpy(&second, words.data() + 4, sizeof second);
    even += first;
    odd += second;
  }
  even += odd;
  return std::reduce(words.begin(), words.end(), even[0] + even[1] + even[2] + even[3]);
}

#if defined(__x86_64__)
[[gnu::target("avx2")]] uint64_t sum_with_avx2(std::span<const uint64_t> words) {
  return sum_by_lanes(words);
}
#endif

}  // namespace

uint64_t sum_of(std::span<const uint64_t> words) {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2")) return sum_with_avx2(words);
#endif
  return sum_by_lanes(words);
}

}  // namespace ringcheck

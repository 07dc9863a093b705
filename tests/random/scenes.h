// Tiny variants that mix the statements of many features. Each thread leaves what it has seen in memory, so
// the memories that a scene can have tell its runs apart. Each host has a word `never`, which nothing sets.
#pragma once

#include <cstdint>
#include <string>

namespace ringcheck {

// Two threads share an end, and each can miss what the other does. It leaves `cpu` to the caller.
std::string random_shared_end(uint64_t seed);

// A requester and a responder go on through faults, revocations and resets.
std::string random_troubled_pair(uint64_t seed);

// The requester of two posts learns that they have arrived, and only then does what `LEAVES` says: 0 nothing,
// 1 `close`, 2 `reset`. The responder acts after that. Its words come first, and there are so many:
inline constexpr uint32_t kWordsOfResponder = 4;
std::string random_parting(uint64_t seed);

// The first two kinds, and one in which results land beside a peer's writes.
std::string random_scene(uint64_t seed);

// Adds, to one of the first two kinds, threads that never wake, but name each word and end in every way.
std::string with_sleepers(const std::string& scene);

}  // namespace ringcheck

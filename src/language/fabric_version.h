// The versions of the fabric's rules. Every search uses the newest. Version 1, the rules of 0.1.0, serves
// only to replay the traces that 0.1.0 wrote, so only the literal fabric needs to follow it.
#pragma once

#include <cstdint>

namespace ringcheck {

inline constexpr uint32_t kFirstFabric = 1;
inline constexpr uint32_t kFabricVersion = 2;

// All that the versions differ in. Each switch is on in version 1 and off since.
struct OldRules {
  bool defaults = false;              // A setting that is not given has its row's `first_fallback`.
  bool post_is_fence = false;         // A post waits until the store buffer is empty.
  bool receives_are_endless = false;  // Only a full notice queue holds up a notice.
  bool fence_shows_results = false;   // A result is in memory once its request is acknowledged.
};

constexpr OldRules old_rules_of(uint32_t version) {
  const bool first = version == kFirstFabric;
  return {first, first, first, first};
}

}  // namespace ringcheck

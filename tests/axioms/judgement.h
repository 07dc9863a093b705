// Holds the outcomes of the literal fabric against those that Arm's axioms allow.
#pragma once

#include <string>

#include "language/fabric_version.h"
#include "random/small_programs.h"

namespace ringcheck::small {

struct Judgement {
  // The search met a bound or a held load, or was too large. It would not say `safe`, so it may miss some.
  bool is_partial = false;
  std::vector<Outcome> missing;
  std::vector<Outcome> forbidden;

  bool agrees() const { return missing.empty() && forbidden.empty(); }
};

Judgement judge(const Threads& threads, uint32_t fabric = kFabricVersion);

// The variant, and the outcomes on which the two differ.
std::string account_of(const Threads& threads, const Judgement& judgement);

}  // namespace ringcheck::small

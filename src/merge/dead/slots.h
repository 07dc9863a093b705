// Arrays whose words are only ever loaded to be delivered. All the messages that have been delivered are
// alike there, since loading any of them is a `duplicate`.
#pragma once

#include <map>

#include "language/program.h"

namespace ringcheck {

struct Plan;

struct Delivery {
  uint32_t stream = 0;
  uint32_t number = 0;  // From 1.
  auto operator<=>(const Delivery&) const = default;
};

struct Slots {
  uint32_t array = 0;
  std::map<int64_t, Delivery> messages;  // What a load of each value leads to.
  // A word that holds a delivered message gets the first of these values that is one too.
  std::vector<int64_t> stand_ins;
};

// Nothing but loads may read the array. The result has no messages if the rule is of no use there.
Slots find_slots(const Plan& plan, uint32_t array);

}  // namespace ringcheck

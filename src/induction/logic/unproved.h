// How an attempt at a proof ends early.
#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>

namespace ringcheck::induction {

enum class Obstacle : uint8_t {
  kRefused,  // The variant uses something that the translation does not model.
  kRun,      // A random run of the counters meets a hazard, so no invariant can rule that out.
  kAlarm,    // The invariant does not rule out a violation or a hang. That may be a false alarm.
  kEffort,   // The attempt needs more than it may spend.
};

// what() is one line, which says why there is no proof.
class Unproved : public std::runtime_error {
 public:
  Unproved(Obstacle obstacle, const std::string& why) : std::runtime_error(why), obstacle(obstacle) {}
  Obstacle obstacle;
  std::string details;  // For whoever works on the prover: the facts that were too weak.
};

[[noreturn]] inline void refuse(const std::string& what) {
  throw Unproved(Obstacle::kRefused, "induction has no rule for " + what);
}

}  // namespace ringcheck::induction

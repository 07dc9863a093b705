// All that a job holds against workers. failures.h and repair.h give the strikes, and candidates.h chooses
// workers by them. The table in strikes.cc says how long each cause counts.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "scheduler/protocol.h"

namespace ringcheck::fleet {

struct Strike {
  enum Cause : uint8_t {
    kCutOff,    // Its links to the other members failed.
    kMachine,   // Its disk or its children failed the job.
    kDeath,     // It died under the job.
    kCharge,    // The job failed there, and it is not yet known whose fault that was.
    kTooSmall,  // A child needed more memory than it has.
  };

  Cause cause = kCutOff;
  std::string worker;
  std::string why;  // Of the last time.
  uint32_t times = 0;
  uint32_t in_a_row = 0;      // Of those, since a new level last closed.
  uint64_t serial = 0;        // Higher for a later strike.
  int64_t until_ms = 0;       // For a cause that lapses.
  uint64_t needed_bytes = 0;  // For kTooSmall: the least memory that is worth a try.
  WorkerId process = 0;       // For kDeath, for as long as it is evidence against the job: see repair.h.
};

// The events that wipe some causes off.
enum class Milestone : uint8_t { kNewLevel, kNextSearch, kVerdict };

struct Strikes {
  // The result lasts until the next change of the list.
  Strike& add(Strike::Cause cause, const std::string& worker, std::string why, int64_t now_ms);
  void pass(Milestone milestone);

  std::span<Strike> of(Strike::Cause cause);
  std::span<const Strike> of(Strike::Cause cause) const;
  const Strike* find(Strike::Cause cause, std::string_view worker) const;
  // How many it has of this cause, or 0 if they have lapsed.
  uint32_t standing(Strike::Cause cause, std::string_view worker, int64_t now_ms) const;
  // Why the latest of these causes was given; empty if there is none.
  std::string last_reason(std::initializer_list<Strike::Cause> causes) const;
  uint64_t least_memory_bytes() const;

  std::vector<Strike> list;  // By cause, and then by worker.
};

}  // namespace ringcheck::fleet

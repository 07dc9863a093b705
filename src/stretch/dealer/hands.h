// What the dealer knows of each listed member. It outlasts epochs, and no answer depends on it.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "stretch/common/messages.h"

namespace ringcheck::stretch {

struct Hand {
  bool stays = true;
  bool has_answered = false;    // In this epoch.
  bool may_have_stock = false;  // So a new epoch waits for its answer.
  bool must_forget = false;     // Until it has answered.
  bool is_silent = false;       // It has missed two beats.
  bool is_benched = false;      // It has held all others up.
  bool is_idle = false;
  uint64_t silent_us = 0;
  uint64_t grants = 0;
  uint64_t memory_bytes = 0;
  Standing standing;
  Totals base;                // As it was when the member answered,
  uint64_t base_line = 0;     // and as it is now.
  double expanded = 0;        // Lately,
  double work = 0;            // with so much counted work,
  double busy_us = 0;         // in so much time.
  std::vector<Order> orders;  // They leave together, at the end of the dealer's turn.

  bool is_present() const { return has_answered && !is_silent; }
  double speed() const { return busy_us > 0 ? expanded / busy_us : 0; }  // States a microsecond.
  double power() const { return busy_us > 0 ? work / busy_us : 0; }
};

using Hands = std::map<MemberId, Hand>;

}  // namespace ringcheck::stretch

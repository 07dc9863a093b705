// Values that a counter has outrun. A thread that draws tickets from a rising counter, and compares each with
// some old value of its own, cannot tell apart the values that are too low for every ticket still to come.
// tickets.cc has the argument.
#pragma once

#include <vector>

#include "language/program.h"

namespace ringcheck {

struct Plan;

struct FixedWord {
  uint32_t array = kNone;
  uint32_t element = 0;
  auto operator<=>(const FixedWord&) const = default;
};

// A word that only gets the values of one counter, as the results of one thread's requests.
struct Ticket {
  uint32_t thread = 0;
  FixedWord word;
  FixedWord counter;
  std::vector<EndId> ends;  // Of those requests.
};

// A scalar of that thread, or else a word that only its loads read.
struct EarlierValue {
  uint32_t variable = kNone;
  FixedWord word;
  Type type;
};

std::vector<Ticket> find_tickets(const Plan& plan);
std::vector<EarlierValue> find_old_values(const Plan& plan, const Ticket& ticket);

// A value such that the thread, resting at `pc`, does the same for it and for all lower ones, if each load of
// the ticket gives at least `floor`.
int64_t last_outrun(const Plan& plan, const Ticket& ticket, const EarlierValue& old, Pc pc, int64_t floor);

}  // namespace ringcheck

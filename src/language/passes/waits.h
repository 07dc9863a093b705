// A *wait* is an `await`, a `choose`, a `while` or a `loop`. Constants that keep a thread in one make a hang,
// and do not switch off what follows. All of this needs the code as it was lowered, with its flow not yet
// simplified.
#pragma once

#include <vector>

#include "language/program.h"

namespace ringcheck::language {

struct WaitInCode {
  std::vector<Pc> code;      // In order.
  std::vector<Pc> repeats;   // Its kRound, or each kRetry.
  std::vector<Pc> ways_out;  // Where it can lead, whatever its conditions are.
};

std::vector<WaitInCode> waits_of(const Program& program, const Thread& thread);

// Adds an edge from where the wait repeats to each way out. Such a thread is only good for following edges.
void open_ways_out(const WaitInCode& wait, Thread& thread);

}  // namespace ringcheck::language

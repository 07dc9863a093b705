// The accesses that one thread can make, if each of its reads may give any value, and which of them Arm keeps
// in order whatever other threads do.
#pragma once

#include <bitset>

#include "random/small_programs.h"

namespace ringcheck::small {

using Accesses = std::bitset<64>;

struct Access {
  bool is_write = false;
  int word = 0;  // The locks follow the words.
  int value = 0;
  bool is_update = false;  // The second half of an atomic, whose read comes just before it.
  Accesses follows;        // The earlier ones that it is ordered behind.
  Accesses operands;       // Of a write: the reads from which its address and value are computed.
};

struct Execution {
  std::vector<Access> accesses;  // In the order of the program.
  int64_t log = 0;
};

// A lock is taken at the first try, and an `await` holds at the first: failed tries order nothing more.
std::vector<Execution> executions_of(const Block& thread);

}  // namespace ringcheck::small

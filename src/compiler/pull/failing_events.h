// Most events cannot be a violation, and so need not be taken just to see if they are. Immutable.
#pragma once

#include <vector>

#include "compiler/pull/backlog.h"

namespace ringcheck::compiler {

class FailingEvents {
 public:
  explicit FailingEvents(const PullTable& table);

  // Whether one of the events may give a word a value outside its type, or overfill a pool.
  bool may_be_in(const Backlog& backlog) const;

 private:
  std::vector<uint32_t> failing_parts_;  // They copy words to a smaller type, or hold late receives.
  std::vector<EndId> overflowing_ends_;  // They have atomics on a type that does not wrap.
};

}  // namespace ringcheck::compiler

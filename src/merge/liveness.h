// Which variables a thread may still read. A variable that is not live holds a value that nothing can
// observe, so both engines reset it to its lowest value. An array is live or dead as a whole. Immutable once
// built.
#pragma once

#include <vector>

#include "language/program.h"

namespace ringcheck {

class Liveness {
 public:
  explicit Liveness(const Program& program);

  // Whether a thread that is about to run the instruction at `pc` may read the variable before setting it.
  bool live(uint32_t thread, Pc pc, uint32_t variable) const { return live_[thread][pc][variable]; }

 private:
  std::vector<std::vector<std::vector<bool>>> live_;
};

}  // namespace ringcheck

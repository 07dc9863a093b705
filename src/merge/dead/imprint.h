// All that a value leaves behind in the thread that takes it, up to the thread's next step. Two values with
// the same imprint make it run the same instructions, and leave it with the same live variables.
#pragma once

#include <span>
#include <vector>

#include "merge/liveness.h"

namespace ringcheck {

using Imprint = std::vector<int64_t>;

// Runs the code behind some steps with their result known, and with an interval for each other variable. For
// one thread at a time.
class Imprinter {
 public:
  Imprinter(const Program& program, const Liveness& liveness, uint32_t thread, std::span<const Pc> steps);

  // If each of the steps gives `value`, while the scalar `cursor` is at least `least`.
  Imprint of(int64_t value, uint32_t cursor, int64_t least);

 private:
  struct Known {
    int64_t low = 0;
    int64_t high = 0;
    bool tells = false;  // It is one number, which can depend on the value in a way that is not yet noted.

    Type range() const { return {low, high}; }
  };
  using Scalars = std::vector<Known>;

  void note(int64_t place, Known& known);

  Known evaluate(ExprId id, const Scalars& scalars);
  void run(Pc pc, Scalars scalars);

  const Program& program_;
  const Liveness& liveness_;
  uint32_t id_;
  const Thread& thread_;
  std::span<const Pc> steps_;
  Scalars unknown_;

  Imprint imprint_;
  size_t budget_ = 0;
};

}  // namespace ringcheck

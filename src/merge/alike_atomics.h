// Atomics whose order of running nothing can tell: two that add the same to one word, with dead results.
#pragma once

#include "merge/plan.h"

namespace ringcheck {

// Which of an end's atomics are alike. None is unless all are such additions, and run in steps of their own.
enum class Likeness : uint8_t { kNoTwo, kByOperands, kAll };

Likeness likeness_of_atomics(const Plan& plan, EndId end);

}  // namespace ringcheck

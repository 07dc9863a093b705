// From a program to a counter system that has every run of it, at every length and for every value to which a
// job may raise a default bound. docs/design/induction.md leads through the parts.
//
// Each violation but a hang enables a hazard. The waits and `quiet` say when a thread may be unable to go on.
#pragma once

#include <map>

#include "induction/logic/effort.h"
#include "induction/logic/system.h"
#include "induction/translation/tracking.h"

namespace ringcheck::induction {

// Where a test can find the program's state in the system's.
struct Correspondence {
  struct Word {
    uint32_t address = 0;
    Term variable;
  };
  struct Ring {
    uint32_t address = 0;  // Of its first slot.
    uint32_t stride = 1;
    uint32_t view = 0;
  };
  std::vector<Word> words;
  std::vector<Ring> rings;
  std::vector<Term> delivered;
  std::map<EndId, Term> hidden;                         // Each is 1 if its end is in error.
  std::vector<std::vector<const Instruction*>> places;  // By thread and place.
};

struct Translation {
  System system;
  Correspondence correspondence;
};

// `trackings` is empty, or by the Hints::operands of an earlier translation. Throws Unproved.
Translation translate(const Program& program, const std::vector<Tracking>& trackings, Effort& effort);

}  // namespace ringcheck::induction

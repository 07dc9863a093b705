// A thread's long `var` arrays. Each is a ring, as an array in memory is, which only its thread reads and
// writes.
//
// That is exact. An index that is outside its array has raised an alarm, so any number with the same
// remainder names the same element. An array is given one value throughout only at its thread's start, and
// the ring starts with that.
#pragma once

#include <map>

#include "induction/translation/values.h"

namespace ringcheck::induction {

class OwnRings {
 public:
  // Adds their views. Throws Unproved.
  OwnRings(const Values& values, System& system);

  bool has(uint32_t thread, uint32_t variable) const { return rings_.contains({thread, variable}); }

  // Gives a local variable of the command.
  Term read(Command& command, uint32_t thread, uint32_t variable, Term index) const;
  // `writer` is above 0, and tells the statements apart.
  void write(Command& command, uint32_t thread, uint32_t variable, Term index, Term value,
             int64_t writer) const;

 private:
  struct Ring {
    uint32_t view = 0;
    Term top;
  };

  const System& system_;
  std::map<std::pair<uint32_t, uint32_t>, Ring> rings_;
};

}  // namespace ringcheck::induction

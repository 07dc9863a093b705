// Under `cpu = arm`: where a thread has any use for the old values of words that others write.
//
// A load that gives an old value is a load that ran early. So a value needs no remembering if the thread's
// next step is the only load that could give it, because that step can be taken while the value is new. Nor
// is one remembered for a guard's next try, because the failed tries can be left out of any run. Immutable
// once built.
#pragma once

#include <map>
#include <vector>

#include "language/program.h"
#include "merge/dates.h"

namespace ringcheck {

class StaleWords {
 public:
  // By pc.
  struct Use {
    std::vector<bool> keeps;      // A load of the array can come before the next step that orders loads.
    std::vector<bool> remembers;  // Likewise after this step, with no failed guard between.
  };

  explicit StaleWords(const Program& program);

  // By array: those that the thread loads and others write, unless a lock guards them. Empty under any other
  // `cpu`.
  const std::map<uint32_t, Use>& of(uint32_t thread) const { return uses_[thread]; }
  // Whether the step is a load that can give an old value.
  bool can_be_stale(uint32_t thread, const Instruction& at) const {
    return at.code == Code::kLoad && uses_[thread].contains(at.word.array);
  }
  const Dates& dates(uint32_t thread) const { return dates_[thread]; }
  // Whether some thread can tell in which order the array's words and others were written.
  bool is_dated(uint32_t array) const;

 private:
  std::vector<std::map<uint32_t, Use>> uses_;
  std::vector<Dates> dates_;
};

// The address that the step loads, if it is a load and always of the same word; else kNone.
uint32_t fixed_load(const Program& program, const Instruction& at);

}  // namespace ringcheck

// By which step from which earlier state each state of a search was first reached. States are numbered in
// that order, from 0. Only the newest need memory. For one thread at a time.
#pragma once

#include <deque>
#include <vector>

#include "base/scratch.h"
#include "base/step_id.h"

namespace ringcheck::cycles {

class Lineage {
 public:
  // The scratch may be null. What it does not take stays in memory.
  explicit Lineage(Scratch* scratch) : file_(scratch == nullptr ? nullptr : scratch->create()) {}

  void add(uint64_t parent, StepId step);
  uint64_t size() const { return on_disk_ + newest_.size(); }
  size_t bytes() const { return newest_.size() * sizeof(Birth); }

  // From state 0. Throws ScratchError.
  std::vector<StepId> path_to_last() const;

 private:
  struct Birth {
    uint64_t parent = 0;
    StepId step = 0;
  };

  std::unique_ptr<ScratchFile> file_;
  uint64_t on_disk_ = 0;
  std::deque<Birth> newest_;
};

}  // namespace ringcheck::cycles

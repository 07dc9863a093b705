// Says how far a state seems from a target that it must reach in a given number of steps.
//
// At first that is the number of bytes in which they differ, which misleads where a state is one byte off and
// can never mend it. So a guide can learn, from random runs, how each byte's value tends to change. It then
// treats the bytes as independent Markov chains, and a distance is how unlikely it is that all of them arrive
// on time, as a logarithm. It uses only integers, so every member that takes the same runs learns the same.
#pragma once

#include <cstdint>
#include <span>
#include <unordered_map>
#include <vector>

#include "compiler/model.h"

namespace ringcheck::search {

class Guide {
 public:
  Guide(std::vector<uint64_t> target, uint32_t length) : target_(std::move(target)), length_(length) {}

  size_t state_words() const { return target_.size(); }
  uint32_t length() const { return length_; }  // Of the hop.
  // With no steps left, it is 0 only for the target. It may stop counting once it is past `reach`.
  uint32_t distance(std::span<const uint64_t> state, uint32_t steps_left, uint32_t reach) const;

  // Begins a random run of the hop's length from each of the states, unless they are too wide to learn from.
  void begin_runs(std::span<const uint64_t> states);
  // Does a little of the work. Returns false once distances follow from all runs so far.
  bool learn(Expander& expander);

 private:
  void step_runs(Expander& expander);
  void count_step(std::span<const uint64_t> from, std::span<const uint64_t> to);
  void add_costs();  // For one more step left.

  std::vector<uint64_t> target_;
  uint32_t length_;

  // A *cell* is a byte's place in the state and one of its values.
  std::vector<uint32_t> steps_from_;                // By cell: how many steps began with it,
  std::unordered_map<uint64_t, uint32_t> changes_;  // and by cell and value: how many changed it to that.
  std::vector<std::vector<uint8_t>> costs_;         // By the steps left, less one, and by cell.
  std::vector<int64_t> chances_;                    // By cell: of arriving in as many steps as have costs.

  uint32_t run_steps_left_ = 0;
  std::vector<uint64_t> records_;  // Where the runs are,
  std::vector<uint64_t> next_;     // where they will be,
  std::vector<uint64_t> lots_;     // and the lot that each of those drew. The least wins.
  bool unfinished_ = false;        // The expander has more of their steps.
};

}  // namespace ringcheck::search

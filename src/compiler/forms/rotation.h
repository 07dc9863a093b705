// Turns a ring's slots, so that forms which differ only in where the ring's positions lie are one form.
//
// A turn adds step() to every number of a class, and moves words to match. Immutable once built.
#pragma once

#include <span>
#include <vector>

#include "compiler/forms/symmetry.h"
#include "compiler/native_model.h"

namespace ringcheck::compiler {

class Rotation {
 public:
  Rotation(const NativeModel& model, uint32_t sequence);

  // It divides the period. If it is the period, a turn moves no word.
  int64_t step() const { return step_; }
  int64_t modulus_of_phases() const { return modulus_of_phases_; }  // 1 if it turns none.
  // Moves the words, and all that names them, as for that many turns. It leaves numbers and phases to the
  // caller.
  void turn(int64_t turns, uint64_t* state) const;

 private:
  using Moves = std::span<const WordMove>;

  bool move_address(Moves moves, const AddressSpace& space, const Place& place, uint64_t* state) const;
  void move_write(Moves moves, const AddressSpace& space, const Place& address, const Place& value,
                  uint64_t* state) const;
  void move_direction(Moves moves, const DirectionLayout& direction, uint64_t* state) const;

  const Program& program_;
  const Layout& layout_;
  int64_t step_ = 0;
  int64_t modulus_of_phases_ = 1;
  std::vector<std::vector<WordMove>> moves_;  // For 0 turns, 1, and so on within a period.
  std::vector<uint32_t> arrays_;              // Those whose words move, and have bits.
};

// For each class.
std::vector<Rotation> find_rotations(const NativeModel& model);

}  // namespace ringcheck::compiler

// The gaps between the live numbers of one class, and their normal form. For one thread at a time.
//
// Numbers of one level are apart by exactly what they show. Between two levels lies a far gap, which is what
// the least values show or more, by any multiple of the period; below the open level, by any amount.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "language/sequences.h"

namespace ringcheck::compiler {

constexpr int64_t level_of(int64_t number) { return (number + kLevel / 2) >> kLevelBits; }
constexpr int64_t least_of(int64_t number) { return number - level_of(number) * kLevel; }

struct Number {
  // The state must hold `value` there.
  void add(int64_t amount, uint64_t* state) const { state[word] += static_cast<uint64_t>(amount) << shift; }

  int64_t value;
  int64_t low;  // The least that its place can hold.
  uint16_t word;
  uint16_t shift;
  uint32_t sequence;
};
using Numbers = std::span<const Number>;  // Of one class. The length comes first.

// From what size a gap is far. They affect only the cost and the false alarms.
struct Thresholds {
  Thresholds(const Program& program, uint32_t sequence, uint32_t refinement);

  int64_t start = 0;  // From 0 to the least number.
  int64_t gap = 0;
  int64_t end = 1;        // From the greatest number to the length.
  bool opens_end = true;  // Otherwise the length is a number like any other, and keeps its residue.
  int64_t period = 1;
  int64_t least_length = 1;  // The program need not be right for a shorter one.
};

struct FarGap {
  int64_t below = 0;  // The levels on either side.
  int64_t above = 0;
  int64_t size = 0;       // The least that it stands for.
  bool is_first = false;  // No live number lies below it.

  bool is_open() const { return above == kOpenLevel; }
};

class Gaps {
 public:
  explicit Gaps(const Thresholds& chosen) : thresholds(chosen) {}

  // The calls below work on these numbers, and write to the state that holds them.
  void measure(Numbers numbers);

  const std::vector<FarGap>& far() const {
    return far_;
  }  // From below. Level 0 always has one above it, or none is far.
  int64_t greatest() const;  // Of the least values.
  bool has_fixed_number() const { return runs_.front().low < kLevel / 2; }
  // Whether the first gap is far in the normal form.
  bool starts_far() const { return least_of(runs_.front().low) >= thresholds.start; }
  // A far gap that has shrunk below its threshold.
  std::optional<FarGap> shrunk() const;

  // Makes the gap exactly its least size. Gives false if no state can be so.
  bool close(const FarGap& gap, uint64_t* state) const;
  // Adds to every number from that level up.
  void raise(int64_t level, int64_t amount, uint64_t* state) const;
  // No gap may have shrunk. The first gap is kept modulo `turn`, and this gives by how much it fell; or
  // nothing, if the form needs more levels or greater numbers than there are.
  std::optional<int64_t> normalise(int64_t turn, uint64_t* state);

  const Thresholds thresholds;

 private:
  // Numbers with no gap between them that could be far. The length is a run of its own.
  struct Run {
    int64_t low = 0;
    int64_t high = 0;
    bool is_length = false;
    int64_t shift = 0;
  };

  void find_runs();
  void shift_runs(uint64_t* state) const;

  Numbers numbers_;
  std::vector<int64_t> sorted_;
  std::vector<Run> runs_;  // Ascending.
  std::vector<FarGap> far_;
};

}  // namespace ringcheck::compiler

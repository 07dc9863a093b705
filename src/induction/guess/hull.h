// The strongest facts of a few kinds that hold of some points: linear equations among their features, bounds
// on the difference of two features, and for the slots of a ring, that no index lies a lap before a stretch.
//
// A bound is rounded up to a threshold, so that each can give way only a few times.
#pragma once

#include <bitset>
#include <optional>
#include <span>
#include <vector>

#include "induction/logic/term.h"

namespace ringcheck::induction {

// What the points of some hulls are made of.
struct Shape {
  uint32_t number = 0;         // Among those of its Templates.
  Formula premise;             // The facts are of the records of which it holds.
  std::vector<Term> features;  // The first is 0.
  size_t first_own = 0;        // Those before it are the first features of the state's shape.
  std::vector<bool> is_exact;  // It stands only in equations.
  std::vector<bool> is_sum;    // It counts along a log.
  bool compares_sums = true;   // With each other, and with 0.
  // It does without the bounds that mostly hold by chance: those of a sum or a small value by the length, and
  // a large one that z3 takes far past all runs.
  bool is_lean = false;
  int64_t lap = 0;           // Of the largest ring. No bound within it is taken to hold by chance.
  size_t length = SIZE_MAX;  // The feature that is the length. It has only small bounds.
  // By feature. Two are compared only if they are of one family, or if one of them is 0 or the length.
  std::vector<size_t> families;
  bool has_large_bounds = true;
  int64_t slots = 0;  // If it is not 0, the last feature is the index of a slot.
};

class Hull {
 public:
  using Point = std::span<const int64_t>;

  // The thresholds are ascending.
  Hull(const Shape& shape, const std::vector<int64_t>& thresholds)
      : shape_(&shape), thresholds_(&thresholds) {}

  uint64_t points() const { return points_; }
  bool is_empty() const { return origin_.empty(); }
  // Throws Unproved if a value is far beyond any length.
  // Gives whether it has changed a fact on an equation or a bound, once the shape has its families.
  bool add(Point point);

  // The most by which one feature has exceeded another.
  int64_t bound(size_t high, size_t low) const { return bounds_[high * origin_.size() + low]; }
  // Takes each bound that is not small to be about the greatest that it is in any hull which shares these
  // `ceilings`. They start empty.
  void raise_ceilings(std::vector<int32_t>& ceilings) const;
  // The same after a point of z3's. Gives whether a ceiling has passed the last threshold.
  bool lift_ceilings(std::vector<int32_t>& ceilings) const;
  bool rise_to(const std::vector<int32_t>& ceilings);  // Gives whether a bound has.

  // `state` is the hull of the state's shape, whose facts go without saying.
  Formula facts(const Hull* state) const;

 private:
  // The sum of each factor times its feature is that at the origin. The last feature is in no other equation.
  using Equation = std::vector<std::pair<uint32_t, int64_t>>;
  class Bounds;
  static constexpr size_t kMostEnds = 256;

  bool add_to_equations(Point point);
  bool add_to_bounds(Point point);
  bool widen_row(size_t high, Point point);
  void add_to_gaps(Point point);
  std::optional<int64_t> rounded_bound(size_t high, size_t low) const;
  void add_equations(const Hull* state, std::vector<Formula>& facts) const;
  Equation equation_of(uint32_t last) const;
  void add_gaps(const Hull& state, std::vector<Formula>& facts) const;

  const Shape* shape_;
  const std::vector<int64_t>* thresholds_;
  uint64_t points_ = 0;
  std::vector<int64_t> origin_;  // The first point.
  std::vector<Equation> equations_;
  bool has_lost_equations_ = false;
  // By feature, a hash of how it has moved from the origin. It is linear, so two differences that the
  // equations make alike have the same.
  std::vector<uint64_t> directions_;
  uint64_t salts_ = 0;
  std::vector<int32_t> bounds_;  // The most by which one feature has exceeded another.
  std::vector<std::bitset<kMostEnds>>
      in_stretch_;  // Likewise by two features: the index plus a lap has been from one to before the other.
};

}  // namespace ringcheck::induction

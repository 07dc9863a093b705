// Which features are worth comparing. A bound on two counters that grow at different rates holds only by
// chance, and z3 would take it apart step by step.
//
// Counters that keep pace with each other in some phase are one family. Features that stay near 0 are
// another.
#pragma once

#include <map>
#include <set>

#include "induction/guess/hull.h"

namespace ringcheck::induction {

class Families {
 public:
  Families(const Shape& state, int64_t scale) : state_(state), scale_(scale) {}

  // From the ceilings of a phase. See Hull::raise_ceilings().
  void learn(const Shape& shape, const std::vector<int32_t>& ceilings);
  // Sets Shape::families, once all is learnt.
  void assign(Shape& shape);

 private:
  size_t member(const Shape& shape, size_t feature);
  size_t root_of(size_t member) const;

  const Shape& state_;
  int64_t scale_;
  std::map<std::pair<const Shape*, size_t>, size_t> members_;
  std::vector<size_t> parents_;
  std::set<size_t> wide_;
};

}  // namespace ringcheck::induction

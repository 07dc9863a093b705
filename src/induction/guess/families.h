// Which features are worth comparing. A bound on two counters that grow at different rates holds only by
// chance, and z3 would take it apart step by step.
//
// Counters that keep pace with each other in some phase are one family, unless an earlier phase has shown
// that two of them do not. So are the stages of a sum. Features that stay near 0 are another.
#pragma once

#include <map>
#include <set>

#include "induction/guess/hull.h"
#include "induction/logic/system.h"

namespace ringcheck::induction {

class Families {
 public:
  // What runs have shown of a shape in one phase.
  struct Evidence {
    const Shape* shape = nullptr;
    const std::vector<int32_t>* ceilings = nullptr;  // See Hull::raise_ceilings().
    uint64_t points = 0;
    int64_t lateness = 0;  // Of the phase.

    // How much the difference varies. It is negative if that is not known.
    int64_t spread(size_t one, size_t other) const;
  };

  Families(const Shape& state, int64_t scale, const std::vector<Evidence>& evidence, const Hints& hints);

  // Sets Shape::families.
  void assign(Shape& shape);

 private:
  void join_those_that_keep_pace(const Evidence& phase);
  size_t member(const Shape& shape, size_t feature);
  void join(size_t one, size_t other);
  size_t root_of(size_t member) const;

  const Shape& state_;
  int64_t scale_;
  std::map<std::pair<const Shape*, size_t>, size_t> members_;
  std::vector<size_t> parents_;
  std::map<size_t, uint64_t> most_points_;  // Of any phase in which the member varies much.
  std::set<size_t> wide_;
  std::set<std::pair<size_t, size_t>> apart_;
};

}  // namespace ringcheck::induction

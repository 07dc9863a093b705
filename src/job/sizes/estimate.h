// A job's states, extrapolated from those of its copies with smaller sizes. Counts grow like a power of the
// sizes, whose exponent is between 2 and 14 by protocol. Thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace ringcheck {

class Growth {
 public:
  // Each copy must be larger than the last. `scale` is as in SmallerSizes, and so 0 for the job itself.
  void add(double scale, uint64_t count) { points_.push_back({scale, static_cast<double>(count)}); }
  size_t size() const { return points_.size(); }
  bool empty() const { return points_.empty(); }

  // It has two significant digits. With one copy alone, it takes that exponent.
  uint64_t at(double scale, double likely_exponent, double factor = 1) const;

 private:
  struct Point {
    double scale = 0;
    double count = 0;
  };

  std::vector<Point> points_;
};

}  // namespace ringcheck

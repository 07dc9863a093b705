#include "job/sizes/estimate.h"

#include <algorithm>
#include <cmath>

namespace ringcheck {

uint64_t Growth::at(double scale, double likely_exponent, double factor) const {
  constexpr double kLeastSpan = 0.2;  // Neighbours differ by the parity of a size as much as by its value.
  constexpr double kMostExponent = 20;
  constexpr double kMostCount = 1e18;
  const Point& last = points_.back();
  double exponent = likely_exponent;
  for (const Point& earlier : points_) {
    if (&earlier == &last || (&earlier != points_.data() && last.scale - earlier.scale < kLeastSpan)) break;
    exponent = std::log(last.count / earlier.count) / (last.scale - earlier.scale);
  }
  const double count = std::clamp(
      factor * last.count * std::exp(std::clamp(exponent, 0.0, kMostExponent) * (scale - last.scale)), 1.0,
      kMostCount);
  const double unit = std::pow(10, std::max(std::floor(std::log10(count)) - 1, 0.0));
  return std::llround(count / unit) * std::llround(unit);
}

}  // namespace ringcheck

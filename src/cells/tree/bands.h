// The top of every tree cuts progress into bands. Members take the cells of the lowest band first, each has a
// share of every band, and the bands that the search has passed are freed.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <concepts>
#include <cstdint>

#include "cells/tree/tree.h"

namespace ringcheck::cells {

inline constexpr uint32_t kMostBands = 16;

struct Bands {
  // As many as there can be, up to the value `last`.
  static Bands between(shard::Progress low, shard::Progress last) {
    const uint32_t shift = std::bit_width((last - low) / kMostBands);
    return {low, shift, ((last - low) >> shift) + 1};
  }

  uint32_t of(shard::Progress progress) const {
    return std::min((std::max(progress, low) - low) >> shift, count - 1);
  }
  shard::Progress start_of(uint32_t band) const { return low + (band << shift); }

  Path path_to(uint32_t band) const {
    Path path;
    for (uint32_t first = 0, end = count; end - first > 1;) {
      const uint32_t middle = (first + end) / 2;
      path.push_back({Test::of_progress(start_of(middle)), band >= middle});
      (band >= middle ? first : end) = middle;
    }
    return path;
  }

  shard::Progress low = 0;
  uint32_t shift = 0;
  uint32_t count = 1;  // The last has no end.
};

// A Tally for each band.
struct Sums {
  std::array<Tally, kMostBands> of_band{};

  Tally below(uint32_t line) const {
    Tally total;
    for (uint32_t band = 0; band < line; ++band) total += of_band[band];
    return total;
  }
  Tally total() const { return below(kMostBands); }

  Sums& operator+=(const Sums& other) {
    for (uint32_t band = 0; band < kMostBands; ++band) of_band[band] += other.of_band[band];
    return *this;
  }

  friend void fields(auto& sums, auto& io)
    requires std::same_as<std::remove_cvref_t<decltype(sums)>, Sums>
  {
    for (auto& tally : sums.of_band) io(tally);
  }
};

}  // namespace ringcheck::cells

// Shares partitions out so that members take about the same time over a level and none runs out of memory,
// while moving few of them.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace ringcheck::search {

struct Seat {
  double speed = 1;  // In any unit, above 0.
  double budget_bytes = 1;
};

struct Burden {
  double work = 1;
  double bytes = 0;
  std::optional<uint32_t> seat;  // Where it is now, if it may stay there.
};

// The seat for each burden. Nothing is taken from a seat that has at most `tolerance` times its fair share.
std::vector<uint32_t> balance(std::span<const Seat> seats, std::span<const Burden> burdens, double tolerance);

}  // namespace ringcheck::search

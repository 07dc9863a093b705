// Divides workers among large jobs. Pure functions.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace ringcheck::fleet {

struct Claim {
  std::string_view user;
  uint32_t least = 1;  // It gets these whatever else happens.
  uint32_t most = 1;
  double weight = 1;
};

// Each spare worker goes to the user who has the fewest, and there to the job with the fewest for its weight.
std::vector<uint32_t> divide(std::span<const Claim> claims, uint32_t workers);

// What a job that needs `need` workers now is likely to need at its peak: the mean of the peaks that other
// jobs reached, among those that came at least as far. `peaks` ascends.
double forecast(uint32_t need, std::span<const uint32_t> peaks);

}  // namespace ringcheck::fleet

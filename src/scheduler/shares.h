// Divides workers among large jobs. Pure functions.
#pragma once

#include <cstdint>
#include <map>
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

// The most workers that a job has needed: in all if it has ended, and otherwise so far.
struct Peak {
  uint32_t need = 1;
  bool ended = false;
};

// What a job is likely to need at its peak, going by the jobs that came at least as far. One that has not
// ended counts as the mean of those above it, as in a Kaplan-Meier estimate.
class Forecast {
 public:
  explicit Forecast(std::vector<Peak> peaks);
  double peak_from(uint32_t need) const;

 private:
  std::map<uint32_t, double> means_;  // Of the peaks from each need up.
};

}  // namespace ringcheck::fleet

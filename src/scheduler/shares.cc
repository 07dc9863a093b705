#include "scheduler/shares.h"

#include <algorithm>
#include <set>

namespace ringcheck::fleet {

std::vector<uint32_t> divide(std::span<const Claim> claims, uint32_t workers) {
  struct User {
    uint32_t held = 0;
    std::set<std::pair<double, size_t>> hungry;  // Claims below their most, the worst served first.
  };
  std::map<std::string_view, User> users;
  std::vector<uint32_t> shares(claims.size());
  const auto give = [&](size_t i, uint32_t count) {
    User& user = users[claims[i].user];
    user.held += count;
    shares[i] += count;
    workers -= std::min(workers, count);
    if (shares[i] < claims[i].most) user.hungry.emplace(shares[i] / claims[i].weight, i);
  };
  for (size_t i = 0; i < claims.size(); ++i) give(i, claims[i].least);

  std::set<std::pair<uint32_t, std::string_view>> order;
  for (const auto& [name, user] : users) order.emplace(user.held, name);
  while (workers > 0 && !order.empty()) {
    const std::string_view name = order.extract(order.begin()).value().second;
    User& user = users[name];
    if (user.hungry.empty()) continue;
    give(user.hungry.extract(user.hungry.begin()).value().second, 1);
    order.emplace(user.held, name);
  }
  return shares;
}

Forecast::Forecast(std::vector<Peak> peaks) {
  std::ranges::sort(peaks, std::greater(),
                    [](const Peak& peak) { return std::pair(peak.need, !peak.ended); });
  double sum = 0;
  double count = 0;
  for (const Peak& peak : peaks) {
    sum += peak.ended || count == 0 ? peak.need : sum / count;
    means_[peak.need] = sum / ++count;
  }
}

double Forecast::peak_from(uint32_t need) const {
  const auto mean = means_.lower_bound(need);
  return mean == means_.end() ? need : mean->second;
}

}  // namespace ringcheck::fleet

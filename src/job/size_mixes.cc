#include "job/size_mixes.h"

#include <algorithm>

namespace ringcheck {
namespace {

constexpr size_t kMostFullAtOnce = 8;  // Each has two sizes at least.
constexpr uint32_t kMostMixes = 1U << kMostFullAtOnce;

}  // namespace

bool SizeMixes::follow(const Bounds& full) {
  for (const auto& [name, size] : full) {
    if (std::ranges::count(now.fixed, name) != 0) continue;
    due.emplace_back(now).sizes[name] = size + 1;
    now.fixed.push_back(name);
    ++listed;
  }
  return full.size() <= kMostFullAtOnce && listed <= kMostMixes;
}

void SizeMixes::move_on(Bounds& raised) {
  std::erase_if(raised, [&](const auto& bound) { return now.sizes.contains(bound.first); });
  now = std::move(due.front());
  due.erase(due.begin());
  raised.insert(now.sizes.begin(), now.sizes.end());
}

}  // namespace ringcheck

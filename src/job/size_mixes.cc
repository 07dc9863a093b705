#include "job/size_mixes.h"

namespace ringcheck {
namespace {

constexpr size_t kMostFullAtOnce = 8;  // Each has two sizes at least.
constexpr uint32_t kMostMixes = 1U << kMostFullAtOnce;

}  // namespace

void SizeMixes::drop_fixed(Bounds& full) const {
  for (const std::string& name : now.fixed) full.erase(name);
}

bool SizeMixes::follow(const Bounds& full) {
  for (const auto& [name, size] : full) {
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

#include "reference/trace/unknowns.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "reference/fabric/state.h"

namespace ringcheck {
namespace {

constexpr int32_t kAnyDifference = INT32_MIN;
constexpr size_t kMostZones = 64;

bool is_zone_around(const std::vector<int32_t>& outer, const std::vector<int32_t>& inner) {
  return std::ranges::equal(outer, inner, std::less_equal());
}

}  // namespace

Unknown Unknowns::add() {
  const size_t old = size_++;
  for (Zone& zone : zones_) {
    Zone larger(size_t{size_} * size_, kAnyDifference);
    for (size_t low = 0; low < old; ++low) std::copy_n(&zone[low * old], old, &larger[low * size_]);
    larger.back() = 0;
    zone = std::move(larger);
  }
  return old;
}

Unknown Unknowns::add_greater_of(Unknown one, Unknown other) {
  const Unknown greater = add();
  require(one, greater, 0);
  require(other, greater, 0);
  Unknowns otherwise = *this;
  require(greater, one, 0);
  otherwise.require(greater, other, 0);
  unite(otherwise);
  return greater;
}

// False if that leaves no solution.
bool Unknowns::tighten(Zone& zone, Unknown low, Unknown high, int32_t least) const {
  const auto at = [&](size_t from, size_t to) -> int32_t& { return zone[from * size_ + to]; };
  if (at(high, low) > -least) return false;
  if (at(low, high) >= least) return true;
  for (Unknown from = 0; from < size_; ++from) {
    for (Unknown to = 0; to < size_ && at(from, low) != kAnyDifference; ++to) {
      if (at(high, to) != kAnyDifference)
        at(from, to) = std::max(at(from, to), at(from, low) + least + at(high, to));
    }
  }
  return true;
}

void Unknowns::require(Unknown low, Unknown high, int32_t least) {
  for (auto zone = zones_.begin(); zone != zones_.end();)
    zone = tighten(*zone, low, high, least) ? zone + 1 : zones_.erase(zone);
}

bool Unknowns::has_zone_around(const Zone& zone) const {
  return std::ranges::any_of(zones_, [&](const Zone& own) { return is_zone_around(own, zone); });
}

void Unknowns::add_zone(Zone zone) {
  if (has_zone_around(zone)) return;
  std::erase_if(zones_, [&](const Zone& own) { return is_zone_around(zone, own); });
  zones_.push_back(std::move(zone));
}

void Unknowns::unite(const Unknowns& other) {
  for (const Zone& zone : other.zones_) add_zone(zone);
}

void Unknowns::keep(std::span<const Unknown> kept, int32_t precision) {
  for (const Zone& zone : std::exchange(zones_, {})) {
    Zone smaller;
    smaller.reserve(kept.size() * kept.size());
    for (const size_t low : kept) {
      for (const size_t high : kept) {
        const int32_t least = zone[low * size_ + high];
        smaller.push_back(least < -precision ? kAnyDifference : std::min(least, precision));
      }
    }
    add_zone(std::move(smaller));
  }
  size_ = kept.size();
  if (zones_.size() <= kMostZones) return;
  for (Zone& all = zones_.front(); zones_.size() > 1; zones_.pop_back())
    std::ranges::transform(all, zones_.back(), all.begin(), std::ranges::min);
}

bool Unknowns::includes(const Unknowns& other) const {
  return std::ranges::all_of(other.zones_, [&](const Zone& zone) { return has_zone_around(zone); });
}

void Unknowns::put_key(std::string& bytes) const {
  put_number(size_, bytes);
  put_number(std::ssize(zones_), bytes);
  for (const Zone& zone : zones_) {
    for (const int32_t least : zone) put_number(least == kAnyDifference ? 1 : int64_t{2} * least, bytes);
  }
}

}  // namespace ringcheck

#include "search/balance.h"

#include <algorithm>
#include <set>
#include <utility>

namespace ringcheck::search {
namespace {

// Memory matters only for a seat that is fuller than this, or than the average.
constexpr double kRoomyFill = 0.65;

// A seat's strain is its time or its memory as a multiple of the fair share, whichever is worse.
class Scales {
 public:
  Scales(std::span<const Seat> seats, std::span<const Burden> burdens)
      : seats_(seats), burdens_(burdens), loads_(seats.size()), owners_(burdens.size()) {
    Seat all{0, 0};
    Burden total{0, 0};
    for (const Seat& seat : seats) {
      all = {all.speed + seat.speed, all.budget_bytes + seat.budget_bytes};
    }
    for (const Burden& burden : burdens) {
      total = {total.work + burden.work, total.bytes + burden.bytes};
    }
    fair_time_ = total.work / all.speed;
    fair_fill_ = std::max(kRoomyFill, total.bytes / all.budget_bytes);
    typical_ = {total.work / static_cast<double>(burdens.size()),
                total.bytes / static_cast<double>(burdens.size())};
    for (uint32_t seat = 0; seat < seats.size(); ++seat) {
      enrol(seat);
    }
  }

  void put(uint32_t burden, uint32_t seat) {
    owners_[burden] = seat;
    loads_[seat].burdens.push_back(burden);
    change(seat, burdens_[burden], 1);
  }

  uint32_t roomiest() const { return by_room_.begin()->second; }

  // Moves one burden off the most strained seat that can be helped. False once none is over its share.
  bool relieve(double tolerance) {
    if (by_strain_.empty() || by_strain_.rbegin()->first <= tolerance) {
      return false;
    }
    const auto [worst, from] = *by_strain_.rbegin();
    const uint32_t to = roomiest();
    std::vector<uint32_t>& held = loads_[from].burdens;
    // The heaviest burden that leaves the receiver no worse off than the giver, or else the least bad.
    const auto outcome = [&, from = from](uint32_t burden) {
      return std::max(strain(from, burdens_[burden], -1), strain(to, burdens_[burden], 1));
    };
    const auto best = std::ranges::min_element(held, {}, outcome);
    if (outcome(*best) >= worst * 0.9999) {
      by_strain_.erase({worst, from});
      return true;
    }
    const uint32_t burden = *best;
    held.erase(best);
    change(from, burdens_[burden], -1);
    put(burden, to);
    return true;
  }

  std::vector<uint32_t> owners() const { return owners_; }

 private:
  struct Load {
    double work = 0;
    double bytes = 0;
    std::vector<uint32_t> burdens;
  };

  double strain(uint32_t seat, const Burden& extra, double times) const {
    const Load& load = loads_[seat];
    return std::max((load.work + times * extra.work) / seats_[seat].speed / fair_time_,
                    (load.bytes + times * extra.bytes) / seats_[seat].budget_bytes / fair_fill_);
  }

  void enrol(uint32_t seat) {
    keys_.resize(seats_.size());
    keys_[seat] = {strain(seat, typical_, 0), strain(seat, typical_, 1)};
    by_strain_.emplace(keys_[seat].first, seat);
    by_room_.emplace(keys_[seat].second, seat);
  }

  void change(uint32_t seat, const Burden& burden, double times) {
    by_strain_.erase({keys_[seat].first, seat});
    by_room_.erase({keys_[seat].second, seat});
    loads_[seat].work += times * burden.work;
    loads_[seat].bytes += times * burden.bytes;
    enrol(seat);
  }

  std::span<const Seat> seats_;
  std::span<const Burden> burdens_;
  std::vector<Load> loads_;
  std::vector<uint32_t> owners_;
  double fair_time_ = 1;
  double fair_fill_ = 1;
  Burden typical_;
  std::vector<std::pair<double, double>> keys_;  // Each seat's place in the two sets.
  std::set<std::pair<double, uint32_t>> by_strain_;
  std::set<std::pair<double, uint32_t>> by_room_;  // By their strain with one more typical burden.
};

}  // namespace

std::vector<uint32_t> balance(std::span<const Seat> seats, std::span<const Burden> burdens,
                              double tolerance) {
  Scales scales(seats, burdens);
  std::vector<uint32_t> homeless;
  for (uint32_t burden = 0; burden < burdens.size(); ++burden) {
    if (burdens[burden].seat) {
      scales.put(burden, *burdens[burden].seat);
    } else {
      homeless.push_back(burden);
    }
  }
  std::ranges::sort(homeless, {}, [&](uint32_t burden) { return std::pair(-burdens[burden].work, burden); });
  for (const uint32_t burden : homeless) {
    scales.put(burden, scales.roomiest());
  }
  for (size_t tries = 2 * (burdens.size() + seats.size()); tries > 0 && scales.relieve(tolerance); --tries) {
  }
  return scales.owners();
}

}  // namespace ringcheck::search

// Upper bounds on how many completions, notices and additions a run-ahead can have.
//
// Each thread carries a balance of what it has made less what it has taken, which at a node is the greatest
// of any way there. What it can take is then at most what the state holds, plus its own balance, plus the
// peak of every other thread's. For one thread at a time.
#pragma once

#include "compiler/stubborn/thread_graph.h"

namespace ringcheck::compiler {

class Supplies {
 public:
  enum Kind : uint8_t { kCompletions, kNotices, kAdditions, kReceived, kKinds };  // Of one direction.
  static constexpr int64_t kUnlimited = int64_t{1} << 32U;
  static constexpr int8_t kMost = 127;   // A balance that stands for any number.
  static constexpr uint8_t kLanes = 15;  // The last of Balances is left to the run-ahead.

  explicit Supplies(const Plan& plan);

  static uint32_t id_of(EndId end, Kind kind) { return end * kKinds + kind; }
  void clear() {
    std::ranges::fill(totals_, 0);
    std::ranges::fill(peaks_, 0);
  }
  int64_t total(uint32_t supply) const { return totals_[supply]; }
  void add(uint32_t supply, int64_t count) { totals_[supply] += count; }

  bool counts(uint32_t thread, uint32_t supply) const { return lanes_[slot(thread, supply)] != kLanes; }

  // Gives true if the other threads now have more to take.
  bool make(uint32_t thread, uint32_t supply, Balances& balances) {
    const uint8_t lane = lanes_[slot(thread, supply)];
    if (lane != kLanes && balances[lane] != kMost) {
      ++balances[lane];
    }
    int64_t& peak = peaks_[slot(thread, supply)];
    const int64_t made = lane == kLanes || balances[lane] == kMost ? kUnlimited : balances[lane];
    if (made <= peak) {
      return false;
    }
    totals_[supply] += made - std::exchange(peak, made);
    return true;
  }

  // Gives false, and changes nothing, if there can be none to take.
  bool take(uint32_t thread, uint32_t supply, Balances& balances) const {
    const uint8_t lane = lanes_[slot(thread, supply)];
    if (lane == kLanes || balances[lane] == kMost) {
      return lane != kLanes || totals_[supply] > 0;
    }
    if (totals_[supply] - peaks_[slot(thread, supply)] + balances[lane] <= 0) {
      return false;
    }
    balances[lane] -= balances[lane] > -kMost ? 1 : 0;
    return true;
  }

  // The fewest and the most notices of a direction that the thread can have taken, if it alone takes them.
  std::optional<std::pair<int64_t, int64_t>> received(uint32_t thread, EndId end,
                                                      const Balances& balances) const {
    const uint8_t most = lanes_[slot(thread, id_of(end, kReceived))];
    if (most == kLanes) {
      return std::nullopt;
    }
    return std::pair(-balances[lanes_[slot(thread, id_of(end, kNotices))]],
                     balances[most] == kMost ? kUnlimited : balances[most]);
  }
  void set_received(uint32_t thread, EndId end, int64_t fewest, int64_t most, Balances& balances) const {
    balances[lanes_[slot(thread, id_of(end, kNotices))]] =
        static_cast<int8_t>(-std::min<int64_t>(fewest, kMost));
    balances[lanes_[slot(thread, id_of(end, kReceived))]] =
        static_cast<int8_t>(std::min<int64_t>(most, kMost));
  }

  // The thread has seen this end in error, so it makes nothing more there and takes no more good completions.
  // Ways that differ only in how far they had come then agree again.
  void forget(uint32_t thread, EndId end, Balances& balances) const;

 private:
  size_t slot(uint32_t thread, uint32_t supply) const { return thread * totals_.size() + supply; }

  const Program& program_;
  std::vector<int64_t> totals_;  // What the state holds, plus every thread's peak.
  std::vector<int64_t> peaks_;
  std::vector<uint8_t> lanes_;  // kLanes for what a thread does not count.
};

}  // namespace ringcheck::compiler

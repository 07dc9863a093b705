// What the steps of a search mean for fairness, each kept once under a number. Not thread-safe.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/step_id.h"
#include "cycles/state_index.h"

namespace ringcheck::cycles {

// Of one step, or of several together. A cycle is fair if it neglects no duty, and pays each debt that it
// owes.
struct Conduct {
  // Debts may share a bit, since that only makes more cycles fair.
  static uint64_t bit_of_debt(uint32_t debt) { return uint64_t{1} << debt % 64; }

  explicit Conduct(uint32_t duties) : neglects((duties + 63) / 64) {}

  void set_due(uint32_t duty) { neglects[duty / 64] |= uint64_t{1} << duty % 64; }
  void set_done(uint32_t duty) { neglects[duty / 64] &= ~(uint64_t{1} << duty % 64); }

  void add(const Conduct& other) {
    for (size_t word = 0; word < neglects.size(); ++word) neglects[word] &= other.neglects[word];
    owes |= other.owes;
    pays |= other.pays;
  }

  bool neglects_nothing() const {
    return std::ranges::all_of(neglects, [](uint64_t word) { return word == 0; });
  }
  uint64_t unpaid() const { return owes & ~pays; }
  bool is_fair() const { return neglects_nothing() && unpaid() == 0; }
  bool gains_by(const Conduct& other) const {
    return (unpaid() & other.pays) != 0 ||
           !std::ranges::equal(neglects, other.neglects,
                               [](uint64_t own, uint64_t its) { return (own & ~its) == 0; });
  }

  std::vector<uint64_t> neglects;  // A bit for each duty that is due, and that it does not do.
  uint64_t owes = 0;
  uint64_t pays = 0;
};

class Labels {
 public:
  struct Label {
    StepId step = 0;  // 0 for a try of a guard that changes nothing.
    Conduct conduct;
  };

  uint32_t number_of(StepId step, const Conduct& conduct);
  const Label& operator[](uint32_t number) const { return labels_[number]; }
  size_t bytes() const;

 private:
  StateIndex index_;
  std::vector<Label> labels_;
  std::vector<uint64_t> key_;
};

}  // namespace ringcheck::cycles

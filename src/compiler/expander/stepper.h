// Takes single steps with a kernel. For one thread at a time.
#pragma once

#include <bit>
#include <span>
#include <vector>

#include "base/error.h"
#include "compiler/code/context.h"
#include "compiler/code/kernel.h"
#include "language/rounds.h"

namespace ringcheck::compiler {

// Throws InputError if the step was given up.
inline void expect_finished(int64_t status) {
  if ((status & kStatusMask) == kOutOfRounds) [[unlikely]] {
    give_up_on_rounds(status >> kStatusBits);
  }
  if ((status & kStatusMask) == kTooManyValues) [[unlikely]] {
    throw InputError("the `any` at line " + std::to_string(status >> kStatusBits) +
                     " has more than 16,777,216 values");
  }
}

inline ViolationKind violation_of(int64_t status) {
  expect_finished(status);
  return static_cast<ViolationKind>((status & kStatusMask) - kFirstViolation);
}

inline bool is_enabled(int64_t status) { return status != kNotEnabled && status != kNoMoreChoices; }

class Stepper {
 public:
  Stepper(const ActionTable& table, size_t state_words, size_t points)
      : words(state_words),
        coverage(points),
        candidates((table.actions.size() + 63) / 64),
        table_(table),
        scratch_(state_words) {}

  int64_t run(NativeFunction function, const uint64_t* state) {
    return function(const_cast<uint64_t*>(state), coverage.data(), 0, candidates.data());
  }

  // Gives the ScanFlags, and fills `candidates`.
  int64_t scan(const uint64_t* state) { return run(kernel->scan, state); }

  template <typename Visit>
  void for_each_candidate(const Visit& visit) const {
    for (size_t word = 0; word < candidates.size(); ++word) {
      for (uint64_t bits = candidates[word]; bits != 0; bits &= bits - 1) {
        visit(static_cast<uint32_t>(word * 64 + std::countr_zero(bits)));
      }
    }
  }

  int64_t take(uint32_t action, uint32_t choice, const uint64_t* from, uint64_t* to) {
    return kernel->actions[action](to, coverage.data(), choice, const_cast<uint64_t*>(from));
  }

  // Tries each choice of a candidate. `room()` says where to write the next successor, and `visit(status,
  // choice)` is told of each choice that is enabled.
  template <typename Room, typename Visit>
  void take_all(uint32_t action, const uint64_t* from, const Room& room, const Visit& visit) {
    const Action& declared = table_.actions[action];
    for (uint32_t choice = declared.choice;; ++choice) {
      const int64_t status = take(action, choice, from, room());
      if (!is_enabled(status)) {
        return;
      }
      visit(status, choice);
      if (!declared.more_choices || (status & kStatusMask) == kTooManyValues) {
        return;
      }
    }
  }

  // The skip mask of a successor made by an action of `slot`, given the slots that are enabled in its parent.
  uint64_t skip_mask(uint32_t slot, const Skips& skips, uint64_t enabled, const uint64_t* parent,
                     const uint64_t* successor) {
    uint64_t mask = enabled & skips.always;
    for (uint64_t loaders = enabled & skips.loaders; loaders != 0; loaders &= loaders - 1) {
      const int loader = std::countr_zero(loaders);
      mask |= static_cast<uint64_t>(same_view(loader, parent, successor)) << loader;
    }
    for (uint64_t writers = enabled & skips.writers; writers != 0; writers &= writers - 1) {
      const int writer = std::countr_zero(writers);
      const uint32_t action = table_.in_slot[writer][0];
      const bool taken = take(action, table_.actions[action].choice, parent, scratch_.data()) == kTaken;
      mask |= static_cast<uint64_t>(taken && same_view(slot, parent, scratch_.data())) << writer;
    }
    return mask;
  }

  const Kernel* kernel = nullptr;
  size_t words;
  std::vector<uint8_t> coverage;
  std::vector<uint64_t> candidates;

 private:
  bool same_view(uint32_t slot, const uint64_t* a, const uint64_t* b) {
    return run(kernel->views[slot], a) == run(kernel->views[slot], b);
  }

  const ActionTable& table_;
  std::vector<uint64_t> scratch_;
};

}  // namespace ringcheck::compiler

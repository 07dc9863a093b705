// Takes single steps with a kernel. For one thread at a time.
#pragma once

#include <bit>
#include <span>
#include <vector>

#include "base/error.h"
#include "base/failed_check.h"
#include "compiler/code/codegen.h"
#include "compiler/code/kernel.h"
#include "language/rounds.h"

namespace ringcheck::compiler {

// Throws InputError if the step was given up, and FailedCheck if it spilled.
inline void expect_finished(int64_t status) {
  if ((status & kStatusMask) == kOutOfRounds) [[unlikely]] {
    give_up_on_rounds(status >> kStatusBits);
  }
  if ((status & kStatusMask) == kTooManyValues) [[unlikely]] {
    throw InputError("the `any` at line " + std::to_string(status >> kStatusBits) +
                     " has more than 16,777,216 values");
  }
  check_own_work(status != kSpilled, "a step gave a value that the state has no room for");
}

inline ViolationKind violation_of(int64_t status) {
  expect_finished(status);
  return static_cast<ViolationKind>((status & kStatusMask) - kFirstViolation);
}

// A step that passes a limit of the language counts as one in a search, where violation_of() then throws.
// `plain` is for take_steps().
inline bool is_finding(int64_t status, bool plain) {
  return (status & kStatusMask) >= (plain ? kFirstViolation : kOutOfRounds);
}

inline bool is_enabled(int64_t status) {
  return status != kNotEnabled && status != kNoMoreChoices && status != kTryNextChoice;
}

// `candidates` has a bit for each action, as a scan gives them.
template <typename Visit>
void for_each_candidate(std::span<const uint64_t> candidates, const Visit& visit) {
  for (size_t word = 0; word < candidates.size(); ++word) {
    for (uint64_t bits = candidates[word]; bits != 0; bits &= bits - 1) {
      visit(static_cast<uint32_t>(word * 64 + std::countr_zero(bits)));
    }
  }
}

class Stepper {
 public:
  // About a millisecond of work().
  static constexpr uint64_t kSliceWork = 1 << 20;

  Stepper(const ActionTable& table, size_t state_words, size_t points)
      : words(state_words),
        candidates((table.actions.size() + 63) / 64),
        table_(table),
        points_(points),
        counters_(kNotes + 1 + (points + 7) / 8),
        scratch_(state_words) {}

  // Grows with each call of native code, and with each round of a loop inside one. It depends on the calls
  // alone, and a unit is roughly a nanosecond.
  uint64_t work() const { return counters_[kNotes]; }
  void count_work(uint64_t work) { counters_[kNotes] += work; }

  std::span<uint8_t> coverage() {
    return {reinterpret_cast<uint8_t*>(counters_.data() + kNotes + 1), points_};
  }
  std::span<const uint8_t> coverage() const { return const_cast<Stepper*>(this)->coverage(); }

  int64_t run(NativeFunction function, const uint64_t* state, uint32_t argument = 0) {
    count_work(kCallWork + words);
    return function(const_cast<uint64_t*>(state), coverage().data(), argument, candidates.data());
  }

  // Gives the ScanFlags, and fills `candidates`.
  int64_t scan(const uint64_t* state) { return run(kernel->scan, state); }

  int64_t take(uint32_t action, uint32_t choice, const uint64_t* from, uint64_t* to) {
    const int64_t status = take_keeping(action, choice, from, to);
    return status == kTaken ? forget(to) : status;
  }

  // It leaves the dead values.
  int64_t take_keeping(uint32_t action, uint32_t choice, const uint64_t* from, uint64_t* to) {
    count_calls(1);
    return kernel->actions[action](to, coverage().data(), choice, const_cast<uint64_t*>(from));
  }

  // Gives kTaken, or kTooNarrow if it has left the state half changed.
  int64_t forget(uint64_t* state) {
    const int64_t status = kernel->forget(state, coverage().data(), 0, nullptr);
    if (status != kTaken) [[unlikely]] {
      expect_finished(status);
    }
    return status;
  }

  // Takes steps for their outcomes, and forgets nothing. It holds all that it needs, so that a loop can keep
  // that in registers. Its calls count as work only once they are passed to count_calls().
  struct Caller {
    // Gives the status and kOutcomeNote.
    uint64_t take(uint32_t action, uint32_t choice, uint64_t* from, uint64_t* to) const {
      noted(kOutcomeNote) = 0;
      const int64_t status = actions[action](to, reinterpret_cast<uint8_t*>(work + 1), choice, from);
      return status | noted(kOutcomeNote);
    }
    uint64_t& noted(Note note) const { return work[-1 - note]; }

    const NativeFunction* actions;
    uint64_t* work;
  };
  Caller caller() { return {kernel->actions.data(), &counters_[kNotes]}; }
  void count_calls(uint64_t calls) { count_work(calls * (kCallWork + words)); }

  // The index, in its pick, of the end that a thread waits on at an eager step.
  uint32_t pick_of_waiter(uint32_t thread, const uint64_t* state) {
    count_work(kCallWork + words);
    kernel->resume(scratch_.data(), coverage().data(), thread, const_cast<uint64_t*>(state));
    return caller().noted(kWaiterNote);
  }

  // Whether the choice after one that gave `status` must be tried too.
  bool has_next_choice(uint32_t action, int64_t status) const {
    return table_.actions[action].more_choices && (is_enabled(status) || status == kTryNextChoice);
  }

  // Tries each choice of a candidate, of which there can be millions. `room()` says where to write the next
  // successor, and `visit(status, choice)` is told of each choice that is enabled.
  template <typename Room, typename Visit>
  void take_all(uint32_t action, const uint64_t* from, const Room& room, const Visit& visit) {
    for (uint32_t choice = table_.actions[action].choice;; ++choice) {
      const int64_t status = take(action, choice, from, room());
      if (is_enabled(status)) {
        visit(status, choice);
      }
      if (!has_next_choice(action, status)) {
        return;
      }
    }
  }

  const Kernel* kernel = nullptr;
  size_t words;
  std::vector<uint64_t> candidates;

 private:
  static constexpr uint64_t kCallWork = 24;

  const ActionTable& table_;
  size_t points_;
  std::vector<uint64_t> counters_;  // As native code finds them: notes, work, and then coverage.
  std::vector<uint64_t> scratch_;
};

}  // namespace ringcheck::compiler

// What all the writers of one module share, and the conventions between the functions that they write.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/violation.h"
#include "compiler/jit/emitter.h"
#include "compiler/layout/layout.h"

namespace ringcheck::compiler {

// What a function that takes a step returns. Unless it is kTaken, the state is left half changed.
enum Status : uint8_t {
  kTaken,
  kNotEnabled,
  kNoMoreChoices,  // Nor is any later choice enabled.
  kTryNextChoice,  // Not enabled, but a later choice may be.
  kAborted,
  kCutShort,                       // Likewise, by an avoidable end.
  kTooNarrow = Queue::kTooNarrow,  // It is enabled, but gives no state. See layout/storage.h.
  kOutOfRounds,                    // For this and the next, the bits above the status are the line to blame.
  kTooManyValues,
  kSpilled,         // See layout/storage.h.
  kFirstViolation,  // Plus the kind.
};

static_assert(kTooNarrow == kCutShort + 1);

constexpr bool ends_run(int64_t status) { return status == kAborted || status == kCutShort; }
constexpr int64_t status_of(ViolationKind kind) { return kFirstViolation + static_cast<int64_t>(kind); }

// With kTaken, the bits above the status are a wake set: the threads and directions that may now have an
// eager step. In a large program several share a bit.
inline constexpr int64_t kStatusBits = 8;
inline constexpr int64_t kStatusMask = (1 << kStatusBits) - 1;

// What a thread's code notes for its caller, which can then tell what the step could have seen.
enum Note : uint8_t {
  kSpillNote = Emitter::kSpillSlot,
  kAbandonNote = Emitter::kAbandonSlot,
  kOutcomeNote,  // See Outcome. Steps only add to it, so it must be cleared first.
  kWordNote,     // The word of the explicit step that it tried, if that has one.
  kViewNote,     // All that the thread keeps of a value that it loaded.
  kWaiterNote,   // The index of the end, in its pick, of the eager step at which the thread was last resumed.
  kNotes,
};

// The parts of kOutcomeNote, by their lowest bits. Below them is room for a status and its line.
enum Outcome : uint8_t {
  kWokeBit = 32,  // A thread has gone on from an eager step.
  kIsTestBit,     // The view of the load is a truth value.
  kHoldsBit,      // That, or what a test gave.
  kPickShift,     // The index of the step's end in its pick.
  kPcShift = 46,  // Of the explicit step, plus 1.
};
static_assert(limits::kInstructions < 1 << (63 - kPcShift) &&
              limits::kQueuePairs <= 1 << (kPcShift - kPickShift));

class Codegen {
 public:
  Codegen(const Plan& checked, const Layout& packed, Emitter& emitter);

  // 0 for one that never has an eager step.
  int64_t wake_thread(uint32_t thread) const { return wakes_[thread]; }
  int64_t wake_direction(EndId end) const { return wakes_[program.threads.size() + end]; }
  int64_t wake_threads(const ThreadSet& threads) const;

  // Runs `body` for the array and index that an address stands for.
  void for_word(const AddressSpace& space, Value address,
                const std::function<void(uint32_t, Value)>& body) const;

  // Takes one fault off its budget, and counts it in the tally.
  void spend(Budget budget) const;

  // Sets those bits of kOutcomeNote, and clears all others but `kept`.
  void note_outcome(Value bits, int64_t kept = -1) const {
    code.note(kOutcomeNote, (code.noted(kOutcomeNote) & kept) | bits);
  }

  // The status of a step that cannot be finished. A form also stands for states that no run reaches, so there
  // it is an alarm.
  int64_t given_up(int64_t status) const {
    return program.sequences.empty() ? status : status_of(ViolationKind::kRange);
  }

  // What a word of type `to` holds once given a value from `from`. Leaves with a range violation if it does
  // not fit.
  Value fit(Value value, const Range& from, const Type& to) const;
  Value fit_value_of(ExprId id, Value value, const Type& to) const;

  // Reads an element of a thread's variable.
  using Variables = std::function<Value(uint32_t variable, Value index)>;
  // Leaves with a range violation if the expression fails. kNone gives 0.
  Value evaluate(ExprId id, const Variables& variables) const;

  const Plan& plan;
  const Program& program;
  const Layout& layout;
  Emitter& code;
  const bool has_tags;  // Some record has a count and another field.
  // What is being written, which decides what a doubt does there. See wide_code.h.
  enum class Writing : uint8_t { kSteps, kScan, kFinals } writing = Writing::kSteps;
  mutable std::map<uint32_t, Function> renumberings;  // By thread, once written. See date_code.h.
  mutable std::map<uint32_t, Function> sightings;     // By doorbell, likewise. See direction_receives.cc.

 private:
  std::vector<int64_t> wakes_;
};

}  // namespace ringcheck::compiler

// A variant as the search sees it: packed states, and a function from states to their successors.
//
// A state is state_words() 64-bit words, and two states are the same exactly if their words are. The records
// of a batch are its states, one after another. A Model is immutable and may be shared by threads; each
// thread makes an Expander of its own.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <numeric>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/step_id.h"
#include "base/violation.h"

namespace ringcheck {

// A violation of an expanded state, or of a step out of it. A property that cannot be evaluated is a `range`
// violation of the state.
struct Finding {
  uint32_t record = 0;  // Index in the batch.
  ViolationKind kind = ViolationKind::kAssertion;
  StepId step = 0;  // The failing step; 0 for a violation of the state.
};

// A state that a long search for progress found to be stuck, or could not decide.
struct Suspect {
  uint64_t rank = 0;  // A hash of the state.
  std::vector<uint64_t> state;
  bool stuck = false;
  auto operator<=>(const Suspect&) const = default;
};

// The step that gave a successor.
struct Origin {
  uint32_t record = 0;  // Index in the batch.
  StepId step = 0;
};

// What one call of an expander gave. The spans last until the next call.
struct Expansion {
  std::span<const uint64_t> records;  // The successors, one record after another, in no stated order.
  // A batch gives all those of states, but for a large hang, which may only be a suspect. Of those of steps,
  // it gives at least the least of every record.
  std::span<const Finding> findings;
  bool unfinished = false;          // resume() has more of the batch to give.
  uint64_t work = 0;                // Roughly nanoseconds, but counted and not timed.
  std::span<const Origin> origins;  // After take_steps(), one for each successor.
  // After take_steps(), where a run can end well: each step that aborts, and step 0 for a state that is done.
  std::span<const Origin> endings;
  // The sum_of() `records`, taken as each was made. It shows whether one has changed while it waited.
  uint64_t sum = 0;
};

uint64_t sum_of(std::span<const uint64_t> words);

// g++ 12 makes a loop over single words of std::ranges::copy.
inline void copy_words(std::span<const uint64_t> words, uint64_t* to) {
  std::copy_n(words.data(), words.size(), to);
}

// One state can have millions of successors, or take hours. So each call stops after about a millisecond, or
// the one step in which that time ran out, and gives at most a few hundred kilobytes. A state that no run
// reaches, as after a flipped bit, may make a call throw FailedCheck.
class Expander {
 public:
  virtual ~Expander() = default;

  // Begins a batch, in place of any that is unfinished. Checks each record's state, `stuck` included, and
  // takes its steps. About 256 records a batch work best. They must last until it is finished.
  virtual Expansion expand(std::span<const uint64_t> records) = 0;

  // Likewise, but gives origins. It asks neither `stuck` nor `final`, and leaves out a step
  // that passes a limit of the language. For random runs, and for walking back a trace.
  virtual Expansion take_steps(std::span<const uint64_t> records) = 0;

  // Like expand(), but takes no steps. For the rest of a level in which a step passed a limit of the
  // language, and so threw InputError.
  virtual Expansion check_states(std::span<const uint64_t> records) { return expand(records); }

  // Goes on with an unfinished batch.
  virtual Expansion resume() = 0;

  // The least suspect among the states expanded since begin_levels(), or ever. The least of all that a
  // level's expanders give depends on the level alone. If there is none, `findings` had every stuck state.
  virtual std::optional<Suspect> suspect() const = 0;

  // Forgets the suspect. `undecided` says that an earlier level's was undecided, so that `safe` is ruled out.
  // There are then no more suspects, and only short searches for hangs.
  virtual void begin_levels(bool undecided) = 0;

  // One byte a coverage point, 1 once any call has reached it.
  virtual std::span<const uint8_t> coverage() const = 0;
};

// Passes `first` to `visit`, and then the rest of its batch, however long that takes.
template <typename Visit>
void finish_batch(Expander& expander, Expansion first, const Visit& visit) {
  for (visit(first); first.unfinished; visit(first)) first = expander.resume();
}

// The steps that lead from any of the records to `state`, however long it takes to find them.
inline std::vector<Origin> steps_to(Expander& expander, std::span<const uint64_t> records,
                                    std::span<const uint64_t> state) {
  std::vector<Origin> steps;
  finish_batch(expander, expander.take_steps(records), [&](const Expansion& part) {
    for (size_t index = 0; index < part.origins.size(); ++index) {
      if (std::ranges::equal(part.records.subspan(index * state.size(), state.size()), state)) {
        steps.push_back(part.origins[index]);
      }
    }
  });
  return steps;
}

// A part of the state that steps tend to change together: a thread, a host's array, one direction of a queue
// pair.
struct Component {
  std::string name;
  std::vector<uint64_t> mask;  // state_words() words.
};

// A bit field of the state.
struct BitField {
  uint32_t word = 0;
  uint32_t shift = 0;
  uint32_t bits = 0;
};

inline uint64_t mask_of(BitField field) {
  return field.bits == 0 ? 0 : UINT64_MAX >> (64 - field.bits) << field.shift;
}
inline uint64_t value_of(BitField field, const uint64_t* state) {
  return (state[field.word] & mask_of(field)) >> field.shift;
}

class Model {
 public:
  virtual ~Model() = default;

  virtual size_t state_words() const = 0;
  virtual std::span<const uint64_t> initial_state() const = 0;
  // Set if making the initial state is itself a violation, at depth 0. There is then nothing to search.
  virtual std::optional<ViolationKind> initial_violation() const = 0;

  // Counters that no step lowers: the messages delivered on each stream. Their sum is a state's progress.
  // Once every state of a frontier has more progress than some visited state, that state is never met again.
  virtual std::span<const BitField> progress_fields() const = 0;
  // The most that one of them can come to. Only guesses rest on it.
  virtual uint64_t most_progress(size_t field) const {
    return ~uint64_t{0} >> (64 - progress_fields()[field].bits);
  }
  // The budgets of faults, as what is left of each. Only guesses rest on them.
  virtual std::span<const BitField> fault_fields() const { return {}; }

  // A model starts on code that is quick to compile. This compiles code that is quick to run, which takes up
  // to a few seconds, and all expanders switch to it. Any thread may call it, at any time and more than once.
  virtual void optimise() const = 0;

  virtual std::unique_ptr<Expander> expander() const = 0;
  // One that pulls nothing, so that each of its steps has one kind and one actor. Its states are the model's
  // too.
  virtual std::unique_ptr<Expander> small_expander() const { return expander(); }
  // The model on which random runs are made. It lasts as this one does.
  virtual const Model& for_runs() const { return *this; }
};

}  // namespace ringcheck

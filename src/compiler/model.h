// A variant as the search sees it: packed states, and a function from states to their successors.
//
// A state is state_words() 64-bit words, and two states are the same exactly if their words are. A record is
// a state followed by one more word, its skip mask: the actions that need not be tried from it. A mask of 0
// is always right, and so is the union of masks that a state is given from the level before its own. A Model
// is immutable and may be shared by threads; each thread makes an Expander of its own.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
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

// What one call of expand() gave. The spans last until the next call.
struct Expansion {
  std::span<const uint64_t> records;  // The successors, one record after another, in no stated order.
  // Those of states are all here. Skip masks can hide some of those of steps, but never all of a level's;
  // with masks of 0, the least of every record is here.
  std::span<const Finding> findings;
  bool stuck_undecided = false;  // The search for progress from one of the states hit its limit.
};

struct Successor {
  StepId step = 0;
  std::vector<uint64_t> state;
};

class Expander {
 public:
  virtual ~Expander() = default;

  // Checks each record's state, `stuck` included, and takes its steps. About 256 records a call work best.
  virtual Expansion expand(std::span<const uint64_t> records) = 0;

  // The same steps with nothing checked or skipped, for walking back a trace: the index of each record that
  // has a step to `state`, ascending.
  virtual std::vector<uint32_t> predecessors(std::span<const uint64_t> records,
                                             std::span<const uint64_t> state) = 0;

  // Every step out of a state that does not fail, by ascending StepId.
  virtual std::vector<Successor> successors(std::span<const uint64_t> state) = 0;

  // Orders the actions for pruning so that those which can change the bits of `projection` come lowest, which
  // makes a state's surviving last step tend to keep its owner. Every expander of one level must use the same
  // projection. It is empty at first.
  virtual void order_for(std::span<const uint64_t> projection) = 0;

  // One byte a coverage point, 1 once any call has reached it.
  virtual std::span<const uint8_t> coverage() const = 0;
};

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

class Model {
 public:
  virtual ~Model() = default;

  virtual size_t state_words() const = 0;
  virtual std::span<const uint64_t> initial_state() const = 0;
  // Set if making the initial state is itself a violation, at depth 0. There is then nothing to search.
  virtual std::optional<ViolationKind> initial_violation() const = 0;

  // Disjoint, and together they cover the state. Projections are unions of these.
  virtual std::span<const Component> components() const = 0;

  // Counters that no step lowers: the messages delivered on each stream. Their sum is a state's progress.
  // Once every state of a frontier has more progress than some visited state, that state is never met again.
  virtual std::span<const BitField> progress_fields() const = 0;

  // A model starts on code that is quick to compile. This compiles code that is quick to run, which takes up
  // to a few seconds, and all expanders switch to it. Any thread may call it, at any time and more than once.
  virtual void optimise() const = 0;

  virtual std::unique_ptr<Expander> expander() const = 0;
};

}  // namespace ringcheck

// Tries a thread's steps to learn what they depend on. Each answer depends on its arguments
// alone. For one thread at a time.
#pragma once

#include <boost/container_hash/hash.hpp>
#include <unordered_map>

#include "compiler/expander/stepper.h"
#include "compiler/marks/mark_table.h"

namespace ringcheck::compiler {

struct Trial {
  uint32_t action = kNone;
  int64_t status = kNotEnabled;
  Pc pc = kNone;  // Of the explicit step, if it came to one.
  uint32_t word = kNone;
  EndId end = kNone;
  bool is_test = false;  // A load whose view is a truth value.
  bool holds = false;
};

// All that a thread can do next, if each of those steps commutes with others' but for its word.
struct Outlook {
  bool commutes = false;
  uint32_t enabled = 0;
  uint32_t action = kNone;   // One that is.
  std::vector<Trial> loads;  // Those that need a mark, enabled or not.
  EndId awaited = kNone;     // Its only step waits for a notice there.
};

class Trials {
 public:
  Trials(const MarkTable& table, Stepper& stepper);

  Trial run(uint32_t action, const uint64_t* state) { return run(stepper_, action, state); }
  const uint64_t* result() const { return to_.data(); }  // Of the last that was taken.

  void look_ahead(uint32_t thread, const uint64_t* state, Outlook& outlook);
  // The mark that the load leaves if its word has that value. The reader rests before it in `state`.
  Mark mark_of(const Trial& load, const uint64_t* state, int64_t value);

 private:
  Trial run(Stepper& stepper, uint32_t action, const uint64_t* state);
  Mark widened(Mark mark, const Trial& load, const uint64_t* state, bool& is_whole);

  const MarkTable& table_;
  Stepper& stepper_;  // A guard that fails reaches statements too.
  Stepper unreal_;    // For states that no run may have.
  std::vector<uint64_t> from_;
  std::vector<uint64_t> to_;
  // By action and variables: marks that each of their own values would give.
  std::vector<uint64_t> key_;
  std::unordered_map<std::vector<uint64_t>, std::vector<Mark>, boost::hash<std::vector<uint64_t>>> known_;
};

}  // namespace ringcheck::compiler

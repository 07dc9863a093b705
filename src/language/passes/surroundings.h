// What the rest of a variant does with each array and stream, as one thread sees it, and so which of the
// thread's loads can be late and which stores can pass them. Immutable once built.
#pragma once

#include <vector>

#include "language/program.h"

namespace ringcheck::language {

class Surroundings {
 public:
  Surroundings(const Program& program, const Thread& self);

  // A load of a word that others write, unless they and the thread always hold one lock for that.
  bool can_be_old(const Instruction& at) const { return at.code == Code::kLoad && changes_[at.word.array]; }
  // A test such as `has_notice` is a load too.
  bool can_be_late(const Instruction& at) const { return can_be_old(at) || is_test(at.code); }
  bool is_unlock(const Instruction& at) const { return at.code == Code::kStore && is_on_lock(program_, at); }
  // Ringing a doorbell is a store too. An unlock passes nothing, and nothing sees that a lock was taken.
  bool is_seen_store(const Instruction& at) const;
  // Whether one can come at that pc or later, ahead of the next fence for loads.
  bool store_follows(Pc pc) const { return store_follows_[pc]; }
  // Whether one of those may be to another word than that of the load at that pc.
  bool store_can_pass(Pc load) const;

  // A store or `deliver` that the model cannot leave for later, though Arm can.
  bool cannot_wait(const Instruction& at) const;
  // Whether a later store could pass the store or `deliver` at that pc.
  bool can_be_passed(Pc pc) const { return can_be_passed_[pc]; }
  bool may_wait_for_room(const Instruction& at) const;
  bool orders_loads(const Instruction& at) const;

  // The steps that pass no earlier store, and let no later one do so.
  static bool orders_stores(Code code) {
    return code == Code::kPost || code == Code::kPostRecv || code == Code::kStoreFence ||
           code == Code::kAwaitStores || is_cpu_atomic(code);
  }

 private:
  void note(const WordRef& word, bool is_written);
  void note_other(const Instruction& at);

  const Program& program_;
  const Thread& self_;
  std::vector<bool> changes_;
  std::vector<bool> is_shared_;
  std::vector<bool> takes_turns_;  // Others deliver on it too, so it matters when a `deliver` is taken.
  bool may_rest_ = false;  // A quiet state is judged wherever the thread is, and must show its stores.
  std::vector<bool> store_follows_;
  std::vector<bool> can_be_passed_;
};

}  // namespace ringcheck::language

// An execution is allowed if both of these hold:
//
// 1. The accesses of each word can be put in one sequence that keeps each thread's order, in which each read
//    gives the value of the last write before it, and no write parts the two accesses of an atomic.
// 2. These edges have no cycle: the orders within each thread; from a write to the next of its word; from a
//    read to the write that follows the one that it read; from a write to its readers in other threads; and
//    from its operands to its readers in its own thread.
#include "axioms/axioms.h"

#include <algorithm>
#include <utility>

#include "axioms/executions.h"

namespace ringcheck::small {
namespace {

// One execution of each thread, for which it tries every sequence of each word.
class Candidate {
 public:
  Candidate(const std::vector<const Execution*>& chosen, std::set<Outcome>& allowed)
      : outcome_(kWords), allowed_(allowed) {
    for (const Execution* execution : chosen) {
      const size_t first = accesses_.size();
      for (Access access : execution->accesses) {
        access.follows <<= first;
        access.operands <<= first;
        accesses_.push_back(access);
        thread_of_.push_back(outcome_.size());
      }
      outcome_.push_back(execution->log);
    }
  }

  void judge() {
    if (std::ranges::all_of(accesses_, [&](const Access& each) { return is_written(each); }))
      sequence({}, {});
  }

 private:
  static constexpr size_t kInitial = SIZE_MAX;

  // How far the sequence of a word has got.
  struct Tail {
    int word = 0;
    size_t write = kInitial;
    Accesses readers;  // Of that write.
  };

  bool is_written(const Access& read) const {
    return read.value == 0 || std::ranges::any_of(accesses_, [&](const Access& each) {
             return each.is_write && each.word == read.word && each.value == read.value;
           });
  }

  void sequence(const Tail& tail, Accesses placed) {
    if (tail.word == kWords + kLocks) {
      allowed_.insert(outcome_);
      return;
    }
    const int value = tail.write == kInitial ? 0 : accesses_[tail.write].value;
    size_t last_thread = 0;
    for (size_t index = 0; index < accesses_.size(); ++index) {
      const Access& access = accesses_[index];
      if (placed[index] || access.word != tail.word || thread_of_[index] == last_thread) continue;
      last_thread = thread_of_[index];
      // The order among the readers of one write is of no account, so only the ascending one is tried.
      const bool can_read = access.value == value && (tail.readers >> index).none();
      if ((access.is_write || can_read) && (!access.is_update || tail.readers[index - 1])) {
        place(tail, index, Accesses(placed).set(index));
      }
    }
    if (last_thread != 0) return;
    if (tail.word < kWords) outcome_[tail.word] = value;
    sequence({.word = tail.word + 1}, placed);
  }

  void place(Tail tail, size_t index, Accesses placed) {
    Access& access = accesses_[index];
    const Accesses before = access.follows;
    if (tail.write != kInitial) {
      const bool is_forwarded = !access.is_write && thread_of_[tail.write] == thread_of_[index];
      access.follows |= is_forwarded ? accesses_[tail.write].operands : Accesses().set(tail.write);
    }
    if (access.is_write) {
      access.follows |= tail.readers;
      tail = {tail.word, index};
    } else {
      tail.readers.set(index);
    }
    if (!follows_itself(index)) sequence(tail, placed);
    access.follows = before;
  }

  bool follows_itself(size_t start) const {
    Accesses reached = accesses_[start].follows;
    for (Accesses known; std::exchange(known, reached) != reached;) {
      for (size_t index = 0; index < accesses_.size(); ++index) {
        if (known[index]) reached |= accesses_[index].follows;
      }
    }
    return reached[start];
  }

  std::vector<Access> accesses_;
  std::vector<size_t> thread_of_;  // A number above 0 for each thread.
  Outcome outcome_;
  std::set<Outcome>& allowed_;
};

void choose(const std::vector<std::vector<Execution>>& executions, std::vector<const Execution*>& chosen,
            std::set<Outcome>& allowed) {
  if (chosen.size() == executions.size()) return Candidate(chosen, allowed).judge();
  for (const Execution& execution : executions[chosen.size()]) {
    chosen.push_back(&execution);
    choose(executions, chosen, allowed);
    chosen.pop_back();
  }
}

}  // namespace

std::set<Outcome> allowed_outcomes(const Threads& threads) {
  std::vector<std::vector<Execution>> executions;
  std::ranges::transform(threads, std::back_inserter(executions), executions_of);
  std::vector<const Execution*> chosen;
  std::set<Outcome> allowed;
  choose(executions, chosen, allowed);
  return allowed;
}

}  // namespace ringcheck::small

// The orders within a thread are these:
//
// - An access follows the reads from which its address is computed. A write also follows those of its value,
//   of an earlier branch and of an earlier address, and each earlier access to its word.
// - A comparison makes its result as a conditional select does, so only writes follow the reads behind it.
// - A full fence orders all. A load fence orders earlier reads before all, and a store fence writes before
//   writes.
// - All follows an acquiring read. A releasing write follows all, and a later acquiring read follows it.
//
// A lock is an acquiring read of 0, a write of 1 and, at the end of the block, a releasing write of 0.
//
// A CPU atomic has the orders that docs/fabric.md assumes. It stands between two store fences, and a load
// fence orders both its halves. The second half of a failed compare only reads, but is ordered like a write.
#include "axioms/executions.h"

#include <span>

namespace ringcheck::small {
namespace {

struct Value {
  int number = 0;
  Accesses computed_from;
  Accesses decided_by;  // Those, and the reads behind its comparisons.
};

// Runs the thread once, with the values that `guesses` gives its reads.
class Runner {
 public:
  explicit Runner(std::span<const int> guesses) : guesses_(guesses) {}

  void run(const Block& block) {
    for (const Statement& statement : block) run(statement);
  }

  Execution execution;
  size_t reads = 0;  // That wanted a guess.
  bool waits_for_ever = false;

 private:
  void run(const Statement& statement) {
    switch (statement.kind) {
      case Statement::kLoad:
        return keep(statement.target, read(address(statement.word), guess()));
      case Statement::kStore:
        return write(address(statement.word), evaluate(statement.value, kValues));
      case Statement::kAssign:
        registers_.at(statement.target) = evaluate(statement.value, kValues);
        return;
      case Statement::kFetchAdd:
      case Statement::kCompareSwap:
        return cpu_atomic(statement);
      case Statement::kAwait:
        waits_for_ever = !branch(read(address(statement.word), guess())) || waits_for_ever;
        return;
      case Statement::kIf:
        return run(branch(registers_.at(statement.target)) ? statement.body : statement.otherwise);
      case Statement::kTwice:
        run(statement.body);
        return run(statement.body);
      case Statement::kLocked:
        return locked(statement);
      case Statement::kLoadFence:
        before_all_ |= (made_ & ~writes_) | updates_;
        return;
      case Statement::kStoreFence:
        before_writes_ |= writes_;
        return;
      case Statement::kFullFence:
        before_all_ |= made_;
        return;
    }
  }

  void cpu_atomic(const Statement& statement) {
    before_writes_ |= writes_;
    const Value word = address(statement.word);
    const Value old = read(word, guess());
    if (statement.kind == Statement::kFetchAdd) {
      update(word, {(old.number + 1) % kValues, old.computed_from, old.decided_by});
    } else if (const Value value = evaluate(statement.value, kValues); old.number == 0) {
      update(word, value);
    } else {
      writes_.set(execution.accesses.size());
      add({.word = word.number,
           .value = old.number,
           .is_update = true,
           .follows = before_writes_ | value.decided_by},
          word);
    }
    updates_.set(execution.accesses.size() - 1);
    before_writes_ |= writes_;
    keep(statement.target, old);
  }

  void locked(const Statement& statement) {
    const Value lock{kWords + statement.target};
    if (holds_.at(statement.target)) return run(statement.body);
    const Value acquired = read(lock, 0);
    execution.accesses.back().follows |= releases_;
    before_all_ |= acquired.computed_from;
    update(lock, {1});
    holds_.at(statement.target) = true;
    run(statement.body);
    holds_.at(statement.target) = false;
    const Accesses earlier = made_;
    write(lock, {0});
    execution.accesses.back().follows |= earlier;
    releases_ |= made_ & ~earlier;
  }

  int guess() { return reads++ < guesses_.size() ? guesses_[reads - 1] : 0; }

  Value evaluate(const Term& term, int modulus) const {
    Value value = registers_.at(term.source);
    switch (term.shape) {
      case Term::kConstant:
        return {term.constant};
      case Term::kSum:
        return {(value.number + term.constant) % modulus, value.computed_from, value.decided_by};
      case Term::kCancelled:
        return {term.constant, value.computed_from, value.decided_by};
      case Term::kCompared:
        return {value.number == term.constant ? 1 : 0, {}, value.decided_by};
    }
    return value;
  }

  Value address(const Address& word) const {
    Value value = evaluate(word.index, 2);
    value.number += word.first;
    return value;
  }

  bool branch(const Value& condition) {
    before_writes_ |= condition.decided_by;
    return condition.number != 0;
  }

  void keep(int target, const Value& value) {
    registers_.at(target) = value;
    execution.log = kValues * execution.log + value.number;
  }

  Value read(const Value& word, int number) {
    const Accesses self = Accesses().set(execution.accesses.size());
    add({.word = word.number, .value = number, .follows = word.computed_from}, word);
    return {number, self, self | word.decided_by | forwarded_.at(word.number)};
  }

  void write(const Value& word, const Value& value) {
    Access access{.is_write = true,
                  .word = word.number,
                  .value = value.number,
                  .follows = before_writes_ | word.decided_by | value.decided_by,
                  .operands = word.computed_from | value.computed_from};
    for (size_t earlier = 0; earlier < execution.accesses.size(); ++earlier) {
      if (execution.accesses[earlier].word == word.number) access.follows.set(earlier);
    }
    forwarded_.at(word.number) = value.decided_by;
    writes_.set(execution.accesses.size());
    add(access, word);
  }

  void update(const Value& word, const Value& value) {
    write(word, value);
    execution.accesses.back().is_update = true;
  }

  void add(Access access, const Value& word) {
    access.follows |= before_all_;
    before_writes_ |= word.decided_by;
    made_.set(execution.accesses.size());
    execution.accesses.push_back(access);
  }

  std::span<const int> guesses_;
  std::array<Value, kRegisters> registers_;
  std::array<bool, kLocks> holds_{};
  std::array<Accesses, kWords + kLocks> forwarded_;  // What decided the thread's last write of each word.
  Accesses made_;
  Accesses writes_;
  Accesses updates_;  // Of CPU atomics.
  Accesses releases_;
  Accesses before_all_;     // Each access from now on follows these,
  Accesses before_writes_;  // and each write these too.
};

void guess_on(const Block& thread, std::vector<int>& guesses, std::vector<Execution>& found) {
  Runner runner(guesses);
  runner.run(thread);
  if (runner.reads <= guesses.size()) {
    if (!runner.waits_for_ever) found.push_back(std::move(runner.execution));
    return;
  }
  for (int value = 0; value < kValues; ++value) {
    guesses.push_back(value);
    guess_on(thread, guesses, found);
    guesses.pop_back();
  }
}

}  // namespace

std::vector<Execution> executions_of(const Block& thread) {
  std::vector<Execution> found;
  std::vector<int> guesses;
  guess_on(thread, guesses, found);
  return found;
}

}  // namespace ringcheck::small

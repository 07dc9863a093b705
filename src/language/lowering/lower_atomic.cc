// An `atomic` block takes a spin lock: a compare-and-swap takes it, and a store releases it.
// The lock is a word like any other, except that under `cpu = arm` a store to it passes nothing, and taking
// it only acquires. See language/locks.h.
#include <algorithm>

#include "language/locks.h"
#include "language/lowering/lowering.h"
#include "language/lowering/resources.h"

namespace ringcheck::language {
namespace {

constexpr std::string_view kOfLock = "lock";  // As the text of a fence.

}  // namespace

void Lowering::atomic(const Statement& statement) {
  const uint32_t lock = statement.operands.empty()
                            ? hosts_lock(builder_.program, thread_.host)
                            : named_lock(builder_, *scope_, statement.operands[0], thread_.host);
  if (std::ranges::count(held_, lock) != 0) {
    return block(statement.arms[0].body);
  }
  take_lock(lock, statement.where);
  held_.push_back(lock);
  block(statement.arms[0].body);
  held_.pop_back();
  unlock(lock, statement.where);
}

void Lowering::take_lock(uint32_t lock, Location where) {
  const Pc spin = out_.label(where);
  const Pc taken = out_.label(where);
  const uint32_t found = out_.temporary();
  out_.place(spin);
  const bool only_acquires = is_apart() && !builder_.program.old.lock_is_fence;
  const ExprId held = out_.constant(kHeld, where);
  out_.emit({.code = only_acquires ? Code::kAcquire : Code::kCpuCompareSwap,
             .where = where,
             .variable = found,
             .value = held,
             .last = only_acquires ? kNone : out_.constant(0, where),
             .word = {lock}});
  const ExprId word = out_.read(found, where);
  out_.branch(only_acquires ? out_.operation(Op::kBitAnd, where, word, held) : word, spin, taken, where);
  out_.place(taken);
  if (!only_acquires) {
    out_.emit({.code = Code::kLoadFence, .where = where, .text = std::string(kOfLock)});
  }
}

void Lowering::unlock(uint32_t lock, Location where) {
  if (builder_.program.old.unlock_is_fence) {
    out_.emit({.code = Code::kStoreFence, .where = where, .text = std::string(kOfLock)});
  }
  out_.emit({.code = Code::kStore, .where = where, .value = out_.constant(0, where), .word = {lock}});
}

void Lowering::leave_for(Pc target, size_t locks_there, Location where) {
  for (size_t index = held_.size(); index-- > locks_there;) {
    unlock(held_[index], where);
  }
  out_.jump(target);
}

void drop_needless_lock_fences(Program& program) {
  for (Thread& thread : program.threads) {
    for (Instruction& at : thread.code) {
      if (program.cpu != Cpu::kArm && is_fence(at.code) && at.text == kOfLock) {
        at.code = Code::kJump;
      }
    }
  }
}

}  // namespace ringcheck::language

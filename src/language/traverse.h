// Visits the parts of instructions, expressions and threads. An instruction may be const or not.
#pragma once

#include <set>
#include <utility>

#include "base/interruption.h"
#include "language/program.h"

namespace ringcheck {

// Each ExprId that it evaluates.
template <typename AnInstruction, typename Visit>
void for_each_operand(AnInstruction& instruction, Visit visit) {
  auto& post = instruction.post;
  for (auto* operand : {&instruction.pick.index, &instruction.word.index, &instruction.index,
                        &instruction.value, &instruction.last, &post.remote.index, &post.local.index,
                        &post.notice, &post.signaled, &post.fence, &post.id, &post.key}) {
    if (*operand != kNone) {
      visit(*operand);
    }
  }
  for (auto& operand : post.values) {
    visit(operand);
  }
}

// The first and the last address that a span of so many words can touch.
inline std::pair<uint32_t, uint32_t> addresses_of(const Program& program, const WordRef& word,
                                                  uint32_t words) {
  const Array& array = program.arrays[word.array];
  const Type starts = word.index == kNone ? Type{} : program.exprs[word.index].range;
  const auto address = [&](int64_t element) {
    return static_cast<uint32_t>(array.first + std::clamp<int64_t>(element, 0, array.size - 1));
  };
  return {address(starts.low), address(std::min<int64_t>(starts.high, array.size) + words - 1)};
}

// Each Pc that can follow it.
template <typename AnInstruction, typename Visit>
void for_each_target(AnInstruction& instruction, Visit visit) {
  for (auto* target : {&instruction.next, &instruction.other}) {
    if (*target != kNone) {
      visit(*target);
    }
  }
  for (auto& arm : instruction.arms) {
    visit(arm);
  }
}

// What led to `pc` now leads to `added`.
inline void put_before(Thread& thread, Pc pc, Instruction added) {
  added.where = thread.code[pc].where;
  added.next = static_cast<Pc>(thread.code.size());
  thread.code.push_back(std::exchange(thread.code[pc], std::move(added)));
}

// Visits `start` once, and likewise what follows each instruction for which `goes_on(pc)` is true. The
// analyses that take long do so by walking a thread for each of its steps, so this is where they are called
// off.
template <typename GoesOn>
void walk(const Thread& thread, Pc start, GoesOn goes_on) {
  Interruptible::end_if_stopped();
  std::vector<bool> seen(thread.code.size());
  seen[start] = true;
  for (std::vector<Pc> work = {start}; !work.empty();) {
    const Pc pc = work.back();
    work.pop_back();
    if (goes_on(pc)) {
      for_each_target(thread.code[pc], [&](Pc next) {
        if (!seen[next]) {
          seen[next] = true;
          work.push_back(next);
        }
      });
    }
  }
}

// Under `arrival = any`, how many of this end's words its peer's placement queue holds: `unplaced` of its
// longest writes. A `send` counts as a write of one word. Otherwise 0, as it is for an end that posts
// neither.
inline uint32_t unordered_places(const Program& program, EndId end) {
  const bool counts_sends = !program.old.sends_take_places && !program.queue_pair_of(end).has_pieces();
  uint32_t longest = 0;
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      if (at.code != Code::kPost || std::ranges::count(at.pick.ids, end) == 0) continue;
      if (is_write(at.post.verb)) longest = std::max(longest, at.post.words);
      if (is_send(at.post.verb) && counts_sends) longest = std::max(longest, 1U);
    }
  }
  return program.queue_pair_of(end).any_arrival ? longest * program.queue_pair_of(end).unplaced : 0;
}

// The highest number by which a `reset` of this end can name its connection, or -1 if none names one.
inline int64_t last_connection(const Program& program, EndId end) {
  int64_t last = -1;
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      if (at.code == Code::kReset && at.value != kNone && std::ranges::count(at.pick.ids, end) != 0) {
        const Type& range = program.exprs[at.value].range;
        last = std::max(last, range.low < 0 ? INT64_MAX : range.high);
      }
    }
  }
  return std::min(last, QueuePair::kConnectionMask);
}

// The expression itself, if there is one, then the parts of its operands.
template <typename Visit>
void for_each_part(const Program& program, ExprId id, const Visit& visit) {
  if (id != kNone) {
    const Expr& expr = program.exprs[id];
    visit(expr);
    for (const ExprId operand : {expr.a, expr.b, expr.c}) {
      for_each_part(program, operand, visit);
    }
  }
}

}  // namespace ringcheck

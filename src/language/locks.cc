#include "language/locks.h"

#include <algorithm>
#include <set>

#include "language/flow_graph.h"

namespace ringcheck {
namespace {

// By pc: whichever way it came there, the thread holds that lock, or has just tried to take it.
std::vector<bool> locked_places(const Program& program, const Thread& thread, uint32_t lock) {
  const std::vector<Instruction>& code = thread.code;
  std::vector<bool> places(code.size());
  for (Pc pc = 0; pc < places.size(); ++pc) {
    places[pc] = pc == 0 || (code[pc].word.array == lock && code[pc].code == Code::kStore);
  }
  places = reached_from(thread, places, [&](Pc pc, Pc) {
    return code[pc].word.array != lock || !takes_lock(program, code[pc]);
  });
  places[0] = true;
  places.flip();
  return places;
}

std::vector<bool> guarded_by(const Program& program, const Thread& self, uint32_t lock) {
  std::vector<bool> guarded(program.arrays.size(), true);
  for (const Thread& thread : program.threads) {
    const std::vector<bool> is_locked = locked_places(program, thread, lock);
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      const Instruction& at = thread.code[pc];
      if (at.code == Code::kPost) {
        if (has_target(at.post.verb)) guarded[at.post.remote.array] = false;
        if (has_result(at.post.verb)) guarded[at.post.local.array] = false;
      } else if (at.word.array != kNone && !is_locked[pc] &&
                 (&thread == &self ? at.code == Code::kLoad : writes_word(at.code))) {
        guarded[at.word.array] = false;
      }
    }
  }
  return guarded;
}

}  // namespace

bool share_a_lock(const Program& program,
                  const std::function<bool(const Thread&, const Instruction&)>& counts) {
  for (uint32_t lock = 0; lock < program.arrays.size(); ++lock) {
    const auto holds_it = [&](const Thread& thread) {
      const std::vector<bool> is_locked = locked_places(program, thread, lock);
      return std::ranges::all_of(thread.code, [&](const Instruction& at) {
        return is_locked[&at - thread.code.data()] || !counts(thread, at);
      });
    };
    if (program.arrays[lock].is_lock && std::ranges::all_of(program.threads, holds_it)) return true;
  }
  return false;
}

std::vector<bool> guarded_arrays(const Program& program, const Thread& self) {
  std::set<uint32_t> locks;
  for (const Instruction& at : self.code) {
    if (is_on_lock(program, at)) locks.insert(at.word.array);
  }
  std::vector<bool> guarded(program.arrays.size());
  for (const uint32_t lock : locks) {
    const std::vector<bool> more = guarded_by(program, self, lock);
    for (uint32_t array = 0; array < guarded.size(); ++array) guarded[array] = guarded[array] || more[array];
  }
  return guarded;
}

}  // namespace ringcheck

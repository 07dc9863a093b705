#include "language/passes/surroundings.h"

#include <algorithm>
#include <array>

#include "language/flow_graph.h"
#include "language/locks.h"
#include "language/passes/put_off.h"

namespace ringcheck::language {

Surroundings::Surroundings(const Program& program, const Thread& self)
    : program_(program),
      self_(self),
      changes_(program.arrays.size()),
      is_shared_(program.arrays.size()),
      takes_turns_(program.streams.size()),
      may_rest_(is_judged_midway(program, self)) {
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      if (at.code == Code::kPost) {
        note(at.post.remote, has_target(at.post.verb));
        note(at.post.local, has_result(at.post.verb));
      } else if (&thread != &self) {
        note_other(at);
      }
    }
  }
  const std::vector<bool> is_guarded = guarded_arrays(program, self);
  for (uint32_t array = 0; array < changes_.size(); ++array) {
    changes_[array] = (changes_[array] && !is_guarded[array]) || program.arrays[array].is_crash_mark;
    // A `recover` block can read what it stored before the next crash.
    is_shared_[array] =
        is_shared_[array] || (program.arrays[array].persistent && !program.old.asks_who_looks);
  }
  // Both look no further than the next fence for loads, or the next step that `stops`.
  const auto is_passing = [&](const Instruction& at, auto stops) {
    return is_seen_store(at) && !orders_loads(at) && !stops(at.code);
  };
  const auto follows = [&](auto stops) {
    return goal_follows(
        self, [&](const Instruction& at) { return is_passing(at, stops); },
        [&](const Instruction& at) { return !orders_loads(at) && !stops(at.code); });
  };
  const auto never = [](Code) { return false; };
  const std::vector<bool> passes_store = follows(orders_stores);
  const std::vector<bool> passes_deliver = follows([](Code code) { return code == Code::kPost; });
  store_follows_ = follows(never);
  for (Pc pc = 0; pc < self.code.size(); ++pc) {
    store_follows_[pc] = store_follows_[pc] || is_passing(self.code[pc], never);
    can_be_passed_.push_back(self.code[pc].code == Code::kDeliver ? passes_deliver[pc] : passes_store[pc]);
  }
}

void Surroundings::note(const WordRef& word, bool is_written) {
  if (word.array != kNone) {
    is_shared_[word.array] = true;
    changes_[word.array] = changes_[word.array] || is_written;
  }
}

void Surroundings::note_other(const Instruction& at) {
  note(at.word, writes_word(at.code));
  may_rest_ = may_rest_ || at.code == Code::kQuiet;
  if (at.code == Code::kDeliver) {
    for (const uint32_t stream : at.pick.ids) {
      takes_turns_[stream] = program_.streams[stream].ordered;
    }
  }
}

bool Surroundings::is_seen_store(const Instruction& at) const {
  return at.code == Code::kPost || at.code == Code::kPostRecv ||
         (writes_word(at.code) && is_shared_[at.word.array] && !is_on_lock(program_, at)) ||
         pool_rung_by(program_, at) != kNone;
}

bool Surroundings::store_can_pass(Pc load) const {
  const Touched word = cell_of(program_, self_, self_.code[load]);
  bool found = false;
  walk(self_, load, [&](Pc pc) {
    const Instruction& at = self_.code[pc];
    found = found || (store_follows_[pc] && is_seen_store(at) &&
                      clash(program_, word, cell_of(program_, self_, at)) != true);
    return !found && store_follows_[pc];
  });
  return found;
}

// A failed guard counts, since a run can leave out its failed tries.
bool Surroundings::orders_loads(const Instruction& at) const {
  using enum Code;
  constexpr std::array kCodes = {kEnd,   kRetry, kFail,  kCut,         kAbort,
                                 kQuiet, kClose, kReset, kBeginSettle, kBeginRevoke};
  return kInstructions[at.code].orders_loads || (is_on_lock(program_, at) && is_cpu_atomic(at.code)) ||
         std::ranges::count(kCodes, at.code) != 0;
}

bool Surroundings::cannot_wait(const Instruction& at) const {
  return (at.code == Code::kStore && may_rest_) ||
         (at.code == Code::kDeliver &&
          std::ranges::any_of(at.pick.ids, [&](uint32_t stream) { return takes_turns_[stream]; }));
}

bool Surroundings::may_wait_for_room(const Instruction& at) const {
  return at.code == Code::kPost &&
         std::ranges::any_of(at.pick.ids, [&](EndId end) { return !program_.queue_pair_of(end).overflows; });
}

}  // namespace ringcheck::language

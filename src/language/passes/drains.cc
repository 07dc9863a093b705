// Code drains a closed end by posting a marker there and waiting for its error, so a post alone shows no
// mistake. What does is that the code then tells success from an error, or goes back to its work without
// waiting at all. Neither shows anything in a process that has nothing left to do but give up.
#include "language/passes/drains.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "language/evaluate.h"
#include "language/passes/looks.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

bool asks_end(const Instruction& at) {
  return at.code == Code::kPoll || at.code == Code::kFailed || at.code == Code::kDrained ||
         at.code == Code::kHasCompletion;
}

bool is_read_from(const Program& program, const Thread& thread, Pc start, uint32_t variable) {
  bool is_read = false;
  walk(thread, start, [&](Pc pc) {
    const Instruction& at = thread.code[pc];
    for_each_variable_read(program, at, [&](int64_t read) { is_read |= read == variable; });
    return !is_read && at.variable != variable;
  });
  return is_read;
}

// What a thread does up to its next other step, if a poll or a test keeps giving one result.
struct Sequel {
  using Place = std::pair<Pc, std::map<uint32_t, int64_t>>;  // With the variables that are known there.
  static constexpr size_t kMostPlaces = 1'000;               // After these, no variable is known.

  Sequel(const Program& program, const Thread& thread, Pc ask, int64_t result) {
    std::set<Place> seen;
    for (std::vector<Place> work = {{ask, {}}}; !work.empty();) {
      Place place = std::move(work.back());
      work.pop_back();
      const Pc pc = place.first;
      auto& values = place.second;
      if (seen.size() > kMostPlaces) values.clear();
      if (!seen.insert(place).second) continue;
      const Instruction& at = thread.code[pc];
      const bool awaits_next = pc != ask && thread.code[ask].code == Code::kPoll &&
                               at.code == Code::kHasCompletion && at.pick.ids.size() == 1 &&
                               at.pick.ids == thread.code[ask].pick.ids;
      if (pc != ask && !awaits_next && (is_step(at.code) || at.code == Code::kEnd)) {
        std::erase_if(values,
                      [&](const auto& held) { return !is_read_from(program, thread, pc, held.first); });
        exits.insert(place);
        continue;
      }
      ran.insert(pc);
      const KnownVariables known = [&](uint32_t variable) {
        return values.contains(variable) ? std::optional(values.at(variable)) : std::nullopt;
      };
      const std::optional<int64_t> value = pc == ask           ? result
                                           : awaits_next       ? 1
                                           : at.value == kNone ? std::nullopt
                                                               : known_value(program, at.value, known);
      if (at.code == Code::kAssert && value == 0) continue;
      values.erase(at.variable);
      if (value && at.variable != kNone && thread.variables[at.variable].size == 1)
        values[at.variable] = *value;
      for_each_way(program, at, known, [&](Pc next) { work.emplace_back(next, values); });
    }
  }

  std::set<Pc> ran;
  std::set<Place> exits;
};

// Without an error the thread does not get past it, or else an error makes it do nothing more.
bool only_waits(const Program& program, const Thread& thread, Pc ask) {
  const Sequel healthy(program, thread, ask, 0);
  const Sequel failed(program, thread, ask, thread.code[ask].code == Code::kPoll ? kFlushedStatus : 1);
  return healthy.exits.empty() ||
         (healthy.exits == failed.exits && std::ranges::includes(healthy.ran, failed.ran));
}

// Visits what follows `start` as part of the teardown that `close` begins, which lasts until the thread can
// learn of anything else.
template <typename Visit>
void walk_teardown(const Program& program, const Thread& thread, const Instruction& close, Pc start,
                   const Visit& visit) {
  walk(thread, start, [&](Pc pc) {
    const Instruction& at = thread.code[pc];
    if ((reads_word(at.code) && !is_on_lock(program, at)) || at.code == Code::kRecv ||
        at.code == Code::kChoose || at.code == Code::kQuiet) {
      return false;
    }
    if (!shares_end(at, close)) return !asks_end(at) || only_waits(program, thread, pc);
    visit(pc);
    return at.code != Code::kReset;
  });
}

bool is_marker(const Program& program, const Thread& thread, const Instruction& close, Pc post) {
  bool is_awaited = false;
  bool is_judged = false;
  walk_teardown(program, thread, close, post, [&](Pc pc) {
    if (asks_end(thread.code[pc])) (only_waits(program, thread, pc) ? is_awaited : is_judged) = true;
  });
  return is_awaited && !is_judged;
}

// From the `close` on, a process that is meant to end no longer can, and it does no more work.
bool is_giving_up(const Thread& thread, const Instruction& close) {
  bool aborts = false;
  bool has_hope = thread.is_service || std::ranges::count(thread.code, Code::kEnd, &Instruction::code) == 0;
  walk(thread, close.next, [&](Pc pc) {
    const Code code = thread.code[pc].code;
    aborts |= code == Code::kAbort;
    has_hope |= code == Code::kEnd || code == Code::kProgress || is_on_stream(code);
    return !has_hope;
  });
  return aborts && !has_hope;
}

bool can_repeat(const Thread& thread, Pc post) {
  bool repeats = false;
  walk(thread, thread.code[post].next, [&](Pc pc) { return !(repeats |= pc == post); });
  return repeats;
}

}  // namespace

UsesOfClosedEnds find_uses_of_closed_ends(const Program& program, const Thread& thread) {
  UsesOfClosedEnds uses{std::vector<bool>(thread.code.size()), std::vector<bool>(thread.code.size())};
  std::set<Pc> markers;
  for (const Instruction& close : thread.code) {
    if (close.code != Code::kClose) continue;
    const bool gives_up = is_giving_up(thread, close);
    std::set<Pc> teardown;
    walk_teardown(program, thread, close, close.next, [&](Pc pc) { teardown.insert(pc); });
    walk(thread, close.next, [&](Pc pc) {
      const Instruction& at = thread.code[pc];
      if (!shares_end(at, close)) return true;
      if (at.code == Code::kPost) {
        if ((teardown.contains(pc) && is_marker(program, thread, close, pc)) ||
            (gives_up && !can_repeat(thread, pc))) {
          markers.insert(pc);
        }
        uses.reuses[pc] = !markers.contains(pc);
      } else if (asks_end(at)) {
        if (teardown.contains(pc) || at.code == Code::kDrained || only_waits(program, thread, pc)) {
          uses.drains[pc] = true;
        }
      }
      return at.code != Code::kReset || at.pick.ids.size() > 1 || close.pick.ids.size() > 1;
    });
  }
  return uses;
}

}  // namespace ringcheck::language

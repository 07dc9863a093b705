#include "language/passes/chores.h"

#include <algorithm>
#include <map>
#include <set>

#include "language/evaluate.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

struct Fork {
  Pc if_ok = kNone;
  Pc otherwise = kNone;
};

// The first branch after a `poll` or a `failed`, if it asks about the status and nothing else.
std::optional<Fork> test_of_status(const Program& program, const Thread& thread, const Instruction& poll) {
  std::map<uint32_t, std::optional<int64_t>> if_ok = {{poll.variable, 0}};
  const auto value_if_ok = [&](ExprId id) {
    bool is_status = true;
    for_each_part(program, id, [&](const Expr& part) {
      is_status = is_status && (part.op != Op::kVar || if_ok[part.value]);
    });
    return is_status ? known_value(program, id, [&](uint32_t variable) { return if_ok[variable]; })
                     : std::nullopt;
  };
  const Instruction* at = &thread.code[poll.next];
  for (; at->code != Code::kBranch; at = &thread.code[at->next]) {
    if (at->next == kNone || at->code == Code::kRound || at->code == Code::kRetry || is_on_end(at->code))
      return std::nullopt;
    if_ok[at->variable] =
        at->code == Code::kAssign && at->index == kNone ? value_if_ok(at->value) : std::nullopt;
  }
  const std::optional<int64_t> holds = value_if_ok(at->value);
  if (!holds) return std::nullopt;
  return *holds != 0 ? Fork{at->next, at->other} : Fork{at->other, at->next};
}

bool is_always_owed(const Attempts& attempts, const Instruction& at) {
  return at.attempt != kNone && attempts.at(at.attempt).empty();
}

// Whether no `progress` comes round without the look, and only an error of it can move it to another end.
bool is_in_every_round(const Program& program, const Thread& thread, Pc look) {
  const Instruction& at = thread.code[look];
  if (at.in_guard || !picks_its_end(at)) return false;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    // The goal that an `abort` names can put it off while this thread idles.
    if (thread.code[pc].code == Code::kAbort && !thread.code[pc].text.empty()) return false;
    if (thread.code[pc].code == Code::kProgress &&
        comes_round(thread, pc, [&](const Instruction& other) { return &other == &at; }))
      return false;
  }
  bool moves = false;
  const auto goes_on = [&](Pc pc) {
    for_each_part(program, at.pick.index, [&](const Expr& part) {
      const Instruction& other = thread.code[pc];
      for (const uint32_t set : {other.variable, other.id_variable, other.which_variable})
        moves = moves || (part.op == Op::kVar && part.value == set);
    });
    return !moves;
  };
  walk_past_errors(program, thread, look, goes_on, [&](Pc each, Pc) { return each == look; });
  return !moves;
}

// Whether all requests on its ends are such attempts of its thread as are always owed, and no other `poll`
// can take their completions.
bool answers_only_attempts(const Program& program, const Thread& thread, const Attempts& attempts,
                           const Instruction& poll) {
  for (const Thread& user : program.threads) {
    for (const Instruction& at : user.code) {
      const bool is_foreign = at.code == Code::kPost ? &user != &thread || !is_always_owed(attempts, at)
                                                     : at.code == Code::kPoll && &at != &poll;
      if (is_foreign && std::ranges::find_first_of(at.pick.ids, poll.pick.ids) != at.pick.ids.end())
        return false;
    }
  }
  return true;
}

}  // namespace

void walk_past_errors(const Program& program, const Thread& thread, Pc start,
                      const std::function<bool(Pc)>& goes_on,
                      const std::function<bool(Pc look, Pc failure)>& is_left_out) {
  std::vector<bool> seen(thread.code.size());
  for (std::vector<Pc> starts = {start}; !starts.empty();) {
    const Pc from = starts.back();
    starts.pop_back();
    walk(thread, from, [&](Pc pc) {
      if (seen[pc]) return false;
      seen[pc] = true;
      if (!goes_on(pc)) return false;
      const Instruction& at = thread.code[pc];
      if (at.code != Code::kPoll && at.code != Code::kFailed) return true;
      const std::optional<Fork> fork = test_of_status(program, thread, at);
      if (!fork || !is_left_out(pc, fork->otherwise)) return true;
      for (Pc between = at.next; thread.code[between].code != Code::kBranch;
           between = thread.code[between].next) {
        if (!goes_on(between)) return false;
      }
      starts.push_back(fork->if_ok);
      return false;
    });
  }
}

bool cannot_be_shunned(const Program& program, const Thread& thread, const Attempts& attempts, Pc look) {
  const Instruction& at = thread.code[look];
  return is_always_owed(attempts, at) || is_in_every_round(program, thread, look) ||
         (at.code == Code::kPoll && answers_only_attempts(program, thread, attempts, at));
}

void add_chores(Program& program, uint32_t thread, const Attempts& attempts) {
  std::set<std::pair<EndId, uint32_t>> found;
  for (const Instruction& at : program.threads[thread].code) {
    for (const EndId end : at.pick.ids) {
      if (at.attempt != kNone) found.emplace(end, at.attempt);
      if (at.code == Code::kPoll) found.emplace(end, kNone);
    }
  }
  for (const auto& [end, attempt] : found) {
    program.chores.push_back({thread, end, attempt, program.points.count, program.points.count + 1,
                              attempt == kNone ? std::vector<uint32_t>() : attempts.at(attempt)});
    program.points.count += 2;
  }
}

}  // namespace ringcheck::language

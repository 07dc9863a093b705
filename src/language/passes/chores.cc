// An attempt is known by the text alone: unless a request fails, every way on from it comes to a `progress`.
// No value is guessed, so a step that only may lead to one is none.
#include "language/passes/chores.h"

#include <algorithm>
#include <map>
#include <set>

#include "language/evaluate.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

bool is_on_all(const Instruction& at, const std::vector<EndId>& ends) {
  return std::ranges::all_of(ends, [&](EndId end) { return std::ranges::count(at.pick.ids, end) != 0; });
}

// A poll of a shared queue takes whatever has come, so it asks for traffic on none of its ends.
bool picks_its_end(const Instruction& at) { return !polls_shared_queue(at) || at.pick.ids.size() == 1; }

bool leads_to(const Thread& thread, Pc from, const auto& is_target, const auto& stops) {
  bool arrives = false;
  walk(thread, from, [&](Pc pc) {
    arrives = arrives || is_target(pc);
    return !arrives && !stops(thread.code[pc]);
  });
  return arrives;
}

// Each `progress` of the thread that comes round again, but only by way of traffic on those ends.
std::set<Pc> work_that_needs(const Thread& thread, const std::vector<EndId>& ends) {
  const auto uses_them = [&](const Instruction& at) {
    return (at.code == Code::kPost || at.code == Code::kPoll || at.code == Code::kRecv) &&
           picks_its_end(at) && is_on_all(at, ends);
  };
  std::set<Pc> work;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const auto comes_round = [&](const auto& stops) {
      return leads_to(thread, thread.code[pc].next, [&](Pc other) { return other == pc; }, stops);
    };
    if (thread.code[pc].code == Code::kProgress && comes_round([](const Instruction&) { return false; }) &&
        !comes_round(uses_them))
      work.insert(pc);
  }
  return work;
}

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

// Whether, with no error, the thread comes to work that needs the step's ends before it chooses again or does
// other work.
bool is_bound_for_work(const Program& program, const Thread& thread, Pc step, const std::set<Pc>& work) {
  bool arrives = false;
  bool strays = false;
  const auto goes_on = [&](Pc pc) {
    if (work.contains(pc)) {
      arrives = true;
      return false;
    }
    strays = strays || thread.code[pc].code == Code::kChoose || thread.code[pc].code == Code::kProgress;
    return !strays;
  };
  walk_past_errors(program, thread, step, goes_on, [](Pc, Pc) { return true; });
  return arrives && !strays;
}

// Whether all requests on its ends are attempts of its thread, and no other `poll` can take their
// completions.
bool answers_only_attempts(const Program& program, const Thread& thread, const Instruction& poll) {
  for (const Thread& user : program.threads) {
    for (const Instruction& at : user.code) {
      const bool is_foreign = at.code == Code::kPost ? &user != &thread || at.attempt == kNone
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

void find_attempts(const Program& program, Thread& thread) {
  std::map<std::vector<EndId>, std::set<Pc>> work;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    Instruction& at = thread.code[pc];
    if (at.in_guard || !picks_its_end(at) ||
        (at.code != Code::kPost && at.code != Code::kPoll && at.code != Code::kFailed))
      continue;
    const auto [entry, is_new] = work.try_emplace(at.pick.ids);
    if (is_new) entry->second = work_that_needs(thread, at.pick.ids);
    if (is_bound_for_work(program, thread, pc, entry->second)) at.attempt = pc;
  }
}

bool cannot_be_shunned(const Program& program, const Thread& thread, const Instruction& look) {
  return look.attempt != kNone || (look.code == Code::kPoll && answers_only_attempts(program, thread, look));
}

void add_chores(Program& program, uint32_t thread) {
  std::set<std::pair<EndId, uint32_t>> found;
  for (const Instruction& at : program.threads[thread].code) {
    for (const EndId end : at.pick.ids) {
      if (at.attempt != kNone) found.emplace(end, at.attempt);
      if (at.code == Code::kPoll) found.emplace(end, kNone);
    }
  }
  for (const auto& [end, attempt] : found) {
    program.chores.push_back({thread, end, attempt, program.points.count, program.points.count + 1});
    program.points.count += 2;
  }
}

}  // namespace ringcheck::language

// Every way on from a request is followed, with only the values that its success settles. A way ends wherever
// the thread might get no further, so each doubt makes for fewer attempts.
#include "language/passes/attempts.h"

#include <algorithm>
#include <optional>
#include <set>

#include "language/evaluate.h"
#include "language/passes/passes.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

constexpr size_t kMostStepsFollowed = 4096;

bool is_on_all(const Instruction& at, const std::vector<EndId>& ends) {
  return std::ranges::all_of(ends, [&](EndId end) { return std::ranges::count(at.pick.ids, end) != 0; });
}

// Each `progress` of the thread that comes round again, but only by way of traffic on those ends.
std::set<Pc> work_that_needs(const Thread& thread, const std::vector<EndId>& ends) {
  const auto uses_them = [&](const Instruction& at) {
    return (at.code == Code::kPost || at.code == Code::kPoll || at.code == Code::kRecv) &&
           picks_its_end(at) && is_on_all(at, ends);
  };
  std::set<Pc> work;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    if (thread.code[pc].code == Code::kProgress && thread.code[pc].number != kNone &&
        comes_round(thread, pc, [](const Instruction&) { return false; }) &&
        !comes_round(thread, pc, uses_them))
      work.insert(pc);
  }
  return work;
}

// A way on from a request, on which nothing fails on its end or in its completion queue.
struct WayOn {
  uint32_t rounds = 0;  // Ways are followed in the order of these two, so that branches meet again.
  Pc pc = 0;
  uint32_t posts = 0;        // Not yet polled.
  uint32_t completions = 0;  // Sure to come.
  std::map<uint32_t, int64_t> values;
  std::set<uint32_t> served;
  auto operator<=>(const WayOn&) const = default;

  std::optional<int64_t> value_of(const Program& program, ExprId id) const {
    return known_value(program, id, [&](uint32_t variable) {
      return values.contains(variable) ? std::optional(values.at(variable)) : std::nullopt;
    });
  }

  // Runs an instruction. Gives false unless the thread is sure to get past it.
  bool passes(const Program& program, const Instruction& at, bool is_on_its_end) {
    using enum Code;
    std::optional<int64_t> result;
    if (is_on_its_end && at.code == kPost) {
      if (++posts > program.queue_pair_of(at.pick.ids[0]).depth) return false;
      if (value_of(program, at.post.signaled) == 1) ++completions;
    } else if (is_on_its_end && at.code == kPoll) {
      if (completions == 0) return false;
      --completions;
      --posts;
      result = 0;
    } else if (is_on_its_end && at.code == kFailed) {
      result = 0;
    } else if (at.code == kRound) {
      ++rounds;
    } else if (at.code == kAssign && at.index == kNone) {
      result = value_of(program, at.value);
    } else if (at.next == kNone || at.code == kChoose || may_be_kept(program, at) ||
               always_fails(program, at)) {
      return false;
    }
    for (const uint32_t set : {at.variable, at.id_variable, at.which_variable}) values.erase(set);
    if (result) values[at.variable] = *result;
    return true;
  }
};

// The goals of `work` that the thread serves on every way, if the request succeeds.
std::set<uint32_t> goals_assured(const Program& program, const Thread& thread, Pc request,
                                 const std::set<Pc>& work) {
  const std::vector<EndId>& ends = thread.code[request].pick.ids;
  std::set<uint32_t> assured;
  for (const Pc pc : work) assured.insert(thread.code[pc].number);
  WayOn first;
  first.pc = request;
  first.posts = first.completions = thread.code[request].code == Code::kPoll ? 1 : 0;
  std::set<WayOn> ways = {first};
  for (size_t steps = 0; !ways.empty(); ++steps) {
    WayOn way = std::move(ways.extract(ways.begin()).value());
    const Instruction& at = thread.code[way.pc];
    if (work.contains(way.pc)) way.served.insert(at.number);
    if (std::ranges::includes(way.served, assured)) continue;
    // A second computed index may name another end.
    const bool is_on_its_end =
        steps == 0 ||
        (ends.size() == 1 && (polls_shared_queue(at) ? is_on_all(at, ends) : at.pick.ids == ends));
    if (steps >= kMostStepsFollowed || !way.passes(program, at, is_on_its_end)) {
      std::erase_if(assured, [&](uint32_t goal) { return !way.served.contains(goal); });
      continue;
    }
    const std::optional<int64_t> holds =
        at.code == Code::kBranch ? way.value_of(program, at.value) : std::nullopt;
    for_each_target(at, [&](Pc next) {
      way.pc = next;
      if (!holds || next == (*holds != 0 ? at.next : at.other)) ways.insert(way);
    });
  }
  return assured;
}

}  // namespace

bool comes_round(const Thread& thread, Pc start, const std::function<bool(const Instruction&)>& stops) {
  bool arrives = false;
  walk(thread, thread.code[start].next, [&](Pc pc) {
    arrives = arrives || pc == start;
    return !arrives && !stops(thread.code[pc]);
  });
  return arrives;
}

Attempts find_attempts(const Program& program, Thread& thread, const std::vector<uint32_t>& goals) {
  Attempts attempts;
  std::map<std::vector<EndId>, std::set<Pc>> work;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    Instruction& at = thread.code[pc];
    if (at.in_guard || !picks_its_end(at) ||
        (at.code != Code::kPost && at.code != Code::kPoll && at.code != Code::kFailed))
      continue;
    const auto [entry, is_new] = work.try_emplace(at.pick.ids);
    if (is_new) entry->second = work_that_needs(thread, at.pick.ids);
    const std::set<uint32_t> assured = goals_assured(program, thread, pc, entry->second);
    if (assured.empty()) continue;
    at.attempt = pc;
    std::vector<uint32_t>& no_help_to = attempts[pc];
    // What other threads are owed rests on this one's work. With a computed index, that work needs no one
    // end.
    const bool helps_others = at.pick.ids.size() == 1;
    if (!helps_others) no_help_to.push_back(kAnyGoal);
    for (uint32_t goal = 0; goal < program.goals.size(); ++goal) {
      if (is_among(goal, goals) ? !assured.contains(goal) : !helps_others) no_help_to.push_back(goal);
    }
  }
  return attempts;
}

}  // namespace ringcheck::language

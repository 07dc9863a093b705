#include "language/passes/looks.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "language/evaluate.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

KnownVariables once_true(const Instruction& test) {
  return [result = test.variable](uint32_t variable) {
    return variable == result ? std::optional<int64_t>(1) : std::nullopt;
  };
}

// As in `when (!failed(q))`.
bool fails_its_guard(const Program& program, const Thread& thread, const Instruction& test) {
  const Instruction& branch = thread.code[test.next];
  bool fails = test.in_guard && branch.code == Code::kBranch;
  for_each_way(program, branch, once_true(test),
               [&](Pc next) { fails &= thread.code[next].code == Code::kRetry; });
  return fails;
}

// Some post there asks for a completion, so one need not be an error.
std::set<EndId> find_signaling_ends(const Program& program) {
  std::set<EndId> ends;
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      if (at.code == Code::kPost &&
          known_value(program, at.post.signaled, [](uint32_t) { return std::nullopt; }) != 0) {
        ends.insert(at.pick.ids.begin(), at.pick.ids.end());
      }
    }
  }
  return ends;
}

// The code that a thread can run while no look shows an error.
class ErrorFreeRuns {
 public:
  ErrorFreeRuns(const Program& program, const Thread& thread, const std::vector<bool>& shows_error) {
    const KnownVariables known = [&](uint32_t variable) {
      return values_.contains(variable) ? values_.at(variable) : std::nullopt;
    };
    while (std::exchange(has_changed_, false)) {
      Interruptible::end_if_stopped();
      reached.assign(thread.code.size(), false);
      for (std::vector<Pc> work = {0}; !work.empty();) {
        const Pc pc = work.back();
        work.pop_back();
        if (reached[pc]) continue;
        reached[pc] = true;
        const Instruction& at = thread.code[pc];
        give(at.variable, shows_error[pc]            ? 0
                          : at.code == Code::kAssign ? known_value(program, at.value, known)
                                                     : std::nullopt);
        give(at.id_variable, std::nullopt);
        give(at.which_variable, std::nullopt);
        for_each_way(program, at, known, [&](Pc next) { work.push_back(next); });
      }
    }
  }

  std::vector<bool> reached;

 private:
  void give(uint32_t variable, std::optional<int64_t> value) {
    if (variable == kNone) return;
    if (std::optional<int64_t>& held = values_.try_emplace(variable, value).first->second;
        held && held != value) {
      held.reset();
      has_changed_ = true;
    }
  }

  std::map<uint32_t, std::optional<int64_t>>
      values_;  // The only one that the variable gets, if there is one.
  bool has_changed_ = true;
};

// Marks what the thread does once the look has shown an error, until it waits, looks or tries that end again.
void mark_sequel(const Program& program, const Thread& thread, const std::vector<bool>& shows_error, Pc look,
                 std::vector<bool>& marked) {
  const KnownVariables known = once_true(thread.code[look]);
  std::set<Pc> seen;
  for (std::vector<Pc> work = {thread.code[look].next}; !work.empty();) {
    const Pc pc = work.back();
    work.pop_back();
    const Instruction& at = thread.code[pc];
    const bool tries_again = at.code == Code::kPost && at.pick.ids == thread.code[look].pick.ids;
    if (at.code == Code::kAwait || at.code == Code::kChoose || shows_error[pc] || tries_again ||
        !seen.insert(pc).second)
      continue;
    marked[pc] = true;
    for_each_way(program, at, known, [&](Pc next) { work.push_back(next); });
  }
}

}  // namespace

std::vector<bool> find_looks(const Program& program, const Thread& thread) {
  std::set<int64_t> used;
  for (const Instruction& at : thread.code) {
    for_each_variable_read(program, at, [&](int64_t variable) { used.insert(variable); });
  }
  const std::set<EndId> signaling = find_signaling_ends(program);
  const auto is_look = [&](const Instruction& at) {
    const bool only_errors_complete =
        std::ranges::none_of(at.pick.ids, [&](EndId end) { return signaling.contains(end); });
    if (at.code == Code::kPoll) return used.contains(at.variable) || only_errors_complete;
    // Only a `poll` tells which end of a shared queue has failed.
    const bool tests_end =
        at.code == Code::kFailed || at.code == Code::kDrained ||
        (at.code == Code::kHasCompletion && only_errors_complete && at.pick.completion_queue == kNone);
    return tests_end && used.contains(at.variable) && !fails_its_guard(program, thread, at);
  };
  std::vector<bool> looks(thread.code.size());
  for (Pc pc = 0; pc < looks.size(); ++pc) looks[pc] = is_look(thread.code[pc]);
  return looks;
}

std::vector<bool> find_reactions(const Program& program, const Thread& thread,
                                 const std::vector<bool>& looks) {
  std::vector<bool> shows_error = looks;
  std::set<EndId> closed;
  for (const Instruction& at : thread.code) {
    if (at.code == Code::kClose) closed.insert(at.pick.ids.begin(), at.pick.ids.end());
  }
  for (Pc pc = 0; pc < looks.size(); ++pc) {
    const Instruction& at = thread.code[pc];
    if (at.code == Code::kDrained && closed.contains(at.pick.ids[0])) shows_error[pc] = false;
  }
  std::vector<bool> reacts = ErrorFreeRuns(program, thread, shows_error).reached;
  reacts.flip();
  std::set<int64_t> set_by_errors;
  for (size_t count = SIZE_MAX; std::exchange(count, set_by_errors.size()) != set_by_errors.size();) {
    Interruptible::end_if_stopped();
    for (Pc pc = 0; pc < looks.size(); ++pc) {
      const Instruction& at = thread.code[pc];
      for_each_variable_read(program, at, [&](int64_t variable) {
        if (set_by_errors.contains(variable)) reacts[pc] = true;
      });
      if (reacts[pc] || shows_error[pc]) set_by_errors.insert(at.variable);
    }
  }
  for (Pc pc = 0; pc < looks.size(); ++pc) {
    if (shows_error[pc]) mark_sequel(program, thread, shows_error, pc, reacts);
  }
  return reacts;
}

void mark_joint_looks(const Program& program, Thread& thread, Pc test) {
  const KnownVariables known = once_true(thread.code[test]);
  std::set<Pc> seen;
  for (std::vector<Pc> work = {thread.code[test].next}; !work.empty();) {
    const Pc pc = work.back();
    work.pop_back();
    Instruction& at = thread.code[pc];
    if (at.code == Code::kReach || at.code == Code::kRetry || at.code == Code::kRound ||
        !seen.insert(pc).second)
      continue;
    at.is_joint_look = at.sees_errors;
    for_each_way(program, at, known, [&](Pc next) { work.push_back(next); });
  }
}

}  // namespace ringcheck::language

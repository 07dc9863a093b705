// The passes that say what keeps a state from being `stuck`. docs/language.md, "Hangs", has the rules.
#include <algorithm>
#include <ranges>

#include "language/evaluate.h"
#include "language/passes/passes.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

bool thread_has(const Thread& thread, Code code) {
  return std::ranges::count(thread.code, code, &Instruction::code) != 0;
}

// By pc: control can come there from an instruction that `is_source`.
template <typename IsSource>
std::vector<bool> reached_from(const Thread& thread, const IsSource& is_source) {
  std::vector<bool> reached(thread.code.size());
  for (Pc source = 0; source < thread.code.size(); ++source) {
    if (!reached[source] && is_source(source)) {
      walk(thread, source, [&](Pc pc) {
        const bool is_new = !reached[pc];
        reached[pc] = true;
        return is_new;
      });
    }
  }
  return reached;
}

// Whether it sets a flag that keeps the thread from ever coming back, as in `when (!told) { told = true; }`.
bool runs_once(const Program& program, const Thread& thread, const Instruction& set) {
  if (set.code != Code::kAssign || thread.variables[set.variable].size != 1) {
    return false;
  }
  const std::optional<int64_t> flag = known_value(program, set.value, [](uint32_t) { return std::nullopt; });
  const auto known = [&](uint32_t variable) { return variable == set.variable ? flag : std::nullopt; };
  std::set<Pc> seen;
  for (std::vector<Pc> work = {set.next}; flag && !work.empty();) {
    const Pc pc = work.back();
    work.pop_back();
    const Instruction& at = thread.code[pc];
    if (at.variable == set.variable || at.id_variable == set.variable || at.which_variable == set.variable) {
      return false;
    }
    if (!seen.insert(pc).second) {
      continue;
    }
    if (const auto holds = at.code == Code::kBranch ? known_value(program, at.value, known) : std::nullopt) {
      work.push_back(*holds != 0 ? at.next : at.other);
    } else {
      for_each_target(at, [&](Pc next) { work.push_back(next); });
    }
  }
  return flag.has_value();
}

// Whether the guard that starts there takes a step.
bool guard_takes_step(const Thread& thread, Pc start) {
  bool found = false;
  walk(thread, start, [&](Pc pc) {
    const Instruction& at = thread.code[pc];
    found = found || (at.in_guard && is_step(at.code));
    return at.in_guard && at.code != Code::kRetry;
  });
  return found;
}

// By pc: a `choose` or an `any` that the thread may come back to for ever. A round in which it waits for
// others and then takes one of the steps in `work` does not count.
std::vector<bool> find_idle_choices(const Program& program, const Thread& thread,
                                    const std::set<Code>& work) {
  std::vector<bool> is_once(thread.code.size());
  for (Pc pc = 0; pc < is_once.size(); ++pc) {
    is_once[pc] = runs_once(program, thread, thread.code[pc]);
  }
  std::vector<bool> idles(thread.code.size());
  for (Pc choice = 0; choice < idles.size(); ++choice) {
    const Code code = thread.code[choice].code;
    const auto try_pick = [&](Pc start) {
      const bool is_free = code == Code::kAny || !guard_takes_step(thread, start);
      walk(thread, start, [&](Pc pc) {
        const Code passed = thread.code[pc].code;
        idles[choice] = idles[choice] || pc == choice;
        return !idles[choice] && !is_once[pc] && passed != Code::kRetry &&
               (is_free || !work.contains(passed));
      });
    };
    if (code == Code::kChoose || code == Code::kAny) {
      for_each_target(thread.code[choice], try_pick);
    }
  }
  return idles;
}

// A thread with work of its own ahead gives that up when it aborts.
bool is_bystander(const Thread& thread, Pc from) {
  bool has_work = !thread.is_service;
  walk(thread, from, [&](Pc pc) {
    has_work = has_work || thread.code[pc].code == Code::kDeliver || thread.code[pc].code == Code::kProgress;
    return !has_work;
  });
  return !has_work;
}

void mark_avoidable(Thread& thread, Code code, const std::vector<bool>& where) {
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    thread.code[pc].is_avoidable |= thread.code[pc].code == code && where[pc];
  }
}

bool some_bystander_idles(const Program& program, const std::set<Code>& work) {
  return std::ranges::any_of(program.threads, [&](const Thread& thread) {
    const std::vector<bool> idles =
        thread.is_service ? find_idle_choices(program, thread, work) : std::vector<bool>();
    return std::ranges::any_of(std::views::iota(Pc{0}, static_cast<Pc>(idles.size())),
                               [&](Pc pc) { return idles[pc] && is_bystander(thread, pc); });
  });
}

void find_avoidable_aborts(Program& program) {
  using enum Code;
  const auto aborts = [](const Thread& thread) { return thread.is_service && thread_has(thread, kAbort); };
  if (!can_excuse_aborts(program) || std::ranges::none_of(program.threads, aborts)) {
    return;
  }
  // Through a word or a notice, a thread can wait for the choice of another. A ring's producer would count as
  // idle for its receiver if posts and polls were no work, at the cost of the ring's reductions.
  const bool words_may_stay = some_bystander_idles(program, {kRecv});
  const bool notices_may_stay = some_bystander_idles(program, {kRecv, kPost, kPoll});
  for (Thread& thread : program.threads) {
    if (aborts(thread)) {
      const std::vector<bool> idles = find_idle_choices(program, thread, {kRecv});
      const auto puts_off = [&](Pc pc) {
        const Code code = thread.code[pc].code;
        return (idles[pc] || (words_may_stay && reads_word(code)) ||
                (notices_may_stay && (code == kRecv || code == kHasNotice))) &&
               is_bystander(thread, pc);
      };
      mark_avoidable(thread, kAbort, reached_from(thread, puts_off));
    }
  }
}

}  // namespace

void exempt_endless_processes(Program& program) {
  for (Thread& thread : program.threads) {
    thread.is_service |=
        program.has_progress && thread_has(thread, Code::kRound) && !thread_has(thread, Code::kEnd);
  }
}

void find_avoidable_ends(Program& program) {
  // A thread that neither loops nor waits on its way to an assumption comes to it in every fair run.
  for (Thread& thread : program.threads) {
    const auto may_stay = [&](Pc pc) {
      const Code code = thread.code[pc].code;
      return code == Code::kRound || code == Code::kRetry ||
             (is_step(code) && kInstructions[code].waits_for != 0);
    };
    if (thread_has(thread, Code::kCut)) {
      mark_avoidable(thread, Code::kCut, reached_from(thread, may_stay));
    }
  }
  find_avoidable_aborts(program);
}

}  // namespace ringcheck::language

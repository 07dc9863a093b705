// Which ends of a run a fair run might put off for ever. merge/hang_graph.cc has the
// rule.
#include <vector>

#include "language/evaluate.h"
#include "language/passes/passes.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

// Whether a thread can loop or wait there. One that does neither on its way to an end comes to it in every
// fair run.
bool may_stay(const Instruction& at) {
  return at.code == Code::kRound || at.code == Code::kRetry ||
         (is_step(at.code) && kInstructions[at.code].waits_for != 0);
}

void find_avoidable_assumptions(Thread& thread) {
  std::vector<bool> reached(thread.code.size());
  for (Pc source = 0; source < thread.code.size(); ++source) {
    if (reached[source] || !may_stay(thread.code[source])) continue;
    walk(thread, source, [&](Pc pc) {
      thread.code[pc].is_avoidable |= thread.code[pc].code == Code::kCut;
      const bool is_new = !reached[pc];
      reached[pc] = true;
      return is_new;
    });
  }
}

bool always_fails(const Program& program, const Instruction& at) {
  return at.code == Code::kAssert &&
         known_value(program, at.value, [](uint32_t) { return std::nullopt; }) == 0;
}

// What a thread can do before its `abort` is for the runs to show. But no run comes to one behind an
// assertion that always fails, so that one need cost no reduction.
void find_avoidable_aborts(Program& program, uint32_t id) {
  Thread& thread = program.threads[id];
  const bool never_idles = program.old.processes_never_idle && !thread.is_service;
  const std::vector<uint32_t> goals = goals_served(program, id, {.code = Code::kEnd});
  if (never_idles && goals.empty()) return;
  walk(thread, 0, [&](Pc pc) {
    Instruction& at = thread.code[pc];
    if (at.code == Code::kAbort && !at.is_fair) {
      at.is_avoidable = true;
      if (!at.text.empty()) {
        at.own_goals = {at.number};
      } else if (never_idles) {
        at.own_goals = goals;
      }
    }
    return program.old.code_counts_as_written || !always_fails(program, at);
  });
}

}  // namespace

void find_avoidable_ends(Program& program) {
  const bool are_sure = program.old.code_counts_as_written && program.variant.aborts_are_sure;
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    find_avoidable_assumptions(program.threads[id]);
    if (!are_sure && !program.threads[id].may_abort.empty()) find_avoidable_aborts(program, id);
  }
}

}  // namespace ringcheck::language

#include "reference/checker/refusals.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "reference/checker/forgiving.h"
#include "reference/fabric/blame.h"
#include "reference/stuck/state_set.h"

namespace ringcheck {
namespace {

constexpr size_t kMostForgivenBytes = size_t{32} << 20;

// False only if it has seen every run from `start`, and none ends at an excused `abort`.
bool may_give_up(const Forgiving& forgiving, const State& start) {
  StateSet seen;
  std::vector<uint32_t> open;
  std::string bytes;
  size_t total = 0;
  const auto add = [&](const State& state) {
    encode(state, bytes);
    if (const auto [index, is_new] = seen.insert(bytes); is_new) {
      open.push_back(index);
      total += bytes.size();
    }
  };
  add(start);
  bool gives_up = false;
  for (State state; !open.empty() && !gives_up && total < kMostForgivenBytes;) {
    decode(seen[open.back()], state);
    open.pop_back();
    std::vector<Step> steps;
    forgiving.fabric().list_all(state, steps);
    for (State next; const Step step : steps) {
      const Outcome outcome = forgiving.apply(state, step, next);
      if (outcome.ok()) add(next);
      gives_up |= outcome.kind == Outcome::kAborted && forgiving.is_abort(state, step);
      if (forgiving.is_late_refusal(state, step)) add(forgiving.forgive(state, step));
    }
  }
  return gives_up || !open.empty();
}

// With no more faults than the run from it to `last` has.
State with_faults_until(State state, const State& last) {
  for (const auto budget : {&State::loss, &State::link_failures, &State::nic_failures, &State::crashes})
    state.*budget -= last.*budget;
  return state;
}

State with_mistake_on(uint32_t pair, State state) {
  for (const EndId end : {2 * pair, 2 * pair + 1}) state.ends[end].erred = true;
  return state;
}

}  // namespace

std::string why_abort_is_in_doubt(const Program& program, const Trace& trace) {
  if (trace.violation.kind != ViolationKind::kAbort ||
      std::ranges::none_of(program.queue_pairs, &QueuePair::is_srd))
    return "";
  const Forgiving forgiving(program);
  const Fabric& fabric = forgiving.fabric();
  State state;  // It blames no late refusal.
  fabric.start(state);
  std::map<uint32_t, State> forgiven;  // By queue pair, after the first late refusal since its last strike.
  uint32_t thread = kNone;
  trace.each_step([&](Step step) {
    if (forgiving.is_abort(state, step)) {
      thread = step.actor;
    } else if (forgiving.is_late_refusal(state, step)) {
      forgiven.try_emplace(step.actor / 2, forgiving.forgive(state, step));
      state = forgiving.overlook(state, step);
    } else {
      std::erase_if(forgiven, [&](const auto& refusal) {
        State blaming = with_mistake_on(refusal.first, state);
        fabric.apply(blaming, step);
        return !blaming.ends[2 * refusal.first].erred;
      });
      fabric.apply(state, step);
    }
    return thread == kNone;
  });
  if (thread == kNone || rules::lack_of_excuse(fabric, state, thread)) return "";
  std::string doubt;
  for (const auto& [pair, start] : forgiven) {
    if (!rules::lack_of_excuse(fabric, with_mistake_on(pair, state), thread)) continue;
    if (!may_give_up(forgiving, with_faults_until(start, state))) return "";
    doubt = fmt::format(
        "the search cannot tell whether the `abort` on line {} answers a fault on {} or a refusal behind it; "
        "if refusals "
        "are routine, end the run with `assume(status != RETRY_EXC);` where it polls the time-out, and if "
        "not, add `assert(status != RNR_EXC);`",
        trace.violation.where.line, program.queue_pairs[pair].name);
  }
  return doubt;
}

}  // namespace ringcheck

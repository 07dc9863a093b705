// The duties, and what does each:
// - A thread's step: any step of it, but a try of `quiet()` that fails.
// - An arm of the `choose` that a thread is in: a try of that arm that fails, or of any arm that passes.
// - An end's requests: any step of one. They have only so many steps and leave in order, so while one goes
//   on, all do.
// - What an end still sends after an error or a time-out; its strays; its atomics that no request awaits: any
//   step of that kind of work.
// - An end's stale packets: a step that takes the oldest away.
// - A queue in which work can pass other work (stores, unplaced words, device words, `srd` pieces and
//   datagrams): the step of the oldest work that has one.
//
// The debts, and what pays each:
// - An atomic could run: a step of its end's requests, or a reset.
// - A load gave an old value: a change of that word.
// - A load was kept waiting: a late load of that thread.
// - A packet was discarded: a reset of its queue pair.
// - While a clock is held up, a thread chose among arms of which one tests the holding timer, or stood at a
//   free lock: a try of that arm, or its taking the lock.
#include "reference/starved/fairness.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "language/flow_graph.h"
#include "reference/fabric/names.h"
#include "reference/fabric/rules.h"
#include "reference/starved/held_time.h"

namespace ringcheck {
namespace {

constexpr std::array kQueuesWithAtomics = {StepKind::kTransmit, StepKind::kVanish, StepKind::kLoseStale,
                                           StepKind::kDropAtomics};

bool has_duty(const Duties& duties, Duty duty) { return std::ranges::binary_search(duties, duty); }

// All steps of an end's requests are one queue's: each request has only so many, and they leave the send
// queue in order, so while any goes on, all do. That leaves the fabric free to pick among the ways in which
// one can. But new requests can go on for ever beside work that has left the send queue, so each kind of that
// has a queue of its own.
StepKind outbound_queue_of(const EndState& end, Step step) {
  using enum StepKind;
  const StepKind kind = step.kind;
  if (kind == kAcceptStale || kind == kLoseStale || (kind == kDeny && step.which != 0)) return kLoseStale;
  if (kind == kExpire || kind == kAcceptCopy || kind == kOldAcknowledgement) return kExpire;
  if (kind == kDropAtomics || (kind == kExecute && end.unexecuted[step.which].stale)) return kDropAtomics;
  const bool is_late_piece = kSteps[kind].subject == StepRow::kPiece && step.which < end.late_pieces;
  return kind == kVanish || kind == kDenyOrphan || is_late_piece || (end.error && kind != kCompleteInError)
             ? kVanish
             : kTransmit;
}

Duty queue_served_by(const Program& program, const State& state, Step step) {
  using enum StepKind;
  const bool is_inbound = step.kind == kRaise || step.kind == kInvalidate;
  const StepKind name = kSteps[step.kind].subject == StepRow::kItem ? kPlace
                        : is_of_datagram(step.kind)                 ? kAcceptDatagram
                        : !is_of_end(step.kind) || is_inbound       ? step.kind
                        : program.old.ends_have_one_duty            ? kTransmit
                                                         : outbound_queue_of(state.ends[step.actor], step);
  return {Duty::kQueue, step.actor, static_cast<uint32_t>(name)};
}

// The debt of an atomic that waits in that queue, which any step of the queue pays.
Duty atomic_in(Duty queue) { return {Duty::kAtomic, queue.actor, queue.which}; }

// Whether Step::which is a place in a queue where later work can pass earlier work.
bool can_pass_older_work(StepKind kind) {
  const StepRow::Subject subject = kSteps[kind].subject;
  return !is_fault(kind) &&
         (kind == StepKind::kCommitStore || kind == StepKind::kDrain || subject == StepRow::kItem ||
          subject == StepRow::kPiece || subject == StepRow::kDatagram);
}

// Whether the step leaves the oldest of its queue where it is, though that can always go on.
bool spares_the_oldest(const Program& program, const State& state, Step step) {
  if (program.old.ends_have_one_duty) return false;
  if (step.kind == StepKind::kDelayNotice) return rules::next_notice(state.ends[step.actor]) != 0;
  if (step.kind == StepKind::kLoseStale) return state.ends[step.actor].stale.size() > 1;
  if (step.kind == StepKind::kAcceptStale)
    return rules::first_stale_accepted(program, state, step.actor, step.which) != 0;
  return (is_time_out(step.kind) || step.kind == StepKind::kDeny) && step.which != 0;
}

bool passes_older_work(const Program& program, const Fairness::Taken& taken) {
  const Step step = taken.step;
  if (spares_the_oldest(program, taken.before, step)) return true;
  return can_pass_older_work(step.kind) && std::ranges::any_of(taken.enabled, [&](Step other) {
           return can_pass_older_work(other.kind) && other.which < step.which &&
                  queue_served_by(program, taken.before, other) ==
                      queue_served_by(program, taken.before, step);
         });
}

// An adapter runs one atomic at a time, so those of one queue pair wait now and then for those of another.
bool can_run_atomic(const State& state, Step step) {
  if (step.kind != StepKind::kAccept && step.kind != StepKind::kAcceptStale)
    return step.kind == StepKind::kExecute;
  const EndState& end = state.ends[step.actor];
  return is_atomic((step.kind == StepKind::kAccept ? end.in_flight.front() : end.stale[step.which]).verb);
}

}  // namespace

void add_duty(Duties& duties, Duty duty) {
  const auto place = std::ranges::lower_bound(duties, duty);
  if (place == duties.end() || *place != duty) duties.insert(place, duty);
}

Fairness::Fairness(const Fabric& fabric) : fabric_(fabric) {
  const auto fails = [](const Instruction& at) { return at.code == Code::kRetry; };
  const auto stays = [&](const Instruction& at) {
    return !fails(at) && at.code != Code::kAwait && at.code != Code::kChoose;
  };
  for (const Thread& thread : fabric.program().threads) {
    std::vector<Choice>& choices = choices_.emplace_back(thread.code.size());
    const std::vector<bool> can_fail = goal_follows(thread, fails, stays);
    for (Pc choose = 0; choose < thread.code.size(); ++choose) {
      if (thread.code[choose].code != Code::kChoose) continue;
      const std::vector<Pc>& arms = thread.code[choose].arms;
      choices[choose].arms = arms.size();
      for (uint32_t arm = 0; arm < arms.size(); ++arm) {
        walk(thread, arms[arm], [&](Pc pc) {
          if (!stays(thread.code[pc]) || !can_fail[pc]) return false;
          choices[pc].arms = arms.size();
          choices[pc].tried.push_back(arm);
          return true;
        });
      }
    }
  }
}

Duties Fairness::duties(const State& state, std::span<const Step> enabled) const {
  Duties due;
  for (const Step step : enabled) {
    if (step.kind != StepKind::kThread) {
      if (!is_fault(step.kind)) add_duty(due, queue_served_by(fabric_.program(), state, step));
    } else if (!has_duty(due, {Duty::kThread, step.actor})) {
      for (uint32_t arm = 0; arm < choices_[step.actor][state.threads[step.actor].pc].arms; ++arm)
        add_duty(due, {Duty::kThread, step.actor, arm});
    }
  }
  return due;
}

bool Fairness::does(const Taken& taken, Duty duty) const {
  const Step step = taken.step;
  if (step.kind != StepKind::kThread)
    return duty == queue_served_by(fabric_.program(), taken.before, step) &&
           !passes_older_work(fabric_.program(), taken);
  if (duty.kind != Duty::kThread || duty.actor != step.actor) return false;
  const Code code = fabric_.instruction(taken.before, step.actor).code;
  if (code == Code::kQuiet && !fabric_.quiet(taken.before)) return false;  // A timer runs out in the end.
  const auto tried_in = [&](const State& state) -> auto& {
    return choices_[step.actor][state.threads[step.actor].pc].tried;
  };
  if (!tried_in(taken.after).empty()) return false;
  if (!taken.outcome.retried) return true;
  if (code == Code::kChoose) return duty.which == step.which;
  return tried_in(taken.before).empty() || std::ranges::count(tried_in(taken.before), duty.which) != 0;
}

void Fairness::add_debts(const Taken& taken, Conduct& conduct) const {
  const Step step = taken.step;
  const State& before = taken.before;
  for (uint32_t word = 0; fabric_.program().cpu == Cpu::kArm && word < before.memory.size(); ++word) {
    if (before.memory[word] != taken.after.memory[word]) add_duty(conduct.pays, {Duty::kOldValue, word});
  }
  if (step.kind == StepKind::kDiscard) add_duty(conduct.owes, {Duty::kUsedNumbers, step.actor / 2});
  for (const Step other : taken.enabled) {
    if (can_run_atomic(before, other))
      add_duty(conduct.owes, atomic_in(queue_served_by(fabric_.program(), before, other)));
  }
  if (const Duty queue = queue_served_by(fabric_.program(), before, step);
      std::ranges::count(kQueuesWithAtomics, static_cast<StepKind>(queue.which)) != 0)
    add_duty(conduct.pays, atomic_in(queue));
  if (step.kind != StepKind::kThread) return;
  const Instruction& at = fabric_.instruction(before, step.actor);
  if (taken.outcome.loads_old)
    add_duty(conduct.owes, {Duty::kOldValue, fabric_.address(before, step.actor, at.word)});
  if (taken.outcome.lingers) add_duty(conduct.owes, {Duty::kLateLoad, step.actor});
  if (at.is_late) add_duty(conduct.pays, {Duty::kLateLoad, step.actor});
  if (at.code != Code::kReset) return;
  const EndId end = fabric_.picked(before, step);
  add_duty(conduct.pays, {Duty::kUsedNumbers, end / 2});
  for (const EndId either : {end, peer_of(end)}) {  // It may drop them.
    for (const StepKind queue : kQueuesWithAtomics)
      add_duty(conduct.pays, {Duty::kAtomic, either, static_cast<uint32_t>(queue)});
  }
}

Conduct Fairness::conduct(const Taken& taken, Duties due) const {
  Conduct conduct;
  conduct.neglects = std::move(due);
  std::erase_if(conduct.neglects, [&](Duty duty) { return does(taken, duty); });
  add_debts(taken, conduct);
  const std::vector<ProgressGoal>& goals = fabric_.program().goals;
  for (uint32_t goal = 0; goal < goals.size(); ++goal) {
    if (goals[goal].is_fair && fabric_.owes_goal(taken.after, goal) && !is_among(goal, taken.outcome.goals))
      conduct.lacks.push_back(goal);
  }
  if (must_finish(fabric_.program()) &&
      !fabric_.owes_nothing(taken.after, fabric_.program().old.finish_awaits_clocks))
    conduct.lacks.push_back(goal_of_finish(fabric_.program()));
  add_held_time(fabric_, taken.before, taken.step, conduct);
  return conduct;
}

std::string Fairness::complaint(Duty duty) const {
  const Program& program = fabric_.program();
  switch (duty.kind) {
    case Duty::kThread:
      return fmt::format("{} has a step or an arm that it never tries", program.threads[duty.actor].name);
    case Duty::kOldValue:
      return fmt::format("{} never changes, but a load keeps giving an old value",
                         word_name(fabric_, duty.actor));
    case Duty::kLateLoad:
      return fmt::format("a load of {} never runs", program.threads[duty.actor].name);
    case Duty::kUsedNumbers:
      return fmt::format("{} discards packets for ever", program.queue_pairs[duty.actor].name);
    case Duty::kAtomic:
      return fmt::format("an atomic of {} never gets its turn", end_name(program, duty.actor));
    case Duty::kTurn:
      return fmt::format("{} passes over a free lock or an arm for a timer that holds another back",
                         program.threads[duty.actor].name);
    case Duty::kQueue:
      break;
  }
  const auto kind = static_cast<StepKind>(duty.which);
  return fmt::format("the oldest work in a queue of {} never goes on",
                     is_of_thread(kind) ? program.threads[duty.actor].name
                     : is_of_end(kind)  ? end_name(program, duty.actor)
                                        : "the fabric");
}

void Conduct::add(const Conduct& next) {
  std::erase_if(neglects, [&](Duty duty) { return !has_duty(next.neglects, duty); });
  for (const Duty debt : next.owes) add_duty(owes, debt);
  for (const Duty debt : next.pays) add_duty(pays, debt);
  std::erase_if(lacks, [&](uint32_t goal) { return !is_among(goal, next.lacks); });
}

void FairnessAccount::add(const Conduct& step) {
  if (std::exchange(has_steps_, true)) return sum_.add(step);
  sum_ = step;
}

std::optional<Duty> FairnessAccount::unmet() const {
  if (!sum_.neglects.empty()) return sum_.neglects.front();
  const auto unpaid = std::ranges::find_if(sum_.owes, [&](Duty debt) { return !has_duty(sum_.pays, debt); });
  return unpaid == sum_.owes.end() ? std::nullopt : std::optional(*unpaid);
}

bool FairnessAccount::pays_for(const Conduct& step) const {
  return std::ranges::includes(sum_.pays, step.owes);
}

bool FairnessAccount::gains_by(const Conduct& step) const {
  const auto is_open = [&](Duty debt) { return has_duty(sum_.owes, debt) && !has_duty(sum_.pays, debt); };
  return !has_steps_ || !std::ranges::includes(step.neglects, sum_.neglects) ||
         std::ranges::any_of(step.pays, is_open);
}

}  // namespace ringcheck

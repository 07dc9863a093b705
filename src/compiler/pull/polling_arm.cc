#include "compiler/pull/polling_arm.h"

#include <algorithm>

#include "language/traverse.h"

namespace ringcheck::compiler {
namespace {

constexpr size_t kMostInstructionsOfAnArm = 256;
constexpr size_t kMostInstructionsOfTwins = 2048;

void add_variables(const Program& program, ExprId expr, std::set<uint32_t>& variables) {
  for_each_part(program, expr, [&](const Expr& part) {
    if (part.op == Op::kVar) {
      variables.insert(part.value);
    }
  });
}

std::vector<Pc> targets_of(const Program& program, const Instruction& at, const KnownScalars& values) {
  if (const auto truth = at.code == Code::kBranch ? exact_value(program, at.value, values) : std::nullopt) {
    return {*truth != 0 ? at.next : at.other};
  }
  std::vector<Pc> targets;
  for_each_target(at, [&](Pc next) { targets.push_back(next); });
  return targets;
}

// The variables that it sets.
std::vector<uint32_t> results_of(const Instruction& at) {
  std::vector<uint32_t> variables = {at.variable, at.id_variable, at.which_variable};
  std::erase(variables, kNone);
  return variables;
}

}  // namespace

PollingArm::PollingArm(const Plan& plan, uint32_t id, Pc at, uint32_t index)
    : thread(id), choose(at), arm(index), plan_(&plan) {}

std::vector<PollingArm> PollingArm::all_of(const Plan& plan, uint32_t thread) {
  const Thread& own = plan.program.threads[thread];
  std::vector<PollingArm> arms;
  if (!plan.reductions.applies(Reduction::kDeferredPolls, thread)) {
    return arms;
  }
  for (Pc pc = 0; pc < own.code.size(); ++pc) {
    for (uint32_t index = 0; index < own.code[pc].arms.size(); ++index) {
      PollingArm found(plan, thread, pc, index);
      if (!found.find_steps()) {
        continue;
      }
      KnownScalars status(own.variables.size());
      std::vector<Pc> path;
      if (size_t budget = kMostInstructionsOfAnArm;
          found.find_variables(own.code[pc].arms[index], status, path, budget) && budget != 0) {
        arms.push_back(std::move(found));
      }
    }
  }
  for (PollingArm& each : arms) {
    for (const Instruction& at : own.code) {
      for_each_operand(at, [&](ExprId operand) { each.add_compared(operand); });
    }
    // What is decided for one arm must hold however many polls of another are waiting.
    std::erase_if(each.key, [&](uint32_t variable) {
      return own.variables[variable].size != 1 || !plan.liveness.live(thread, each.choose, variable) ||
             std::ranges::any_of(arms, [&](const PollingArm& other) {
               return &other != &each && other.counters.contains(variable);
             });
    });
  }
  return arms;
}

// The arm must begin with a test that waits and a poll, of send queues that are the thread's alone.
bool PollingArm::find_steps() {
  const Program& program = plan_->program;
  const std::vector<Pc> tests = next_steps(program.threads[thread], code()[choose].arms[arm], true);
  if (tests.size() != 1 || code()[tests[0]].code != Code::kHasCompletion ||
      !plan_->usage.waits[thread][tests[0]]) {
    return false;
  }
  test_ = tests[0];
  const std::vector<Pc> polls = next_steps(program.threads[thread], code()[test_].next, false);
  if (polls.size() != 1 || code()[polls[0]].code != Code::kPoll || !plan_->eager[thread][polls[0]]) {
    return false;
  }
  poll_ = polls[0];
  return std::ranges::none_of(code()[test_].pick.ids, [&](EndId end) {
    const EndUsage& usage = plan_->usage.ends[end];
    const QueuePair& queue_pair = program.queue_pair_of(end);
    return has_other(usage.senders(), thread) || has_other(usage.resetters(), thread) ||
           queue_pair.has_pieces() || queue_pair.lends[end % 2] || program.completion_queue_of(end) != kNone;
  });
}

// Notes the variables of each path on which an `OK` leads back without another step. Says if there is one.
bool PollingArm::find_variables(Pc pc, const KnownScalars& status, std::vector<Pc>& path, size_t& budget) {
  const Program& program = plan_->program;
  const Instruction& at = code()[pc];
  if (pc == choose) {
    for (const Pc passed : path) {
      const Instruction& each = code()[passed];
      for_each_operand(each, [&](ExprId operand) { add_variables(program, operand, key); });
      for (const uint32_t variable : results_of(each)) {
        if (plan_->liveness.live(thread, choose, variable)) {
          counters.insert(variable);
          key.insert(variable);
        }
      }
    }
    return true;
  }
  if (budget == 0 || at.code == Code::kRetry || (is_step(at.code) && pc != test_ && pc != poll_)) {
    return false;
  }
  --budget;
  KnownScalars known = status;
  std::ranges::for_each(results_of(at), [&](uint32_t variable) { known[variable] = std::nullopt; });
  if (at.variable != kNone && program.threads[thread].variables[at.variable].size == 1) {
    known[at.variable] = pc == test_ ? 1 : pc == poll_ ? 0 : exact_value(program, at.value, status);
  }
  bool returns = false;
  path.push_back(pc);
  for (const Pc next : targets_of(program, at, known)) {
    returns = find_variables(next, known, path, budget) || returns;
  }
  path.pop_back();
  return returns;
}

// A counter tells nothing without the variables that it is compared with.
void PollingArm::add_compared(ExprId expr) {
  const Expr& whole = plan_->program.exprs[expr];
  if (whole.op == Op::kAnd || whole.op == Op::kOr) {
    add_compared(whole.a);
    return add_compared(whole.b);
  }
  std::set<uint32_t> variables;
  add_variables(plan_->program, expr, variables);
  if (std::ranges::any_of(variables, [&](uint32_t variable) { return counters.contains(variable); })) {
    key.merge(variables);
  }
}

EndId PollingArm::end(const KnownScalars& values) const {
  const Program& program = plan_->program;
  const auto end_at = [&](Pc step, const LocalRun& run) {
    if (run.path.back() != step) {
      return code()[run.path.back()].code == Code::kRetry ? kClosed : kNone;
    }
    const std::optional<int64_t> index = run.value(program, code()[step].pick.index);
    return index ? code()[step].pick.ids[*index] : kNone;
  };
  const LocalRun before(program, program.threads[thread], code()[choose].arms[arm], values);
  const EndId tested = end_at(test_, before);
  if (tested >= kClosed) {
    return tested;
  }
  const EndId polled = end_at(poll_, LocalRun(program, program.threads[thread], test_, 1, before.values));
  return polled == tested || polled == kClosed ? polled : kNone;
}

// The whole arm, if it is sure to poll that end and come back.
std::optional<LocalRun> PollingArm::run(const KnownScalars& values, int64_t id, EndId polled,
                                        std::pair<Pc, Pc> guess) const {
  const Program& program = plan_->program;
  const Thread& own = program.threads[thread];
  LocalRun whole(program, own, code()[choose].arms[arm], values);
  const auto go_on = [&](LocalRun more) {
    whole.path.insert(whole.path.end(), more.path.begin(), more.path.end());
    whole.values = std::move(more.values);
  };
  for (const Pc step : {test_, poll_}) {
    const Instruction& at = code()[step];
    const std::optional<int64_t> index = whole.value(program, at.pick.index);
    if (whole.path.back() != step || !index || at.pick.ids[*index] != polled) {
      return std::nullopt;
    }
    std::ranges::for_each(results_of(at), [&](uint32_t variable) { whole.values[variable] = std::nullopt; });
    if (at.id_variable != kNone) {
      whole.values[at.id_variable] = id;
    }
    go_on(LocalRun(program, own, step, step == test_ ? 1 : 0, whole.values));
  }
  // Both arms end in the test of their loop, and it gives the same unless it reads what this one has set.
  if (whole.path.back() == guess.first) {
    std::set<uint32_t> tested;
    add_variables(program, code()[guess.first].value, tested);
    if (std::ranges::none_of(whole.path, [&](Pc pc) {
          return std::ranges::any_of(results_of(code()[pc]),
                                     [&](uint32_t set) { return tested.contains(set); });
        })) {
      go_on(LocalRun(program, own, guess.second, whole.values));
    }
  }
  return whole.path.back() == choose ? std::optional(std::move(whole)) : std::nullopt;
}

bool PollingArm::is_alike(ExprId expr, const Twins& twins) const {
  if (expr == kNone) {
    return true;
  }
  const Expr& whole = plan_->program.exprs[expr];
  if ((whole.op != Op::kVar || twins.without[whole.value] == twins.after[whole.value]) &&
      is_alike(whole.a, twins) && is_alike(whole.b, twins) && is_alike(whole.c, twins)) {
    return true;
  }
  const std::optional<int64_t> value = exact_value(plan_->program, expr, twins.without);
  return value && value == exact_value(plan_->program, expr, twins.after);
}

// Does what their instruction does to both, and says whether only the counters can tell them apart. A scalar
// that is not known is the same in both. Raises `room` to the free places that the instruction needs.
bool PollingArm::advance(Twins& twins, EndId polled, uint32_t& room) const {
  const Program& program = plan_->program;
  const Instruction& at = code()[twins.pc];
  if (at.code == Code::kAssign && program.threads[thread].variables[at.variable].size == 1) {
    const bool alike = is_alike(at.value, twins);
    const std::optional<int64_t> without = exact_value(program, at.value, twins.without);
    const std::optional<int64_t> after = alike ? without : exact_value(program, at.value, twins.after);
    twins.without[at.variable] = without;
    twins.after[at.variable] = after;
    twins.guess = {kNone, kNone};
    return alike || (without && after && counters.contains(at.variable));
  }
  bool alike = !is_undeclared(at.code);
  for_each_operand(at, [&](ExprId operand) { alike = alike && is_alike(operand, twins); });
  if (is_on_end(at.code) && (needs(at.code, kOfSendQueue) || at.code == Code::kReset)) {
    const std::optional<int64_t> index =
        at.pick.completion_queue == kNone ? exact_value(program, at.pick.index, twins.without) : std::nullopt;
    if (index && *index >= 0 && *index < std::ssize(at.pick.ids)
            ? at.pick.ids[*index] == polled
            : std::ranges::count(at.pick.ids, polled) != 0) {
      room = std::max(room, twins.posts + 1);
      twins.posts += at.code == Code::kPost ? 1 : 0;
      alike = alike && (at.code == Code::kPost || at.code == Code::kHasRoom) &&
              room < program.queue_pair_of(polled).depth;
    }
  }
  for (const uint32_t variable : results_of(at)) {
    twins.without[variable] = twins.after[variable] = std::nullopt;
    twins.guess = {kNone, kNone};
  }
  return alike;
}

// Whether the poll, taken now, makes the one twin into the other.
bool PollingArm::meet_again(const Twins& twins, int64_t id, EndId polled) const {
  const std::optional<LocalRun> late = run(twins.without, id, polled, twins.guess);
  return late && std::ranges::all_of(counters, [&](uint32_t variable) {
           return late->values[variable] && late->values[variable] == twins.after[variable];
         });
}

std::optional<PollingArm::Poll> PollingArm::defer(const KnownScalars& values, int64_t id) const {
  const EndId polled = end(values);
  std::optional<LocalRun> first = run(values, id, polled, {kNone, kNone});
  if (!first || !std::ranges::all_of(counters, [&](uint32_t each) { return values[each].has_value(); })) {
    return std::nullopt;
  }
  Poll poll{values, std::move(first->path)};
  for (const uint32_t variable : counters) {
    poll.after[variable] = first->values[variable];
  }
  for (uint32_t other = 0; other < code()[choose].arms.size(); ++other) {
    const auto commutes = [&](bool whole) {
      return commutes_with({code()[choose].arms[other], values, poll.after}, whole, id, polled,
                           poll.most_room);
    };
    if (other == arm || commutes(true)) {
      continue;
    }
    if (other >= kMostClashingArms || !commutes(false)) {
      return std::nullopt;
    }
    poll.clashing |= ArmSet{1} << other;
  }
  return poll;
}

// Follows the twins back to the `choose`, or with `whole` false only to the end of their guard.
bool PollingArm::commutes_with(const Twins& first, bool whole, int64_t id, EndId polled,
                               uint32_t& most_room) const {
  std::vector<Twins> work = {first};
  std::set<Twins> seen;
  uint32_t room = most_room;
  for (size_t budget = kMostInstructionsOfTwins; !work.empty(); --budget) {
    Twins twins = std::move(work.back());
    work.pop_back();
    const Pc pc = twins.pc;
    const Instruction& at = code()[pc];
    if (!whole && pc != choose && !at.in_guard) {
      continue;
    }
    // A timer's steps are found last, with the rests.
    if (budget == 0 || (!whole && at.code == Code::kQuiet) ||
        !(pc == choose ? meet_again(twins, id, polled) : advance(twins, polled, room))) {
      return false;
    }
    if (pc == choose || at.code == Code::kAbort) {
      continue;
    }
    const std::vector<Pc> targets = targets_of(plan_->program, at, twins.without);
    for (const Pc next : targets) {
      twins.pc = next;
      twins.guess = at.code == Code::kBranch && targets.size() > 1 ? std::pair(pc, next) : twins.guess;
      // Every cycle has a jump that goes back.
      if ((next > pc && code()[next].code != Code::kBranch) || seen.insert(twins).second) {
        work.push_back(twins);
      }
    }
  }
  most_room = room;
  return true;
}

}  // namespace ringcheck::compiler

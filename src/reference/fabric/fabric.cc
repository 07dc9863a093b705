#include "reference/fabric/fabric.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>

#include "language/crashes.h"
#include "language/faults.h"
#include "language/length/length.h"
#include "language/signals.h"
#include "language/traverse.h"
#include "merge/hang_graph.h"
#include "reference/fabric/names.h"
#include "reference/fabric/rules.h"

namespace ringcheck {

namespace rules {

void Move::reach(uint32_t point) const {
  if (observer != nullptr) {
    observer->reached(point);
  }
}

void Move::write(uint32_t address, int64_t value, uint32_t writer) const {
  if (observer != nullptr) {
    observer->wrote(address, value);
  }
  if (program.cpu == Cpu::kArm) {
    remember_old_value(*this, address, value, writer);
  }
  state.memory[address] = value;
}

void Move::violate(ViolationKind kind, std::string message, Location where) {
  if (outcome.ok()) {
    outcome.kind = Outcome::kViolation;
    outcome.violation = {kind, std::move(message), where};
  }
}

std::optional<int64_t> Move::fitted(uint32_t address, int64_t value, std::string_view source,
                                    Location where) {
  const Type& type = program.arrays[fabric.array_of(address)].type;
  const std::optional<int64_t> held = fit(type, value);
  if (!held) {
    violate(ViolationKind::kRange,
            fmt::format("{} gives {}, but {} holds {}", source, value, word_name(fabric, address),
                        to_string(type)),
            where);
  } else if (*held != value && !program.points.mods[type.mod].is_sink) {
    reach(program.points.wrapped(type.mod));
  }
  return held;
}

}  // namespace rules

Fabric::Fabric(const Program& program, FabricOptions options)
    : program_(program), options_(options), liveness_(program), stale_(program), array_of_(program.words) {
  require_fixed_length(program, "the reference checker");
  for (EndId end = 0; end < program.ends(); ++end) {
    const uint32_t host = program.host_of(end);
    const uint32_t path = program.queue_pair_of(end).path;
    auto adapter = std::ranges::find_if(adapters_, [&](const Adapter& candidate) {
      return candidate.host == host && candidate.path == path;
    });
    if (adapter == adapters_.end()) {
      adapter = adapters_.insert(adapter, {host, path, {}});
    }
    adapter->ends.push_back(end);
    if (!program.queue_pair_of(end).reliable) {
      adapter->unreliable_ends.push_back(end);
    }
    adapter_of_.push_back(adapter - adapters_.begin());
    word_places_.push_back(unordered_places(program, end));
  }
  for (uint32_t array = 0; array < program.arrays.size(); ++array) {
    std::fill_n(array_of_.begin() + program.arrays[array].first, program.arrays[array].size, array);
  }
  for (const Thread& thread : program.threads) {
    std::vector<uint32_t>& offsets = offsets_.emplace_back(1, 0);
    for (const Variable& variable : thread.variables) {
      offsets.push_back(offsets.back() + variable.size);
    }
  }
}

ThreadState Fabric::blank_thread(uint32_t id) const {
  const Thread& thread = program_.threads[id];
  ThreadState blank;
  for (const Variable& variable : thread.variables) {
    blank.variables.insert(blank.variables.end(), variable.size, variable.type.low);
  }
  blank.dates.resize(stale_.dates(id).cells);
  return blank;
}

Outcome Fabric::start(State& state, Observer* observer) const {
  state = {.ends = std::vector<EndState>(program_.ends()),
           .loss = program_.loss,
           .link_failures = program_.link_failures,
           .nic_failures = program_.nic_failures,
           .crashes = program_.crashes,
           .failed_paths = std::vector<uint8_t>(program_.paths.size())};
  state.signals.resize(signals_of(program_).size());
  state.keys.resize(program_.regions.size());
  state.completion_orders.resize(program_.old.fewer_orders ? program_.completion_queues.size() : 0);
  state.device_queues.resize(std::ranges::any_of(program_.arrays, &Array::device) ? adapters_.size() : 0);
  std::ranges::transform(program_.pools, std::back_inserter(state.receives), &SharedQueue::posted);
  state.unseen_receives.resize(program_.doorbells.size());
  for (const uint32_t array : array_of_) {
    state.memory.push_back(program_.arrays[array].initial);
    if (state.crashes > 0) state.durable.push_back({state.memory.back()});
  }
  for (const Stream& stream : program_.streams) {
    state.streams.push_back({.seen = std::vector<uint8_t>(stream.ordered ? 0 : stream.messages)});
  }
  for (uint32_t thread = 0; thread < program_.threads.size(); ++thread) {
    state.threads.push_back(blank_thread(thread));
  }
  rules::Move move{*this, program_, state, observer};
  for (uint32_t thread = 0; thread < program_.threads.size() && move.outcome.ok(); ++thread) {
    if (program_.threads[thread].recovers) {
      state.threads[thread].pc = end_of(program_.threads[thread]);
    } else {
      rules::run_locals(move, thread);
    }
  }
  return std::move(move.outcome);
}

uint32_t Fabric::actors(StepKind kind) const {
  if (!is_literal(kind)) {
    return 0;
  }
  if (is_of_thread(kind)) {
    return program_.threads.size();
  }
  if (is_of_host(kind)) {
    return program_.crashes > 0 ? program_.hosts.size() : 0;
  }
  return is_of_end(kind) ? program_.ends() : adapters_.size();
}

bool Fabric::enabled(const State& state, Step step) const {
  const auto [kind, actor, which, request] = step;
  if (actor >= actors(kind) || (which != 0 && !kSteps[kind].has_choices) ||
      (request != 0 && kSteps[kind].subject != StepRow::kAnyRequest)) {
    return false;
  }
  return rules::rule_of(kind).enabled({*this, state, step});
}

Outcome Fabric::apply(State& state, Step step, Observer* observer) const {
  const StepKind kind = step.kind;
  rules::Move move{*this, program_, state, observer};
  const FaultCounts before = budgets_of(state);
  if (needs_numbers(program_, kind, step.actor, step.which)) move.reach(Points::kNeededNumbers);
  rules::see_earlier_doorbells(move, step);
  rules::rule_of(kind).fire(move, step);
  // A loss that is repaired shows to nobody, so it permits nothing.
  if (keeps_tally_ && kind != StepKind::kLosePacket && kind != StepKind::kLoseAcknowledgement) {
    for (size_t budget = 0; budget < kBudgets; ++budget) {
      if (budgets_of(state)[budget] < before[budget]) state.tally = program_.tally[state.tally][budget];
    }
  }
  rules::update_completion_queues(move);
  rules::trim_settles(state);
  return std::move(move.outcome);
}

namespace {

[[gnu::always_inline]] inline void list_by_rule(const Fabric& fabric, const State& state,
                                                const rules::Rule& rule, uint32_t actor,
                                                std::vector<Step>& steps) {
  const StepRow& row = kSteps[rule.kind];
  const size_t requests = row.subject == StepRow::kAnyRequest ? state.ends[actor].requests.size() : 1;
  for (uint32_t request = 0; request < requests; ++request) {
    rules::Attempt at{fabric, state, {rule.kind, actor, 0, request}};
    for (const uint32_t choices = row.has_choices ? rule.choices(at) : 1; at.step.which < choices;
         ++at.step.which) {
      if (rule.enabled(at)) {
        steps.push_back(at.step);
      }
    }
  }
}

// Appends the enabled steps of each kind that is `wanted` when its turn comes.
void list_kinds(const Fabric& fabric, const State& state, std::vector<Step>& steps, const auto& wanted) {
  static const auto all_rules = [] {
    boost::container::static_vector<const rules::Rule*, kSteps.kSize> literal;
    for (const StepKind kind : kSteps) {
      if (is_literal(kind)) literal.push_back(&rules::rule_of(kind));
    }
    return literal;
  }();
  boost::container::small_vector<EndId, 16> busy;
  for (EndId end = 0; end < state.ends.size(); ++end) {
    if (!is_idle(state.ends[end])) busy.push_back(end);
  }
  for (const rules::Rule* rule : all_rules) {
    if (!wanted(rule->kind)) continue;
    const bool of_end = is_of_end(rule->kind);
    for (uint32_t index = 0, count = of_end ? busy.size() : fabric.actors(rule->kind); index < count; ++index)
      list_by_rule(fabric, state, *rule, of_end ? busy[index] : index, steps);
  }
}

}  // namespace

void Fabric::list(const State& state, StepKind kind, uint32_t actor, std::vector<Step>& steps) const {
  list_by_rule(*this, state, rules::rule_of(kind), actor, steps);
}

void Fabric::list_all(const State& state, std::vector<Step>& steps) const {
  list_kinds(*this, state, steps, [](StepKind) { return true; });
}

bool Fabric::quiet(const State& state) const {
  std::vector<Step> steps;
  list_kinds(*this, state, steps, [&](StepKind kind) {
    const bool fault = is_fault(kind) || (kind == StepKind::kTimeOutOnFailedPath && program_.old.faults_pass);
    return steps.empty() && kind != StepKind::kThread && !fault;
  });
  return steps.empty();
}

const Instruction& Fabric::instruction(const State& state, uint32_t thread) const {
  return program_.threads[thread].code[state.threads[thread].pc];
}

int64_t Fabric::operand(const State& state, uint32_t thread, ExprId expr) const {
  return expr == kNone ? 0 : rules::evaluate_in(*this, state, thread, expr).value;
}

uint32_t Fabric::picked(const State& state, uint32_t thread) const {
  const Pick& pick = instruction(state, thread).pick;
  return pick.completion_queue != kNone ? rules::first_completed(state, pick)
                                        : pick.ids[operand(state, thread, pick.index)];
}

uint32_t Fabric::picked(const State& state, Step step) const {
  const Instruction& at = instruction(state, step.actor);
  return at.code == Code::kPoll && step.which != 0 ? at.pick.ids[step.which] : picked(state, step.actor);
}

uint32_t Fabric::address(const State& state, uint32_t thread, const WordRef& word) const {
  return word.array == kNone ? 0 : program_.arrays[word.array].first + operand(state, thread, word.index);
}

}  // namespace ringcheck

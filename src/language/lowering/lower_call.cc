#include <algorithm>

#include "language/limits.h"
#include "language/lowering/lowering.h"
#include "language/lowering/resources.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

// Each call in a guard may stand deep in an expression, so together they need a limit of their own.
constexpr size_t kCallsInGuard = 8;

// The instruction that NAME(q) stands for.
std::optional<Code> call_on_end(std::string_view name) {
  const std::optional<Code> code = kInstructions.find(name);
  return code && kInstructions[*code].on == InstructionRow::kCall ? code : std::nullopt;
}

bool names_cpu_atomic(std::string_view name) {
  const std::optional<Code> code = kInstructions.find(name);
  return code && is_cpu_atomic(*code);
}

std::optional<Code> call_on_signal(std::string_view name) {
  const std::optional<Code> code = kInstructions.find(name);
  return code && (is_on_timer(*code) || is_on_events(*code)) ? code : std::nullopt;
}

std::vector<std::string> builtin_names() {
  std::vector<std::string> names;
  for (const Verb verb : kVerbs) {
    names.emplace_back(name_of(verb));
  }
  for (const Code code : kInstructions) {
    if (kInstructions[code].on == InstructionRow::kCall || is_cpu_atomic(code) ||
        call_on_signal(kInstructions[code].name)) {
      names.emplace_back(kInstructions[code].name);
    }
  }
  names.insert(names.end(), {"revoke", "persist", "crashed", "suspects", "post_recv", "deliver", "assert",
                             "assume", "quiet", "cover", "any", "min", "max"});
  return names;
}

void expect_arguments(const Node& call, size_t least, size_t most) {
  const size_t given = call.children.size();
  if (given < least || given > most) {
    refuse(call.where, "'{}' takes {} argument{}, not {}", call.name.text,
           least == most ? std::to_string(least)
                         : fmt::format("{} {} {}", least, most == least + 1 ? "or" : "to", most),
           most == 1 ? "" : "s", given);
  }
}

const Name& string_argument(const Node& node) {
  if (node.kind != Node::kString) {
    refuse(node.where, "expected a string in double quotes");
  }
  return node.name;
}

// `misuse` says what is wrong if the call is a built-in one.
[[noreturn]] void refuse_call(const Node& call, const Scope& scope, std::string_view misuse) {
  const std::string& name = call.name.text;
  if (std::ranges::count(builtin_names(), name) != 0) {
    refuse(call.where, "'{}' {}", name, misuse);
  }
  if (const Symbol* symbol = scope.find(name)) {
    refuse(call.where, "'{}' is {}, not a routine", name, describe(symbol->kind));
  }
  std::vector<std::string> known = scope.visible_names(Symbol::kRoutine);
  std::ranges::copy(builtin_names(), std::back_inserter(known));
  known.emplace_back("await");
  if (name.ends_with("_imm")) {
    refuse(call.where,
           "unknown routine or verb '{}'; an immediate is an option: write(q, word, value, imm = E)", name);
  }
  refuse(call.where, "unknown routine or verb '{}'{}", name, suggestion(name, known));
}

// One of the consecutive ids that an array of queue pairs or streams has.
Pick pick_of(uint32_t first, uint32_t stride, uint32_t count, ExprId index, std::optional<int64_t> known) {
  if (known) {
    return {{first + stride * static_cast<uint32_t>(*known)}};
  }
  Pick pick{.index = index};
  for (uint32_t i = 0; i < count; ++i) {
    pick.ids.push_back(first + stride * i);
  }
  return pick;
}

}  // namespace

void Lowering::call_statement(const Node& call) {
  const std::string& name = call.name.text;
  if (const Symbol* routine = routine_of(call)) {
    inline_routine(*routine, call, false);
  } else if (const std::optional<Code> code = call_on_end(name); code && !is_test(*code)) {
    step_on_end(*code, call);
  } else if (const std::optional<Code> step = call_on_signal(name);
             step && kInstructions[*step].gives == InstructionRow::kNothing) {
    step_on_signal(*step, call);
  } else if (names_cpu_atomic(name)) {
    cpu_atomic(call);
  } else if (name == "post_recv") {
    expect_arguments(call, 1, 1);
    out_.emit({.code = Code::kJump, .where = call.where});  // For buffer_receives() to make its barrier of.
    out_.emit({.code = Code::kPostRecv,
               .where = call.where,
               .number = named_pool(builder_, *scope_, call.children[0], thread_.host)});
  } else if (name == "persist") {
    expect_arguments(call, 1, 1);
    persist(call);
  } else if (name == "assert") {
    assertion(call);
  } else if (name == "assume") {
    assumption(call);
  } else if (name == "deliver") {
    deliver(call);
  } else if (name == "revoke") {
    expect_arguments(call, 1, 1);
    const uint32_t region = revoked_region(builder_, *scope_, call.children[0], thread_.host);
    if (thread_.revoke_bit == 0)
      thread_.revoke_bit = next_revoke_bit(builder_.program, thread_.host, call.where);
    out_.emit({.code = Code::kBeginRevoke, .where = call.where, .number = region});
    out_.emit({.code = Code::kFinishRevoke, .where = call.where, .number = region});
  } else if (name == "cover") {
    expect_arguments(call, 1, 1);
    out_.emit({.code = Code::kReach,
               .where = call.where,
               .number = builder_.goal_mark(string_argument(call.children[0]))});
  } else if (!post(call)) {
    refuse_call(call, *scope_, "gives a value, which must be used");
  }
}

ExprId Lowering::call_value(const Node& call) {
  const std::string& name = call.name.text;
  if (const Record* record = record_made_by(call, *scope_)) {
    return make_record(*record, call);
  }
  if (name == "crashed" && routine_of(call) == nullptr) {
    expect_arguments(call, 1, 1);
    return crashed(call);
  }
  if (is_property()) {
    refuse(call.where, "a property reads only words and constants, so it cannot call '{}'", name);
  }
  if (const Symbol* routine = routine_of(call); routine != nullptr && out_.in_guard) {
    const std::optional<Location> outer = out_.guard_call;
    out_.guard_call = outer.value_or(call.where);
    const ExprId result = inline_routine(*routine, call, true);
    out_.guard_call = outer;
    return result;
  }
  if (name == "any" || routine_of(call) != nullptr) {
    refuse(call.where, "a call of '{}' cannot be part of an expression; assign its value to a variable first",
           name);
  }
  if (names_cpu_atomic(name)) {
    return cpu_atomic(call);
  }
  if (const std::optional<Code> step = call_on_signal(name);
      step && kInstructions[*step].gives != InstructionRow::kNothing) {
    return step_on_signal(*step, call);
  }
  if (name == "suspects") {
    expect_arguments(call, 1, 1);
    return suspects(call);
  }
  if (name == "quiet") {
    expect_arguments(call, 0, 0);
    return quiet(call);
  }
  const std::optional<Code> code = call_on_end(name);
  if (!code || kInstructions[*code].gives == InstructionRow::kNothing) {
    refuse_call(call, *scope_, "gives no value");
  }
  if (out_.in_guard && !is_test(*code)) {
    const auto* test = std::ranges::find_if(kInstructions, [&](Code each) {
      return is_test(each) && needs(each, kInstructions[*code].waits_for);
    });
    refuse(call.where, "'{}' takes what it finds, so it cannot stand in a guard{}", name,
           test == kInstructions.end() ? "" : fmt::format("; test with '{}'", kInstructions[*test].name));
  }
  return step_on_end(*code, call);
}

ExprId Lowering::inline_routine(const Symbol& symbol, const Node& call, bool needs_result) {
  const Routine& routine = *symbol.routine;
  const std::string& name = routine.name.text;
  if (std::ranges::count(frames_, &routine, &Frame::routine) != 0) {
    refuse(call.where, "'{}' calls itself, but a routine cannot be recursive", name);
  }
  if (out_.in_guard && frames_.size() - frames_before_guard_ >= kCallsInGuard) {
    refuse(call.where, "the calls of this guard are nested past the limit of {}", kCallsInGuard);
  }
  if (needs_result && !routine.result) {
    refuse(call.where, "'{}' gives no value", name);
  }
  expect_arguments(call, routine.parameters.size(), routine.parameters.size());
  builder_.inlined.insert(&routine);
  const Scope signature(symbol.home, symbol.home->words(), symbol.order);
  Scope body(symbol.home, scope_->words(), symbol.order + 1);
  for (size_t i = 0; i < call.children.size(); ++i) {
    const Binding& parameter = routine.parameters[i];
    const Node& argument = call.children[i];
    if (const std::optional<Symbol::Kind> kind = passed_by_name(*parameter.type, signature)) {
      body.declare(parameter.name, named_argument(*kind, argument));
      continue;
    }
    Symbol variable{.kind = Symbol::kVariable,
                    .type = builder_.stored_type(*parameter.type, signature, parameter.name.text),
                    .record = record_of(*parameter.type, signature)};
    add_variable(variable, parameter.name.text);
    store({&variable}, value(argument), parameter.name, argument.where);
    check_record(variable.type, argument);
    body.declare(parameter.name, std::move(variable));
  }

  Frame frame{.routine = &routine, .exit = out_.label(routine.end), .locks = held_.size()};
  if (routine.result) {
    frame.result = {.kind = Symbol::kVariable,
                    .type = builder_.stored_type(*routine.result, signature, routine.name.text + "()"),
                    .record = record_of(*routine.result, signature)};
    add_variable(frame.result, "");
    note_given(frame.result, Variable::Given::kSpeltOut);
  }
  const Entered entered(*this, body);
  frames_.push_back(frame);
  statements(routine.body);
  frames_.pop_back();
  if (routine.result) {
    out_.finish(
        {.code = Code::kFail, .where = routine.end, .text = fmt::format("'{}' ends without a value", name)});
  }
  out_.place(frame.exit);
  return needs_result ? read_variable({&frame.result}, call.where) : kNone;
}

Symbol Lowering::named_argument(Symbol::Kind kind, const Node& argument) {
  if (kind == Symbol::kEnd || kind == Symbol::kStream) {
    return {.kind = kind, .pick = kind == Symbol::kEnd ? end(argument, true) : stream(argument, true)};
  }
  return {.kind = kind, .id = builder_.element(argument, *scope_, kind)};
}

ExprId Lowering::any(const Node& call) {
  if (out_.in_guard) {
    refuse(call.where, "'any' makes a choice, so it cannot stand in a guard");
  }
  expect_arguments(call, 2, 2);
  const Location where = call.where;
  const ExprId first = out_.keep(value(call.children[0]), sets_variable(call.children[1]));
  const ExprId last = value(call.children[1]);
  const std::optional<int64_t> low = out_.constant_of(first);
  const std::optional<int64_t> high = out_.constant_of(last);
  if (low && high && __int128{*high} - *low >= limits::kAnyValues) {
    refuse(where, "this 'any' has more than the limit of {} values", limits::kAnyValues);
  }
  const Pc filled = out_.label(where);
  const Pc empty = out_.label(where);
  out_.branch(out_.operation(Op::kLe, where, first, last), filled, empty, where);
  out_.place(empty);
  out_.finish({.code = Code::kFail, .where = where, .text = "the range of 'any' is empty"});
  out_.place(filled);
  const uint32_t chosen = out_.temporary();
  out_.emit({.code = Code::kAny, .where = where, .variable = chosen, .value = first, .last = last});
  return out_.read(chosen, where);
}

ExprId Lowering::poll(const Node& call) {
  Instruction at{.code = Code::kPoll, .where = call.where};
  expect_arguments(call, 1, !call.children.empty() && names_completion_queue(call.children[0]) ? 3 : 2);
  at.pick = completions(call.children[0], arguments_set_variable(call));
  std::vector<std::pair<Place, uint32_t>> results;
  const uint32_t status = at.variable = out_.temporary();
  for (size_t i = 1; i < call.children.size(); ++i) {
    const Node& target = call.children[i];
    if (target.kind != Node::kReference || resolve(target).kind != Symbol::kVariable) {
      refuse(target.where, "'poll' needs a variable for the {}", i == 1 ? "id" : "queue pair's number");
    }
    Place place = own_place(target);
    place.index = out_.keep(place.index, call.children.size() > 2);
    results.emplace_back(place, (i == 1 ? at.id_variable : at.which_variable) = out_.temporary());
  }
  out_.emit(std::move(at));
  for (size_t i = 0; i < results.size(); ++i) {
    store(results[i].first, out_.read(results[i].second, call.where), call.children[i + 1].name, call.where);
  }
  return out_.read(status, call.where);
}

bool Lowering::names_completion_queue(const Node& node) const {
  const Symbol* symbol = node.is_unowned() ? scope_->find(node.name.text) : nullptr;
  return symbol != nullptr && symbol->kind == Symbol::kCompletionQueue;
}

Pick Lowering::completions(const Node& node, bool may_change) {
  if (!names_completion_queue(node)) {
    return end(node, may_change);
  }
  const uint32_t id = builder_.element(node, *scope_, Symbol::kCompletionQueue);
  if (const SharedQueue& queue = builder_.program.completion_queues[id]; queue.host != thread_.host) {
    refuse(node.where, "'{}' is not on '{}', where '{}' runs", queue.name,
           builder_.program.hosts[thread_.host], thread_.name);
  }
  return {.completion_queue = id};
}

ExprId Lowering::step_on_end(Code code, const Node& call) {
  if (code == Code::kPoll) {
    return poll(call);
  }
  expect_arguments(call, 1, code == Code::kReset ? 2 : 1);
  const bool has_number = call.children.size() == 2;
  const bool may_change = has_number && sets_variable(call.children[1]);
  Pick pick =
      code == Code::kHasCompletion ? completions(call.children[0], false) : end(call.children[0], may_change);
  const ExprId number = has_number ? out_.keep(value(call.children[1]), false) : kNone;
  // On a loopback queue pair, threads post at the first end, so all arrives at the second.
  const bool loops_back =
      pick.completion_queue == kNone && builder_.program.queue_pair_of(pick.ids[0]).is_loopback();
  if (loops_back && code == Code::kReset) {
    out_.emit({.code = code, .where = call.where, .value = number, .pick = pick});
  }
  if (loops_back && (needs(code, kOfArrivals) || code == Code::kBeginSettle || code == Code::kReset)) {
    std::ranges::transform(pick.ids, pick.ids.begin(), peer_of);
  }
  const uint32_t result = kInstructions[code].gives == InstructionRow::kNothing ? kNone : out_.temporary();
  out_.emit({.code = code, .where = call.where, .variable = result, .value = number, .pick = pick});
  if (code == Code::kBeginSettle) {
    out_.emit({.code = Code::kFinishSettle, .where = call.where, .pick = pick});
  }
  return result == kNone ? kNone : out_.read(result, call.where);
}

ExprId Lowering::step_on_signal(Code code, const Node& call) {
  expect_arguments(call, 1, is_on_timer(code) ? 1 : 2);
  return is_on_timer(code) ? step_on_timer(code, call) : step_on_events(code, call);
}

ExprId Lowering::cpu_atomic(const Node& call) {
  const Code code = *kInstructions.find(call.name.text);
  const size_t arguments = code == Code::kCpuCompareSwap ? 3 : 2;
  expect_arguments(call, arguments, arguments);
  if (out_.in_guard) {
    refuse(call.where, "'{}' changes its word, so it cannot stand in a guard", call.name.text);
  }
  const bool may_change = arguments_set_variable(call);
  Instruction atomic{
      .code = code, .where = call.where, .word = span(call.children[0], thread_.host, 1, may_change)};
  atomic.last = arguments == 3 ? out_.keep(value(call.children[1]), may_change) : kNone;
  atomic.value = out_.keep(value(call.children.back()), may_change);
  for (size_t given = 1; given < arguments; ++given) {
    check_record(builder_.program.arrays[atomic.word.array].type, call.children[given]);
  }
  const uint32_t old = atomic.variable = out_.temporary();
  out_.emit(std::move(atomic));
  return out_.read(old, call.where);
}

void Lowering::assertion(const Node& call) {
  expect_arguments(call, 1, 2);
  const ExprId holds = value(call.children[0]);
  std::string text = call.children.size() > 1 ? string_argument(call.children[1]).text : "";
  out_.emit({.code = Code::kAssert, .where = call.where, .value = holds, .text = std::move(text)});
}

// The cut is a step, so that other threads can still meet what they could have met just before it.
void Lowering::assumption(const Node& call) {
  expect_arguments(call, 1, 1);
  const Location where = call.where;
  const uint32_t number = builder_.add_assumption(where);
  const Pc holds = out_.label(where);
  const Pc fails = out_.label(where);
  branch_on(call.children[0], holds, fails);
  out_.place(fails);
  out_.emit({.code = Code::kReach, .where = where, .number = builder_.assumption_mark(number, false)});
  const bool in_loop = std::ranges::any_of(frames_, [](const Frame& frame) { return !frame.loops.empty(); });
  out_.finish({.code = Code::kCut,
               .where = where,
               .is_avoidable = in_loop && builder_.program.old.every_loop_goes_round,
               .number = number});
  out_.place(holds);
  out_.emit({.code = Code::kReach, .where = where, .number = builder_.assumption_mark(number, true)});
}

void Lowering::deliver(const Node& call) {
  expect_arguments(call, 2, 2);
  Pick pick = stream(call.children[0], sets_variable(call.children[1]));
  const ExprId message = out_.keep(value(call.children[1]), false);
  out_.emit({.code = Code::kDeliver, .where = call.where, .value = message, .pick = std::move(pick)});
}

Pick Lowering::stream(const Node& node, bool may_change) {
  if (!node.is_unowned()) {
    refuse(node.where, "expected a stream");
  }
  const Symbol* found = scope_->find(node.name.text);
  const Symbol& symbol = found != nullptr ? *found : scope_->get(node.name, Symbol::kStream);
  if (symbol.kind != Symbol::kStream) {
    refuse(node.where, "'{}' is {}, not a stream", node.name.text, describe(symbol.kind));
  }
  const ExprId index = out_.keep(index_into(symbol, node), may_change);
  if (!symbol.pick.ids.empty()) {
    return symbol.pick;
  }
  return pick_of(symbol.id, 1, elements_of(symbol.shape), index,
                 index == kNone ? 0 : out_.constant_of(index));
}

Pick Lowering::end(const Node& node, bool may_change) {
  builder_.spend_term(node.where);
  if (!node.is_unowned()) {
    refuse(node.where, "expected a queue pair");
  }
  const Symbol* found = scope_->find(node.name.text);
  const Symbol& symbol = found != nullptr ? *found : scope_->get(node.name, Symbol::kQueuePair);
  if (symbol.kind != Symbol::kQueuePair && symbol.kind != Symbol::kEnd) {
    refuse(node.where, "'{}' is {}, not a queue pair", node.name.text, describe(symbol.kind));
  }
  const ExprId index = out_.keep(index_into(symbol, node), may_change);
  if (symbol.kind == Symbol::kEnd) {
    return symbol.pick;
  }
  const Program& program = builder_.program;
  Pick pick = pick_of(2 * symbol.id, 2, elements_of(symbol.shape), index,
                      index == kNone ? 0 : out_.constant_of(index));
  const QueuePair& first = program.queue_pair_of(pick.ids[0]);
  for (EndId& id : pick.ids) {
    if (!std::ranges::equal(program.queue_pair_of(id).hosts, first.hosts)) {
      refuse(node.where,
             "the queue pairs of '{}' join different hosts, so its index must be a constant from 0 to {}",
             node.name.text, pick.ids.size() - 1);
    }
    id += first.hosts[0] == thread_.host ? 0 : 1;
  }
  if (program.host_of(pick.ids[0]) != thread_.host) {
    refuse(node.where, "'{}' has no end on '{}', where '{}' runs",
           pick.ids.size() == 1 ? first.name : node.name.text, program.hosts[thread_.host], thread_.name);
  }
  return pick;
}

}  // namespace ringcheck::language

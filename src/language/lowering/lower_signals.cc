#include "language/lowering/lower_signals.h"

#include <set>

#include "language/limits.h"
#include "language/lowering/lowering.h"
#include "language/signals.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

bool uses_events_of(const Program& program, const Thread& thread, const ArmedQueue& queue) {
  return std::ranges::any_of(thread.code, [&](const Instruction& at) {
    return is_on_events(at.code) && std::ranges::any_of(at.pick.ids, [&](EndId end) {
             return armed_queue_of(program, end, at.number != 0) == &queue;
           });
  });
}

// It only costs states to take a queue for shared that is not.
void note_sharing(Program& program, ArmedQueue& queue) {
  const auto uses_it = [&](const Thread& thread) { return uses_events_of(program, thread, queue); };
  queue.is_shared =
      !program.old.signals_fence_as_written && std::ranges::count_if(program.threads, uses_it) > 1;
  for (Thread& thread : program.threads) {
    thread.buffers_signals |= queue.is_shared && uses_it(thread) &&
                              std::ranges::count(thread.code, Code::kArm, &Instruction::code) != 0;
  }
}

}  // namespace

void declare_timer(ProgramBuilder& builder, const Declaration& declaration) {
  std::vector<DeclaredTimer>& timers = builder.program.timers;
  const auto add = [&](std::string name, const Scope& scope) {
    const uint32_t host = builder.element(declaration.hosts[0], scope, Symbol::kHost);
    std::set<uint32_t> outlasts;
    for (const Node& node : declaration.outlasts) {
      const uint32_t shorter = builder.element(node, scope, Symbol::kTimer);
      if (shorter >= timers.size())
        refuse(node.where, "'{}' can only outlast timers that come before it", name);
      outlasts.insert(shorter);
      outlasts.insert(timers[shorter].outlasts.begin(), timers[shorter].outlasts.end());
    }
    timers.push_back({std::move(name), host, {outlasts.begin(), outlasts.end()}});
  };
  builder.declare_elements(declaration, Symbol::kTimer, timers.size(), limits::kTimers, "timers", add);
}

void connect_signals(Program& program) {
  for (Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      if (!is_on_timer(at.code) && !is_on_events(at.code)) continue;
      if (program.cpu == Cpu::kArm) {
        refuse(at.where, "the model does not say what can pass '{}' under cpu = arm; use cpu = tso",
               kInstructions[at.code].name);
      }
      thread.buffers_signals |=
          is_on_timer(at.code) && at.code != Code::kExpired && !program.old.signals_fence_as_written;
      for (const EndId end : at.pick.ids) {
        if (armed_queue_of(program, end, at.number != 0) != nullptr) continue;
        const uint32_t event = first_lag(program);
        program.armed_queues.push_back(
            {at.pick.completion_queue == kNone ? std::vector{end} : at.pick.ids, at.number != 0, event});
        note_sharing(program, program.armed_queues.back());
      }
    }
  }
}

ExprId Lowering::step_on_timer(Code code, const Node& call) {
  const Program& program = builder_.program;
  const uint32_t id = builder_.element(call.children[0], *scope_, Symbol::kTimer);
  if (const DeclaredTimer& timer = program.timers[id]; timer.host != thread_.host) {
    refuse(call.children[0].where, "'{}' is on '{}', but this thread runs on '{}'", timer.name,
           program.hosts[timer.host], program.hosts[thread_.host]);
  }
  if (code != Code::kExpired) {
    if (program.old.signals_fence_as_written) out_.emit({.code = Code::kAwaitStores, .where = call.where});
    out_.emit({.code = code, .where = call.where, .number = id});
    return kNone;
  }
  check_only_waited_for(call);
  const uint32_t result = out_.temporary();
  out_.emit({.code = code, .where = call.where, .variable = result, .number = id});
  return out_.read(result, call.where);
}

ExprId Lowering::step_on_events(Code code, const Node& call) {
  const bool of_notices = call.children.size() == 2;
  if (of_notices && !(call.children[1].is_bare_name() && call.children[1].name.text == "notices")) {
    refuse(call.children[1].where, "expected 'notices'; without it, '{}' is about completions",
           call.name.text);
  }
  Pick pick = of_notices ? end(call.children[0], false) : completions(call.children[0], false);
  if (of_notices && builder_.program.queue_pair_of(pick.ids[0]).is_loopback()) {
    std::ranges::transform(pick.ids, pick.ids.begin(), peer_of);
  }
  if (code == Code::kArm && builder_.program.old.signals_fence_as_written)
    out_.emit({.code = Code::kAwaitStores, .where = call.where});
  const uint32_t result = code == Code::kHasEvent ? out_.temporary() : kNone;
  out_.emit(
      {.code = code, .where = call.where, .variable = result, .number = of_notices ? 1U : 0U, .pick = pick});
  return result == kNone ? kNone : out_.read(result, call.where);
}

}  // namespace ringcheck::language

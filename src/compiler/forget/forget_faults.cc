// Budgets that nothing can spend any more, and the failure of a path that nothing will use.
#include "compiler/forget/forget.h"

namespace ringcheck::compiler {
namespace {

Value stays_in_error(const Forgetting& forgetting, EndId end) {
  return !forgetting.codegen.plan.usage.ends[end].resets() && forgetting.directions[end].error();
}

Value stays_deaf(const Forgetting& forgetting, EndId end) {
  return !forgetting.codegen.plan.usage.ends[end].resets() && is_deaf(forgetting.codegen, end);
}

// Whether the end has, or may yet have, a request that only a fault makes time out.
Value may_wait(const Forgetting& forgetting, EndId end) {
  const DirectionCode& direction = forgetting.directions[end];
  return !stays_in_error(forgetting, end) && (direction.denied() || !stays_deaf(forgetting, peer_of(end))) &&
         (direction.has_requests() || forgetting.may_post(end));
}

// A silent end keeps no count of the places that unsignaled requests hold, so one that may be silent must
// not.
void forget_silence(const Forgetting& forgetting, EndId end) {
  const DirectionLayout& state = forgetting.codegen.layout.directions[end];
  forgetting.code.when(state.silent.total_bits() != 0 && forgetting.directions[end].error() &&
                           !forgetting.directions[end].has_failed_requests() && !forgetting.may_post(end),
                       [&] {
                         Column::set_all(forgetting.code,
                                         {{&state.silent, 0}, {&state.fading, 0}, {&state.unsignaled, 0}});
                       });
}

void forget_deaths(const Forgetting& forgetting) {
  const Program& program = forgetting.codegen.program;
  Value over = 1;
  for (EndId end = 0; end < program.ends(); ++end) {
    if (!program.queue_pair_of(end).reliable) {
      if (!forgetting.codegen.plan.usage.ends[end].resets()) {
        forget_silence(forgetting, end);
      }
      const Value has_placed_all =
          stays_deaf(forgetting, end) && !forgetting.directions[peer_of(end)].has_accepted();
      const Column& dying = forgetting.codegen.layout.directions[end].dying;
      dying.set(forgetting.code, dying.get(forgetting.code) && !has_placed_all);
      over = over && has_placed_all && !forgetting.directions[end].has_failed_requests() &&
             !forgetting.may_post(end);
    }
  }
  forgetting.code.when(over, [&] { forgetting.codegen.layout.nic_failures.set(forgetting.code, 0); });
}

void forget_time_outs(const Forgetting& forgetting) {
  const auto& [codegen, code, directions, prospects] = forgetting;
  const Program& program = codegen.program;
  const Layout& layout = codegen.layout;
  std::vector<Value> in_use(program.paths.size());
  Value times_out = 0;
  Value repeats = 0;
  for (EndId end = 0; end < program.ends(); ++end) {
    const QueuePair& queue_pair = program.queue_pair_of(end);
    const DirectionCode& direction = directions[end];
    if (!queue_pair.reliable && codegen.plan.directions[end].used && queue_pair.is_ud()) {
      in_use[queue_pair.path] = times_out = 1;  // No prospect tells whether a datagram is yet to come.
    } else if (!queue_pair.reliable && codegen.plan.directions[end].used && codegen.plan.can_fail[end]) {
      const Value waits = may_wait(forgetting, end);
      const Value sends = waits || codegen.plan.usage.resets_either_end(end) ||
                          (!direction.responder_error() &&
                           (direction.has_packets() || direction.pieces() || direction.unexecuted()));
      in_use[queue_pair.path] = in_use[queue_pair.path] || sends;
      times_out = times_out || (waits && !layout.failed_paths.get(code, queue_pair.path));
      repeats = repeats || (sends && queue_pair.is_srd());
    }
  }
  const auto keep_if = [&, &code = code](const Column& column, size_t index, Value live) {
    column.set(code, index, select(live, column.get(code, index), 0));
  };
  keep_if(layout.loss, 0, times_out || repeats);
  keep_if(layout.link_failures, 0, times_out);
  for (size_t path = 0; path < in_use.size(); ++path) {
    keep_if(layout.failed_paths, path, in_use[path]);
  }
}

}  // namespace

void forget_faults(const Forgetting& forgetting) {
  const auto& [codegen, code, directions, prospects] = forgetting;
  // Most states have spent their faults.
  Value left = codegen.layout.loss.get(code) | codegen.layout.link_failures.get(code);
  for (size_t path = 0; path < codegen.program.paths.size(); ++path) {
    left = left | codegen.layout.failed_paths.get(code, path);
  }
  code.when(left, [&] { forget_time_outs(forgetting); });
  if (codegen.program.nic_failures > 0) {
    forget_deaths(forgetting);
  }
}

}  // namespace ringcheck::compiler

#include "compiler/code/buffered_calls.h"

namespace ringcheck::compiler {

Value buffer_call(const Codegen& codegen, uint32_t thread, const Instruction& at, EndId end, Value taken) {
  const ThreadLayout& state = codegen.layout.threads[thread];
  Value is_kept = 0;
  for (const auto& [call, counts] : state.taken) {
    if (!counts_for(codegen.program.threads[thread].buffered_calls[call], at, end)) continue;
    const Value stores = state.stores.size(codegen.code);
    codegen.code.when(stores, [&, &counts = counts] {
      const bool is_pooled = at.code == Code::kRecv && codegen.program.pool_of(end) != kNone;
      counts.set(codegen.code, stores - 1, is_pooled ? 1 : counts.get(codegen.code, stores - 1) + taken);
    });
    is_kept = stores != 0;
  }
  return is_kept;
}

Value hidden_from(const Codegen& codegen, uint32_t viewer, Code code, EndId end) {
  Value hidden = 0;
  for (uint32_t thread = 0; thread < codegen.program.threads.size(); ++thread) {
    const ThreadLayout& state = codegen.layout.threads[thread];
    const uint32_t call = call_hidden_from(codegen.program, viewer, thread, code, end);
    if (state.taken.contains(call)) {
      const Cell sum = codegen.code.cell(hidden);
      codegen.code.for_range(0, state.stores.size(codegen.code), [&](Value store) {
        sum.set(sum.get() + state.taken.at(call).get(codegen.code, store));
      });
      hidden = sum.get();
    }
  }
  return hidden;
}

int64_t pass_on_calls(const Codegen& codegen, const std::vector<DirectionCode>& directions, uint32_t thread,
                      Value store) {
  Emitter& code = codegen.code;
  int64_t wakes = 0;
  for (const auto& [index, counts] : codegen.layout.threads[thread].taken) {
    const BufferedCall& call = codegen.program.threads[thread].buffered_calls[index];
    const Value taken = counts.get(code, store);
    code.when(store != 0,
              [&, &counts = counts] { counts.set(code, store - 1, counts.get(code, store - 1) + taken); });
    counts.remove(code, store);
    if (call.code == Code::kRecv) {
      const DirectionCode& arriving = directions[peer_of(call.end)];
      arriving.give_back_receives(call.passes_stores ? 0 : select(store == 0, taken, 0));
      wakes |= arriving.wake_on_accept();
    } else {
      wakes |= directions[call.end].wake_senders();
    }
  }
  return wakes;
}

void drop_buffered_calls(const Codegen& codegen, EndId end) {
  for (uint32_t thread = 0; thread < codegen.program.threads.size(); ++thread) {
    for (const auto& [call, counts] : codegen.layout.threads[thread].taken) {
      if (is_undone_by_reset(codegen.program.threads[thread].buffered_calls[call], end))
        counts.truncate(codegen.code, 0);
    }
  }
}

}  // namespace ringcheck::compiler

// A post, `poll` or `recv` acts at once for its own thread. But the newest store in that thread's buffer
// counts what it took, and others see that as still there until the store reaches memory.
#include "reference/fabric/rules.h"

namespace ringcheck::rules {

bool buffer_call(Move& move, uint32_t thread, const Instruction& at, EndId end, uint32_t taken) {
  std::vector<BufferedStore>& stores = move.state.threads[thread].stores;
  const std::vector<BufferedCall>& calls = move.program.threads[thread].buffered_calls;
  bool is_kept = false;
  for (uint32_t call = 0; call < calls.size() && !stores.empty(); ++call) {
    if (!counts_for(calls[call], at, end)) continue;
    uint32_t& count = stores.back().taken[call];
    count = at.code == Code::kRecv && move.program.pool_of(end) != kNone ? 1 : count + taken;
    is_kept = true;
  }
  return is_kept;
}

void give_back_receive(Move& move, EndId end) {
  if (move.program.pool_of(end) == kNone && !move.state.ends[end].is_deaf()) {
    ring_doorbell(move, end);
  }
}

uint32_t hidden_from(const Program& program, const State& state, uint32_t viewer, Code code, EndId end) {
  uint32_t hidden = 0;
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    if (const uint32_t call = call_hidden_from(program, viewer, id, code, end); call != kNone) {
      for (const BufferedStore& store : state.threads[id].stores) hidden += store.taken[call];
    }
  }
  return hidden;
}

void pass_on_calls(Move& move, uint32_t thread, uint32_t store) {
  std::vector<BufferedStore>& stores = move.state.threads[thread].stores;
  for (uint32_t index = 0; index < stores[store].taken.size(); ++index) {
    const BufferedCall& call = move.program.threads[thread].buffered_calls[index];
    if (store > 0) {
      stores[store - 1].taken[index] += stores[store].taken[index];
    } else if (call.code == Code::kRecv && !call.passes_stores) {
      for (uint32_t left = stores[store].taken[index]; left > 0; --left) give_back_receive(move, call.end);
    }
  }
}

void drop_buffered_calls(Move& move, EndId end) {
  for (uint32_t id = 0; id < move.program.threads.size(); ++id) {
    for (BufferedStore& store : move.state.threads[id].stores) {
      for (uint32_t call = 0; call < store.taken.size(); ++call) {
        if (is_undone_by_reset(move.program.threads[id].buffered_calls[call], end)) store.taken[call] = 0;
      }
    }
  }
}

}  // namespace ringcheck::rules

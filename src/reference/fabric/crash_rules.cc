// A host's crash, and the words that survive it.
#include <algorithm>
#include <utility>

#include "language/crashes.h"
#include "language/signals.h"
#include "reference/fabric/rules.h"

namespace ringcheck::rules {
namespace {

bool has_durable_copy(const Fabric& fabric, const State& state, uint32_t address) {
  return state.crashes > 0 && fabric.program().arrays[fabric.array_of(address)].persistent;
}

bool is_marked(const Program& program, const State& state, uint32_t mark) {
  return state.memory[program.arrays[mark].first] != 0;
}

bool can_crash_now(const Attempt& at) {
  const uint32_t host = at.step.actor;
  return at.state.crashes > 0 && can_crash(at.program, host) &&
         (restarts(at.program, host) || !is_marked(at.program, at.state, crash_mark_of(at.program, host)));
}

void lose_memory(const Move& move, uint32_t host) {
  for (uint32_t address = 0; address < move.program.words; ++address) {
    const Array& array = move.program.arrays[move.fabric.array_of(address)];
    if (array.host != host) continue;
    DurableWord& durable = move.state.durable[address];
    durable.writers = 0;
    const int64_t left = array.is_crash_mark ? 1 : durable.value;
    // No old value is kept: the host's threads are gone, and others can only wait for its mark.
    if (std::exchange(move.state.memory[address], left) != left && move.observer != nullptr) {
      move.observer->wrote(address, left);
    }
  }
}

void lose_end(Move& move, EndId id) {
  EndState& end = move.state.ends[id];
  see_doorbells(move, id);
  leave_orphans(move, id);
  end.requests.clear();
  cut_off(move, id);
  stop_failed_requests(end);
  end.completions.clear();
  end.notices.clear();
  end.loans.clear();
  end.unsignaled = end.unanswered = end.buffered = 0;
  end.next_error = Status::kFlushed;
}

void crash(Move& move, Step step) {
  const Program& program = move.program;
  State& state = move.state;
  const uint32_t host = step.actor;
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    if (program.threads[thread].host != host) continue;
    state.threads[thread] = move.fabric.blank_thread(thread);
    state.threads[thread].pc = pc_after_crash(program.threads[thread]);
  }
  for (const EndId end : ends_of_host(program, host)) lose_end(move, end);
  for (uint32_t pool = 0; pool < program.pools.size(); ++pool) {
    if (program.pools[pool].host == host) state.receives[pool] = 0;
  }
  for (uint32_t adapter = 0; adapter < state.device_queues.size(); ++adapter) {
    if (move.fabric.adapters()[adapter].host == host) state.device_queues[adapter].clear();
  }
  for (uint32_t id = 0; const SignalPlace& signal : signals_of(program)) {
    if (signal.host == host) state.signals[id] = 0;
    ++id;
  }
  lose_memory(move, host);
  if (--state.crashes == 0) state.durable.clear();
}

void track_crash(Tracking& taken) {
  const Program& program = taken.fabric.program();
  Tracked& tracked = taken.tracked;
  for (const EndId id : ends_of_host(program, taken.step.actor)) {
    taken.fail_all(id);
    EndNumbers& end = tracked.ends[id];
    std::ranges::unique_copy(end.placement, std::back_inserter(taken.lost));
    end.requests = end.completions = end.notices = end.placement = {};
  }
  for (const uint32_t number : taken.lost) tracked.stories[number - 1].lost_with_adapter = true;
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    tracked.buffered[thread].resize(taken.after.threads[thread].posts.size());
  }
  for (uint32_t adapter = 0; adapter < taken.after.device_queues.size(); ++adapter) {
    tracked.device_queues[adapter].resize(taken.after.device_queues[adapter].size());
  }
}

// kNone past the host's last persistent word.
uint32_t address_written_back(const Program& program, Step step) {
  for (const Array& array : program.arrays) {
    if (!array.persistent || array.host != step.actor) continue;
    if (step.which < array.size) return array.first + step.which;
    step.which -= array.size;
  }
  return kNone;
}

bool can_write_back(const Attempt& at) {
  const uint32_t address = address_written_back(at.program, at.step);
  return address != kNone && at.state.crashes > 0 &&
         at.state.durable[address] != DurableWord{at.state.memory[address]};
}

Subject word_written_back(const Attempt& at) {
  const uint32_t address = address_written_back(at.program, at.step);
  return {"", address, at.state.memory[address]};
}

Subject fate_of_host(const Attempt& at) {
  return {.remark =
              restarts(at.program, at.step.actor) ? ", and the host restarts" : ", and the host stays down"};
}

constexpr auto kCrashTable = std::to_array<Rule>({
    {.kind = StepKind::kCrash,
     .enabled = can_crash_now,
     .fire = crash,
     .subject = fate_of_host,
     .track = track_crash},
    {.kind = StepKind::kWriteBack,
     .choices = [](const Attempt& at) -> uint32_t { return at.state.durable.size(); },
     .enabled = can_write_back,
     .fire = [](Move& move, Step step) { write_back(move, address_written_back(move.program, step)); },
     .subject = word_written_back},
});

}  // namespace

void note_unflushed(const Move& move, EndId requester, uint32_t address) {
  if (has_durable_copy(move.fabric, move.state, address)) {
    move.state.durable[address].writers |= move.program.queue_pair_of(requester).flush_bits[requester % 2];
  }
}

void disown_unflushed(const Move& move, EndId requester) {
  for (uint32_t address = 0; address < move.state.durable.size(); ++address) {
    if (move.program.arrays[move.fabric.array_of(address)].host == move.program.host_of(peer_of(requester)))
      move.state.durable[address].writers &= ~move.program.queue_pair_of(requester).flush_bits[requester % 2];
  }
}

void flush_to_media(const Move& move, EndId requester, const Request& flush) {
  const int64_t own = move.program.queue_pair_of(requester).flush_bits[requester % 2];
  for (uint32_t address = flush.remote; address < flush.remote + flush.operand; ++address) {
    if (move.program.arrays[move.fabric.array_of(address)].host != move.program.host_of(peer_of(requester)))
      continue;
    if (has_durable_copy(move.fabric, move.state, address) &&
        (move.state.durable[address].writers & own) != 0) {
      write_back(move, address);
    }
  }
}

void write_back(const Move& move, uint32_t address) {
  if (has_durable_copy(move.fabric, move.state, address)) {
    move.state.durable[address] = {move.state.memory[address]};
  }
}

constinit const std::span<const Rule> kCrashRules = kCrashTable;

}  // namespace ringcheck::rules

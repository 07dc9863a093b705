// Device memory. What an adapter writes there waits in its device queue, where only that adapter sees it.
#include <algorithm>

#include "reference/fabric/rules.h"

namespace ringcheck::rules {
namespace {

bool is_device(const Fabric& fabric, uint32_t address) {
  return fabric.program().arrays[fabric.array_of(address)].device;
}

// The length of the shortest start of the queue that has all of its first `size` words that a read waits for.
uint32_t awaited(const std::vector<DeviceWord>& queue, uint32_t size) {
  while (size > 0 && queue[size - 1].relaxed) {
    --size;
  }
  return size;
}

}  // namespace

int64_t adapter_reads(const Fabric& fabric, const State& state, EndId end, uint32_t address) {
  int64_t value = state.memory[address];
  if (is_device(fabric, address)) {
    for (const DeviceWord& word : state.device_queues[fabric.adapter_of(end)]) {
      value = word.address == address ? word.value : value;
    }
  }
  return value;
}

void adapter_writes(Move& move, EndId end, uint32_t address, int64_t value, bool strict) {
  if (!is_device(move.fabric, address)) {
    return move.write(address, value);
  }
  const uint32_t adapter = move.fabric.adapter_of(end);
  std::vector<DeviceWord>& queue = move.state.device_queues[adapter];
  if (queue.size() == device_queue_size(move.program, move.program.host_of(end))) {
    move.reach(Points::kStoresFull);
    drain(move, adapter, 0);
  }
  queue.push_back({address, value, move.program.queue_pair_of(end).placement == Placement::kAny});
  for (DeviceWord& word : queue) {
    word.relaxed = word.relaxed && !strict;
  }
}

void note_device_queue(Move& move, EndId responder, Request& request) {
  if (is_read(request.verb) && is_device(move.fabric, request.remote)) {
    const std::vector<DeviceWord>& queue = move.state.device_queues[move.fabric.adapter_of(responder)];
    request.device_ahead = awaited(queue, queue.size());
  }
}

bool can_drain(const State& state, uint32_t adapter, uint32_t index) {
  if (state.device_queues.empty() || index >= state.device_queues[adapter].size()) {
    return false;
  }
  const std::vector<DeviceWord>& queue = state.device_queues[adapter];
  return std::ranges::find(queue, queue[index].address, &DeviceWord::address) == queue.begin() + index;
}

void drain(Move& move, uint32_t adapter, uint32_t index) {
  std::vector<DeviceWord>& queue = move.state.device_queues[adapter];
  move.write(queue[index].address, queue[index].value);
  queue.erase(queue.begin() + index);
  for (const EndId end : move.fabric.adapters()[adapter].ends) {
    for (Request& request : move.state.ends[peer_of(end)].requests) {
      request.device_ahead = awaited(queue, request.device_ahead - (index < request.device_ahead ? 1 : 0));
    }
  }
}

// The rules.

namespace {

Subject drained_word(const Attempt& at) {
  const DeviceWord& word = at.state.device_queues[at.step.actor][at.step.which];
  return {"", word.address, word.value};
}

void track_drain(Tracking& taken) {
  std::vector<uint32_t>& queue = taken.tracked.device_queues[taken.step.actor];
  queue.erase(queue.begin() + taken.step.which);
}

constexpr auto kDeviceTable = std::to_array<Rule>({
    {.kind = StepKind::kDrain,
     .choices = [](const Attempt& at) -> uint32_t {
       return at.state.device_queues.empty() ? 0 : at.state.device_queues[at.step.actor].size();
     },
     .enabled = [](const Attempt& at) { return can_drain(at.state, at.step.actor, at.step.which); },
     .fire = [](Move& move, Step step) { drain(move, step.actor, step.which); },
     .subject = drained_word,
     .request = [](const Attempt& at,
                   const Tracked& tracked) { return tracked.device_queues[at.step.actor][at.step.which]; },
     .track = track_drain},
});

}  // namespace

constinit const std::span<const Rule> kDeviceRules = kDeviceTable;

}  // namespace ringcheck::rules

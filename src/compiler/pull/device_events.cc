// What writes to device memory clash with, and how they drain.
#include <algorithm>

#include "compiler/pull/events.h"

namespace ringcheck::compiler {

// Whether one is a drain, and the other reads its word through the same adapter. A read that waits for the
// drain takes it by drain_awaited_by(). Both ways there would give a queue of n reads 2^n histories.
bool Events::sees_past_drain(const Event& one, const Event& other) const {
  const auto reads = [](const Event& event) {
    return event.kind == ActionKind::kSample || event.kind == ActionKind::kFetch;
  };
  return (one.kind == ActionKind::kDrain ? reads(other) : other.kind == ActionKind::kDrain && reads(one)) &&
         table_.adapter_of(one) == table_.adapter_of(other);
}

// A read waits for what is queued when it is accepted, or when a word ahead of it is placed; and for a
// relaxed word only if a strict one has followed it. So those can come first to some purpose.
void Events::list_device_clashes(EventId id, std::vector<EventId>& list) const {
  const Event& write = at(id);
  const EndId adapter = table_.adapter_of(write);
  const Shape& devices = tape_.shape(table_.part_of_drains());
  const auto is_ahead_of_another_read = [&](EventId other) {
    return std::ranges::any_of(devices.device_reads, [&](EventId read) {
      return !is_done(read) && at(read).needs[0].contains(other) && !at(read).needs[0].contains(id);
    });
  };
  for (const EventId read : devices.device_reads) {
    if (const EventSpan packet = at(read).needs[1];
        table_.adapter_of(at(read)) == adapter && !at(read).needs[0].contains(id)) {
      list_pending(packet, list);
    }
  }
  const bool is_relaxed = table_.program.queue_pair_of(write.actor).placement == Placement::kAny;
  for (const EventId other : devices.device_writes) {
    if (is_pending(other) && table_.adapter_of(at(other)) == adapter && !at(other).follows.contains(id) &&
        (is_ahead_of_another_read(other) || (is_relaxed && at(other).is_strict))) {
      list.push_back(other);
    }
  }
}

// kNone if its word is not in the queue.
uint32_t Events::choice_of_drain(EventId drain, Tape::State state) const {
  const auto find = [](const PullTable& table, const uint64_t* words, uint32_t adapter,
                       uint32_t word) -> int64_t {
    const uint32_t size = table.layout.devices.at(adapter).queue.read_size(words);
    for (uint32_t entry = 0; entry < size; ++entry) {
      if (table.queued_word(adapter, entry, words) == word) return entry;
    }
    return kNone;
  };
  return tape_.ask_of_event(find, state, at(drain).actor, drain);
}

// It waits for the oldest strict word of the queue.
EventId Events::drain_awaited_by(EventId sample, Tape::State state) const {
  const auto is_awaited = [](const PullTable& table, const uint64_t* words, uint32_t adapter,
                             uint32_t word) -> int64_t {
    const Queue& queue = table.layout.devices.at(adapter).queue;
    for (uint32_t entry = 0; entry < queue.read_size(words); ++entry) {
      if (queue.read(words, entry, Part::kStrict) != 0) {
        return table.queued_word(adapter, entry, words) == word;
      }
    }
    return 0;
  };
  const EventSpan drains = has(sample, kOnDevice) ? of_part(table_.part_of_drains()) : EventSpan();
  for (EventId id = drains.first; id < drains.end; ++id) {
    if (at(id).actor == table_.adapter_of(at(sample)) && !is_done(id) &&
        tape_.ask_of_event(is_awaited, state, at(id).actor, id) != 0) {
      return id;
    }
  }
  return kNone;
}

}  // namespace ringcheck::compiler

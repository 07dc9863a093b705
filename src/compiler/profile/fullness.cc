#include "compiler/profile/fullness.h"

#include "compiler/native_model.h"

namespace ringcheck {
namespace {

uint32_t requests_under_way(const compiler::NativeModel& model, EndId end, const uint64_t* state) {
  const compiler::DirectionLayout& direction = model.layout.directions[end];
  const uint32_t items = direction.items.read_size(state);
  if (const uint32_t words = model.plan.directions[end].word_places; words != 0)
    return (items * model.program.queue_pair_of(end).unplaced + words - 1) / words;
  if (!direction.has_long_requests) return items;
  uint32_t requests = 0;
  for (uint32_t at = 0; at < items; ++at) requests += direction.items.read(state, at, compiler::Part::kLast);
  return requests;
}

// Each can leave a thread an old value.
uint32_t most_writes_to_a_word(const compiler::NativeModel& model, EndId end, const uint64_t* state) {
  const compiler::DirectionLayout& direction = model.layout.directions[end];
  uint32_t most = 0;
  for (const uint32_t array : direction.targets.arrays()) {
    if (!model.layout.keeps_old_values(array)) continue;
    std::vector<uint32_t> writes(model.program.arrays[array].size);
    for (uint32_t at = direction.items.read_size(state); at-- > 0;) {
      const int64_t word =
          direction.items.read(state, at, compiler::Part::kAddress) - direction.targets.base(array);
      if (word >= 0 && word < std::ssize(writes)) most = std::max(most, ++writes[word]);
    }
  }
  return most;
}

}  // namespace

bool spends_fault(const Model& model, const uint64_t* before, const uint64_t* after) {
  return std::ranges::any_of(model.fault_fields(), [&](BitField field) {
    return (before[field.word] ^ after[field.word]) >> field.shift << (64 - field.bits) != 0;
  });
}

Fullness stores_in(const Model& model, const uint64_t* state) {
  const auto& native = dynamic_cast<const compiler::NativeModel&>(model);
  Fullness stores;
  for (EndId end = 0; end < native.program.ends(); ++end)
    stores.add(most_writes_to_a_word(native, end, state));
  for (uint32_t id = 0; id < native.program.threads.size(); ++id) {
    const compiler::ThreadLayout& thread = native.layout.threads[id];
    if (!native.program.threads[id].stores_privately) stores.add(thread.stores.read_size(state));
    for (const auto& [array, old] : thread.old_values) {
      for (uint32_t word = 0; word < native.program.arrays[array].size; ++word)
        stores.add(old.counts.read(state, word));
    }
  }
  return stores;
}

Fullness unplaced_in(const Model& model, const uint64_t* state, std::span<const uint32_t> pairs) {
  const auto& native = dynamic_cast<const compiler::NativeModel&>(model);
  Fullness unplaced;
  for (const uint32_t pair : pairs) {
    for (const EndId end : {2 * pair, 2 * pair + 1}) unplaced.add(requests_under_way(native, end, state));
  }
  return unplaced;
}

Fullness notices_in(const Model& model, const uint64_t* state, std::span<const uint32_t> pairs) {
  const compiler::Layout& layout = dynamic_cast<const compiler::NativeModel&>(model).layout;
  Fullness notices;
  for (const uint32_t pair : pairs) {
    for (const EndId end : {2 * pair, 2 * pair + 1}) {
      const compiler::DirectionLayout& own = layout.directions[end];
      uint32_t held = own.notices.read_size(state);
      for (uint32_t at = own.items.read_size(state); at-- > 0;) {
        const compiler::Item item = own.item_kinds.kind(own.items.read(state, at, compiler::Part::kKind));
        held += item == compiler::Item::kNotice || item == compiler::Item::kImmediate ? 1 : 0;
      }
      notices.add(held);
    }
  }
  return notices;
}

Fullness entries_in(const Model& model, const uint64_t* state, std::span<const EndId> ends) {
  const compiler::Layout& layout = dynamic_cast<const compiler::NativeModel&>(model).layout;
  Fullness entries;
  for (const EndId end : ends) {
    const compiler::DirectionLayout& own = layout.directions[end];
    uint32_t packets = 0;
    for (const compiler::Queue* queue : {&own.items, &own.stale, &own.unexecuted, &own.pieces, &own.notices})
      packets += queue->read_size(state);
    uint32_t requests = own.requests.read_size(state) + own.completions.read_size(state);
    for (const compiler::ThreadLayout& thread : layout.threads) {
      if (thread.buffered.places.contains(end)) requests += thread.buffered.places.at(end).read(state);
    }
    entries.add(std::max({packets, requests, own.loans.read_size(state)}));
  }
  return entries;
}

}  // namespace ringcheck

#include "compiler/pull/shapes.h"

namespace ringcheck::compiler {

// It lists what is left out, so that whatever a direction gains is part of its shape.
BitSet shape_bits(const Layout& layout, EndId end) {
  const DirectionLayout& own = layout.directions[end];
  std::vector<uint64_t> masks = layout.components[layout.direction_component(end)].mask;
  const auto leave_out = [&](BitField field) { masks[field.word] &= ~mask_of(field); };
  const auto leave_out_parts = [&](const Queue& queue, std::initializer_list<Part> parts) {
    for (uint32_t index = 0; index < queue.width(); ++index) {
      std::ranges::for_each(parts, [&](Part part) { leave_out(queue.bit_field(index, part)); });
    }
  };
  for (const Queue* queue :
       {&own.items, &own.stale, &own.unexecuted, &own.requests, &own.notices, &own.pieces}) {
    leave_out_parts(*queue,
                    {Part::kAddress, Part::kValue, Part::kExpected, Part::kId, Part::kLocal, Part::kUnseen});
  }
  std::vector<const Queue*> unread = {&own.completions, &own.loans};
  if (const auto device = layout.devices.find(end); device != layout.devices.end()) {
    unread.push_back(&device->second.queue);
  }
  for (const Queue* queue : unread) {
    leave_out(queue->size_field());
    leave_out_parts(*queue, {Part::kKind, Part::kAddress, Part::kValue, Part::kStrict, Part::kId,
                             Part::kPlaces, Part::kLocal});
  }
  for (const Column* column : {&own.failures, &own.first_failure, &own.unsignaled, &own.places}) {
    leave_out(column->bit_field());
  }
  BitSet bits;
  for (size_t word = 0; word < masks.size(); ++word) {
    bits.add(word, masks[word]);
  }
  bits.add(layout.directions[peer_of(end)].error.bit_field());
  bits.add(layout.directions[peer_of(end)].serving.bit_field());
  bits.add(layout.directions[peer_of(end)].rejoining.bit_field());
  if (own.items.range(Part::kRegion).high != 0 || own.requests.range(Part::kRegion).high != 0) {
    std::ranges::for_each(layout.keys, [&](const Column& key) { bits.add(key.bit_field()); });
  }
  return bits;
}

EventSpan Shapes::reserve(uint32_t count) {
  const auto first = static_cast<EventId>(events.size());
  stages.resize(first + count, Stage::kDone);
  events.resize(first + count);
  return {first, first + count};
}

Event& Shapes::add(EventId id, ActionKind kind, uint32_t actor) {
  stages[id] = Stage::kPending;
  return events[id] = {.kind = kind, .actor = actor};
}

const Shape& Shapes::add(const Key& key, std::unique_ptr<Shape> shape) {
  shape->lanes.all.end = events.size();
  shape->number = shape->lanes.all.empty() ? 0 : shapes_.size() + 1;
  for (const WordUse& use : shape->uses) {
    events[use.event].may_vary = true;
  }
  bytes_of_shapes_ += sizeof(Shape) + shape->uses.capacity() * sizeof(WordUse);
  for (const auto* ids : {&shape->updates, &shape->receivers, &shape->device_writes, &shape->device_reads}) {
    bytes_of_shapes_ += ids->capacity() * sizeof(EventId);
  }
  shapes_.push_back(std::move(shape));
  index_.add(key);
  return *shapes_.back();
}

}  // namespace ringcheck::compiler

// The *parts* of a state that have events are its directions, its device queues and each store buffer. A
// part's *shape* is what it holds, less the values and the addresses. Its events depend only on that, but for
// the words that they touch. A search meets few shapes, so the events of each are listed once, and keep their
// ids.
#pragma once

#include <memory>
#include <vector>

#include "compiler/pull/event.h"
#include "compiler/pull/key_index.h"
#include "compiler/pull/pull_table.h"

namespace ringcheck::compiler {

BitSet shape_bits(const Layout& layout, EndId end);

// An event that touches a word, and where a state says which.
class WordUse {
 public:
  // `words` has the word for each value of the field, and must last.
  WordUse(EventId id, BitField field, const std::vector<uint32_t>& words)
      : event(id),
        mask_(mask_of(field) >> field.shift),
        words_(words.data()),
        index_(field.word),
        shift_(field.shift) {}

  uint32_t word_in(const uint64_t* state) const { return words_[state[index_] >> shift_ & mask_]; }

  EventId event;

 private:
  uint32_t mask_;
  const uint32_t* words_;
  uint32_t index_;
  uint32_t shift_;
};

struct Shape {
  uint32_t number = 0;        // 0 if it has no events.
  bool is_explicit = false;   // It makes its queue pair so.
  bool is_contested = false;  // Its `receivers` are visible.
  uint32_t notices_due = 0;   // That are in flight, if a pool or a fence could make that matter.
  uint32_t notices = 0;  // That its responder holds once all events have happened, if it has the receives.
  std::vector<WordUse> uses;
  Lanes lanes;  // Only a direction has more than `all`.
  std::vector<EventId> updates;
  std::vector<EventId> options;
  std::vector<EventId> receivers;  // The accepts that take a receive.
  // Of the device queues: the events of directions that write device memory, and that sample it.
  std::vector<EventId> device_writes;
  std::vector<EventId> device_reads;
};

// The shapes that have been met, and their events. For one thread at a time.
class Shapes {
 public:
  // A new shape is given to `describe`, which reserves its events.
  template <typename Describe>
  const Shape& find_or_add(const Key& key, const Describe& describe) {
    const uint32_t index = index_.find(key);
    if (index != kNone) [[likely]] {
      return *shapes_[index];
    }
    auto shape = std::make_unique<Shape>(Shape{.lanes = {.all = reserve(0)}});
    describe(*shape);
    return add(key, std::move(shape));
  }

  // They stand for no step until they are added.
  EventSpan reserve(uint32_t count);
  Event& add(EventId id, ActionKind kind, uint32_t actor);

  size_t bytes() const {
    return events.capacity() * sizeof(Event) + stages.capacity() + bytes_of_shapes_ + index_.bytes();
  }

  std::vector<Event> events;
  std::vector<Stage> stages;  // Histories changes them, and then changes them back.

 private:
  const Shape& add(const Key& key, std::unique_ptr<Shape> shape);

  std::vector<std::unique_ptr<Shape>> shapes_;
  size_t bytes_of_shapes_ = 0;
  KeyIndex index_;
};

}  // namespace ringcheck::compiler

// Lists the events of one direction, and what each needs. This follows "The life of a request" in
// docs/fabric.md.
#pragma once

#include "compiler/pull/shapes.h"
#include "compiler/pull/ties.h"

namespace ringcheck::compiler {

class DirectionReader {
 public:
  // The state need have only the bits of the direction's shape.
  DirectionReader(const PullTable& table, Shapes& shapes, const uint64_t* state, EndId end, Shape& shape);
  void read(std::span<const uint64_t> candidates, Ties ties);  // It goes by those among its `errors`.

 private:
  // Stale packets count as further items.
  int64_t item(uint32_t index, Part part) const {
    return index < items_ ? layout_.items.read(state_, index, part)
                          : layout_.stale.read(state_, index - items_, part);
  }
  int64_t due(uint32_t index, Part part) const { return layout_.requests.read(state_, index, part); }
  Item item_kind(uint32_t index) const { return facts_.item_kinds[item(index, Part::kKind)]; }
  bool ends_request(uint32_t index) const {
    return !layout_.has_long_requests || item(index, Part::kLast) != 0;
  }
  Event& add(EventId id, ActionKind kind) { return shapes_.add(id, kind, end_); }
  EventSpan places(uint32_t first, uint32_t end) const {
    return {lanes_.places.first + first, lanes_.places.first + end};
  }
  EventSpan accept_of(uint32_t index) const {
    return {lanes_.accepts.first + index, lanes_.accepts.first + index + 1};
  }

  bool is_refused() const;
  bool needs_explicit_steps();

  // Where the state has an address of an item, or of an entry of the send queue.
  BitField item_field(uint32_t index, Part part) const {
    return index < items_ ? layout_.items.bit_field(index, part)
                          : layout_.stale.bit_field(index - items_, part);
  }
  BitField due_field(uint32_t index, Part part) const { return layout_.requests.bit_field(index, part); }
  void touch(EventId id, BitField address, const std::vector<uint32_t>& words, bool writes);
  void read_items();
  void add_fetch(uint32_t index, uint32_t request);
  void add_accept(uint32_t index, Item kind);
  void add_word(uint32_t index, uint32_t request);
  void add_notice(uint32_t index);
  EventId add_raise(EventSpan placed);
  void add_atomic(EventId id, EventId update, BitField address);
  void add_execute(EventSpan accept, uint32_t ahead, BitField address);
  // The entries of one request, and the events that its acknowledgement needs.
  struct Request {
    uint32_t first = 0;
    uint32_t end = 0;
    Due kind = Due::kNothing;
    uint32_t ahead = 0;  // The items that its packet is behind, if it has yet to be accepted.
    EventSpan before;    // The acknowledgement of the request before.
    EventSpan service;
    EventSpan packets;
  };
  void add_useful_sample(const Request& request, uint32_t entry, bool is_flush);
  void add_samples(const Request& request);
  void add_landings(const Request& request);
  void add_returns(const Request& request);
  void add_acknowledgement(const Request& request);
  void add_service(const Request& request);
  EventSpan returns_of(const Request& request) const {
    return {lanes_.returns.first + request.first, lanes_.returns.first + request.end};
  }
  EventSpan success_of(const Request& request) const;
  Request request_after(uint32_t entry) const;
  EventSpan acknowledgement_before(const Request& request) const {
    const EventId own = lanes_.acknowledgements.first + request.first;
    return {own - std::min(request.first, 1U), own};
  }
  void read_requests();
  std::vector<EventSpan> fetches_of_requests(uint32_t requests) const;
  void read_failures();
  EventSpan never();
  void add_errors(std::span<const uint64_t> candidates);

  const PullTable& table_;
  Shapes& shapes_;
  const uint64_t* state_;
  EndId end_;
  const QueuePair& queue_pair_;
  const Direction& plan_;
  const DirectionLayout& layout_;
  const PullTable::OfDirection& facts_;
  Shape& shape_;
  Lanes& lanes_;
  uint32_t placing_;
  uint32_t items_;
  uint32_t stale_;
  bool error_;
  Ties ties_;

  // While the items are read. A word waits for the items from `barrier_` to `barrier_end_`, and so for all
  // before.
  uint32_t barrier_ = 0;
  uint32_t barrier_end_ = 0;
  EventId accepts_from_ = 0;  // Likewise for an accept.
  uint32_t unpassed_ = 0;     // So many items come before even a relaxed atomic.
  uint32_t notices_ = 0;
  EventId next_atomic_ = 0;
  EventId next_raise_ = 0;
  uint32_t past_flushes_ = 0;  // The entry behind the last flush so far that has yet to be served.
};

}  // namespace ringcheck::compiler

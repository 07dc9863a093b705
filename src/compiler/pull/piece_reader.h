// Lists the events of one direction under `srd` or `ud`. This follows docs/fabric/srd-and-ud.md.
//
// `places`, `fetches` and `accepts` have an id for each item, and then one for each piece. Notices and
// completions join their queues in any order. One that is taken for its own sake clashes with its rivals. One
// that is only needed does not, so each is also needed by an event that stands for its being the next.
#pragma once

#include "compiler/pull/shapes.h"
#include "compiler/pull/ties.h"
#include "language/tables/stages.h"

namespace ringcheck::compiler {

class PieceReader {
 public:
  // The state need have only the bits of the direction's shape.
  PieceReader(const PullTable& table, Shapes& shapes, const uint64_t* state, EndId end, Shape& shape);
  void read(std::span<const uint64_t> candidates, Ties ties);  // It goes by those among its `errors`.

 private:
  PieceStage stage(uint32_t piece) const {
    return queue_pair_.is_ud() ? PieceStage::kNotice
                               : static_cast<PieceStage>(layout_.pieces.read(state_, piece, Part::kKind));
  }
  bool may_take(ActionKind kind) const { return has_action(candidates_, facts_[kind].first); }
  EventSpan accepts(uint32_t first, uint32_t end) const {
    return {lanes_.pieces.first + first, lanes_.pieces.first + end};
  }
  Event& add(EventId id, ActionKind kind, uint32_t piece = kNone);

  uint32_t count_notices() const;
  bool needs_explicit_steps() const;
  void reserve_nexts();
  Event& add_next(EventSpan& nexts, EventId id);
  EventSpan needs_of(uint32_t slot);
  void add_word(uint32_t slot, const Queue& queue, uint32_t index);
  void add_raise(uint32_t slot);
  void add_option(ActionKind kind, uint32_t piece, EventSpan needs);
  void read_word(uint32_t piece, bool is_late);
  void read_notice(uint32_t first, uint32_t piece, bool is_late);
  void read_request(uint32_t first, uint32_t end);
  void read_sends();
  void add_errors();

  Shapes& shapes_;
  const uint64_t* state_;
  EndId end_;
  const QueuePair& queue_pair_;
  const DirectionLayout& layout_;
  const PullTable::OfDirection& facts_;
  Shape& shape_;
  Lanes& lanes_;
  uint32_t items_;
  uint32_t pieces_;
  uint32_t requests_;
  bool error_;
  uint32_t late_;  // Of the pieces.
  bool is_served_;
  bool rests_need_orders_;
  std::span<const uint64_t> candidates_;
  Ties ties_;
  EventId next_completion_ = 0;
};

}  // namespace ringcheck::compiler

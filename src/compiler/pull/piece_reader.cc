// Under `srd` and `ud` a word is like one that overtakes. The other events are these:
//
// What each event needs, and what it conflicts with:
// - Placing a word. Needs: an older one in the queue that is just like it, since the two only change places.
// - Accepting a notice. Needs: the accepts of its words.
// - Raising a notice. Needs: its accept, and the words that it waits for. Conflicts: the other raises.
// - Completion. Needs: the accepts of its pieces; under `ud`, only the completions before it. Conflicts:
//   under `srd`, the other completions.
// - The time-out of any one request. Conflicts: the fetches, the completions, and the vanishing of what is
//   late already.
//
// `poll`, `recv` and their tests pull only into an empty queue, and only its next entry. The rivals of that
// entry can all come later, so no order is tried for them. A history has one time-out of a direction at most.
// So each event is a step before a `close` of an `srd` end that can time out.
//
// Repeating, dropping and outrunning are observable. So is accepting a notice, while its outcome or its wait
// is in doubt: notices outnumber their places or the receives that the adapter has seen, another request can
// still write one of its words, or more than `unplaced` datagrams are in flight.
//
// A quiet successor has its notices and completions in one order. That loses no hang. From a hang, take what
// the queues hold, for as long as some run can, and add to them only what a thread pulls. The quiet states
// after that are hangs too, and one of them has that order. With `quiet()` or an avoidable end, every order
// is tried.
//
// Such a queue pair is explicit if it writes device memory, can resend a word, or can meet a crash. It is
// explicit while a `read` is under way, an end in error has requests, or both a death and a time-out can
// come. To save time, it is also explicit while more than three requests can time out for free, or a death or
// a rest could tell the order of more than three entries.
#include "compiler/pull/piece_reader.h"

#include <algorithm>

namespace ringcheck::compiler {
namespace {

// Each order of more events than this, or each subset of more time-outs, is better stored once than tried
// from every state.
constexpr uint32_t kMostRivals = 3;

EventSpan only(EventId id) { return {id, id + 1}; }

}  // namespace

PieceReader::PieceReader(const PullTable& table, Shapes& shapes, const uint64_t* state, EndId end,
                         Shape& shape)
    : shapes_(shapes),
      state_(state),
      end_(end),
      queue_pair_(table.program.queue_pair_of(end)),
      layout_(table.layout.directions[end]),
      facts_(table.directions[end]),
      shape_(shape),
      lanes_(shape.lanes),
      items_(layout_.items.read_size(state)),
      pieces_(layout_.pieces.read_size(state)),
      requests_(layout_.requests.read_size(state)),
      error_(layout_.error.read(state) != 0),
      late_(error_ ? pieces_ : layout_.late_pieces.read(state)),
      is_served_(!table.layout.directions[peer_of(end)].is_deaf(state)),
      rests_need_orders_(has_step(table.program, Code::kQuiet) || has_avoidable_end(table.program)) {}

Event& PieceReader::add(EventId id, ActionKind kind, uint32_t piece) {
  Event& event = shapes_.add(id, kind, end_);
  event.is_of_piece = true;
  event.piece = piece == kNone ? kNone : lanes_.pieces.first + piece;
  return event;
}

// Those that have yet to be raised.
uint32_t PieceReader::count_notices() const {
  uint32_t notices = 0;
  for (uint32_t item = 0; item < items_; ++item) {
    notices += facts_.item_kinds[layout_.items.read(state_, item, Part::kKind)] == Item::kNotice ? 1 : 0;
  }
  for (uint32_t piece = 0; is_served_ && piece < pieces_; ++piece) {
    notices += stage(piece) == PieceStage::kNotice ? 1 : 0;
  }
  return notices;
}

bool PieceReader::needs_explicit_steps() const {
  for (uint32_t piece = 0; piece < pieces_; ++piece) {
    const PieceStage at = stage(piece);
    if (at == PieceStage::kRead || at == PieceStage::kUnsampled || at == PieceStage::kResult) {
      return true;
    }
  }
  const bool may_die =
      std::ranges::any_of(facts_.deaths, [&](uint32_t death) { return has_action(candidates_, death); });
  const uint32_t rivals = std::max(count_notices(), queue_pair_.is_srd() ? requests_ : 0);
  const bool times_out_freely = may_take(ActionKind::kTimeOut) || may_take(ActionKind::kTimeOutOnFailedPath);
  // A history has at most one time-out of a direction, and a death could tell of several.
  return (error_ && requests_ != 0) || items_ > kMostTiedItems || (may_die && lanes_.time_outs != 0) ||
         ((may_die || rests_need_orders_) && rivals > kMostRivals) ||
         (times_out_freely && requests_ > kMostRivals);
}

// The spans grow into what is reserved.
void PieceReader::reserve_nexts() {
  const EventId notices = shapes_.reserve(count_notices()).first;
  const EventId completions = shapes_.reserve(queue_pair_.is_srd() ? requests_ + 1 : 0).first;
  lanes_.next_notices = {notices, notices};
  lanes_.next_completions = {completions, completions};
}

Event& PieceReader::add_next(EventSpan& nexts, EventId id) {
  Event& next = add(nexts.end++, ActionKind::kAcknowledge);
  next.automatic = true;
  next.needs[0] = only(id);
  return next;
}

// The items that must be placed before an item or a piece need not lie together, so an event stands for each.
EventSpan PieceReader::needs_of(uint32_t slot) {
  uint64_t items = ties_.empty() ? 0 : ties_[slot] & ~kOverlaps;
  const EventId first = shapes_.reserve(std::popcount(items)).first;
  EventSpan needs{first, first};
  for (; items != 0; items &= items - 1) {
    add_next(needs, lanes_.places.first + std::countr_zero(items));
  }
  return needs;
}

// Its accept comes last of all, as for any word that overtakes.
void PieceReader::add_word(uint32_t slot, const Queue& queue, uint32_t index) {
  const EventSpan twin = needs_of(slot);
  const EventId id = lanes_.places.first + slot;
  Event& place = add(id, ActionKind::kPlace);
  place.needs = {twin, lanes_.fetches.empty() ? EventSpan() : only(lanes_.fetches.first + slot)};
  place.follows = twin.empty() ? EventSpan() : shapes_.events[twin.first].needs[0];
  place.writes = true;
  shape_.uses.emplace_back(id, queue.bit_field(index, Part::kAddress), facts_.targets);
}

void PieceReader::add_raise(uint32_t slot) {
  const EventSpan words = needs_of(slot);
  const EventId id = lanes_.places.first + slot;
  Event& raise = add(id, ActionKind::kPlace);
  raise.is_notice = true;
  raise.needs = {only(lanes_.accepts.first + slot), words};
  raise.rivals = lanes_.places;
  add_next(lanes_.next_notices, id);
}

void PieceReader::add_option(ActionKind kind, uint32_t piece, EventSpan needs) {
  if (may_take(kind)) {
    shape_.options.push_back(shapes_.reserve(1).first);
    Event& option = add(shape_.options.back(), kind, piece);
    option.needs[0] = needs;
    option.is_optional = option.may_vary = true;
  }
}

void PieceReader::read_word(uint32_t piece, bool is_late) {
  const uint32_t slot = items_ + piece;
  EventSpan fetch;
  if (stage(piece) == PieceStage::kUnfetched) {
    if (is_late) {
      return;
    }
    fetch = only(lanes_.fetches.first + slot);
    add(fetch.first, ActionKind::kPieceAtRequester, piece);
    shape_.uses.emplace_back(fetch.first, layout_.pieces.bit_field(piece, Part::kLocal), facts_.sources);
  }
  if (!is_served_) {
    return;
  }
  if (stage(piece) != PieceStage::kArrived) {
    add(lanes_.accepts.first + slot, ActionKind::kPieceAtResponder, piece).needs[1] = fetch;
    add_word(slot, layout_.pieces, piece);
  }
  add_option(ActionKind::kRepeatWord, piece, accepts(piece, piece + 1));
}

// The pieces from `first` on are the words of its request.
void PieceReader::read_notice(uint32_t first, uint32_t piece, bool is_late) {
  const uint32_t slot = items_ + piece;
  const bool is_datagram = queue_pair_.is_ud();
  shape_.receivers.push_back(lanes_.accepts.first + slot);
  shape_.is_contested = shape_.is_contested || (!ties_.empty() && (ties_[slot] & kOverlaps) != 0);
  Event& accept = add(shape_.receivers.back(),
                      is_datagram ? ActionKind::kAcceptDatagram : ActionKind::kPieceAtResponder, piece);
  accept.is_notice = accept.may_vary = true;
  accept.needs[0] = accepts(first, piece);
  accept.results = is_datagram || (is_late && !error_) ? accepts(first, piece + 1) : EventSpan();
  add_raise(slot);
  if (!queue_pair_.early_notice) {
    shapes_.events[lanes_.places.first + slot].needs[2] = {lanes_.places.first + items_ + first,
                                                           lanes_.places.first + slot};
  }
  for (const ActionKind kind :
       {ActionKind::kNoticeOutruns, ActionKind::kDatagramOutruns, ActionKind::kRepeatDatagram}) {
    add_option(kind, piece, accepts(first, piece));
  }
}

void PieceReader::read_request(uint32_t first, uint32_t end) {
  const bool is_late = first < late_;
  bool can_end = true;
  for (uint32_t piece = first; piece < end && stage(piece) < PieceStage::kDone; ++piece) {
    if (stage(piece) != PieceStage::kNotice) {
      read_word(piece, is_late);
    } else if (can_end && is_served_) {
      read_notice(first, piece, is_late);
    }
    can_end = can_end && (stage(piece) == PieceStage::kArrived ||
                          shapes_.stages[lanes_.pieces.first + piece] == Stage::kPending);
  }
  if (can_end && !is_late && queue_pair_.is_srd()) {
    Event& completion = add(next_completion_, ActionKind::kCompleteAny, end - 1);
    completion.needs[0] = completion.results = accepts(first, end);
    completion.rivals = lanes_.acknowledgements;
    add_next(lanes_.next_completions, next_completion_++);
  }
  for (const ActionKind kind : {ActionKind::kDrop, ActionKind::kDropByLoss, ActionKind::kDropByLinkFailure}) {
    add_option(kind, first, {});
  }
}

// Under `ud` they complete in order. One can wait for a datagram to go, so the accepts of so many are steps.
void PieceReader::read_sends() {
  shape_.is_contested = pieces_ > queue_pair_.unplaced;
  for (uint32_t request = requests_; request-- > 0;) {
    const EventId id = lanes_.acknowledgements.first + request;
    Event& completion = shapes_.add(id, ActionKind::kAcknowledge, end_);
    completion.needs[0] = completion.follows = {lanes_.acknowledgements.first, id};
    lanes_.completion = layout_.requests.read(state_, request, Part::kSignaled) != 0 ? id : lanes_.completion;
  }
}

void PieceReader::add_errors() {
  if (lanes_.time_outs != 0) {
    lanes_.time_out_in_turn = shapes_.reserve(1).first;
    Event& time_out = add(lanes_.time_out_in_turn, ActionKind::kTimeOut);
    time_out.results = lanes_.fetches;
    time_out.rivals = lanes_.acknowledgements;
    lanes_.time_out = rests_need_orders_ ? lanes_.time_out_in_turn : lanes_.next_completions.end;
    add_next(lanes_.next_completions, lanes_.time_out_in_turn).kind = ActionKind::kTimeOut;
  }
  if (late_ != 0) {
    lanes_.vanish = shapes_.reserve(1).first;
    add(lanes_.vanish, ActionKind::kVanish).results = accepts(0, late_);
  }
}

void PieceReader::read(std::span<const uint64_t> candidates, Ties ties) {
  candidates_ = candidates;
  ties_ = ties;
  lanes_.time_outs = facts_.time_outs_among(candidates);
  shape_.is_explicit = needs_explicit_steps();
  if (shape_.is_explicit) {
    return;
  }
  // On the way to a rest, events are taken by their ids.
  if (!rests_need_orders_) {
    reserve_nexts();
  }
  lanes_.places = shapes_.reserve(items_ + pieces_);
  lanes_.fetches = shapes_.reserve(facts_.sources.empty() ? 0 : items_ + pieces_);
  lanes_.accepts = shapes_.reserve(items_ + pieces_);
  lanes_.acknowledgements = shapes_.reserve(requests_);
  if (rests_need_orders_) {
    reserve_nexts();
  }
  lanes_.pieces = {lanes_.accepts.first + items_, lanes_.accepts.end};
  next_completion_ = lanes_.acknowledgements.first;

  for (uint32_t item = 0; item < items_; ++item) {
    const bool is_word = facts_.item_kinds[layout_.items.read(state_, item, Part::kKind)] == Item::kWord;
    is_word ? add_word(item, layout_.items, item) : add_raise(item);
  }
  for (uint32_t first = 0, piece = 0; piece < pieces_; ++piece) {
    if (queue_pair_.is_ud() || layout_.pieces.read(state_, piece, Part::kLast) != 0) {
      read_request(std::exchange(first, piece + 1), piece + 1);
    }
  }
  if (queue_pair_.is_ud()) {
    read_sends();
  }
  add_errors();
  shape_.notices_due = shape_.receivers.size();
  shape_.notices = layout_.notices.read_size(state_) + count_notices();
}

}  // namespace ringcheck::compiler

#include "compiler/pull/direction_reader.h"

#include <algorithm>

#include "language/failures.h"

namespace ringcheck::compiler {
namespace {

bool has_wrong_key(const Layout& layout, const uint64_t* state, const Queue& queue) {
  for (uint32_t index = queue.range(Part::kRegion).high == 0 ? 0 : queue.read_size(state); index-- > 0;) {
    const int64_t region = queue.read(state, index, Part::kRegion);
    if (region != 0 && queue.read(state, index, Part::kKey) != layout.keys[region - 1].read(state)) {
      return true;
    }
  }
  return false;
}

}  // namespace

DirectionReader::DirectionReader(const PullTable& table, Shapes& shapes, const uint64_t* state, EndId end,
                                 Shape& shape)
    : table_(table),
      shapes_(shapes),
      state_(state),
      end_(end),
      queue_pair_(table_.program.queue_pair_of(end)),
      plan_(table_.plan.directions[end]),
      layout_(table_.layout.directions[end]),
      facts_(table_.directions[end]),
      shape_(shape),
      lanes_(shape.lanes),
      placing_(layout_.placing.read(state)),
      items_(layout_.items.read_size(state)),
      stale_(layout_.stale.read_size(state)),
      error_(layout_.error.read(state) != 0) {}

bool DirectionReader::is_refused() const {
  const DirectionLayout& peer = table_.layout.directions[peer_of(end_)];
  return peer.is_deaf(state_) ||
         (queue_pair_.reuses ? layout_.severed.read(state_)
                             : layout_.rejoining.read(state_) | peer.rejoining.read(state_)) != 0;
}

// Also counts the notices in flight.
bool DirectionReader::needs_explicit_steps() {
  const Layout& layout = table_.layout;
  if ((stale_ != 0 && (!facts_.stale_in_order || has_wrong_key(layout, state_, layout_.stale))) ||
      layout_.denied.read(state_) != 0 || layout_.displaced.read(state_) != 0 ||
      layout_.answered.read(state_) != 0 || has_wrong_key(layout, state_, layout_.items) ||
      has_wrong_key(layout, state_, layout_.requests)) {
    return true;
  }
  const bool may_resend = !error_ && facts_[ActionKind::kResendRead].first != kNone;
  for (uint32_t entry = may_resend ? layout_.requests.read_size(state_) : 0; entry-- > 0;) {
    if (facts_.due_kinds[due(entry, Part::kKind)] == Due::kSample && due(entry, Part::kRegion) != 0)
      return true;
  }
  // In error, orphans go with the packets that vanish.
  if (const int64_t orphans = layout_.orphans.read(state_);
      orphans == kWrongOrphan || (orphans != 0 && !error_))
    return true;
  if (queue_pair_.reuses && items_ > placing_ && layout.directions[peer_of(end_)].rejoining.read(state_) != 0)
    return true;  // A packet could be discarded.
  for (uint32_t index = 0; plan_.mixes_connections && index < placing_; ++index) {
    if (item(index, Part::kEndsConnection) != 0) return true;
  }
  // An accept could then have to wait for an atomic to run.
  if (plan_.defers_atomics && table_.plan.usage.ends[end_].resets() &&
      layout_.unexecuted.read_size(state_) + items_ - placing_ + stale_ > queue_pair_.most_unexecuted()) {
    return true;
  }
  if (!plan_.fences && !plan_.can_be_refused && plan_.pool == kNone) {
    return false;
  }
  uint32_t notices = layout_.notices.read_size(state_);
  for (uint32_t index = items_; index-- > 0;) {
    if (item_kind(index) == Item::kNotice || item_kind(index) == Item::kImmediate) {
      ++notices;
      shape_.notices_due += index >= placing_ ? 1 : 0;
    }
    if (item(index, Part::kFence) != 0) {
      return true;
    }
  }
  shape_.notices = notices;
  return plan_.can_be_refused && plan_.pool == kNone && notices > layout_.notices.capacity();
}

void DirectionReader::touch(EventId id, BitField address, const std::vector<uint32_t>& words, bool writes) {
  shapes_.events[id].writes = writes;
  shape_.uses.emplace_back(id, address, words);
}

void DirectionReader::add_fetch(uint32_t index, uint32_t request) {
  const EventId first = lanes_.fetches.first;
  Event& fetch = add(first + index, ActionKind::kFetch);
  fetch.needs[0] =
      fetch.follows = {first, first + (queue_pair_.placement == Placement::kWord ? index : request)};
  fetch.counted = {first + request, first + index};
  touch(first + index, item_field(index, Part::kValue), facts_.sources, false);
}

void DirectionReader::add_accept(uint32_t index, Item kind) {
  const EventId id = lanes_.accepts.first + index;
  if (index >= items_) {
    Event& accept = add(id, ActionKind::kAcceptStale);
    accept.needs[0] = accept.follows = {lanes_.accepts.first + items_, id};
    return;
  }
  const bool overtakes = plan_.word_places != 0 && (kind == Item::kWord || kind == Item::kSource);
  const bool runs = kind >= Item::kAtomic && !plan_.defers_atomics;
  Event& accept = add(id, overtakes ? ActionKind::kOvertake
                          : runs    ? ActionKind::kAtomic
                                    : ActionKind::kAccept);
  accept.may_vary = plan_.reads_device;
  if (lanes_.fetches.first != lanes_.fetches.end) {
    accept.needs[1] = {lanes_.fetches.first + placing_, lanes_.fetches.first + index + 1};
  }
  if (overtakes) {
    accept.counted = {lanes_.accepts.first + placing_, id};
    return;
  }
  accept.needs[0] = {accepts_from_, id};
  accept.follows = {lanes_.accepts.first, id};
  accepts_from_ = id;
  accept.automatic = (plan_.eager && !runs) || (kind == Item::kImmediate && plan_.word_places == 0);
  if (runs) {
    accept.needs[2] = places(0, index);
    add_atomic(id, lanes_.places.first + index, item_field(index, Part::kAddress));
    if (!layout_.item_kinds.has(atomic_item(Verb::kCompareSwap)))  // Its update may never come.
      shapes_.events[lanes_.places.first + index].follows = accept.needs[2];
    barrier_ = index;
    barrier_end_ = index + 1;
  }
}

void DirectionReader::add_word(uint32_t index, uint32_t request) {
  const EventId id = lanes_.places.first + index;
  Event& place = add(id, ActionKind::kPlace);
  if (plan_.word_places == 0) {
    const uint32_t ahead = queue_pair_.placement == Placement::kWord ? index : barrier_end_;
    place.needs[0] = places(barrier_, ahead);
    place.follows = places(0, ahead);
    place.needs[1] = accept_of(index);
    place.counted = places(queue_pair_.placement == Placement::kAny ? barrier_end_ : request, index);
  } else if (lanes_.fetches.first != lanes_.fetches.end && index >= placing_) {
    place.needs[0] = {lanes_.fetches.first + placing_, lanes_.fetches.first + index + 1};
  }
  place.is_strict =
      layout_.items.range(Part::kStrict).high != 0 && (index >= items_ || item(index, Part::kStrict) != 0);
  touch(id, item_field(index, Part::kAddress), facts_.targets, true);
}

void DirectionReader::add_notice(uint32_t index) {
  const bool in_flight = index >= placing_;
  EventId raises = lanes_.accepts.first + index;
  if (in_flight) {
    const EventId takes_receive =
        raises - (item_kind(index) == Item::kImmediate && plan_.word_places == 0 ? 1 : 0);
    shapes_.events[takes_receive].starves = notices_ >= layout_.notices.capacity();
    shapes_.events[takes_receive].may_vary = plan_.pool != kNone || plan_.reads_device;
    shape_.receivers.push_back(takes_receive);
  }
  ++notices_;
  if (!queue_pair_.early_notice) {
    raises = lanes_.places.first + index;
    Event& place = add(raises, ActionKind::kPlace);
    place.needs = {places(0, index), accept_of(index)};
    place.follows = places(0, index);
    place.automatic = plan_.eager_notices;
    place.is_notice = true;
    if (!queue_pair_.words_pass_notices()) {
      barrier_ = index;
      barrier_end_ = unpassed_ = index + 1;
    }
  }
  raises = plan_.late_notices ? add_raise({raises, raises + 1}) : raises;
  lanes_.notice = lanes_.notice == kNone ? raises : lanes_.notice;
}

EventId DirectionReader::add_raise(EventSpan placed) {
  const EventId id = next_raise_++;
  Event& raise = add(id, ActionKind::kRaise);
  raise.follows = {lanes_.raises.first, id};
  raise.needs = {raise.follows, placed};
  return id;
}

void DirectionReader::add_atomic(EventId id, EventId update, BitField address) {
  Event& place = add(update, ActionKind::kPlace);
  place.is_update = true;
  shape_.updates.push_back(update);
  if (id != kNone) {
    place.atomic = id;
    place.needs[0] = {id, id + 1};
    shapes_.events[id].update = update;
    touch(id, address, facts_.targets, false);
  }
  touch(update, address, facts_.targets, true);
}

void DirectionReader::add_execute(EventSpan accept, uint32_t ahead, BitField address) {
  const EventId id = next_atomic_;
  next_atomic_ += 2;
  Event& execute = add(id, ActionKind::kExecute);
  execute.needs = {places(0, ahead), accept};
  execute.counted = {lanes_.atomics.first, id};
  add_atomic(id, id + 1, address);
  // The older of two that are alike can do all that the later could.
  const uint32_t earlier = (id - lanes_.atomics.first) / 2;
  const uint32_t back = facts_.likeness == Likeness::kAll ? std::min(earlier, 1U)
                        : ties_.empty()                   ? 0
                                                          : ties_[earlier];
  if (back != 0) {
    const EventId twin = id - 2 * back;
    const EventSpan before = shapes_.events[twin].follows;
    execute.needs[2] = {twin + 1, twin + 2};
    execute.follows = {before.end == twin ? before.first : twin, twin + 2};
  }
  if (facts_.likeness != Likeness::kNoTwo) {
    shapes_.events[id + 1].follows = {back == 1 ? execute.follows.first : id, id + 1};
  }
}

void DirectionReader::read_items() {
  const uint32_t served = placing_ == items_ || is_refused() ? placing_ : items_;
  const bool serves_stale = stale_ != 0 && !table_.layout.directions[peer_of(end_)].is_deaf(state_);
  accepts_from_ = lanes_.accepts.first + placing_;
  notices_ = layout_.notices.read_size(state_);
  for (uint32_t index = 0, request = 0; index < items_ + (serves_stale ? stale_ : 0); ++index) {
    const Item kind = item_kind(index);
    if (kind == Item::kSource) {
      add_fetch(index, request);
    }
    if ((index < served || index >= items_) && kind != Item::kArrived) {
      if (index >= placing_) {
        add_accept(index, kind);
      }
      if (kind == Item::kWord || kind == Item::kSource) {
        add_word(index, request);
      } else if (kind == Item::kNotice || kind == Item::kImmediate) {
        add_notice(index);
      } else if (kind == Item::kUpdate) {
        add_atomic(kNone, lanes_.places.first + index, item_field(index, Part::kAddress));
        barrier_end_ = index + 1;
      } else if (kind >= Item::kAtomic && plan_.defers_atomics) {
        const bool passes = plan_.atomics_pass && item(index, Part::kStrict) == 0;
        add_execute(accept_of(index), passes ? unpassed_ : index, item_field(index, Part::kAddress));
      }
    }
    if (ends_request(index)) {
      if (queue_pair_.placement != Placement::kAny &&
          shapes_.stages[lanes_.places.first + request] != Stage::kDone) {
        barrier_ = request;
        barrier_end_ = index + 1;
      }
      request = index + 1;
    }
  }
}

// clashes.cc has the argument.
void DirectionReader::add_useful_sample(const Request& request, uint32_t entry, bool is_flush) {
  const EventId first = lanes_.useful_samples.first;
  const bool needs_earlier = !table_.plan.usage.ends[end_].posts_keys() &&
                             !table_.plan.usage.resets_either_end(end_) &&
                             (is_flush || queue_pair_.placement != Placement::kAny);
  Event& useful = add(first + entry, ActionKind::kAcknowledge);
  useful.automatic = true;
  useful.follows = {first + (!needs_earlier ? request.first
                             : is_flush     ? 0
                                            : past_flushes_),
                    first + request.first};
  useful.needs = {useful.follows, EventSpan{lanes_.samples.first + entry, lanes_.samples.first + entry + 1}};
  past_flushes_ = is_flush ? request.end : past_flushes_;
}

void DirectionReader::add_samples(const Request& request) {
  for (uint32_t entry = request.first; entry < request.end; ++entry) {
    const Due kind = facts_.due_kinds[due(entry, Part::kKind)];
    if (kind == Due::kFlush || kind == Due::kSample) {
      const EventId id = lanes_.samples.first + entry;
      Event& sample = add(id, ActionKind::kSample);
      const bool is_accepted = request.packets.first == request.packets.end;
      sample.needs = {places(0, is_accepted ? due(entry, Part::kAhead) : request.ahead), request.packets};
      sample.counted = {lanes_.samples.first, id};
      sample.automatic = kind == Due::kFlush && plan_.eager;
      if (kind == Due::kSample) {
        touch(id, due_field(entry, Part::kAddress), facts_.sampled, false);
      }
      if (!sample.automatic) add_useful_sample(request, entry, kind == Due::kFlush);
    }
  }
}

// A dead result lands with no step, but later ones still wait for its atomic.
void DirectionReader::add_landings(const Request& request) {
  for (uint32_t entry = request.first; entry < request.end; ++entry) {
    const EventId id = lanes_.returns.first + entry;
    const Due kind = facts_.due_kinds[due(entry, Part::kKind)];
    Event& land = add(id, ActionKind::kLand);
    land.follows = {lanes_.returns.first,
                    lanes_.returns.first + (queue_pair_.placement == Placement::kAny ? 0 : request.first)};
    const EventSpan sample = {lanes_.samples.first + entry, lanes_.samples.first + entry + 1};
    land.needs = {land.follows, kind == Due::kSample   ? sample
                                : kind == Due::kResult ? request.packets
                                                       : request.service};
    land.counted = {lanes_.returns.first, id};
    land.automatic = !has_local(kind);
    if (has_local(kind)) {
      touch(id, due_field(entry, Part::kLocal), facts_.results, true);
    }
  }
}

// The return of the last word also acknowledges.
void DirectionReader::add_returns(const Request& request) {
  const bool is_long = request.end - request.first > 1;
  for (uint32_t entry = request.first; entry < request.end; ++entry) {
    const EventId id = (is_long ? lanes_.returns : lanes_.acknowledgements).first + entry;
    Event& result = add(id, ActionKind::kReturn);
    result.needs = {request.before, request.service, request.packets};
    result.follows = {lanes_.returns.first, lanes_.returns.first + request.first};
    result.counted = {id - (entry - request.first), id};
    touch(id, due_field(entry, Part::kLocal), facts_.results, true);
  }
}

void DirectionReader::add_acknowledgement(const Request& request) {
  const EventId id = lanes_.acknowledgements.first + request.end - 1;
  const EventSpan results = returns_of(request);
  const bool is_reply = plan_.fences && request.kind != Due::kNothing;
  if (plan_.lands_early && (has_local(request.kind) || request.kind == Due::kExecuteOnly)) {
    add_landings(request);
    add(id, is_reply ? ActionKind::kReturn : ActionKind::kAcknowledge).needs = {request.before, results};
  } else if (!has_local(request.kind)) {
    add(id, is_reply ? ActionKind::kReturn : ActionKind::kAcknowledge).needs = {
        request.before, request.service, request.packets};
  } else {
    add_returns(request);
    if (request.end - request.first > 1) {
      add(id, ActionKind::kAcknowledge).needs = {results};
      shapes_.events[id].automatic = true;
    }
  }
  Event& last = shapes_.events[id];
  // Its atomic may need the earlier ones with their updates, and then none of those holds others up.
  if (request.kind == Due::kExecuteOnly) {
    last.needs = {request.service, request.before, plan_.lands_early ? results : request.packets};
  }
  last.automatic = last.automatic || (last.kind == ActionKind::kAcknowledge && plan_.eager);
  last.follows = {lanes_.acknowledgements.first, id};
  if (lanes_.completion == kNone && due(request.end - 1, Part::kSignaled) != 0) {
    lanes_.completion = id;
  }
}

// An atomic comes first among its needs, as among those of its acknowledgement.
void DirectionReader::add_service(const Request& request) {
  const auto stages =
      std::span(shapes_.stages).subspan(request.service.first, request.service.end - request.service.first);
  if (request.packets.empty() && std::ranges::count(stages, Stage::kPending) == 0) {
    return;
  }
  const EventId id = lanes_.services.first + request.first;
  Event& served = add(id, ActionKind::kAcknowledge);
  served.automatic = true;
  served.follows = {lanes_.services.first, id};
  served.needs = {served.follows, request.service, request.packets};
  if (request.kind == Due::kExecuteOnly) {
    std::swap(served.needs[0], served.needs[1]);
  }
}

// The steps that end in its acknowledgement.
EventSpan DirectionReader::success_of(const Request& request) const {
  const EventId id = lanes_.acknowledgements.first + request.end - 1;
  return shapes_.events[id].automatic ? returns_of(request) : EventSpan{id, id + 1};
}

DirectionReader::Request DirectionReader::request_after(uint32_t entry) const {
  Request request{.first = entry, .end = entry + 1, .kind = facts_.due_kinds[due(entry, Part::kKind)]};
  while (due(request.end - 1, Part::kLast) == 0) {
    ++request.end;
  }
  return request;
}

// A request that can never be acknowledged, as one whose packets were dropped, ends the list.
void DirectionReader::read_requests() {
  const uint32_t accepted = layout_.accepted.read(state_);
  const uint32_t entries = lanes_.acknowledgements.end - lanes_.acknowledgements.first;
  uint32_t atomics = 0;
  const uint32_t served = entries == accepted || is_refused() ? placing_ : items_;
  uint32_t next_item = placing_;
  for (Request request; request.end < entries;) {
    request = request_after(request.end);
    request.ahead = next_item;
    request.before = acknowledgement_before(request);
    if (request.first >= accepted) {
      if (error_ || next_item == served) {
        return;
      }
      while (!ends_request(next_item++)) {
      }
      request.packets = {lanes_.accepts.first + request.ahead, lanes_.accepts.first + next_item};
    }
    if (request.kind == Due::kExecute || request.kind == Due::kExecuteOnly) {
      // A stale one has no request, and can lie anywhere among the others.
      while (atomics < layout_.unexecuted.read_size(state_) &&
             layout_.unexecuted.read(state_, atomics, Part::kStale) != 0) {
        ++atomics;
      }
      const EventId atomic = lanes_.atomics.first + 2 * atomics++;
      request.service = atomic >= next_atomic_ ? never() : EventSpan{atomic, atomic + 1};
    } else if (lanes_.samples.first != lanes_.samples.end) {
      request.service = {lanes_.samples.first + request.first, lanes_.samples.first + request.end};
      add_samples(request);
    }
    add_acknowledgement(request);
    if (!lanes_.services.empty()) {
      add_service(request);
    }
  }
}

// For each of the oldest so many requests, the fetches up to its own. The last of them has the last item.
std::vector<EventSpan> DirectionReader::fetches_of_requests(uint32_t requests) const {
  std::vector<EventSpan> fetches(lanes_.fetches.empty() ? 0 : requests);
  for (uint32_t end = items_, left = fetches.size(); end > placing_ && left > 0; --end) {
    if (ends_request(end - 1)) {
      fetches[--left] = {lanes_.fetches.first, lanes_.fetches.first + end};
    }
  }
  return fetches;
}

// A completion needs its request's fetches, since the packets that those add can vanish.
void DirectionReader::read_failures() {
  std::vector<Request> requests;
  for (uint32_t entry = 0; entry < layout_.requests.read_size(state_); entry = requests.back().end) {
    requests.push_back(request_after(entry));
  }
  const std::vector<EventSpan> fetches =
      fetches_of_requests(error_ ? layout_.sending.read(state_) : requests.size());
  for (uint32_t index = 0; index < requests.size(); ++index) {
    const Request& request = requests[index];
    const EventId id = lanes_.failures.first + index;
    Event& failure = add(id, error_ ? ActionKind::kCompleteInError : ActionKind::kTimeOut);
    failure.completes = !error_;
    failure.follows = {lanes_.failures.first, error_ ? id : lanes_.failures.first};
    failure.needs = {error_ ? failure.follows : acknowledgement_before(request),
                     index < fetches.size() ? fetches[index] : EventSpan()};
    if (plan_.lands_early) {
      failure.results =
          index == 0 && layout_.gave_up.read(state_) != 0 ? lanes_.returns : returns_of(request);
    }
    if (error_) {
      failure.counted = {id, static_cast<EventId>(lanes_.failures.first + requests.size())};
      lanes_.completion = std::min(lanes_.completion, id);
      if (request.first < layout_.accepted.read(state_)) {
        failure.success = success_of(request);
      } else if (request.kind == Due::kResult) {
        add_landings(request);
      }
    } else if (shapes_.stages[lanes_.acknowledgements.first + request.end - 1] == Stage::kDone) {
      return;  // It can never be acknowledged.
    }
  }
}

// An event that needs itself.
EventSpan DirectionReader::never() {
  const EventSpan span = shapes_.reserve(1);
  Event& event = add(span.first, ActionKind::kAcknowledge);
  event.automatic = true;
  event.needs[0] = span;
  return span;
}

void DirectionReader::add_errors(std::span<const uint64_t> candidates) {
  lanes_.time_outs = facts_.time_outs_among(candidates);
  if (lanes_.time_outs != 0) {
    lanes_.time_out = lanes_.time_out_in_turn = shapes_.reserve(1).first;
    add(lanes_.time_out, ActionKind::kTimeOut);
  }
  if (plan_.late_errors && (error_ || lanes_.time_outs != 0)) {
    read_failures();
  }
  if (stale_ != 0 || has_action(candidates, facts_[ActionKind::kVanish].first)) {
    lanes_.vanish = shapes_.reserve(1).first;
    add(lanes_.vanish, stale_ != 0 ? ActionKind::kLoseStale : ActionKind::kVanish);
  } else if (layout_.abandoned.read(state_) != 0) {
    lanes_.vanish = shapes_.reserve(1).first;
    add(lanes_.vanish, ActionKind::kDropAtomics);
  }
}

void DirectionReader::read(std::span<const uint64_t> candidates, Ties ties) {
  ties_ = ties;
  // Atomics that outlive their responder's error are dropped as packets vanish, and there is one event for
  // either.
  const bool has_two_losses =
      layout_.abandoned.read(state_) != 0 && (table_.plan.usage.resets_either_end(end_) ||
                                              has_action(candidates, facts_[ActionKind::kVanish].first));
  shape_.is_explicit = has_two_losses || needs_explicit_steps();
  if (shape_.is_explicit) {
    return;
  }
  const uint32_t unexecuted = layout_.unexecuted.read_size(state_);
  const uint32_t entries = layout_.requests.read_size(state_);

  lanes_.places = shapes_.reserve(items_ + stale_);
  lanes_.fetches = shapes_.reserve(facts_.sources.empty() ? 0 : items_);
  lanes_.accepts = shapes_.reserve(items_ + stale_);
  lanes_.atomics = shapes_.reserve(plan_.defers_atomics ? 2 * (unexecuted + items_ - placing_) : 0);
  const uint32_t delayed = layout_.delayed.read(state_);
  lanes_.raises = shapes_.reserve(plan_.late_notices ? delayed + items_ + stale_ : 0);
  lanes_.samples = shapes_.reserve(layout_.item_kinds.has(Item::kProbe) ? entries : 0);
  lanes_.useful_samples = shapes_.reserve(lanes_.samples.end - lanes_.samples.first);
  lanes_.failures = shapes_.reserve(plan_.late_errors ? entries : 0);
  lanes_.returns = shapes_.reserve(facts_.results.empty() ? 0 : entries);
  lanes_.acknowledgements = shapes_.reserve(entries);
  lanes_.services = shapes_.reserve(plan_.late_successes && !error_ ? entries : 0);
  next_atomic_ = lanes_.atomics.first;
  next_raise_ = lanes_.raises.first;
  for (uint32_t notice = 0; notice < delayed; ++notice) {
    lanes_.notice = std::min(lanes_.notice, add_raise({}));
  }
  for (uint32_t index = 0; index < unexecuted; ++index) {
    add_execute({}, layout_.unexecuted.read(state_, index, Part::kAhead),
                layout_.unexecuted.bit_field(index, Part::kAddress));
  }
  read_items();
  shape_.notices = notices_;
  read_requests();
  add_errors(candidates);
}

}  // namespace ringcheck::compiler

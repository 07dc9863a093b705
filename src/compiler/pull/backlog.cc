// An *observable* event is never pulled: it is a step of its own, taken after each of its histories. An event
// is observable if it touches a word that is persistent, or that an invariant or a cover names, or commits
// the last store before a buffered post, or a later one. So is a commit while the buffer holds a call that
// another thread sees, or one on a queue pair that has no events. Any other gives back only a receive that no
// event needs, so it commutes with them all. Under `arm`, so is one on a lock or on an array that orders
// dependent loads, since a thread can then tell in which order different words were written. A cover asks
// only whether some state has it, so one that a few seeded runs reach before the search makes nothing
// observable. A length of `any` has no such runs.
//
// A queue pair has no events, and all its steps are explicit:
//
// - always, if it has a shared completion queue that can overrun, a send that revokes, a ranged or persistent
//   flush, a fetch, read or atomic that shows an adapter its doorbells, strays, or a step whose rule does not
//   say `is_pulled`. So a new feature is slow but right until it has its event.
// - while a fence holds a request, a packet or an orphan has a wrong key, an orphan has outlived a reset, or
//   notices outnumber the receives that the adapter has seen, where one can be refused or the pool is shared.
// - while a read with a key has yet to be sampled, where it can be sent again.
// - while a notice needs a receive that is still in a store buffer, or such receives would overfill their
//   pool.
// - while an atomic has outlived its responder's error where an end can be reset, a packet could be
//   discarded, or an accept could meet the bound on stale atomics.
// - while its placement queue holds words from before a fresh reset.
// - while it has stale packets, unless they are one packet each and arrive in order under `reuse = fresh`.
//
// The events that its next steps could touch, by an array, a pool or an adapter's atomics, are then
// observable. So is all that touches device memory while a device queue could overflow. A state whose
// histories or quiet successors take too many events takes small steps.
#include "compiler/pull/backlog.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "compiler/pull/direction_reader.h"
#include "compiler/pull/piece_reader.h"

namespace ringcheck::compiler {
namespace {

const Shape kIdleShape;
const Shape kExplicitShape{.is_explicit = true};

}  // namespace

Backlog::Backlog(const PullTable& table)
    : table_(table),
      word_traits_(1),
      key_(table.layout.words + table.of_threads.size() + table.program.stores + 1 + most_ties(table)),
      shape_of_(table.parts(), &kIdleShape),
      on_word_(table.array_of.size() + 1),
      orders_(table.array_of.size()),
      hot_arrays_(table.is_watched) {
  for (const EndId end : table.used_ends) {
    shape_keys_.resize(shape_keys_.size() + 1 + table.directions[end].key_words);
  }
  for (const uint32_t array : table.array_of) {
    word_traits_.push_back(kHasWord | (table.is_only_loaded[array] != 0 ? 0 : kReadByAdapter) |
                           (table.program.arrays[array].device ? kOnDevice : 0));
  }
}

void Backlog::forget_shapes(bool keeps_room) {
  std::vector<Event> events = std::exchange(shapes, {}).events;
  events.clear();
  touches_.clear();
  keeps_room ? shapes.events.swap(events) : touches_.shrink_to_fit();
  std::ranges::fill(shape_of_, &kIdleShape);
}

bool Backlog::find_order(uint32_t word) {
  EventId id = first_on_word(word);
  EventId next = next_on_word(id);
  while (next != kNone && shapes.events[next].follows.contains(id)) {
    next = next_on_word(id = next);
  }
  orders_[word] = link_to(next == kNone ? 1 : 0);
  return next == kNone;
}

uint32_t Backlog::raced_words() const {
  uint32_t raced = 0;
  for (const uint32_t part : active_parts_) {
    for (const WordUse& use : shape(part).uses) {
      const uint32_t word = word_of(use.event);
      if (word_traits_[word + 1] == kHasWord && next_on_word(use.event) == kNone) {
        raced += shapes.events[first_on_word(word)].actor != shapes.events[use.event].actor ? 1 : 0;
      }
    }
  }
  return raced;
}

void Backlog::make_visible(EventId id) {
  ensure(shapes.events[id].may_vary, "an event that can be visible says so");
  if (std::exchange(touches_[id].shown, stamp_) != stamp_) {
    visible_.push_back(id);
  }
}

// On their words.
inline void Backlog::put_first(const Shape& shape) {
  const uint64_t* const state = state_;
  const Link stamp = link_to(0);
  Touch* const touches = touches_.data();
  Link* const on_word = on_word_.data();
  for (const WordUse& use : std::views::reverse(shape.uses)) {
    const EventId id = use.event;
    const uint32_t word = use.word_in(state);
    touches[id].word = word;
    touches[id].next = std::exchange(on_word[word + 1], stamp | id);
  }
}

void Backlog::put_last(EventId id, uint32_t word) {
  touches_[id].word = word;
  touches_[id].next = 0;
  if (word == kNone) {
    return;
  }
  Link* link = &on_word_[word + 1];
  while (id_in(*link) != kNone) {
    link = &touches_[id_in(*link)].next;
  }
  *link = link_to(id);
  if (hot_arrays_[table_.array_of[word]] != 0) {
    make_visible(id);
  }
}

void Backlog::use(uint32_t part, const Shape& shape) {
  active_parts_.push_back(part);
  shape_of_[part] = &shape;
  size_ += shape.lanes.all.end - shape.lanes.all.first;
  if (shape.lanes.all.end > touches_.size()) [[unlikely]] {
    touches_.resize(shape.lanes.all.end);
  }
}

// The reader is given a state that has nothing but the shape, so what is kept cannot depend on more.
inline const Shape& Backlog::shape_of_direction(EndId end, const uint64_t* words) {
  const PullTable::OfDirection& facts = table_.directions[end];
  Key key(key_.data());
  key.add(end);
  for (const uint64_t word : std::span(words, facts.key_words)) {
    key.add(word);
  }
  key.add(facts.errors, candidates_.data());
  const size_t untied = key.words().size();
  if (facts.has_ties) {
    add_ties(table_, end, state_, key);
  }
  return shapes.find_or_add(key, [&](Shape& shape) {
    std::vector<uint64_t> state(table_.layout.words);
    for (const auto& [index, mask] : facts.shape.words()) {
      state[index] = state_[index] & mask;
    }
    const Ties ties = key.words().subspan(untied);
    table_.program.queue_pair_of(end).has_pieces()
        ? PieceReader(table_, shapes, state.data(), end, shape).read(candidates_, ties)
        : DirectionReader(table_, shapes, state.data(), end, shape).read(candidates_, ties);
  });
}

void Backlog::list_explicit_actions(const ActionSet& mask) {
  for_each_action(candidates_, mask, [&](uint32_t action) { explicit_actions_.push_back(action); });
}

void Backlog::note_explicit(uint32_t queue_pair) {
  if (std::ranges::count(explicit_queue_pairs_, queue_pair) != 0) {
    return;
  }
  explicit_queue_pairs_.push_back(queue_pair);
  const PullTable::OfQueuePair& facts = table_.queue_pairs[queue_pair];
  // A step that a word could enable, as a resend, is a candidate whatever that word holds.
  for_each_action(candidates_, facts.actions, [&](uint32_t action) {
    for (const uint32_t array : table_.touched_by[action]) hot_arrays_[array] = 1;
  });
  list_explicit_actions(facts.actions);
  for (const EndId end : {2 * queue_pair, 2 * queue_pair + 1}) {
    busy_ = busy_ || table_.layout.directions[end].placing.read(state_) != 0;
  }
}

// Of the receives for that end's notices.
int64_t Backlog::unseen(EndId end) const {
  const uint32_t doorbell = table_.directions[end].doorbell;
  return doorbell == kNone ? 0 : table_.layout.unseen_receives[doorbell].read(state_);
}

// The `post_recv`s that are still in store buffers.
int64_t Backlog::late_receives(uint32_t pool) const {
  int64_t late = 0;
  for (const uint32_t thread : table_.storers) {
    const Queue& stores = table_.layout.threads[thread].stores;
    for (uint32_t store = stores.read_size(state_); store-- > 0;) {
      const uint32_t word = table_.threads[thread].stored[stores.read(state_, store, Part::kAddress)];
      late += word != kNone && table_.program.arrays[table_.array_of[word]].doorbell_of == pool ? 1 : 0;
    }
  }
  return late;
}

// Where a pool can run out of the receives that its adapter has seen, it matters who comes first. It does too
// where late ones would overfill it.
void Backlog::find_short_pools() {
  for (const EndId end : active_parts_) {
    const uint32_t pool = table_.plan.directions[end].pool;
    if (pool == kNone || shape(end).notices_due == 0) {
      continue;
    }
    int64_t due = 0;
    for (const EndId other : active_parts_) {
      due += table_.plan.directions[other].pool == pool ? shape(other).notices_due : 0;
    }
    const int64_t posted = table_.layout.receives[pool].read(state_);
    if (due > posted - unseen(end) || posted + late_receives(pool) > table_.program.pools[pool].size) {
      table_.program.queue_pair_of(end).has_pieces() ? contested_.push_back(end) : note_explicit(end / 2);
    }
  }
}

void Backlog::note_outnumbered(EndId end, const Shape& shape) {
  const Program& program = table_.program;
  const QueuePair& pair = program.queue_pair_of(end);
  if (shape.notices > table_.layout.directions[end].notices.capacity() && program.sequences.empty() &&
      table_.plan.directions[end].pool == kNone && !pair.states_notices && (pair.rnr_fails || pair.is_ud()))
    outnumbered_.push_back(program.points.full(end / 2, Points::kNoticeQueue));
}

// A piece's notice needs a place too, which without a pool is its receive.
void Backlog::show_pieces(EndId end) {
  const Shape& own = shape(end);
  const auto show = [&](EventId id) { make_visible(id); };
  std::ranges::for_each(own.options, show);
  note_outnumbered(end, own);
  const int64_t unsure = table_.plan.directions[end].pool == kNone ? unseen(end) : 0;
  if (own.is_contested || own.notices + unsure > table_.layout.directions[end].notices.capacity() ||
      std::ranges::count(contested_, end) != 0) {
    std::ranges::for_each(own.receivers, show);
  }
}

// Whether a notice from that end could need a receive that is still in a store buffer.
inline bool Backlog::lacks_buffered_receive(EndId end, const Shape& shape) const {
  if (shape.receivers.empty() || table_.plan.directions[end].pool != kNone ||
      !table_.buffered.any_in(state_)) {
    return false;
  }
  const int64_t buffered = table_.taken_on(peer_of(end), Code::kRecv, state_);
  return buffered != 0 &&
         shape.notices + buffered + unseen(end) > table_.layout.directions[end].notices.capacity();
}

// A receive that no event needs can as well come later.
bool Backlog::can_commit_show_call(uint32_t thread) const {
  const std::vector<BufferedCall>& calls = table_.program.threads[thread].buffered_calls;
  for (uint32_t call = 0; call < calls.size(); ++call) {
    const uint32_t pair = calls[call].end / 2;
    const bool is_watched = calls[call].is_shared || table_.queue_pairs[pair].never_lazy ||
                            table_.directions[peer_of(calls[call].end)].doorbell != kNone ||
                            std::ranges::count(explicit_queue_pairs_, pair) != 0;
    if (is_watched && table_.taken_by(thread, call, state_) != 0) return true;
  }
  return false;
}

inline void Backlog::find_shapes() {
  uint32_t notices_due = 0;
  const uint64_t* next = shape_keys_.data();
  for (const EndId end : table_.used_ends) {
    if (const uint64_t* words = std::exchange(next, next + 1 + table_.directions[end].key_words);
        *words != 0) {
      const Shape& shape =
          table_.queue_pairs[end / 2].never_lazy ? kExplicitShape : shape_of_direction(end, words + 1);
      use(end, shape);
      notices_due += shape.notices_due;
      if (shape.is_explicit || lacks_buffered_receive(end, shape)) {
        note_outnumbered(end, shape);
        note_explicit(end / 2);
      }
    }
  }
  if (notices_due != 0) {
    find_short_pools();
  }
  for (const uint32_t queue_pair : explicit_queue_pairs_) {
    for (const EndId end : {2 * queue_pair, 2 * queue_pair + 1}) {
      const EventSpan all = std::exchange(shape_of_[end], &kIdleShape)->lanes.all;
      size_ -= all.end - all.first;
    }
  }
}

void Backlog::find_visible(EndId end) {
  const Shape& own = shape(end);
  for (const WordUse& use : own.uses) {
    if (const uint32_t word = word_of(use.event); word != kNone && hot_arrays_[table_.array_of[word]] != 0) {
      make_visible(use.event);
    }
  }
  const uint32_t pool = table_.plan.directions[end].pool;
  for (const uint32_t other : explicit_queue_pairs_) {
    if (pool != kNone && (table_.plan.directions[2 * other].pool == pool ||
                          table_.plan.directions[2 * other + 1].pool == pool)) {
      std::ranges::for_each(own.receivers, [&](EventId id) { make_visible(id); });
    }
    if (table_.queue_pairs[other].has_atomics &&
        table_.program.queue_pairs[other].path == table_.program.queue_pair_of(end).path) {
      for (const EventId update : own.updates) {
        const EventId atomic = shapes.events[update].atomic;
        make_visible(atomic != kNone ? atomic : update);
        make_visible(update);
      }
    }
  }
}

constexpr uint64_t kBars = uint64_t{1} << 32U;
constexpr uint64_t kPassesNone = kBars << 1U;

// The key has a word for each store: the older one to its word that it could otherwise pass, plus 1; and
// above that, whether later ones cannot pass it, and whether it passes none.
void Backlog::describe_commits(uint32_t thread, Shape& shape) {
  const Queue& stores = table_.layout.threads[thread].stores;
  const EventSpan commits = shapes.reserve(stores.read_size(state_));
  EventId barrier = commits.first;
  for (EventId id = commits.first; id < commits.end; ++id) {
    const uint64_t order = key_[1 + id - commits.first];
    const auto older = static_cast<uint32_t>(order);
    Event& commit = shapes.add(id, ActionKind::kCommitStore, thread);
    commit.writes = true;
    commit.counted = {commits.first, id};
    commit.needs[0] = commit.follows = {commits.first, (order & kPassesNone) != 0 ? id : barrier};
    commit.needs[1] = older == 0 ? EventSpan() : EventSpan{commits.first + older - 1, commits.first + older};
    barrier = (order & kBars) != 0 ? id + 1 : barrier;
    shape.uses.emplace_back(id, stores.bit_field(id - commits.first, Part::kAddress),
                            table_.threads[thread].stored);
  }
}

void Backlog::read_commits(uint32_t thread) {
  const ThreadLayout& own = table_.layout.threads[thread];
  const uint32_t stores = own.stores.read_size(state_);
  if (stores == 0) {
    return;
  }
  Key key(key_.data());
  key.add(table_.part_of_commits(thread));
  for (uint32_t index = 0, barrier = 0; index < stores; ++index) {
    uint32_t older = index;
    while (older > barrier && own.stores.read(state_, older - 1, Part::kAddress) !=
                                  own.stores.read(state_, index, Part::kAddress)) {
      --older;
    }
    const bool bars = table_.program.cpu != Cpu::kArm || own.stores.read(state_, index, Part::kFence) != 0;
    const bool unlocks = std::ranges::count(own.locks, own.stores.read(state_, index, Part::kAddress)) != 0;
    key.add((bars ? kBars : 0) | (unlocks ? kPassesNone : 0) | (older > barrier ? older : 0));
    barrier = bars ? index + 1 : barrier;
  }
  const Shape& shape = shapes.find_or_add(key, [&](Shape& added) { describe_commits(thread, added); });
  use(table_.part_of_commits(thread), shape);
  const bool shows_call = can_commit_show_call(thread);
  // While this store is not pulled, no older one's commit can send a post.
  const Queue& posts = own.buffered.posts;
  const uint32_t first_sender =
      posts.read_size(state_) == 0 ? stores : posts.read(state_, 0, Part::kAhead) - 1;
  for (const WordUse& use : shape.uses) {
    put_last(use.event, use.word_in(state_));
    // A post that it sends has events of its own.
    if (shows_call || use.event - shape.lanes.all.first >= first_sender) {
      make_visible(use.event);
    }
    busy_ = busy_ || touches_[use.event].shown == stamp_;
  }
}

inline void Backlog::forget_last_state() {
  for (const uint32_t part : active_parts_) {
    shape_of_[part] = &kIdleShape;
  }
  if (!explicit_queue_pairs_.empty()) {
    hot_arrays_ = table_.is_watched;
  }
  if (++stamp_ == 0) [[unlikely]] {
    std::ranges::fill(touches_, Touch());
    std::ranges::fill(on_word_, 0);
    std::ranges::fill(orders_, 0);
    stamp_ = 1;
  }
  size_ = 0;
  busy_ = false;
  active_parts_.clear();
  explicit_queue_pairs_.clear();
  explicit_actions_.clear();
  visible_.clear();
  contested_.clear();
  outnumbered_.clear();
}

void Backlog::read(const Kernel& kernel, const uint64_t* state, std::span<const uint64_t> candidates,
                   bool lazily) {
  forget_last_state();
  state_ = state;
  candidates_ = candidates;
  if (!lazily) {
    return list_explicit_actions(table_.of_fabric);
  }
  kernel.shape_keys(const_cast<uint64_t*>(state), nullptr, 0, shape_keys_.data());
  find_shapes();
  for (const EndId end : std::views::reverse(active_parts_)) {
    put_first(shape(end));
    if (!shape(end).lanes.pieces.empty()) {
      show_pieces(end);
    }
  }
  if (table_.watches || !explicit_queue_pairs_.empty()) {
    std::ranges::for_each(active_parts_, [&](EndId end) { find_visible(end); });
  }
  if (table_.has_device_memory) {
    read_devices();
  }
  for (const uint32_t thread :
       table_.buffered.any_in(state) ? std::span(table_.storers) : std::span<const uint32_t>()) {
    read_commits(thread);
  }
}

}  // namespace ringcheck::compiler

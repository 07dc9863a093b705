// The steps that the fabric and the store buffers have yet to take in one state, while no thread moves.
//
// Each is an event, which says what it needs to have happened. clashes.cc has the table. A queue
// pair that the events cannot describe in this state is explicit, and has none. For one thread at a time.
#pragma once

#include <algorithm>
#include <vector>

#include "compiler/code/kernel.h"
#include "compiler/pull/shapes.h"

namespace ringcheck::compiler {

// What a state says of an event, besides its shape.
enum Trait : uint8_t {
  kVisible = 1,    // It is a step of its own, and is never pulled.
  kHasWord = 2,    // It touches one that something reads.
  kUnordered = 4,  // Some event on that word does not follow the one before it.
  kReadByAdapter = 8,
  kOnDevice = 16,
  // While races may be left, one of these two comes with kUnordered, if only threads read the word.
  kUnheeded = 32,
  kHeeded = 64,
};

// Which races are taken in every order. See unread_races.cc.
struct Races {
  Trait trait_of(uint32_t word) {
    if (std::ranges::count(heeded, word) != 0) return kHeeded;
    if (std::ranges::find(unheeded, word) == unheeded.end()) unheeded.push_back(word);
    return kUnheeded;
  }

  // Gives false if none of them is unheeded.
  bool heed(std::span<const uint32_t> words) {
    const size_t before = heeded.size();
    std::ranges::copy_if(unheeded, std::back_inserter(heeded),
                         [&](uint32_t word) { return std::ranges::count(words, word) != 0; });
    return heeded.size() != before;
  }

  bool may_be_left = false;
  std::vector<uint32_t> heeded;
  std::vector<uint32_t> unheeded;  // The other words that were asked about.
};

class Backlog {
 public:
  explicit Backlog(const PullTable& table);

  // `candidates` is what `scan` gave for the state. With `lazily` false, there are no events and all is
  // explicit.
  void read(const Kernel& kernel, const uint64_t* state, std::span<const uint64_t> candidates, bool lazily);
  void forget_shapes(bool keeps_room);  // The next state's events then have new ids.
  size_t bytes() const { return shapes.bytes() + touches_.capacity() * sizeof(Touch); }  // That it can free.

  const Shape& shape(uint32_t part) const { return *shape_of_[part]; }
  uint32_t size() const { return size_; }  // Of all parts.
  std::span<const EventId> visible() const { return visible_; }
  // The actions that are no events, other than those of threads. They may not be enabled.
  std::span<const uint32_t> explicit_actions() const { return explicit_actions_; }
  const std::vector<uint32_t>& explicit_queue_pairs() const { return explicit_queue_pairs_; }
  // The points of the default receives that notices outnumber. With more, the same run has fewer steps.
  std::span<const uint32_t> outnumbered() const { return outnumbered_; }
  // Whether one of those actions, or a visible event, stays enabled whatever events happen.
  bool is_busy() const { return busy_; }

  uint32_t word_of(EventId id) const { return touches_[id].word; }  // Or kNone. It must be one that may vary.
  EventId first_on_word(uint32_t word) const { return id_in(on_word_[word + 1]); }
  EventId next_on_word(EventId id) const { return id_in(touches_[id].next); }
  uint32_t traits_of(EventId id) {
    const Touch& touch = touches_[id];
    const uint32_t traits = word_traits_[touch.word + 1] | (touch.shown == stamp_ ? kVisible : 0);
    const bool is_alone = id_in(touch.next) == kNone && static_cast<EventId>(on_word_[touch.word + 1]) == id;
    if (is_alone || touch.word == kNone || is_ordered(touch.word)) return traits;
    return traits | kUnordered | (races.may_be_left && traits == kHasWord ? races.trait_of(touch.word) : 0);
  }
  // The words that only threads read, and that more than one actor is to write.
  uint32_t raced_words() const;

  Shapes shapes;
  Races races;

 private:
  // An event, and above it the stamp of the state in which it is meant.
  using Link = uint64_t;

  struct Touch {
    Link next = 0;  // On its word.
    uint32_t word = kNone;
    uint32_t shown = 0;  // The stamp of the last state in which it was visible.
  };

  EventId id_in(Link link) const { return link >> 32U == stamp_ ? static_cast<EventId>(link) : kNone; }
  Link link_to(EventId id) const { return uint64_t{stamp_} << 32U | id; }
  bool is_ordered(uint32_t word) {
    const EventId known = id_in(orders_[word]);
    return known == kNone ? find_order(word) : known != 0;
  }
  bool find_order(uint32_t word);

  void forget_last_state();
  const Shape& shape_of_direction(EndId end, const uint64_t* words);
  void find_shapes();
  int64_t unseen(EndId end) const;
  int64_t late_receives(uint32_t pool) const;
  void find_short_pools();
  void note_outnumbered(EndId end, const Shape& shape);
  void show_pieces(EndId end);
  bool lacks_buffered_receive(EndId end, const Shape& shape) const;
  bool can_commit_show_call(uint32_t thread) const;
  void note_explicit(uint32_t queue_pair);
  void list_explicit_actions(const ActionSet& mask);
  void use(uint32_t part, const Shape& shape);
  void put_first(const Shape& shape);
  void put_last(EventId id, uint32_t word);
  void make_visible(EventId id);
  void find_visible(EndId end);
  void read_commits(uint32_t thread);
  void describe_commits(uint32_t thread, Shape& shape);

  // device_backlog.cc
  struct Drain {
    EndId adapter = 0;
    uint32_t word = 0;
    EventId write = kNone;   // Unless it is queued already.
    uint32_t older = kNone;  // The drain before it on its word.
  };
  bool list_device_events();
  bool add_drain(Drain drain);
  const Shape& shape_of_drains();
  void read_devices();

  const PullTable& table_;
  std::vector<uint8_t> word_traits_;  // By word, plus 1 so that kNone has a place.

  const uint64_t* state_ = nullptr;
  std::span<const uint64_t> candidates_;
  uint32_t stamp_ = 0;
  std::vector<uint64_t> key_;
  std::vector<uint64_t> shape_keys_;
  std::vector<const Shape*> shape_of_;  // By part.
  std::vector<uint32_t> active_parts_;  // With something under way.
  uint32_t size_ = 0;
  std::vector<Touch> touches_;  // By event.
  std::vector<Link> on_word_;   // As `word_traits_`.
  std::vector<Link> orders_;    // By word, once it has been asked: whether it is ordered.
  std::vector<EventId> visible_;
  std::vector<EndId> contested_;  // They have pieces, and their pool is short.
  std::vector<uint32_t> explicit_actions_;
  std::vector<uint32_t> outnumbered_;
  bool busy_ = false;

  // What an explicit step could touch next, so that the events which touch it too must be visible.
  std::vector<uint32_t> explicit_queue_pairs_;
  std::vector<uint8_t> hot_arrays_;

  std::vector<EventId> device_writes_;
  std::vector<EventId> device_reads_;
  std::vector<Drain> drains_;
};

}  // namespace ringcheck::compiler

// What the others must not do if some actors are to be a stubborn set, and the test of each thing that the
// run-ahead finds they may do. docs/design/stubborn-sets.md argues each rule. For one thread at a time.
#pragma once

#include "compiler/stubborn/snapshot.h"

namespace ringcheck::compiler {

// Something that happens on an end, in the words of the tables.
struct EndEvent {
  Guards happens =
      0;  // Steps on its direction, conditions of the end that come true, or its adapter's death.
  // Of a thread's step.
  Guards needs = 0;
  Guards depends = 0;
  Guards enables = 0;
  Guards disables = 0;

  bool meets(const EndEvent& other) const {
    return ((happens & other.happens) | (needs & other.needs) | (depends & other.depends) |
            (enables & other.enables) | (disables & other.disables)) != 0;
  }
};

// No set is valid that has the victim and none of the actors to blame.
struct Conflict {
  Actors victim = 0;
  bool as_key = false;  // Only if the victim is its key.
  Actors blame = 0;
};

// Addresses, with both ends.
struct Span {
  uint32_t first = 0;
  uint32_t last = 0;
  bool holds(uint32_t address) const { return first <= address && address <= last; }
};
// All that so many words from `word` on can be.
Span span_of(const Program& program, const WordRef& word, uint32_t words);

class Watches {
 public:
  Watches(Snapshot& snapshot, std::span<const Property> kept_covers);

  // Whether the actor can be the key of a set at all, and whether this move of it is then a key.
  bool can_be_key(const Actor& actor) const;
  bool is_key_move(const Actor& actor, Move move) const;

  void begin(Actors frozen, Actors key);
  bool empty() const {
    return !always_run_ahead_ && words_.empty() && ends_.empty() && streams_.empty() && spans_.empty();
  }

  // What is watched.
  bool watches_streams() const { return !streams_.empty(); }
  bool watches_buffer(uint32_t thread) const { return shows_buffered_posts_[thread] != 0; }
  bool watches_calls(EndId end) const { return calls_watched_[end] != 0; }
  Guards watched_on(EndId end) const { return watched_ends_[end]; }
  // Writes to each matter. `visit` also gets a test of whether a thread's loads do; or with kNone, an
  // adapter's reads.
  void for_each_word(const auto& visit) const {
    for (const WordWatch& watch : words_) {
      visit(watch.address, [&](uint32_t thread) { return is_seen_by(watch, thread); });
    }
    for (const SpanWatch& watch : spans_) {
      for (uint32_t address = watch.span.first; address <= watch.span.last; ++address) {
        visit(address, [](uint32_t /*thread*/) { return false; });
      }
    }
  }
  // False only if no run puts the end in error from now on.
  bool could_fail(EndId end) const;
  // If the set is one fetch or sample, its requester. Its error drops the request, so what follows does not
  // count.
  EndId moot_end() const { return moot_end_; }

  // Each is told of something that may happen if the actors in `needs` move.
  void on_write(uint32_t address, int64_t value, Actors needs) {
    if (watched_words_[address] != 0 || !spans_.empty()) {
      test_write(address, value, needs);
    }
  }
  void on_adapter_read(uint32_t address, Actors needs);
  void on_load(Node& node, bool guard_began_before, Actors needs) {
    if (watched_words_[node.subject] != 0) {
      test_load(node, guard_began_before, needs);
    }
  }
  void on_fabric(EndId end, Guards happens, Actors needs) {
    if ((watched_ends_[end] & happens) != 0) {
      test_event(end, {.happens = happens}, needs);
    }
  }
  void on_call(uint32_t thread, Pc pc, EndId end, Actors needs) {
    if (calls_watched_[end] != 0) {
      test_event(end, event_of(thread, pc, end), needs);
    }
  }
  void on_delivery(uint32_t stream, Actors needs);
  // A post joins a store buffer that is frozen.
  void on_buffered_post(uint32_t thread, EndId end, Actors needs);
  // Anything may happen.
  void give_up(Actors needs);

  std::optional<Conflict> conflict;  // The first.

 private:
  struct WordWatch {
    enum Kind : uint8_t { kReads, kWrites, kLoads };  // What the victim does to the word.
    Kind kind = kReads;
    Actors victim = 0;
    uint32_t address = 0;
    int64_t value = 0;        // That it finds or writes.
    int64_t old = 0;          // That it replaces.
    uint32_t thread = kNone;  // That sees the new value already.
    Node* node = nullptr;     // The load.
  };
  struct EndWatch {
    Conflict conflict;
    EndId end = 0;
    EndEvent forbidden;
  };
  struct SpanWatch {
    Actors victim = 0;
    Span span;
    uint32_t except = 0;
  };

  // watches.cc
  bool is_seen_by(const WordWatch& watch, uint32_t thread) const;
  void report(Conflict found);
  EndEvent event_of(uint32_t thread, Pc pc, EndId end) const;
  void test_write(uint32_t address, int64_t value, Actors needs);
  void test_load(Node& node, bool guard_began_before, Actors needs);
  void test_event(EndId end, const EndEvent& event, Actors needs);
  void forbid(EndId end, EndEvent forbidden, bool as_key = false);
  void watch_word(WordWatch watch);
  void watch_read(uint32_t address);
  void watch_write(uint32_t address, int64_t value, uint32_t thread = kNone);

  // frozen_steps.cc
  void freeze(const Actor& actor);
  void freeze_on_direction(const Actor& actor);
  void freeze_step(Node& node);
  void freeze_call(const Node& node);
  void freeze_test(const Node& node);
  void freeze_accept(EndId end, const Actor& actor);
  void freeze_atomic(EndId end, const QueueEntry& atomic);
  void freeze_place(EndId end, const QueueEntry& item);
  void freeze_error(EndId end);
  void freeze_time_out(EndId end);
  void freeze_deaths();
  void hide_from_tests(EndId end, Guards enables);
  void key_needs(EndId end, Guards none_of);

  Snapshot& now_;
  std::vector<uint8_t> trends_;                // See welcomed_trends().
  std::vector<std::vector<Span>> properties_;  // The words of each that must be seen in every state.
  std::vector<EndEvent> possible_calls_;       // By end and thread.
  std::vector<uint8_t> closable_;              // By end.
  std::vector<uint8_t> sends_unseen_;          // By end: when a buffered post is sent there does not matter.
  std::vector<uint8_t> shows_buffered_posts_;  // By thread: it can buffer a post on any other end.
  bool has_abort_ = false;

  Actors key_ = 0;
  EndId moot_end_ = kNone;
  bool always_run_ahead_ = false;
  Actors victim_ = 0;  // Whose watches are being added.
  uint32_t victim_thread_ = kNone;
  std::vector<WordWatch> words_;
  std::vector<EndWatch> ends_;
  std::vector<SpanWatch> spans_;
  std::vector<std::pair<uint32_t, Actors>> streams_;
  std::vector<uint8_t> watched_words_;
  std::vector<Guards> watched_ends_;
  std::vector<uint8_t> calls_watched_;
};

}  // namespace ringcheck::compiler

// The puller's only way to states and to the kernel. It records what the puller does, and plays that back for
// other states.
//
// Each call in a *pull* is an *operation*, and its *outcome* is all that the caller learns from it. So a
// pull's next operation follows from the outcomes so far. They are kept as a tree, which branches at
// outcomes. A state that follows a branch to its end has had the same steps taken as the puller would have
// taken, without the puller. Nothing that a step gave is ever kept. For one thread at a time.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "compiler/expander/stepper.h"
#include "compiler/pull/backlog.h"
#include "compiler/pull/callback.h"
#include "compiler/pull/runs.h"
#include "compiler/pull/script.h"

namespace ringcheck::compiler {

class Tape {
 public:
  // A state on the path from the one that is open, which is kFirst. It lasts until a step is taken from an
  // earlier one.
  enum class State : uint32_t { kFirst };
  // A word that a thread's step named, and its view. It lasts as its pull does.
  enum class Note : uint32_t {};

  // What the pulls of a state tell the puller.
  enum Flag : uint8_t {
    kNeverQuiet = 1,  // Whatever events happen, a step of the fabric is left that is no event.
    kSure = 2,        // The action that was pulled for has a step in every rest.
    kHeeds = 4,       // It has one in every rest after a time-out of the end that is in the bits above.
    kOldest = 8,      // It has no step that loads an older value.
    kLeftRace = 16,   // Some order of an unheeded word's writes was left out.
    kMayRest = 32,    // See Puller::must_wake().
  };
  static constexpr uint32_t kEndShift = 8;

  // One that keeps paths records nothing.
  Tape(const PullTable& table, Stepper& stepper, Backlog& backlog, bool keeps_paths);
  ~Tape();
  Tape(const Tape&) = delete;
  Tape& operator=(const Tape&) = delete;

  // These are for use between pulls.

  // With nothing pulled. If the tape has passed its share of memory, it forgets all its branches and shapes.
  void begin();
  // Reads the backlog of a state, or of a start. Gives its ScanFlags.
  int64_t open(const uint64_t* state, bool lazily);
  void open_start(size_t start);
  void make_step_of_start(size_t start);
  bool has_timers() const { return !timers_.empty(); }
  // `pull` may go by nothing but its root, what it is given, the events of shapes, and the operations below.
  // It is not called if they have been recorded. If it calls another than was recorded, the process ends.
  template <typename Pull>
  void pull(uint32_t root, uint64_t given, const Pull& pull) {
    const Progress before = progress();
    if (--until_audit_ == 0 || budget < kSpentAtOnce || !play(root, given)) [[unlikely]] {
      record(root, given, before, pull);
    }
  }

  Runs steps;
  Runs rests;
  Runs starts;  // Other states from which rests are to be found.
  uint32_t flags = 0;
  int64_t budget = 0;  // So many events may yet be tried. Below 0, the pulls have left things out.

  // These are for use in a pull.

  bool spend();  // Gives false if the budget is spent.
  void raise(Flag flag, EndId end = 0) { raised_ |= flag | end << kEndShift; }
  // The state's actions that test `quiet()`, and so are taken from every rest.
  void add_timer(uint32_t action) { run({.kind = Kind::kAddTimer, .a = action}); }
  uint32_t timer(uint32_t index) { return run({.kind = Kind::kTimer, .a = index}); }  // kNone past the last.

  const Shape& shape(uint32_t part);
  uint32_t traits_of(EventId id);
  // The first event on a word, or kNone. Backlog::next_on_word() may then be asked for the others.
  EventId first_on_word(Note note);
  EventId first_on_word(EventId id);
  bool has_more_raced_words(uint32_t count);

  struct Taken {
    int64_t status = kNotEnabled;
    State next{};        // If the status is kTaken.
    bool wakes = false;  // It is of the fabric, and moved a thread.
    // The rest is for a thread's step.
    Pc pc = kNone;         // Of the explicit step that it tried.
    uint32_t pick = 0;     // The index of that step's end.
    bool is_test = false;  // A load whose view is a truth value.
    bool holds = false;    // What that or a test gave.
    Note note{};
  };
  Taken take(SmallStep step, State state);

  enum class Seen : uint8_t { kNever, kEarlier, kJustBefore };
  // Whether a load's view is that of `before`, or of a note that came before that one in these calls.
  Seen compare_views(Note note, Note before);

  uint64_t read(BitField field, State state);
  int64_t read(const Column& column, State state) { return column.low() + read(column.bit_field(), state); }
  uint32_t read_size(const Queue& queue, State state) { return read(queue.size_field(), state); }
  // Its answer must depend on its arguments alone.
  using Question = int64_t (*)(const PullTable& table, const uint64_t* state, uint32_t a, uint32_t b);
  int64_t ask(Question question, State state, uint32_t a, uint32_t b = 0);
  // Here `b` is a word: that of a note, or the one that an event touches.
  int64_t ask_of_note(Question question, State state, uint32_t a, Note note);
  int64_t ask_of_event(Question question, State state, uint32_t a, EventId id);
  uint32_t pick_of_waiter(uint32_t thread, State state);
  // Gives the ScanFlags. The two calls after it are about its candidates.
  int64_t scan(State state);
  bool may_take(uint32_t action);
  bool may_time_out();  // Without a fault.

  void add_step(int64_t status, State state);
  // Gives false, and adds nothing, if a thread's step might follow at once.
  bool add_last_step(State state);
  void add_rest(State state);
  void add_start(State state);  // Unless it is one already.

 private:
  // A pull asks whether the budget has so much more, before it spends any of it. So one that is played never
  // passes the budget, where it would have had to stop.
  static constexpr uint32_t kSpentAtOnce = 1024;

  using Kind = Call::Kind;

  struct Noted {
    int64_t view = 0;
    uint32_t word = kNone;
    uint32_t before = kNone;
  };

  // What a pull that could not be played to its end must take back.
  struct Progress {
    uint64_t work = 0;
    size_t steps = 0;
    size_t rests = 0;
    size_t starts = 0;
    size_t timers = 0;
  };

  // operations.cc
  uint64_t users_of(uint32_t word);
  uint64_t keep_start(const Call& call);
  uint64_t perform_rare(const Call& call);
  uint64_t perform(const Call& call, Stepper::Caller caller, uint64_t* states);
  uint64_t perform_once(const Call& call);
  bool play(uint32_t root, uint64_t given);
  uint64_t* add_run(Runs& runs, int64_t status, uint32_t offset);

  // tape.cc
  size_t bytes() const;
  void keep_within_memory();
  Progress progress() const {
    return {stepper_.work(), steps.size(), rests.size(), starts.size(), timers_.size()};
  }
  void record(uint32_t root, uint64_t given, const Progress& before, Callback<void> pull);
  void write(const Call& call, uint64_t outcome);
  uint64_t run(const Call& call);
  uint32_t offset_of(State state) const { return static_cast<uint32_t>(state) * words_; }
  uint8_t number_of(Question question);
  uint32_t new_note();

  const PullTable& table_;
  Stepper& stepper_;
  Backlog& backlog_;
  size_t words_;
  const uint32_t most_events_;  // A state that has more takes small steps.
  bool keeps_paths_;

  size_t counted_bytes_ = 0;  // Among those of all tapes.
  Script script_;
  std::vector<Question> questions_;
  KeyIndex users_;  // The longer lists of the events on a word.
  std::vector<uint64_t> key_;
  uint32_t until_audit_ = 1;
  bool has_new_long_shape_ = false;  // The state that is open.

  std::vector<uint64_t> states_;  // The path's.
  std::vector<SmallStep> path_;
  std::vector<SmallStep> path_to_start_;
  boost::unordered_flat_map<uint64_t, uint32_t> start_of_rank_;  // By its hash.
  std::vector<Noted> notes_;
  std::vector<uint32_t> timers_;

  // While a pull is called.
  enum class Recording : uint8_t { kOff, kFollowing, kAppending };
  Recording recording_ = Recording::kOff;
  Script::Place next_ = 0;  // Of the operation that should come, while it follows a branch.
  uint32_t operations_run_ = 0;
  uint32_t notes_used_ = 0;
  uint32_t steps_taken_ = 0;
  std::vector<uint64_t> outcomes_;  // Of the steps of `path_` whose states are still there.
  uint32_t spent_ = 0;
  uint32_t raised_ = 0;
  // It is asked each of these only once. They hold the number of the last pull that did.
  uint64_t pulls_ = 0;
  std::vector<uint64_t> shapes_seen_;  // By part.
  std::vector<uint64_t> traits_seen_;  // By event.
  std::vector<uint64_t> users_seen_;   // By word.
};

}  // namespace ringcheck::compiler

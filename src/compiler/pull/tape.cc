// Events are listed once for each *shape* of a queue: its content less values and addresses. A pull reaches
// the state only through the operations of `tape.h`, which are kept as a tree that later states follow.
//
// Every step is still taken on the state in hand, so successors, coverage and counted work do not depend on
// what was recorded. Work that is redone must repeat the recorded operations, or the process ends; one in
// 1,021 is redone for that check alone. A branch is kept when it comes a second time, and the trees keep
// within an eighth of `--memory`.
#include "compiler/pull/tape.h"

#include <atomic>

#include "base/memory_limit.h"
#include "compiler/pull/deferred_polls.h"

namespace ringcheck::compiler {
namespace {

constexpr uint32_t kMostOperationsOfAPull = 1 << 12;
constexpr size_t kMostBytes = 256 << 20;
constexpr size_t kMostBytesWithoutLimit = 64 << 20;
constexpr size_t kShareOfAllTapes = 8;          // Together they keep at most this part of a limit on memory.
constexpr uint32_t kPullsOfAnAudit = 1021;      // One in so many is called even if it could be played.
constexpr uint32_t kMostEventsOfAState = 4096;  // Each can take a few frames of the stack.
constexpr size_t kMostWordsOfEvents = 1 << 21;  // Each event on a path takes a whole state.
constexpr size_t kMostThreadSteps = 64 + kMostDeferredPolls;  // On a path.
constexpr size_t kEventsOfALongShape = 64;
constexpr uint64_t kOpenWork = 64;  // And 2 for each event.

std::atomic<size_t> tapes_in_use = 0;

std::atomic<size_t> bytes_of_all_tapes = 0;

// A tape cannot go to disk, and a search that is short of memory can empty no other thread's. Most tapes stay
// small, so one may borrow what they leave.
size_t most_bytes_of_a_tape(size_t own) {
  const uint64_t pool = memory_limit_bytes() / kShareOfAllTapes;
  if (pool == 0) return kMostBytesWithoutLimit;
  const size_t others = std::min(pool, bytes_of_all_tapes.load(std::memory_order_relaxed) - own);
  return std::min(kMostBytes, std::max(pool - others, pool / tapes_in_use.load(std::memory_order_relaxed)));
}

}  // namespace

Tape::Tape(const PullTable& table, Stepper& stepper, Backlog& backlog, bool keeps_paths)
    : steps(stepper.words),
      rests(stepper.words),
      starts(stepper.words),
      table_(table),
      stepper_(stepper),
      backlog_(backlog),
      words_(stepper.words),
      most_events_(std::min<size_t>(kMostEventsOfAState, kMostWordsOfEvents / words_)),
      keeps_paths_(keeps_paths),
      states_(words_),
      notes_(1),
      shapes_seen_(table.parts()),
      users_seen_(table.array_of.size()) {
  ++tapes_in_use;
}

Tape::~Tape() {
  --tapes_in_use;
  bytes_of_all_tapes -= counted_bytes_;
}

size_t Tape::bytes() const {
  return script_.bytes() + users_.bytes() + backlog_.bytes() + traits_seen_.capacity() * sizeof(uint64_t);
}

void Tape::keep_within_memory() {
  constexpr size_t kBytesWorthCounting = 64 << 10;
  const size_t own = bytes();
  if (own < counted_bytes_ || own > counted_bytes_ + kBytesWorthCounting)
    bytes_of_all_tapes += own - std::exchange(counted_bytes_, own);
  const size_t most = most_bytes_of_a_tape(counted_bytes_);
  // Long shapes fill their room again and again, and new pages would cost as much as listing their events.
  const std::vector<Event>& events = backlog_.shapes.events;
  const bool fits = own <= most;
  const bool would_grow =
      events.capacity() * sizeof(Event) > most / 3 && events.size() > events.capacity() / 8 * 7;
  if (!fits || would_grow) [[unlikely]] {
    backlog_.forget_shapes(fits);
    script_ = {};
    users_ = {};
    traits_seen_ = std::vector<uint64_t>();
  }
}

void Tape::begin() {
  keep_within_memory();
  steps.truncate(0);
  rests.truncate(0);
  starts.truncate(0);
  timers_.clear();
  flags = 0;
}

int64_t Tape::open(const uint64_t* state, bool lazily) {
  path_to_start_.clear();
  const int64_t scanned = stepper_.scan(state);
  const size_t known_events = backlog_.shapes.events.size();
  backlog_.read(*stepper_.kernel, state, stepper_.candidates, lazily);
  for (const uint32_t point : backlog_.outnumbered()) stepper_.coverage()[point] = 1;
  has_new_long_shape_ = backlog_.shapes.events.size() > known_events + kEventsOfALongShape;
  stepper_.count_work(kOpenWork + 2 * uint64_t{backlog_.size()});
  if (backlog_.size() > most_events_) [[unlikely]] {
    budget = INT32_MIN;
  }
  if (const size_t most = std::min(backlog_.size(), most_events_) + kMostThreadSteps; most > path_.size())
      [[unlikely]] {
    states_.resize((most + 1) * words_);
    path_.resize(most);
  }
  std::memcpy(states_.data(), state, words_ * sizeof(uint64_t));
  return scanned;
}

void Tape::open_start(size_t start) {
  open(starts.state(start), true);
  if (keeps_paths_) {
    path_to_start_.assign(starts.path(start).begin(), starts.path(start).end());
    path_to_start_.push_back({kNone, 0});  // It is no step, and says that the start has lost its dead values.
  }
}

void Tape::make_step_of_start(size_t start) {
  if (keeps_paths_) {
    steps.keep_path(starts.path(start), {});
  }
  steps.add(kTaken, starts.state(start));
}

void Tape::record(uint32_t root, uint64_t given, const Progress& before, Callback<void> pull) {
  stepper_.count_work(before.work - stepper_.work());
  steps.truncate(before.steps);
  rests.truncate(before.rests);
  starts.truncate(before.starts);
  timers_.resize(before.timers);
  until_audit_ = until_audit_ == 0 ? kPullsOfAnAudit : until_audit_;
  ++pulls_;
  traits_seen_.resize(std::max(traits_seen_.size(), backlog_.shapes.events.size()));
  notes_used_ = steps_taken_ = spent_ = raised_ = 0;
  operations_run_ = 0;
  outcomes_.clear();
  // A long queue has so many shapes that most are forgotten before they come again.
  recording_ =
      keeps_paths_ || budget < kSpentAtOnce || has_new_long_shape_ ? Recording::kOff : Recording::kFollowing;
  next_ = script_.root(root);
  if (next_ == 0 && recording_ != Recording::kOff) {
    script_.add_root(root, {{Kind::kGiven}, given});
    recording_ = Recording::kAppending;
  } else {
    write({Kind::kGiven}, given);
  }
  pull();
  budget -= spent_;
  flags |= raised_;
  stepper_.count_calls(steps_taken_);
  write({.kind = Kind::kEnd, .a = spent_, .b = steps_taken_, .note = raised_}, 0);
}

void Tape::write(const Call& call, uint64_t outcome) {
  if (++operations_run_ > kMostOperationsOfAPull) {
    recording_ = Recording::kOff;
  }
  if (recording_ == Recording::kAppending) {
    script_.append({call, outcome});
  }
  if (recording_ != Recording::kFollowing) {
    return;
  }
  const Operation& recorded = script_.reader()[next_];
  if (recorded.call.kind == Kind::kUnrecorded) {
    recording_ = Recording::kOff;
    return;
  }
  ensure(recorded.call == call, "a pull goes by the outcomes of its operations alone");
  const Script::Place place = recorded.outcome == outcome ? next_ + 1 : script_.fork(next_, outcome);
  if (place == 0) recording_ = script_.add_fork(next_, outcome) ? Recording::kAppending : Recording::kOff;
  next_ = place;
}

uint64_t Tape::run(const Call& call) {
  const uint64_t outcome = perform_once(call);
  write(call, outcome);
  return outcome;
}

bool Tape::spend() {
  ++spent_;
  if (spent_ % kSpentAtOnce == 0 && run({.kind = Kind::kAffords, .a = spent_ + kSpentAtOnce}) == 0) {
    recording_ = Recording::kOff;
  }
  return spent_ <= budget;
}

uint32_t Tape::new_note() {
  notes_.resize(std::max<size_t>(notes_.size(), ++notes_used_ + 1));
  return notes_used_;
}

const Shape& Tape::shape(uint32_t part) {
  if (std::exchange(shapes_seen_[part], pulls_) != pulls_) {
    run({.kind = Kind::kShape, .a = part});
  }
  return backlog_.shape(part);
}

uint32_t Tape::traits_of(EventId id) {
  if (!backlog_.shapes.events[id].may_vary) {
    return 0;
  }
  return std::exchange(traits_seen_[id], pulls_) != pulls_ ? run({.kind = Kind::kTraits, .a = id})
                                                           : backlog_.traits_of(id);
}

// Two notes can have the same word in one state and not in the next, so each is asked about.
EventId Tape::first_on_word(Note note) {
  run({.kind = Kind::kUsersOfNote, .note = static_cast<uint32_t>(note)});
  const uint32_t word = notes_[static_cast<uint32_t>(note)].word;
  users_seen_[word] = pulls_;
  return backlog_.first_on_word(word);
}

EventId Tape::first_on_word(EventId id) {
  if ((traits_of(id) & kHasWord) == 0) {
    return kNone;
  }
  const uint32_t word = backlog_.word_of(id);
  if (std::exchange(users_seen_[word], pulls_) != pulls_) {
    run({.kind = Kind::kUsersOfEvent, .a = id});
  }
  return backlog_.first_on_word(word);
}

bool Tape::has_more_raced_words(uint32_t count) { return run({.kind = Kind::kRaced, .a = count}) != 0; }

Tape::Taken Tape::take(SmallStep step, State state) {
  const auto depth = static_cast<uint32_t>(state);

  const PullTable::OfThread* thread = table_.actions[step.action].thread;
  const Kind kind = thread == nullptr ? Kind::kEvent : Kind::kTry;
  const uint32_t note = thread != nullptr ? new_note() : 0;
  // Histories often begin alike, and an event that the last one had here need not be taken again.
  if (thread != nullptr || depth >= outcomes_.size() || path_[depth] != step) {
    path_[depth] = step;
    outcomes_.resize(depth);
    outcomes_.push_back(run({kind, 0, offset_of(state), step.action, step.choice, note}));
    ++steps_taken_;
  }
  const uint64_t outcome = outcomes_[depth];
  const auto has_bit = [&](Outcome bit) { return (outcome >> bit & 1) != 0; };
  return {.status = static_cast<uint32_t>(outcome),
          .next = State{depth + 1},
          .wakes = has_bit(kWokeBit),
          .pc = static_cast<Pc>((outcome >> kPcShift) - 1),
          .pick = static_cast<uint32_t>(outcome % (uint64_t{1} << kPcShift) >> kPickShift),
          .is_test = has_bit(kIsTestBit),
          .holds = has_bit(kHoldsBit),
          .note = Note{note}};
}

Tape::Seen Tape::compare_views(Note note, Note before) {
  return static_cast<Seen>(
      run({.kind = Kind::kViews, .a = static_cast<uint32_t>(before), .note = static_cast<uint32_t>(note)}));
}

uint64_t Tape::read(BitField field, State state) {
  return field.bits == 0
             ? 0
             : run({Kind::kField, 0, offset_of(state), 64 * field.word + field.shift, field.bits});
}

uint8_t Tape::number_of(Question question) {
  const size_t number = std::ranges::find(questions_, question) - questions_.begin();
  if (number == questions_.size()) {
    questions_.push_back(question);
  }
  return number;
}

int64_t Tape::ask(Question question, State state, uint32_t a, uint32_t b) {
  return run({Kind::kAsk, number_of(question), offset_of(state), a, b});
}

int64_t Tape::ask_of_note(Question question, State state, uint32_t a, Note note) {
  return run({Kind::kAskOfNote, number_of(question), offset_of(state), a, 0, static_cast<uint32_t>(note)});
}

int64_t Tape::ask_of_event(Question question, State state, uint32_t a, EventId id) {
  return run({Kind::kAskOfEvent, number_of(question), offset_of(state), a, id});
}

uint32_t Tape::pick_of_waiter(uint32_t thread, State state) {
  return run({Kind::kWaiter, 0, offset_of(state), thread});
}

int64_t Tape::scan(State state) { return run({Kind::kScan, 0, offset_of(state)}); }

bool Tape::may_take(uint32_t action) {
  return action != kNone && run({.kind = Kind::kMayTake, .a = action}) != 0;
}

bool Tape::may_time_out() { return run({Kind::kMayTimeOut}) != 0; }

void Tape::add_step(int64_t status, State state) {
  run({Kind::kAddStep, 0, offset_of(state), static_cast<uint32_t>(status & kStatusMask),
       static_cast<uint32_t>(status >> kStatusBits)});
}

bool Tape::add_last_step(State state) { return run({Kind::kAddLastStep, 0, offset_of(state)}) != 0; }

void Tape::add_rest(State state) { run({Kind::kAddRest, 0, offset_of(state)}); }

void Tape::add_start(State state) { run({Kind::kAddStart, 0, offset_of(state)}); }

}  // namespace ringcheck::compiler

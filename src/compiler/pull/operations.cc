// What each operation of a tape does, whether it is recorded or played.
#include "compiler/expander/way_search.h"
#include "compiler/pull/tape.h"

namespace ringcheck::compiler {
namespace {

constexpr size_t kMostStepsToFollow = 4096;  // Once a state has so many steps, none takes another with it.
constexpr size_t kFewStarts = 256;           // A table of more is too dear to clear for each state.
constexpr uint32_t kPackedUsers = 3;
constexpr uint32_t kBitsOfAUser = 21;

constexpr uint64_t kWoke = uint64_t{1} << kWokeBit;

}  // namespace

[[gnu::always_inline]] inline uint64_t* Tape::add_run(Runs& runs, int64_t status, uint32_t offset) {
  if (keeps_paths_) [[unlikely]] {
    runs.keep_path(path_to_start_, {path_.data(), offset / words_});
  }
  uint64_t* added = runs.add(status, &states_[offset]);
  if (status == kTaken && stepper_.forget(added) != kTaken) [[unlikely]] {
    std::copy_n(&states_[offset], words_, added);  // The search is void, but may yet expand it.
  }
  return added;
}

// Gives a number that stands for just those events.
uint64_t Tape::users_of(uint32_t word) {
  const EventId first = backlog_.first_on_word(word);
  uint64_t packed = 0;
  EventId id = first;
  for (uint32_t count = 0; count < kPackedUsers && id < (1U << kBitsOfAUser) - 1; ++count) {
    packed = packed << kBitsOfAUser | (id + 1);
    id = backlog_.next_on_word(id);
  }
  if (id == kNone) {
    return packed;
  }
  key_.resize(std::max<size_t>(key_.size(), backlog_.size()));
  Key key(key_.data());
  for (id = first; id != kNone; id = backlog_.next_on_word(id)) {
    key.add(id);
  }
  const uint32_t number = users_.find(key);
  return ~uint64_t{number != kNone ? number : users_.add(key)};
}

uint64_t Tape::keep_start(const Call& call) {
  uint64_t* added = add_run(starts, kTaken, call.offset);
  stepper_.count_calls(1);
  const uint32_t last = starts.size() - 1;
  if (last == 0) {
    start_of_rank_.size() > kFewStarts ? void(start_of_rank_ = decltype(start_of_rank_)())
                                       : start_of_rank_.clear();
  }
  // A pull that was taken back can have left entries behind.
  uint32_t& first = start_of_rank_.try_emplace(StateHash({added, words_}).rank, last).first->second;
  if (first < last && std::equal(added, added + words_, starts.state(first))) {
    starts.truncate(last);
  } else {
    first = last;
  }
  return 0;
}

uint64_t Tape::perform_rare(const Call& call) {
  const uint64_t* state = &states_[call.offset];
  Noted& noted = notes_[call.note];
  switch (call.kind) {
    case Kind::kUsersOfEvent:
      return users_of(backlog_.word_of(call.a));
    case Kind::kRaced:
      return backlog_.raced_words() > call.a ? 1 : 0;
    case Kind::kViews: {
      uint32_t same = noted.before = call.a;
      while (same != kNone && notes_[same].view != noted.view) {
        same = notes_[same].before;
      }
      return static_cast<uint64_t>(same == kNone    ? Seen::kNever
                                   : same == call.a ? Seen::kJustBefore
                                                    : Seen::kEarlier);
    }
    case Kind::kAddTimer:
      timers_.push_back(call.a);
      return 0;
    case Kind::kTimer:
      return call.a < timers_.size() ? timers_[call.a] : kNone;
    case Kind::kAskOfNote:
      return questions_[call.question](table_, state, call.a, noted.word);
    case Kind::kAskOfEvent:
      return questions_[call.question](table_, state, call.a, backlog_.word_of(call.b));
    case Kind::kWaiter:
      return stepper_.pick_of_waiter(call.a, state);
    case Kind::kScan:
      return stepper_.scan(state);
    case Kind::kMayTake:
      return has_action(stepper_.candidates, call.a) ? 1 : 0;
    case Kind::kMayTimeOut:
      return table_.ordinary_time_outs.any_in(stepper_.candidates.data()) ? 1 : 0;
    case Kind::kAffords:
      return budget >= call.a ? 1 : 0;
    case Kind::kAddStep:
      add_run(steps, int64_t{call.b} << kStatusBits | call.a, call.offset);
      return 0;
    case Kind::kAddRest:
      add_run(rests, kTaken, call.offset);
      return 0;
    case Kind::kAddStart:
      return keep_start(call);
    case Kind::kUnrecorded:
      return 1;
    default:
      die("an operation of a tape has no meaning here");
  }
}

[[gnu::always_inline]] inline uint64_t Tape::perform(const Call& call, Stepper::Caller caller,
                                                     uint64_t* states) {
  uint64_t* const state = states + call.offset;
  switch (call.kind) {
    case Kind::kEvent:
      return caller.take(call.a, call.b, state, state + words_);
    case Kind::kTry: {
      const uint64_t outcome = caller.take(call.a, call.b, state, state + words_);
      notes_[call.note] = {static_cast<int64_t>(caller.noted(kViewNote)),
                           static_cast<uint32_t>(caller.noted(kWordNote))};
      return outcome & ~kWoke;
    }
    case Kind::kField:
      return state[call.a / 64] >> call.a % 64 & UINT64_MAX >> (64 - call.b);
    case Kind::kUsersOfNote:
      return users_of(notes_[call.note].word);
    case Kind::kAsk:
      return questions_[call.question](table_, state, call.a, call.b);
    case Kind::kAddLastStep:
      for (const PullTable::OfThread* thread : table_.followers) {
        if (thread->position_in(state).follows != Follows::kNever && steps.size() < kMostStepsToFollow) {
          return 0;
        }
      }
      if (table_.gated_commits.thread_in(state) != kNone && steps.size() < kMostStepsToFollow) return 0;
      add_run(steps, kTaken, call.offset);
      return 1;
    case Kind::kTraits:
      return backlog_.traits_of(call.a);
    case Kind::kShape:
      return backlog_.shape(call.a).number;
    default:
      return perform_rare(call);
  }
}

uint64_t Tape::perform_once(const Call& call) { return perform(call, stepper_.caller(), states_.data()); }

bool Tape::play(uint32_t root, uint64_t given) {
  const Script::Reader script = script_.reader();
  const Stepper::Caller caller = stepper_.caller();
  uint64_t* const states = states_.data();
  Script::Place place = script_.root(root);
  const Operation* operation = &script[place];
  for (uint64_t outcome = given;; outcome = perform(operation->call, caller, states)) {
    if (operation->outcome == outcome) {
      ++place;
    } else if (place = script_.fork(place, outcome); place == 0) {
      return false;
    }
    operation = &script[place];
    if (operation->call.kind == Kind::kEnd) {
      budget -= operation->call.a;
      stepper_.count_calls(operation->call.b);
      flags |= operation->call.note;
      return true;
    }
  }
}

}  // namespace ringcheck::compiler

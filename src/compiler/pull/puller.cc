// Why pulled steps lose nothing. This code only chooses which small steps are taken, so every violation that
// it finds is real.
//
// An *event* is a small step that the fabric or a store buffer has yet to take while no thread moves. It
// *needs* the events without which it cannot happen. A step *conflicts* with the events that could happen
// before it, but not equally well after it.
//
// A step is taken after each of its *histories*: what it needs, and any choice of what it conflicts with,
// each after its own histories in turn. Every other event can be moved behind the step.
//
// So every state that small steps reach is a stored state followed by some events. That holds at the start.
// If a thread then takes a step, the events outside its history move behind it, and what is left in front is
// a pulled step.
//
// clashes.cc lists what each event needs and conflicts with, thread_clashes.cc what each step of a thread
// pulls, and backlog.cc what is never pulled.
//
// Some moves give a state that can do all that the first could, and more:
//
// - Moved: a time-out, behind a post; an error completion, behind a fetch. Gives: more packets in flight.
//   They can vanish.
// - Moved: a time-out, behind another one or a death. Gives: the same failed paths, and no less budget.
//   Whichever comes first can pay.
// - Moved: an accept, behind the start of `settle` or another accept. Gives: less to wait for. Nothing has to
//   go on at once.
// - Moved: a write, behind a thread's step under `arm`. Gives: more old values. A load can always give the
//   newest. If an old one is a way out of a hang, its view differs, so the load that ends it pulls the write.
//   Beside an avoidable end, no way out may load one.
// - Moved: a later atomic, behind an earlier one of its direction, if both add the same to one word, no
//   result there is read, none passes a write and neither end resets. Gives: the same values at the same
//   times, and an earlier acknowledgement. The two only change places, so each can need the update before it.
// - Moved: an accept, behind any step. Gives: receives that its requester's adapter has yet to see. A notice
//   need not outrun them, and the accept shows the same ones whenever it comes.
// - Moved: an accept of a plain packet, behind a `reset`. Gives: a stale packet. It can still arrive.
//
// An `abort` pulls nothing: if it is permitted without a fault, it is permitted with it.
// `src/language/lowering/may_abort.cc` has the argument.
//
// Statements, covers, `done`, `progress`, `abort` and `drained` are exact. A bound is named if it made a
// history wait, and a default that refuses notices also if they outnumbered it. If it is not named, more room
// changes nothing that a thread or a property could see.
#include "compiler/pull/puller.h"

#include <algorithm>

namespace ringcheck::compiler {
namespace {

// A state whose histories take more events than this, or more memory, takes small steps.
constexpr int64_t kMostEvents = 1 << 13;
constexpr int64_t kMostTriesOfAnEvent = 64;  // Besides, for each that it has.
constexpr int64_t kMostWords = 1 << 21;
// A proof is worth a slow state, since one that takes small steps leaves every later message with all of
// those.
constexpr int64_t kBudgetsOfAForm = 8;
// A time-out cuts a queue of n requests in some n^2 ways. So the rests after each have a budget of their own,
// and all of them together have so many.
constexpr int64_t kBudgetsOfAllRests = 16;

}  // namespace

Puller::Puller(const PullTable& table, Stepper& stepper, bool keeps_paths, RestJudge* scout)
    : table_(table),
      stepper_(stepper),
      backlog_(table),
      tape_(table, stepper, backlog_, keeps_paths),
      events_(table, backlog_, tape_),
      histories_(table, events_, tape_, *this),
      deferred_polls_(table),
      most_events_(kMostWords / stepper.words),
      candidates_(stepper.candidates),
      scout_(table.plan.reductions.applies(Reduction::kUnreadRaces) ? scout : nullptr) {
  if (table.plan.reductions.applies(Reduction::kSureSteps)) {
    headway_.emplace(table);
  }
  if (table.plan.reductions.applies(Reduction::kDueDeliveries) && !table.program.streams.empty()) {
    deliveries_.emplace(table);
  }
}

// After the pull for an action, which gave the steps from `first_step` on.
inline void Puller::note_sureness(const Move& move, size_t first_step, const uint64_t* state) {
  const uint32_t flags = std::exchange(tape_.flags, tape_.flags & Tape::kNeverQuiet);
  if (deliveries_ && !is_delivery_due_ && first_step != tape_.steps.size()) {
    note_delivery(move, first_step, (flags & Tape::kSure) != 0, state);
  }
  if (!headway_ || goes_on_ || first_step == tape_.steps.size()) {
    return;
  }
  const EndId end = flags >> Tape::kEndShift;
  bool is_sure = (flags & Tape::kSure) != 0;
  bool heeds = (flags & Tape::kHeeds) != 0;
  for (size_t step = first_step; step < tape_.steps.size() && (is_sure || heeds); ++step) {
    if (!makes_headway(move, step, state)) {
      is_sure = false;
      heeds = heeds && tape_.steps.status(step) == kTaken &&
              table_.layout.directions[end].error.read(tape_.steps.state(step)) == 0;
    }
  }
  goes_on_ = is_sure;
  heeded_ |= heeds ? bit_of_end(end) : 0;
}

inline void Puller::take_thread_action(const Move& move, const uint64_t* state) {
  const uint32_t action = move.step.action;
  if (move.more_choices) {
    plain_actions_.push_back(action);
    return;
  }
  const size_t first_step = tape_.steps.size();
  const EndId end =
      deferred_polls_.has_arm(action) ? deferred_polls_.end_of(action, state, stepping_) : kNone;
  if (end != kNone) {
    tape_.pull(action, 2 + end, [&] { defer_polls(move, end, State::kFirst); });
  } else {
    const bool has_events = backlog_.size() != 0;
    tape_.pull(action, has_events ? 1 : 0, [&] { pull_for_action(move, has_events, State::kFirst); });
  }
  if (headway_ && end == kNone && tape_.steps.size() != first_step)
    awaiting_.push_back({action, first_step, tape_.steps.size()});
  has_older_ = (tape_.flags & Tape::kOldest) == 0;
  note_sureness(move, first_step, state);
}

void Puller::heed_watched_ends(const uint64_t* state) {
  constexpr uint64_t kWatchingWork = 256;
  const auto times_out_freely = [&](EndId end) {
    const Lanes& lanes = backlog_.shape(end).lanes;
    return lanes.can_time_out(ActionKind::kTimeOut) || lanes.can_time_out(ActionKind::kTimeOutOnFailedPath);
  };
  EndSet ends = 0;
  for (const EndId end : table_.used_ends) {
    if (backlog_.shape(end).lanes.time_out == kNone || table_.program.queue_pair_of(end).has_pieces())
      continue;
    if (!table_.plan.usage.ends[end].resets() || !(times_out_freely(end) || times_out_freely(peer_of(end))))
      ends |= bit_of_end(end) & ~heeded_;
  }
  if (ends == 0 || table_.plan.cuts == Cuts::kJudged) return;
  stepper_.count_work(kWatchingWork);
  heeded_ |= watchers_.among(ends, state);
}

void Puller::take_visible_events() {
  EventId previous = kNone;
  for (const EventId id : backlog_.visible()) {
    if (!events_[id].follows.contains(std::exchange(previous, id))) {
      tape_.pull(root_of_event(id), 0, [&] { take_visible(id, State::kFirst); });
    }
  }
}

inline void Puller::take_steps(const uint64_t* state) {
  plain_actions_.clear();
  delivering_.clear();
  awaiting_.clear();
  is_delivery_due_ = deliveries_ && deliveries_->has_bound_thread(state);
  goes_on_ = false;
  heeded_ = 0;
  tape_.flags = backlog_.is_busy() ? Tape::kNeverQuiet : 0;
  for (size_t word = 0; word < candidates_.size(); ++word) {
    candidates_[word] = stepper_.candidates[word];
  }
  // Whether a poll can be deferred depends on which other arms have a step.
  polling_.clear();
  stepping_.clear();
  for_each_action(candidates_, table_.of_threads, [&](uint32_t action) {
    const Move& move = table_.actions[action];
    if (move.step.choice >= kPerAge && !has_older_) {
      return;
    }
    has_older_ = true;
    const size_t before = tape_.steps.size();
    deferred_polls_.has_arm(action) ? polling_.push_back(action) : take_thread_action(move, state);
    if (tape_.steps.size() != before || move.more_choices || deferred_polls_.has_arm(action)) {
      stepping_.push_back(action);
    }
  });
  for (const uint32_t action : polling_) {
    take_thread_action(table_.actions[action], state);
  }
  for (const uint32_t action : backlog_.explicit_actions()) {
    plain_actions_.push_back(action);
  }
  for (const PullTable::OfThread* thread : table_.waiters) {
    const uint64_t position = thread->position.read(state);
    if (const PullTable::OfPosition& rest = thread->positions[position]; rest.eager && backlog_.size() != 0) {
      tape_.pull(root_of_waiter(thread->id), position,
                 [&] { pull_for_waiter(thread->id, *rest.at, State::kFirst); });
      const uint32_t flags = std::exchange(tape_.flags, tape_.flags & Tape::kNeverQuiet);
      goes_on_ = goes_on_ || (flags & Tape::kSure) != 0;
      heeded_ |= (flags & Tape::kHeeds) != 0 ? bit_of_end(flags >> Tape::kEndShift) : 0;
    }
  }
  for_each_action(candidates_, table_.deaths, [&](uint32_t action) {
    backlog_.size() == 0 ? plain_actions_.push_back(action)
                         : tape_.pull(action, 0, [&] { pull_for_death(action, State::kFirst); });
  });
  if (!backlog_.visible().empty()) {
    take_visible_events();
  }
}

// An event that fails must be met in the first state that has it.
void Puller::meet_failing_events(const uint64_t* state, int64_t flags) {
  passes_wakings_ = true;
  with_fewest_races(state, flags, [&] {
    tape_.pull(root_of_rests(), kMeetFailing, [&] { finish_events(0, 0, State::kFirst); });
    tape_.rests.truncate(0);
  });
  passes_wakings_ = false;
}

void Puller::find_rests(int64_t budget) {
  int64_t left = kBudgetsOfAllRests * budget;
  const auto pull = [&] {
    if (tape_.budget < 0) {
      return;
    }
    const auto kept = static_cast<int64_t>(tape_.steps.size() + tape_.rests.size() + tape_.starts.size());
    const int64_t granted = tape_.budget = std::min({budget, left, std::max(budget, most_events_) - kept});
    tape_.pull(root_of_rests(), heeded_, [&] { branch_at_errors(State::kFirst); });
    left -= granted - tape_.budget;
  };
  pull();
  explicit_ = backlog_.explicit_queue_pairs();
  const auto has_steps = [&](uint32_t queue_pair) { return std::ranges::count(explicit_, queue_pair) != 0; };
  for (size_t start = 0; start < tape_.starts.size() && tape_.budget >= 0; ++start) {
    tape_.open_start(start);
    // Events cannot bring a queue pair to rest that has only now become explicit, and no step of the state
    // does so either.
    std::ranges::all_of(backlog_.explicit_queue_pairs(), has_steps) ? pull()
                                                                    : tape_.make_step_of_start(start);
  }
}

void Puller::take_at_once(const uint64_t* state, uint32_t action) {
  tape_.begin();
  tape_.open(state, false);
  tape_.budget = kMostEvents;
  tape_.pull(action, 0, [&] { pull_for_action(table_.actions[action], false, State::kFirst); });
}

int64_t Puller::expand(const uint64_t* state) {
  tape_.begin();
  tape_.budget = 0;
  const int64_t flags = tape_.open(state, true);
  const int64_t budget = (table_.program.sequences.empty() ? 1 : kBudgetsOfAForm) *
                         std::min<int64_t>(kMostEvents + kMostTriesOfAnEvent * backlog_.size(), most_events_);
  tape_.budget += budget;
  has_scouted_rests_ = false;
  is_busy_ = backlog_.is_busy() || !backlog_.visible().empty();
  puts_off_errors_ = is_busy_ && std::ranges::any_of(table_.used_ends, [&](EndId end) {
                       const Lanes& lanes = backlog_.shape(end).lanes;
                       return lanes.time_out != kNone || lanes.vanish != kNone;
                     });
  take_steps(state);
  // Each rest is owed to a `final` and to a timer.
  const bool owes_rests = (flags & kDone) != 0 || tape_.has_timers();
  if (!headway_ || owes_rests) {
    goes_on_ = false;
    heeded_ = 0;
  }
  is_delivery_due_ = !owes_rests && !goes_on_ && (is_delivery_due_ || awaits_due_delivery());
  const bool needs_rests = tape_.has_timers() || table_.plan.logged_values == 0;  // A log asks for no hang.
  const bool seeks_rests =
      needs_rests && (tape_.flags & Tape::kNeverQuiet) == 0 && !goes_on_ && !is_delivery_due_;
  // The way to a rest takes every event, unless one of them lets a thread go on.
  const auto waits = [&](const PullTable::OfThread* thread) { return thread->position_in(state).eager; };
  const bool has_waiter = std::ranges::any_of(table_.waiters, waits);
  if ((is_delivery_due_ || !headway_) && failing_events_.may_be_in(backlog_) &&
      (!seeks_rests || has_waiter)) {
    meet_failing_events(state, flags);
  }
  if (seeks_rests && headway_ && !owes_rests) heed_watched_ends(state);
  if (seeks_rests && !(headway_ && !owes_rests && awaits_headway(state)) && !(has_waiter && must_wake())) {
    with_fewest_races(state, flags, [&] { find_rests(budget); });
  }
  if (tape_.budget < 0) [[unlikely]] {
    stepper_.coverage()[Points::kOverBudget] = 1;
    tape_.begin();
    tape_.open(state, false);
    take_steps(state);
    is_delivery_due_ = false;
    if ((flags & kMayBeQuiet) != 0) {
      tape_.rests.keep_path({}, {});
      tape_.rests.add(kTaken, state);
    }
  }
  return flags;
}

}  // namespace ringcheck::compiler

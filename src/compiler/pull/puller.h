// Takes the pulled steps out of one state. puller.cc argues that nothing is lost.
//
// A pulled step is a step of a thread, or a visible event, after one of its histories. What the puller gives
// depends on the state alone. For one thread at a time.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "compiler/expander/rest_judge.h"
#include "compiler/pull/deferred_polls.h"
#include "compiler/pull/due_deliveries.h"
#include "compiler/pull/failing_events.h"
#include "compiler/pull/headway.h"
#include "compiler/pull/histories.h"
#include "compiler/pull/watchers.h"

namespace ringcheck::compiler {

class Puller final : private Histories::Listener {
 public:
  // With a scout, which must be idle at each expand(), it leaves out the rests that that finds a way out of.
  Puller(const PullTable& table, Stepper& stepper, bool keeps_paths, RestJudge* scout = nullptr);

  // Gives the state's ScanFlags. What the three calls after it give lasts until the next.
  int64_t expand(const uint64_t* state);
  // Takes only that action of a thread, with what follows it at once, and pulls nothing.
  void take_at_once(const uint64_t* state, uint32_t action);
  const Runs& steps() const { return tape_.steps; }
  // The actions that pull nothing, and are left to the caller, since one can have millions of choices.
  std::span<const uint32_t> plain_actions() const { return plain_actions_; }
  // The states that events lead to, and of which `stuck` or `final` must be asked. A proof leaves out
  // those from which a thread is sure to make headway.
  const Runs& rests() const { return tape_.rests; }
  // If so, it has no rests, and no hang is near.
  bool is_delivery_due() const { return is_delivery_due_; }
  // Whether it may take further steps for the fabric to come to rest.
  bool is_busy() const { return is_busy_ || (tape_.rests.size() == 0 && !has_scouted_rests_); }
  // Whether such steps keep it from having the rests that a pending time-out or loss leads to.
  bool puts_off_errors() const { return puts_off_errors_; }

 private:
  using State = Histories::State;
  using Move = PullTable::OfAction;
  using Try = Tape::Taken;

  // Each pull has a root on the tape. Those of actions are their indices, and then come these.
  uint32_t root_of_waiter(uint32_t thread) const { return table_.actions.size() + thread; }
  uint32_t root_of_rests() const { return root_of_waiter(table_.threads.size()); }
  uint32_t root_of_event(EventId id) const { return root_of_rests() + 1 + id; }

  // The root of rests is given the bit_of_end() each heeded end, or else one of these.
  static constexpr uint64_t kMeetFailing = 1;
  static constexpr uint64_t kMustWake = 3;

  // Only these go by the state and its backlog themselves (puller.cc).
  void take_steps(const uint64_t* state);
  void take_thread_action(const Move& move, const uint64_t* state);
  // Beside an avoidable end a hang can have steps that leave it, so only a way out will do.
  bool makes_headway(const Move& move, size_t step, const uint64_t* state) const {
    const uint64_t* next = tape_.steps.state(step);
    return tape_.steps.status(step) == kTaken &&
           (table_.plan.may_hide_hangs ? headway_->delivers(state, next)
                                       : headway_->is_made(move.thread->id, state, next));
  }
  void note_sureness(const Move& move, size_t first_step, const uint64_t* state);
  void heed_watched_ends(const uint64_t* state);
  void take_visible_events();
  void meet_failing_events(const uint64_t* state, int64_t flags);
  void find_rests(int64_t budget);
  void with_fewest_races(const uint64_t* state, int64_t flags,
                         Callback<void> come_to_rest);  // unread_races.cc

  // All the rest is part of a pull, and goes by the tape.

  void event_failed(int64_t status, State state) override { record(status, state); }
  void thread_woke(State state) override;
  State acknowledged(EndId end, State state) override;
  void history_was_cut(State state) override {
    is_doubtful_ = true;
    go_on(kTaken, state, kNone, 0);
  }
  void record(int64_t status, State state, uint32_t waiter = kNone) {
    ++endings_;
    go_on(status, state, waiter, 0);
  }

  // What follows a step at once (following.cc).
  void go_on(int64_t status, State state, uint32_t waiter, uint32_t followers);
  bool take_follower(State state, uint32_t waiter, uint32_t followers);
  bool take_gated_commit(State state, uint32_t followers);
  bool follows(uint32_t thread, const PullTable::OfPosition& rest, const Tape::Taken& step, State state);

  // Steps (pulls.cc).
  Try try_action(const Move& move, State state, Callback<bool, const Try&> keep);
  void pull_for_action(const Move& move, bool has_events, State state);
  void tell_sureness(const Move& move, const Try& first);
  void pull_for_step(const Move& move, const Try& first, State state);
  void pull_for_load(const Move& move, const Try& first, State state);
  void pull_until_ready(const Move& move, const Try& first, State state);
  void pull_each_choice(const Move& move, bool tried, State state);
  void pull_for_shared_poll(const Move& move, Pc test, State state);
  void defer_polls(const Move& move, EndId end, State state);
  State poll_successes(const Move& move, EndId end, State state);
  void fail_in_turn(const Move& move, EndId end, EventId id, State state);
  void poll_to_error(const Move& move, EndId end, State state);
  void finish_accepted(EndId end, EventId id, State state, Histories::Then then);
  void pull_for_drained(const Move& move, EndId end, State state);
  void pull_for_death(uint32_t action, State state);
  void pull_for_waiter(uint32_t thread, const Instruction& at, State state);
  void take_timers(State state);
  bool take_alone(EventId id, State state);
  void take_visible(EventId id, State state);
  bool can_fail(EndId end) const;  // Or its peer, by an event.
  void offer(uint32_t queue_pair, State state);

  // What a thread's step can see (thread_clashes.cc).
  enum class Pull : uint8_t { kNothing, kUntilReady, kEachChoice, kDraining, kOffer };
  Pull list_for(uint32_t thread, Pc pc, uint32_t operand, bool is_ready, State state);
  Pull list_for_waiting(uint32_t thread, Pc pc, uint32_t operand, State state);
  Pull list_for_drained(EndId end, State state);
  Pull list_for_settle(uint32_t thread, EndId end, State state);
  void list_time_out(EndId end);
  void list_faulty_time_out(EndId end);  // Only if it would spend a fault.
  void list_failures(EndId end);
  void list_for_closing(EndId end);
  void list_for_death(EndId end);
  void list_for_stop(EndId end);
  void list_for_crash(EndId end);
  void list_commits(uint32_t thread);

  // `revoke` (revocations.cc).
  void list_keyed_service(EndId end, uint32_t region);
  bool find_awaited_words(EndId end, uint32_t region, int64_t revoke_bit, std::vector<EventId>& awaited);
  void take_in_turn(std::span<const EventId> ids, State state, Histories::Then then);
  void pull_awaited_words(const Move& move, uint32_t region, int64_t revoke_bit);

  // Due deliveries (due_deliveries.cc). The first three are no part of a pull.
  bool may_gain_events() const;
  void note_delivery(const Move& move, size_t first_step, bool is_sure, const uint64_t* state);
  bool awaits_due_delivery();
  bool passes_at_rest(const Move& move, State state);
  bool load_passes_at_rest(const Move& move, const Try& first, State state);
  bool passes_after_writes(const Move& move, EventId id, State state);
  EventId next_in_order(EventId id) const;
  bool passes(const Move& move, State state);
  bool holds_after(EventId id, State state, Callback<bool, State> holds);
  bool is_inevitable(EventId id) const;

  // Awaited events (awaited_events.cc). The first two are no part of a pull.
  bool awaits_headway(const uint64_t* state);
  bool comes_in_each_rest(uint32_t root, uint64_t given, Callback<EventId> find);
  bool is_plain_and_live(EndId end) const;
  EventId event_for(const Instruction& at, uint32_t pick) const;
  EventId last_write_for(const Move& move, const Try& first);
  EventId awaited_by(const Move& move);
  EventId awaited_by_waiter(uint32_t thread, const Instruction& at);

  // Rest (rest_states.cc).
  bool must_wake();  // No part of a pull.
  EventSpan plain_placings(EndId end);
  EventSpan heeded_accepts(EndId end);
  void branch_at_vanishing(EndId end, State state);
  void branch_at_errors(State state);
  void finish_events(size_t part, EventId from, State state);

  const PullTable& table_;
  Stepper& stepper_;
  Backlog backlog_;
  Tape tape_;
  Events events_;
  Histories histories_;
  DeferredPolls deferred_polls_;
  FailingEvents failing_events_{table_};
  std::optional<DueDeliveries> deliveries_;
  std::vector<uint32_t>
      delivering_;  // The state's actions of which each step delivers, or binds a thread to.
  bool is_delivery_due_ = false;
  std::optional<Headway> headway_;  // If sure steps spare a state its rests.
  Watchers watchers_{table_};
  struct StepsOfAction {
    uint32_t action = 0;
    size_t first = 0;
    size_t end = 0;
  };
  std::vector<StepsOfAction>
      awaiting_;                    // With it: the state's actions that gave steps, but for deferred polls.
  std::vector<uint32_t> polling_;   // The state's actions of polling arms.
  std::vector<uint32_t> stepping_;  // Its actions of threads that may give a step.

  int64_t most_events_;  // That the histories of a state may take, for their memory.
  ActionSet candidates_;
  RestJudge* scout_;
  std::vector<uint32_t> named_words_;
  bool has_scouted_rests_ = false;
  bool is_busy_ = false;
  bool puts_off_errors_ = false;
  bool has_older_ = true;  // The ages of a load come one after another, and the next may have a value.
  bool goes_on_ = false;   // A thread makes headway from every rest of the state.
  EndSet heeded_ = 0;      // After their time-outs one does.
  std::vector<uint32_t> plain_actions_;
  std::vector<uint32_t> explicit_;  // The state's explicit queue pairs, while its starts are open.

  // Of one pull.
  bool keeps_wakings_ = false;
  bool passes_wakings_ = false;  // An event that lets a thread go on counts as having no history.
  bool spares_failing_ = false;  // It takes no event of a queue pair that can fail.
  bool is_doubtful_ = false;     // A history may have left its action without a step.
  bool was_retried_ = false;     // After a history.
  uint64_t endings_ = 0;         // How many histories have ended, in any way.
  std::pair<const Move*, EndId> polling_arm_{nullptr, kNone};  // That polls after each acknowledgement.
  std::vector<Tape::Note> views_;
  std::vector<EventId> clashes_;
};

}  // namespace ringcheck::compiler

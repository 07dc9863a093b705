// Small steps with the duties and debts of reference/starved/fairness.cc. Each fair run has a path that is
// fair here and lacks the same goals, so with no fair cycle here, no goal starves. The converse can fail, so
// a cycle counts only once the reference checker has found it among literal steps.
//
// No step of a thread is eager, and no post is put off. So the path has the run's steps of threads, commits
// and steps on memory, in the run's order, and each word, timer and lock has the same history. But:
//
// - Steps of the fabric that no test can tell come early. A thread that moves for ever does all its duties by
//   that, and its tries that no longer fail are left out. Any other thread at last takes nothing from a
//   queue. If the queue is its own, what it waits for there can then only come true and stay so. It does so
//   on the path only if a step that was taken early stays enabled in the run, and so is taken there too. On
//   any other queue each wait counts as a two-way test (show_contests()), so the path has each moment at
//   which the thread could not go on. Early steps leave a quiet state quiet, so it also has each `quiet()`
//   that holds.
// - Dead values are blanked. That changes only the steps that only dead values allow, and those come early.
// - A guard that fails and changes nothing is no step. It can be tried at will, so the arm is not due in that
//   state. But a failing `quiet()` does no duty, and a try that has a debt is a step to the same state.
//
// The fabric's duties are the reference's or weaker, so that none needs a step that comes early:
//
// - All that an end sends is one duty, which any step of it does. Its queues are bounded, so early steps
//   cannot go on for ever beside one that stays enabled, unless a reset makes room. So a reset does the
//   duties of both ends.
// - A store buffer, a device queue and a placement queue have the duty of their oldest work. Under `srd` and
//   `ud` the last is sorted, so any placing does its duty.
// - Each other kind of action that is no fault has a duty for each actor, as it has in the reference.
//
// A debt is owed here only where the run owes it, and paid wherever the run pays it:
//
// - An atomic that can run at the head of its queue stays there, and only explicit steps free its adapter.
// - An arm for the timer is owed a turn only if its guard reads no more than timers and words. Another could
//   fail in the run and pass here. Only the timer of the goal in hand counts.
// - A goal of the program counts only in states that hold up no clock, since each cycle has a twin in which
//   the clocks have ended. See reference/starved/held_time.h.
#include <map>

#include "cycles/steps.h"
#include "language/locks.h"
#include "language/signals.h"
#include "merge/fair_goals.h"

namespace ringcheck::cycles {
namespace {

using compiler::Action;

// Where a thread rests.
struct Stand {
  const Instruction* at = nullptr;
  uint32_t arms = 1;            // Of the `choose` that it is at, or in.
  std::vector<uint32_t> tried;  // Those whose guard it is in.
};

class DutySteps final : public Steps {
 public:
  explicit DutySteps(const compiler::NativeModel& native)
      : Steps(native), program_(native.program), layout_(native.layout), words_(native.state_words()) {
    for (uint32_t thread = 0; thread < program_.threads.size(); ++thread) add_thread(thread);
    std::map<std::pair<ActionKind, uint32_t>, uint32_t> queues;
    duties_of_pair_.resize(program_.queue_pairs.size());
    for (const Action& action : model.table.actions) {
      const bool has_duty = action.kind != ActionKind::kThread && !is_fault(action.kind);
      const auto queue = has_duty ? queues.try_emplace({queue_of(action.kind), action.actor}, duties_)
                                  : std::pair(queues.end(), false);
      duty_of_action_.push_back(has_duty ? queue.first->second : kNone);
      if (queue.second && is_of_end(action.kind)) duties_of_pair_[action.actor / 2].push_back(duties_);
      duties_ += queue.second ? 1 : 0;
    }
    due_ = conduct_ = Conduct(duties_);
    for (uint32_t array = 0; array < program_.arrays.size(); ++array) {
      if (layout_.keeps_old_values(array)) remembered_.push_back(array);
    }
    std::ranges::copy_if(fair_goals(program_), std::back_inserter(goals_of_timers_),
                         [&](uint32_t goal) { return timers_of_goal(program_, goal).has_value(); });
  }

  void expand(std::span<const uint64_t> records, uint32_t goal, const Visit& visit) override {
    constexpr size_t kMostWords = 32 << 10;
    stepper_.kernel = &model.kernel();
    aim_at(goal);
    for (uint32_t record = 0; record * words_ < records.size(); ++record) {
      state_ = &records[record * words_];
      const size_t first = taken_.size();
      take_actions(record);
      if (is_lacking()) label(record, first);
      if (taken_.size() * words_ < kMostWords && (record + 1) * words_ < records.size()) continue;
      visit(std::span(successors_).first(taken_.size() * words_), taken_);
      taken_.clear();
    }
  }

  std::vector<uint8_t> coverage() const override {
    std::vector<uint8_t> all = model.initial_coverage();
    std::ranges::transform(all, stepper_.coverage(), all.begin(), std::bit_or());
    return all;
  }

 private:
  // A choice of an action that is enabled, or that tries a guard in vain.
  struct Try {
    enum Result : uint8_t { kGoesOn, kEndsRun, kFails } result = kFails;
    uint32_t action = 0;
    uint32_t choice = 0;
    const Instruction* step = nullptr;  // That a thread came to.
    uint32_t word = 0;                  // That this names.
    Deeds deeds;
  };

  static ActionKind queue_of(ActionKind kind) {
    using enum StepKind;
    return !is_of_end(kind) || kind == kPlace || kind == kRaise || kind == kInvalidate ? kind : kTransmit;
  }

  // Debts of one kind have numbers in a row. The kinds start far apart, so that few share a bit.
  static uint64_t atomic_debt(EndId end) { return Conduct::bit_of_debt(end); }
  static uint64_t numbers_debt(EndId end) { return Conduct::bit_of_debt(31 - end / 2); }
  static uint64_t late_load_debt(uint32_t thread) { return Conduct::bit_of_debt(32 + thread); }
  static uint64_t old_value_debt(uint32_t address) { return Conduct::bit_of_debt(63 - address); }
  uint64_t turn_debt(uint32_t thread, Pc pc) {
    return Conduct::bit_of_debt(16 + turns_.try_emplace({thread, pc}, turns_.size()).first->second);
  }

  void add_thread(uint32_t id) {
    const Thread& thread = program_.threads[id];
    std::map<Pc, Stand> in_chooses;
    uint32_t most_arms = 1;
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      const std::vector<Pc>& arms = thread.code[pc].arms;
      if (thread.code[pc].code != Code::kChoose) continue;
      in_chooses[pc].arms = arms.size();
      most_arms = std::max<uint32_t>(most_arms, arms.size());
      for (uint32_t arm = 0; arm < arms.size(); ++arm) {
        for (const Pc step : steps_of_guard(thread, arms[arm])) {
          in_chooses[step].arms = arms.size();
          in_chooses[step].tried.push_back(arm);
        }
      }
    }
    std::vector<Stand>& stands = stands_.emplace_back();
    for (const Pc pc : layout_.threads[id].rests) stands.emplace_back(in_chooses[pc]).at = &thread.code[pc];
    first_duties_.push_back(std::exchange(duties_, duties_ + most_arms));
  }

  void aim_at(uint32_t goal) {
    if (std::exchange(goal_, goal) == goal) return;
    timers_ = goal == kNone ? std::nullopt : timers_of_goal(program_, goal);
    arms_owed_turns_.clear();
  }

  const Stand& stand_of(uint32_t thread, const uint64_t* state) const {
    return stands_[thread][layout_.threads[thread].position.read(state)];
  }

  uint64_t* next_successor() {
    if (successors_.size() < (taken_.size() + 1) * words_)
      successors_.resize(2 * (taken_.size() + 1) * words_);
    return &successors_[taken_.size() * words_];
  }

  void take_actions(uint32_t record) {
    tries_.clear();
    stepper_.scan(state_);
    compiler::for_each_candidate(stepper_.candidates, [&](uint32_t action) {
      for (uint32_t choice = model.table.actions[action].choice;
           stepper_.has_next_choice(action, take(record, action, choice));)
        ++choice;
    });
  }

  int64_t take(uint32_t record, uint32_t index, uint32_t choice) {
    constexpr uint64_t kNoView = uint64_t{1} << 63;
    const Action& action = model.table.actions[index];
    const compiler::Stepper::Caller caller = stepper_.caller();
    uint64_t* successor = next_successor();
    caller.noted(compiler::kViewNote) = kNoView;
    const uint64_t outcome = caller.take(index, choice, const_cast<uint64_t*>(state_), successor);
    int64_t status = static_cast<uint32_t>(outcome);
    Try tried{
        .action = index, .choice = choice, .word = static_cast<uint32_t>(caller.noted(compiler::kWordNote))};
    if (const uint64_t pc = outcome >> compiler::kPcShift; pc != 0)
      tried.step = &program_.threads[action.actor].code[pc - 1];
    if (status == compiler::kTaken) status = stepper_.forget(successor);
    if (status == compiler::kTaken) {
      tried.result = Try::kGoesOn;
      tried.deeds = take_deeds(successor, goal_);
      taken_.push_back({record, kOutside, step_id(action.kind, action.actor, choice)});
    } else if (compiler::is_enabled(status)) {
      compiler::expect_finished(status);
      tried.result = Try::kEndsRun;
    } else if (action.kind != ActionKind::kThread || !tries_guard(*stand_of(action.actor, state_).at) ||
               (choice >= kPerAge && caller.noted(compiler::kViewNote) == kNoView)) {
      return status;
    }
    tries_.push_back(tried);
    return status;
  }

  bool is_lacking() {
    const auto is_owed = [&](uint32_t goal) { return owes(state_, goal); };
    return goal_ != kNone && is_owed(goal_) && (timers_ || std::ranges::none_of(goals_of_timers_, is_owed));
  }

  // The successors of the state in hand begin at `first`.
  void label(uint32_t record, size_t first) {
    find_duties();
    bool can_idle = false;
    for (const Try& tried : tries_) {
      if (tried.result == Try::kFails && !has_debt(tried)) can_idle |= do_duties(tried, state_, due_);
    }
    find_closed_arms();
    for (const auto& [thread, arm] : closed_arms_) {
      if (turns_at(thread).empty()) due_.set_done(first_duties_[thread] + arm);
    }
    const auto stay = [&](const Conduct& conduct) {
      std::copy_n(state_, words_, next_successor());
      taken_.push_back({record, labels.number_of(0, conduct), 0});
    };
    bool is_oldest = true;
    for (size_t index = 0; index < tries_.size(); ++index) {
      const Try& tried = tries_[index];
      is_oldest = index == 0 || duty_of_action_[tries_[index - 1].action] != duty_of_action_[tried.action];
      if (tried.result == Try::kGoesOn && !tried.deeds.serves) {
        find_conduct(tried, &successors_[first * words_], is_oldest);
        taken_[first].label = labels.number_of(taken_[first].step, conduct_);
      } else if (tried.result == Try::kFails && has_debt(tried)) {
        find_conduct(tried, state_, is_oldest);
        stay(conduct_);
      }
      first += tried.result == Try::kGoesOn ? 1 : 0;
    }
    for (const auto& [thread, arm] : closed_arms_) {
      if (turns_at(thread).empty()) continue;
      conduct_ = due_;
      conduct_.set_done(first_duties_[thread] + arm);
      take_turn(thread, arm);
      stay(conduct_);
    }
    if ((can_idle || !closed_arms_.empty()) && due_.neglects_nothing()) stay(due_);
  }

  // Those of the state in hand, and the debts of any step from it.
  void find_duties() {
    std::ranges::fill(due_.neglects, 0);
    due_.owes = 0;
    is_quiet_ = true;
    uint32_t last_thread = kNone;
    for (const Try& tried : tries_) {
      const Action& action = model.table.actions[tried.action];
      if (const uint32_t duty = duty_of_action_[tried.action]; duty != kNone) {
        is_quiet_ = false;
        due_.set_due(duty);
        if (action.kind == ActionKind::kAtomic || action.kind == ActionKind::kExecute)
          due_.owes |= atomic_debt(action.actor);
      } else if (action.kind == ActionKind::kThread &&
                 std::exchange(last_thread, action.actor) != action.actor && !can_wait(action.actor)) {
        for (uint32_t arm = 0; arm < stand_of(action.actor, state_).arms; ++arm)
          due_.set_due(first_duties_[action.actor] + arm);
      }
    }
    for (uint32_t thread = 0; timers_ && thread < stands_.size(); ++thread) due_.owes |= lock_debt(thread);
  }

  // The longer timer may be due before another thread ends the run.
  bool can_wait(uint32_t thread) const {
    const Instruction& at = *stand_of(thread, state_).at;
    if (!timers_) return false;
    if (at.code != Code::kAny) return is_early_end(at) && !at.follows_pick;
    return at.which_variable != kNone &&
           std::ranges::count(program_.timers[timers_->shorter].holders, thread) == 0;
  }

  // The arms that the scan has left out, since their guards fail on the thread's own variables.
  void find_closed_arms() {
    closed_arms_.clear();
    for (uint32_t thread = 0; thread < stands_.size(); ++thread) {
      const Stand& stand = stand_of(thread, state_);
      if (stand.at->code != Code::kChoose) continue;
      is_open_.assign(stand.arms, false);
      for (const Try& tried : tries_) {
        const Action& action = model.table.actions[tried.action];
        if (action.kind == ActionKind::kThread && action.actor == thread)
          is_open_[arm_of(tried.choice)] = true;
      }
      for (uint32_t arm = 0; arm < stand.arms; ++arm) {
        if (!is_open_[arm]) closed_arms_.emplace_back(thread, arm);
      }
    }
  }

  bool loads_old(const Try& tried) const {
    const Action& action = model.table.actions[tried.action];
    return tried.choice >= kPerAge && tried.step != nullptr &&
           model.plan.stale.can_be_stale(action.actor, *tried.step);
  }

  // Of a thread's try.
  bool has_debt(const Try& tried) {
    return loads_old(tried) || !turns_at(model.table.actions[tried.action].actor).empty();
  }

  // The arms of the `choose` at which the thread stands that are owed a turn.
  const std::vector<uint32_t>& turns_at(uint32_t id) {
    const Thread& thread = program_.threads[id];
    const Instruction* at = timers_ ? stand_of(id, state_).at : nullptr;
    const auto [entry, is_new] = arms_owed_turns_.try_emplace(at);
    for (uint32_t arm = 0; is_new && at != nullptr && timers_ && arm < at->arms.size(); ++arm) {
      const auto is_exact = [&](Pc pc) {
        return thread.code[pc].code == Code::kExpired || thread.code[pc].code == Code::kLoad;
      };
      if (arm_heeds(thread, at->arms[arm], {timers_->shorter}) &&
          std::ranges::all_of(steps_of_guard(thread, at->arms[arm]), is_exact))
        entry->second.push_back(arm);
    }
    return entry->second;
  }

  void take_turn(uint32_t thread, uint32_t taken) {
    for (const uint32_t arm : turns_at(thread)) {
      const uint64_t debt = turn_debt(thread, stand_of(thread, state_).at->arms[arm]);
      conduct_.owes |= debt;
      conduct_.pays |= arm == taken ? debt : 0;
    }
  }

  // 0 unless the thread stands at a lock that is free.
  uint64_t lock_debt(uint32_t thread) {
    const Instruction& at = *stand_of(thread, state_).at;
    if (!takes_lock(program_, at) || (layout_.memory[at.word.array].read(state_, 0) & kHeld) != 0) return 0;
    return turn_debt(thread, &at - program_.threads[thread].code.data());
  }

  // Of a thread's step. False if it does none.
  bool do_duties(const Try& tried, const uint64_t* after, Conduct& conduct) const {
    const uint32_t thread = model.table.actions[tried.action].actor;
    const Stand& stand = stand_of(thread, state_);
    const auto set_done = [&](uint32_t arm) { conduct.set_done(first_duties_[thread] + arm); };
    if (tried.step != nullptr && tried.step->code == Code::kQuiet && !is_quiet_) return false;
    if (tried.deeds.moves || (stand.at->code != Code::kChoose && stand.tried.empty())) {
      for (uint32_t arm = 0; arm < stand.arms; ++arm) set_done(arm);
    } else if (!stand_of(thread, after).tried.empty()) {
      return false;
    } else if (stand.at->code == Code::kChoose) {
      set_done(arm_of(tried.choice));
    } else {
      std::ranges::for_each(stand.tried, set_done);
    }
    return true;
  }

  void find_conduct(const Try& tried, const uint64_t* after, bool is_oldest) {
    const Action& action = model.table.actions[tried.action];
    conduct_ = due_;
    pay_for_changes(after);
    if (action.kind == ActionKind::kThread) return add_step_of_thread(tried, after);
    const uint32_t duty = duty_of_action_[tried.action];
    const ActionKind queue = queue_of(action.kind);
    const bool keeps_order =
        queue == ActionKind::kCommitStore || queue == ActionKind::kDrain ||
        (queue == ActionKind::kPlace && !program_.queue_pair_of(action.actor).has_pieces());
    if (duty != kNone && (is_oldest || !keeps_order)) conduct_.set_done(duty);
    if (queue == ActionKind::kTransmit) conduct_.pays |= atomic_debt(action.actor);
    if (action.kind == ActionKind::kDiscard) conduct_.owes |= numbers_debt(action.actor);
  }

  void add_step_of_thread(const Try& tried, const uint64_t* after) {
    const uint32_t thread = model.table.actions[tried.action].actor;
    const Instruction& at = tried.step != nullptr ? *tried.step : *stand_of(thread, state_).at;
    do_duties(tried, after, conduct_);
    if (timers_) {
      take_turn(thread, arm_of(tried.choice));
      conduct_.pays |= lock_debt(thread);
    }
    if (loads_old(tried)) conduct_.owes |= old_value_debt(tried.word);
    if (at.lingers && tried.choice != 0) conduct_.owes |= late_load_debt(thread);
    if (at.is_late) conduct_.pays |= late_load_debt(thread);
    if (at.code != Code::kReset) return;
    for (const EndId end : at.pick.ids) {
      conduct_.pays |= numbers_debt(end) | atomic_debt(end) | atomic_debt(peer_of(end));
      for (const uint32_t duty : duties_of_pair_[end / 2]) conduct_.set_done(duty);
    }
  }

  void pay_for_changes(const uint64_t* after) {
    for (const uint32_t array : remembered_) {
      const compiler::Column& column = layout_.memory[array];
      for (uint32_t word = 0; word < program_.arrays[array].size; ++word) {
        if (column.read(state_, word) != column.read(after, word))
          conduct_.pays |= old_value_debt(program_.arrays[array].first + word);
      }
    }
  }

  const Program& program_;
  const compiler::Layout& layout_;
  const size_t words_;
  uint32_t duties_ = 0;
  std::vector<uint32_t> first_duties_;      // By thread. It has one for each arm.
  std::vector<std::vector<Stand>> stands_;  // By thread and position.
  std::vector<uint32_t> duty_of_action_;    // kNone for a fault, and for a thread's.
  std::vector<std::vector<uint32_t>> duties_of_pair_;
  std::vector<uint32_t> remembered_;  // The arrays that have old values.
  std::vector<uint32_t> goals_of_timers_;
  std::map<std::pair<uint32_t, Pc>, uint32_t> turns_;

  uint32_t goal_ = kNone;
  std::optional<TimerPair> timers_;
  std::map<const Instruction*, std::vector<uint32_t>> arms_owed_turns_;

  // The state in hand.
  const uint64_t* state_ = nullptr;
  std::vector<Try> tries_;
  std::vector<std::pair<uint32_t, uint32_t>> closed_arms_;  // Each with its thread.
  std::vector<bool> is_open_;
  bool is_quiet_ = false;
  Conduct due_{0};
  Conduct conduct_{0};

  std::vector<uint64_t> successors_;
  std::vector<Taken> taken_;
};

// A `choose` is one step with the first of a guard, so on a path the thread may still be at the `choose` when
// the run has it in the guard.
bool leaves_timer_only_at_choose(const Thread& thread, uint32_t timer) {
  return std::ranges::any_of(thread.code, [&](const Instruction& at) {
    return has_left(at, timer) && std::ranges::any_of(at.arms, [&](Pc arm) {
             return !std::ranges::all_of(steps_of_guard(thread, arm),
                                         [&](Pc pc) { return has_left(thread.code[pc], timer); });
           });
  });
}

}  // namespace

bool has_native_duties(const Program& program) {
  for (uint32_t timer = 0; timer < program.timers.size(); ++timer) {
    const std::vector<uint32_t>& holders = program.timers[timer].holders;
    // A lone holder that keeps coming to such a place holds nothing back all the way round.
    if (holders.size() > 1 && std::ranges::any_of(holders, [&](uint32_t id) {
          return leaves_timer_only_at_choose(program.threads[id], timer);
        }))
      return false;
  }
  return true;
}

std::unique_ptr<Steps> steps_with_duties(const compiler::NativeModel& model) {
  return std::make_unique<DutySteps>(model);
}

}  // namespace ringcheck::cycles

// A quiet state that is not done is `stuck` if it has no *way out*: a run without faults or discards that
// makes progress. In CTL, that is AG (quiet and not done → EF progress), where EF ranges over such runs. So
// each such state that pulled steps ask about gets a nested search. That finds a way out, or finds none, or
// passes its limit and is *undecided*. The answer depends on the state alone.
//
// A way out may not cross a failed path or a disconnected queue pair, so the search makes their responders
// act as if they were in error. Any delivery or end of a process is one, while those are owed. After that the
// question is asked for each goal. `src/language/passes/duties.cc` says where it is asked sooner, and why
// that is enough. Threads that share nothing, by the rules for parts, are in different *components*, which
// are searched one by one. Heartbeats thus add states, where they would multiply them.
//
// - The walk. Takes one step after another, other than those that change nothing, until it goes round a cycle
//   or meets the fingerprint of an earlier walk. It decides nearly every state. Its limit is 128 steps.
// - The chain. Searches depth-first until it meets a state with a higher hash than its root, and begins again
//   from there. Long segments are memoised by whole states, so the states along a long way out share one
//   search, and no hash can collide. Its limit is 128 MiB for a segment: 3.7 million states of 8 bytes, or
//   32,000 of 4,096.
// - The short search. Searches depth-first, only to find a small hang. Its limit is 128 states; more for a
//   few roots, picked by hash.
//
// A state is always decided if all that each component can reach from it, without a fault or progress, fits
// in one segment.
//
// A level can have millions of states that the chain finds stuck or undecided, and each can take a second. So
// only the one with the least hash counts, which does not depend on how the level is shared out. If it is
// stuck, that is a violation, as is any hang that a short search finds. If it is undecided, the verdict
// cannot be `safe`, a deeper violation has `minimal` false, and later levels get no chain.
//
// `check --reference` searches depth-first, within `--max-states`, or 128 states once one search has been
// undecided. Where neither engine is undecided, they give the same verdict, and with `--small-steps` the same
// depth.
#include "compiler/expander/rest_judge.h"

#include <algorithm>
#include <bit>
#include <map>
#include <utility>

#include "compiler/expander/late_hangs.h"

namespace ringcheck::compiler {
namespace {

constexpr int kWalkSteps = 128;
constexpr int kLongWalkSteps = 16384;
constexpr int kLongWalkWords = 1 << 17;  // That its steps may copy.
// A chain from each busy state that is wider costs more than the search with every step that it could save.
constexpr size_t kMostBusyChainWords = 128;
constexpr int kNever = kLongWalkSteps + 1;  // Or any greater number of steps.
constexpr int kShortWalkSteps = 4;
constexpr size_t kWaymarkBytes = 2 << 20;
// A short search may see this many states, or k states with a chance of kLuckyStates / k. That adds about 160
// to the mean, and still finds most large hangs, from one of their many states.
constexpr uint64_t kShortSearchStates = 128;
constexpr uint64_t kLuckyStates = 16;

bool is_delivered_eagerly(const Plan& plan, uint32_t stream) {
  for (const uint32_t thread : plan.usage.deliverers[stream]) {
    const std::vector<Instruction>& code = plan.program.threads[thread].code;
    for (Pc pc = 0; pc < code.size(); ++pc) {
      if (code[pc].code == Code::kDeliver && !plan.eager[thread][pc]) return false;
    }
  }
  return true;
}

// None where ways need not be real runs. Such a search says nothing of depth.
std::vector<uint32_t> points_of_visible_bounds(const Plan& plan) {
  const Program& program = plan.program;
  std::vector<uint32_t> points;
  if (!program.sequences.empty() || plan.reductions.applies(Reduction::kMarks)) return points;
  for (EndId end = 0; end < program.ends(); ++end) {
    const QueuePair& pair = program.queue_pair_of(end);
    if (!pair.states_depth && !plan.usage.ends[end].threads(&EndUse::tests, of(Condition::kRoom)).empty())
      points.push_back(program.points.full(end / 2, Points::kSendQueue));
    if (!pair.states_notices && (pair.rnr_fails || pair.is_ud()))
      points.push_back(program.points.full(end / 2, Points::kNoticeQueue));
  }
  return points;
}

}  // namespace

RestJudge::RestJudge(const Plan& plan, const Layout& layout, const ActionTable& table)
    : plan_(plan),
      layout_(layout),
      stepper_(table, layout.words, plan.program.points.count),
      actions_(table.actions),
      chain_(stepper_, actions_, plan),
      has_cuts_(plan.cuts == Cuts::kJudged),
      heeds_old_values_(!has_cuts_ && std::ranges::any_of(table.actions,
                                                          [&](const Action& action) {
                                                            return loads_old(plan.program, action);
                                                          })),
      heeds_busy_states_(plan.reductions.applies(Reduction::kEagerSteps) &&
                         std::ranges::count(plan.usage.may_pause, false) != 0),
      short_search_(stepper_, actions_, plan, WaySearch::AtCuts::kJudge),
      long_walk_steps_(
          std::clamp(kLongWalkWords / static_cast<int>(layout.words + 3), kWalkSteps, kLongWalkSteps)),
      steps_left_(sizeof(Fingerprint) / sizeof(uint64_t), kWaymarkBytes),
      named_bits_((plan.program.words + 63) / 64),
      scouted_(sizeof(Fingerprint) / sizeof(uint64_t), kWaymarkBytes, named_bits_.size()),
      visible_bounds_(points_of_visible_bounds(plan)),
      rest_(layout.words),
      here_(layout.words),
      next_(layout.words),
      in_guard_(layout.words) {
  tiers_.fill(std::vector<uint64_t>(stepper_.candidates.size()));
  std::map<uint32_t, Deliverer> deliverers;
  const bool skips_old_values = heeds_old_values_ || plan.may_hide_hangs;
  for (uint32_t index = 0; index < actions_.size(); ++index) {
    const Action& action = actions_[index];
    if (skips_old_values && loads_old(plan.program, action)) {
      continue;
    }
    Tier tier = kFabric;
    if (action.kind == ActionKind::kThread && plan.cuts != Cuts::kWaysOut &&
        plan.program.threads[action.actor].code[action.pc].is_avoidable) {
      tier = kCuts;
    } else if (action.kind == ActionKind::kThread) {
      const bool delivers = std::ranges::any_of(
          plan.usage.deliverers, [&](const ThreadSet& threads) { return threads.contains(action.actor); });
      tier = delivers ? kDeliverers : plan.program.threads[action.actor].is_service ? kServices : kProcesses;
    }
    if (!is_never_a_way(plan.program, action.kind, action.actor, action.choice)) {
      tiers_[tier][index / 64] |= uint64_t{1} << index % 64;
    }
    if (tier == kDeliverers) {
      const ThreadLayout& thread = layout.threads[action.actor];
      Deliverer& deliverer = deliverers[action.actor];
      deliverer.position = thread.position.bit_field();
      deliverer.actions.resize(thread.rests.size());
      deliverer.actions[thread.position_of(action.pc)].push_back(index);
    }
  }
  for (uint32_t thread = 0; thread < layout.threads.size(); ++thread) {
    const ThreadLayout& own = layout.threads[thread];
    const std::vector<bool> is_later = later_steps_of_guards(plan.program.threads[thread]);
    later_steps_.emplace_back(own.rests.size(), kNone);
    for (uint32_t index = actions_.size(); index-- > 0;) {
      const Action& action = actions_[index];
      if (action.kind == ActionKind::kThread && action.actor == thread && is_later[action.pc])
        later_steps_.back()[own.position_of(action.pc)] = index;
    }
  }
  for (auto& [thread, deliverer] : deliverers) {
    deliverers_.push_back(std::move(deliverer));
  }
  for (uint32_t stream = 0; plan.program.sequences.empty() && stream < layout.streams.size(); ++stream) {
    if (is_delivered_eagerly(plan, stream)) eager_deliveries_.push_back(layout.streams[stream].delivered);
  }
}

// Stops at the first for which `visit` gives true.
template <typename Visit>
bool RestJudge::any_candidate(Tier first, Tier last, const Visit& visit) const {
  for (size_t tier = first; tier <= last; ++tier) {
    for (size_t word = 0; word < stepper_.candidates.size(); ++word) {
      for (uint64_t bits = stepper_.candidates[word] & tiers_[tier][word]; bits != 0; bits &= bits - 1) {
        if (visit(static_cast<uint32_t>(word * 64 + std::countr_zero(bits)))) {
          return true;
        }
      }
    }
  }
  return false;
}

bool RestJudge::is_quiet() {
  copy_words(state_, here_.data());
  stepper_.scan(here_.data());
  return !any_candidate(kFabric, kFabric,
                        [&](uint32_t action) { return is_enabled(take_first_choice(action, here_)); });
}

// After is_quiet(). No fair run goes on from a state in which a thread can take an avoidable end of it.
bool RestJudge::must_be_cut() {
  here_ = rest_;
  return any_candidate(kCuts, kCuts,
                       [&](uint32_t action) { return is_enabled(take_first_choice(action, here_)); });
}

int64_t RestJudge::take_first_choice(uint32_t action, const std::vector<uint64_t>& from) {
  const uint64_t& word = stepper_.caller().noted(kWordNote) = kNone;
  const int64_t status = stepper_.take_keeping(action, actions_[action].choice, from.data(), next_.data());
  last_action_ = action;
  if (named_words_ != nullptr && is_enabled(status) && word < plan_.program.words)
    named_words_->push_back(word);
  return status == kTaken && forgets_after(action) ? stepper_.forget(next_.data()) : status;
}

// Forgetting costs more than most steps, and a walk needs it only to tell where it has been. A form's steps
// go by what has been blanked.
bool RestJudge::forgets_after(uint32_t action) const {
  return actions_[action].kind == ActionKind::kThread || !plan_.program.sequences.empty();
}

// From `here_` to `next_`. A guard that fails at a later step is then no move, and starves no other arm.
int64_t RestJudge::take_whole_guard(uint32_t action) {
  int64_t status = take_first_choice(action, here_);
  const uint32_t thread = actions_[action].actor;
  for (int left = kWalkSteps; status == kTaken && left > 0; --left) {
    const uint32_t later = later_steps_[thread][layout_.threads[thread].position.read(next_.data())];
    if (later == kNone) break;
    in_guard_.swap(next_);
    status = take_first_choice(later, in_guard_);
  }
  last_action_ = action;
  return status;
}

// Likewise.
int64_t RestJudge::take_walking_step() {
  int64_t status = kNotEnabled;
  const auto moves = [&](uint32_t action) { return is_enabled(status = take_first_choice(action, here_)); };
  // A poll that finds nothing can be a step that changes nothing. So can one with a `progress`.
  const auto moves_on = [&](uint32_t action) {
    return is_enabled(status = take_whole_guard(action)) &&
           (status != kTaken || next_ != here_ ||
            (end_.before == Kernel::kNothingOwed && stepper_.coverage()[end_.point] != 0));
  };
  const auto deliverer_moves = [&](const Deliverer& thread) {
    const auto [word, shift, bits] = thread.position;
    return std::ranges::any_of(thread.actions[here_[word] >> shift & ((uint64_t{1} << bits) - 1)], moves_on);
  };
  // Threads take turns, or a producer would fill its whole window before the next thread in line saw a
  // message.
  const auto a_thread_moves = [&](uint32_t first, uint32_t end) {
    return any_candidate(kProcesses, kServices, [&](uint32_t action) {
      const uint32_t thread = actions_[action].actor;
      if (thread < first || thread >= end || !moves_on(action)) {
        return false;
      }
      next_thread_ = thread + 1;
      return true;
    });
  };
  if (std::ranges::any_of(deliverers_, deliverer_moves)) {
    return status;
  }
  stepper_.scan(here_.data());
  const bool moved = any_candidate(kFabric, kFabric, moves) || a_thread_moves(next_thread_, kNone) ||
                     a_thread_moves(0, next_thread_);
  return moved ? status : int64_t{kNotEnabled};
}

// A number that also tells the goal in hand from the others, so that their answers are kept apart.
uint32_t RestJudge::for_goal(uint32_t thread_or_team) const {
  return (goal_ == kAnyGoal ? 0 : goal_ + 1) * (plan_.program.threads.size() + 1) + thread_or_team;
}

// From `here_`, if that is known. Most walks are too short to be worth a look, but a scout sets out from the
// same rests again and again.
std::optional<int> RestJudge::steps_to_progress() {
  const bool scouts = named_words_ != nullptr;
  if ((steps_walked_ < kShortWalkSteps && !scouts) || (steps_walked_ != 0 && !forgets_after(last_action_))) {
    return std::nullopt;
  }
  const StateHash hash(here_);
  const Waymark here{
      {hash.rank, hash.rest}, for_goal(next_thread_), steps_walked_, scouts ? named_words_->size() : 0};
  // What is remembered is a whole walk. If that failed, this one may still end sooner.
  if (const std::optional<uint16_t> known = (scouts ? scouted_ : steps_left_).find(here.question());
      known && (!may_end_early_ || steps_walked_ + *known <= most_steps())) {
    if (scouts) add_named_words(scouted_.extra_of(here.question()));
    return *known;
  }
  // A walk that comes back to a point goes round for ever (Brent).
  if (!passed_.empty()) {
    const Waymark& earlier = passed_[std::bit_floor(passed_.size()) - 1];
    if (earlier.turn == here.turn && earlier.state == here.state) return kNever;
  }
  passed_.push_back(here);
  return std::nullopt;
}

void RestJudge::add_named_words(std::span<const uint64_t> bits) {
  for (size_t index = 0; index < bits.size(); ++index) {
    for (uint64_t left = bits[index]; left != 0; left &= left - 1) {
      named_words_->push_back(static_cast<uint32_t>(index * 64 + std::countr_zero(left)));
    }
  }
}

// Each point is kept with the words that were named from there on.
void RestJudge::remember_scouted_walk(int steps) {
  std::ranges::fill(named_bits_, 0);
  for (size_t index = passed_.size(), named = named_words_->size(); index-- > 0;) {
    const Waymark& mark = passed_[index];
    for (; named > mark.named; --named) {
      const uint32_t word = (*named_words_)[named - 1];
      named_bits_[word / 64] |= uint64_t{1} << word % 64;
    }
    scouted_.keep(mark.question(), static_cast<uint16_t>(std::min(steps - mark.steps, kNever)));
    std::ranges::copy(named_bits_, scouted_.extra_of(mark.question()).begin());
  }
}

// Gives what the walk would have given if it had taken all of its steps.
Way RestJudge::remember_walk(int steps) {
  if (named_words_ != nullptr) remember_scouted_walk(steps);
  for (size_t index = 0; named_words_ == nullptr && index < passed_.size(); ++index) {
    const Waymark& mark = passed_[index];
    steps_left_.keep(mark.question(), static_cast<uint16_t>(std::min(steps - mark.steps, kNever)));
  }
  has_long_way_ = steps <= long_walk_steps_;
  return steps <= most_steps() ? Way::kProgress : Way::kUndecided;
}

int RestJudge::most_steps() const { return phase_ == Phase::kLongWalk ? long_walk_steps_ : kWalkSteps; }

Way RestJudge::walk(uint64_t stop_work) {
  for (const int most = most_steps(); steps_walked_ < most; ++steps_walked_) {
    if (stepper_.work() >= stop_work) {
      return Way::kUnfinished;
    }
    if (const std::optional<int> left = steps_to_progress()) {
      return remember_walk(steps_walked_ + *left);
    }
    const int64_t status = take_walking_step();
    if (!is_enabled(status)) {
      return remember_walk(steps_walked_ + kNever);
    }
    // A raised count cuts a search short, but a walk has a limit of its own.
    if (const Way way = way_after(stepper_, status, next_.data(), end_, has_cuts_);
        way != Way::kUnfinished && (way != Way::kCut || status != kTaken)) {
      return way == Way::kProgress ? remember_walk(steps_walked_ + 1) : way;
    }
    if (may_end_early_ && forgets_after(last_action_)) {
      may_end_early_ = early_end_->survives(last_action_);
      if (may_end_early_ && early_end_->is_reached(rest_.data(), next_.data())) return Way::kProgress;
    }
    here_.swap(next_);
  }
  return Way::kUndecided;
}

void RestJudge::begin_search(Phase phase) {
  if (!teams_.contains(goal_)) {
    teams_[goal_] = find_teams(plan_, goal_);
  }
  phase_ = phase;
  team_ = 0;
  way_of_teams_ = Way::kNone;
  begin_team();
}

void RestJudge::begin_decisive_search() {
  const bool may_be_least = !undecided_ && !(suspect_ && suspect_->rank < StateHash(stored_).rank);
  begin_search(may_be_least ? Phase::kChain : Phase::kShortSearch);
}

void RestJudge::begin_team() {
  const Team& team = teams_.at(goal_)[team_];
  if (phase_ == Phase::kChain || phase_ == Phase::kBusyChain) {
    is_in_chain_ = true;
    return chain_.begin(rest_, team, for_goal(team_));
  }
  is_in_chain_ = false;
  const uint64_t luck = UINT32_MAX / (StateHash(state_).rest >> 32U | 1U);
  const uint64_t most_states = std::max(kShortSearchStates, kLuckyStates * luck);
  phase_ == Phase::kShortSearch ? short_search_.begin(rest_, team, UINT64_MAX, most_states)
                                : short_search_.begin_without_old_values(rest_, team, most_states);
}

Way RestJudge::search_teams(uint64_t stop_work) {
  for (;;) {
    const bool is_long = phase_ == Phase::kChain || phase_ == Phase::kBusyChain;
    const Way way = is_in_chain_ ? chain_.resume(stop_work) : short_search_.resume(stop_work);
    if (way == Way::kUnfinished || way == Way::kProgress) {
      return way;
    }
    if (has_cuts_ && std::exchange(is_in_chain_, false)) {
      short_search_.begin(rest_, teams_.at(goal_)[team_], UINT64_MAX);
      continue;
    }
    // A team without work could only put another violation in the place of this one.
    if (way != Way::kNone && !(is_long && way == Way::kTooLarge && !teams_.at(goal_)[team_].has_work)) {
      way_of_teams_ = Way::kUndecided;
    }
    if (++team_ == teams_.at(goal_).size() || (!is_long && way != Way::kNone)) {
      return way_of_teams_;
    }
    begin_team();
  }
}

uint64_t RestJudge::eager_deliveries() const {
  uint64_t deliveries = 0;
  for (const Column& delivered : eager_deliveries_) deliveries += delivered.read(state_.data());
  return deliveries;
}

void RestJudge::cast_doubt() { late_from_ = std::min(late_from_, std::bit_floor(eager_deliveries())); }

// A way out that is only long is no sign of a hang. A state casts doubt only if both the long walk and the
// chain fail, so their order changes no answer. The one that last found a way goes first.
void RestJudge::go_on_with_busy_state(Phase failed) {
  const bool has_chain = !heeds_old_values_ && rest_.size() <= kMostBusyChainWords;
  if (failed == Phase::kWalk) {
    if (!has_long_way_) begin_search(Phase::kWithoutOldValues);
    return;
  }
  if (failed == Phase::kWithoutOldValues) {
    has_second_try_ = has_chain;
  } else if (std::exchange(has_second_try_, false)) {
    prefers_chain_ = !prefers_chain_;
  } else {
    return cast_doubt();
  }
  prefers_chain_ ? begin_search(Phase::kBusyChain) : begin_walk(goal_, Phase::kLongWalk);
}

// Gives false if it stopped short.
bool RestJudge::take_phase(uint64_t stop_work) {
  const Way way =
      phase_ == Phase::kWalk || phase_ == Phase::kLongWalk ? walk(stop_work) : search_teams(stop_work);
  if (way == Way::kUnfinished) {
    return false;
  }
  const Phase ended = std::exchange(phase_, Phase::kJudged);
  if (ended == Phase::kWalk && way != Way::kProgress) {
    is_quiet_ = is_quiet();
    if (is_quiet_ ? has_cuts_ && must_be_cut() : !heeds_busy_states() || eager_deliveries() >= late_from_)
      return true;
  }
  if (!is_quiet_) {
    if (ended == Phase::kWithoutOldValues) short_search_.release();
    if (way != Way::kProgress) go_on_with_busy_state(ended);
  } else if (ended == Phase::kWalk && way != Way::kProgress) {
    heeds_old_values_ ? begin_search(Phase::kWithoutOldValues) : begin_decisive_search();
  } else if (ended == Phase::kWithoutOldValues) {
    short_search_.release();
    if (way == Way::kUndecided) cast_doubt();
    if (way != Way::kProgress) begin_decisive_search();
  } else if (ended == Phase::kChain && way != Way::kProgress) {
    Suspect found{StateHash(stored_).rank, {stored_.begin(), stored_.end()}, way == Way::kNone};
    suspect_ = suspect_ ? std::min(*suspect_, found) : found;
    begin_search(Phase::kShortSearch);
  } else if (ended == Phase::kShortSearch) {
    short_search_.release();
    violation_ = way == Way::kNone ? std::optional(ViolationKind::kStuck) : std::nullopt;
  }
  if (phase_ == Phase::kJudged && !violation_) take_next_goal();
  return true;
}

void RestJudge::take_next_goal() {
  const Program& program = plan_.program;
  const Kernel& kernel = *stepper_.kernel;
  for (uint32_t id = goal_ == kAnyGoal ? 0 : goal_ + 1; id < program.goals.size(); ++id) {
    const ProgressGoal& goal = program.goals[id];
    const bool is_due = owes_nothing_ || goal.is_watched ||
                        (plan_.asks_each_duty && stepper_.run(kernel.can_be_cut, state_.data()) != 0);
    const bool is_always_owed = goal.exemption == kNone && goal.stream == kNone && !goal.is_end;
    if (is_due && (is_always_owed || stepper_.run(kernel.owes_goal, state_.data(), id) != 0))
      return begin_walk(id);
  }
}

void RestJudge::begin_levels(bool undecided) {
  undecided_ = undecided;
  suspect_.reset();
}

void RestJudge::begin(const Kernel& kernel, const uint64_t* state, bool done, const uint64_t* stored) {
  stored_ = {stored != nullptr ? stored : state, stepper_.words};
  stepper_.kernel = &kernel;
  state_ = {state, stepper_.words};
  phase_ = Phase::kJudged;
  violation_.reset();
  named_words_ = nullptr;
  // The events on the way to a rest can change what is exempt.
  if (watches_duties(plan_.program) ? (stepper_.scan(state) & kDone) != 0 : done) {
    if (const int64_t finals = stepper_.run(kernel.check_finals, state); finals != kTaken && is_quiet()) {
      violation_ = violation_of(finals);
    }
    return;
  }
  copy_words(state_, rest_.data());
  // Only a quiet state's answer counts, and that has nothing under way on a failed path.
  layout_.paths_are_cut.initialise(rest_, 1);
  begin_walk(kAnyGoal);
  owes_nothing_ = end_.before == Kernel::kNothingOwed;
  if (owes_nothing_) {
    phase_ = Phase::kJudged;
    take_next_goal();
  }
}

void RestJudge::begin_walk(uint32_t goal, Phase phase) {
  goal_ = goal;
  end_ = begin_way(stepper_, plan_.program, goal, state_.data());
  here_ = rest_;
  steps_walked_ = 0;
  passed_.clear();
  may_end_early_ = early_end_ != nullptr;
  next_thread_ = 0;
  has_long_way_ = false;
  phase_ = phase;
}

bool RestJudge::walks_out(Stepper& caller, const uint64_t* state, std::vector<uint32_t>& words) {
  begin(*caller.kernel, state, false);
  named_words_ = &words;
  while (phase_ == Phase::kWalk && walk(UINT64_MAX) == Way::kProgress) {
    phase_ = Phase::kJudged;
    take_next_goal();
  }
  const bool has_ways = std::exchange(phase_, Phase::kJudged) == Phase::kJudged;
  return resume(caller, 0) && has_ways;
}

bool RestJudge::resume(Stepper& caller, uint64_t stop_work) {
  const uint64_t own_stop_work = counted_work_ + (stop_work - std::min(stop_work, caller.work()));
  for (bool goes_on = true; goes_on;) {
    goes_on = phase_ != Phase::kJudged && take_phase(own_stop_work);
    // A later search may clear them.
    for (const uint32_t point : visible_bounds_) caller.coverage()[point] |= stepper_.coverage()[point];
  }
  caller.coverage()[Points::kTooNarrow] |= stepper_.coverage()[Points::kTooNarrow];
  caller.count_work(stepper_.work() - counted_work_);
  counted_work_ = stepper_.work();
  if (late_from_ != UINT64_MAX) note_late_hang(caller.coverage(), late_from_);
  return phase_ == Phase::kJudged;
}

}  // namespace ringcheck::compiler

#include "compiler/expander/way_search.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "language/sequences.h"

namespace ringcheck::compiler {
namespace {

constexpr size_t kChunkStates = 256;
constexpr size_t kFirstSlots = 64;
constexpr size_t kMostSlotsPerState = 4;
constexpr uint64_t kLookUpWork = 50;
constexpr size_t kMostStatesPastRaises = 10'000;
constexpr size_t kAllCutBytes = 16 << 20;
constexpr size_t kMostRememberedBytes = WaySearch::kMostBytes / 4 * 3;
const Instruction kNoStep;

}  // namespace

StateHash::StateHash(std::span<const uint64_t> state) {
  const XXH128_hash_t hash = XXH3_128bits(state.data(), state.size_bytes());
  rank = hash.high64;
  rest = hash.low64;
}

bool loads_old(const Program& program, const Action& action) {
  return action.kind == ActionKind::kThread && action.choice >= kPerAge &&
         !polls_shared_queue(program.threads[action.actor].code[action.pc]);
}

WaySearch::WaySearch(Stepper& stepper, std::span<const Action> actions, const Plan& plan, AtCuts at_cuts)
    : stepper_(stepper),
      actions_(actions),
      program_(plan.program),
      has_cuts_(plan.cuts == Cuts::kJudged && at_cuts == AtCuts::kJudge),
      avoids_cuts_(plan.cuts == Cuts::kJudged && at_cuts == AtCuts::kAvoid),
      doubts_cuts_(plan.cuts == Cuts::kDoubted),
      is_hasty_(plan.may_hide_hangs),
      all_cut_(stepper.words, kAllCutBytes),
      next_(stepper.words) {}

void WaySearch::begin(std::span<const uint64_t> root, const Team& team, uint64_t ceiling,
                      uint64_t most_states) {
  doubts_old_values_ = is_hasty_;
  aim(root, team, ceiling, most_states);
}

void WaySearch::begin_without_old_values(std::span<const uint64_t> root, const Team& team,
                                         uint64_t most_states) {
  doubts_old_values_ = true;
  aim(root, team, UINT64_MAX, most_states);
}

void WaySearch::aim(std::span<const uint64_t> root, const Team& team, uint64_t ceiling,
                    uint64_t most_states) {
  // All that follows a state whose fair runs are cut is such a state too, or a countdown would cost its
  // square.
  if (is_all_cut_ && team_ == &team && slot_of(root, StateHash(root)) != 0) {
    return;
  }
  is_all_cut_ = is_all_cut_ && team_ == &team;
  team_ = &team;
  // A search with a smaller limit might have failed, and no answer may depend on what is remembered.
  // From a state that is exempt, no run need be cut.
  shortcuts_ = has_cuts_ && most_states == UINT64_MAX && !watches_duties(program_) ? Shortcuts::kNotMet
                                                                                   : Shortcuts::kBarred;
  if (shortcuts_ == Shortcuts::kNotMet) {
    team_number_ = team_numbers_.try_emplace(&team, team_numbers_.size()).first->second;
    way_ = Way::kProgress;
    if (all_cut_.find(question_of(root, StateHash(root)))) return;
  } else {
    team_number_ = kNone;
  }
  ceiling_ = ceiling;
  most_states_ = std::min(most_states, kMostBytes / bytes_per_state());
  begin_tries();
  start(root);
}

void WaySearch::begin_tries() {
  old_ = doubts_old_values_ ? Old::kNotMet : Old::kTrusted;
  raises_ = Raises::kNotMet;
}

size_t WaySearch::bytes_per_state() const {
  return std::span(next_).size_bytes() + sizeof(Frame) + kMostSlotsPerState * sizeof(uint32_t);
}

// States and steps each have kMostBytes.
size_t WaySearch::bytes() const { return std::max(graph_.bytes(), (states_ + 1) * bytes_per_state()); }

AnswerCache::Question WaySearch::question_of(std::span<const uint64_t> state, const StateHash& hash) const {
  return {state, team_number_, hash.rest + team_number_};
}

void WaySearch::remember_all_cut() {
  if (remembered_bytes_ + bytes() > kMostRememberedBytes) {
    all_cut_.clear();
    remembered_bytes_ = 0;
    if (shortcuts_ == Shortcuts::kTaken) return;
  }
  remembered_bytes_ += bytes();
  const std::vector<uint16_t> movers = graph_.movers(states_ + 1);
  for (uint32_t index = 0; index < states_; ++index) {
    all_cut_.keep(question_of(state_at(index), StateHash(state_at(index))), movers[index + 1]);
  }
}

void WaySearch::start(std::span<const uint64_t> root) {
  copy_words(root, next_.data());
  release();
  states_ = 0;
  slots_.assign(kFirstSlots, 0);
  end_ = begin_way(stepper_, program_, team_->goal, next_.data());
  if (has_cuts_) {
    const uint8_t is_void = stepper_.coverage()[Points::kTooNarrow];
    std::ranges::fill(stepper_.coverage(), 0);
    stepper_.coverage()[Points::kTooNarrow] = is_void;
    graph_.add_step(0, 0, {}, {});  // So that it is not quiet.
  }
  way_ = enter(StateHash(next_), {});
}

Way WaySearch::resume(uint64_t stop_work) {
  while (way_ == Way::kUnfinished) {
    if (stepper_.work() >= stop_work) {
      return way_;
    }
    if (const Way way = take_next_step(); way != Way::kUnfinished) {
      way_ = conclude(way);
      if (is_all_cut_ && team_number_ != kNone) remember_all_cut();
    }
  }
  return way_;
}

// What it means that a search has ended so, or kUnfinished if another has begun.
Way WaySearch::conclude(Way way) {
  // A chain would forget that the way here needs an old value, and another try would overwrite the state.
  if (way == Way::kHigher && raises_ != Raises::kPassed) return old_ == Old::kTaken ? Way::kUndecided : way;
  if (way == Way::kProgress && old_ == Old::kTaken && !is_all_cut_) {
    way = Way::kUndecided;
  }
  if (way != Way::kProgress && std::exchange(shortcuts_, Shortcuts::kBarred) == Shortcuts::kTaken) {
    begin_tries();
    start(state_at(0));
    return way_;
  }
  if (raises_ == Raises::kPassed) {
    const bool is_real = way == Way::kProgress && !std::exchange(is_all_cut_, false);
    return is_real ? way : way_short_of_raises_;
  }
  if (way == Way::kProgress || raises_ == Raises::kNotMet) {
    return way;
  }
  way_short_of_raises_ = way;
  raises_ = Raises::kPassed;
  most_states_ = std::min(most_states_, kMostStatesPastRaises);
  old_ = doubts_old_values_ ? Old::kNotMet : Old::kTrusted;
  start(state_at(0));
  return way_;
}

Way WaySearch::take_next_step() {
  Frame& frame = path_.back();
  if (frame.action == order_.size()) {
    path_.pop_back();
    if (path_.empty() && old_ == Old::kLeftOut) {
      old_ = Old::kTaken;
      start(state_at(0));
      return way_;
    }
    if (path_.empty() && avoids_cuts_) {
      return Way::kUndecided;
    }
    if (path_.empty()) {
      const Way way = graph_.has_cuts() ? way_by_cuts() : Way::kNone;
      is_all_cut_ = way == Way::kProgress;
      return way;
    }
    const std::span<const uint64_t> parent = state_at(path_.back().state);
    list_actions(parent.data(), StateHash(parent));
    return Way::kUnfinished;
  }
  const uint32_t action = order_[frame.action];
  const uint32_t choice = actions_[action].choice + frame.choice;
  int64_t status = stepper_.take(action, choice, state_at(frame.state).data(), next_.data());
  frame.choice = stepper_.has_next_choice(action, status) ? frame.choice + 1 : 0;
  frame.action += frame.choice == 0 ? 1 : 0;
  if (!is_enabled(status)) {
    return Way::kUnfinished;
  }
  Way way = way_after(stepper_, status, next_.data(), end_, has_cuts_ || avoids_cuts_);
  if (status == kCutShort && doubts_cuts_) {
    return Way::kUndecided;
  }
  if (status == kCutShort && end_.before == Kernel::kNothingOwed &&
      stands_for(team_->goal, first_step_of(actions_[action]).own_goals)) {
    way = Way::kProgress;
  } else if (way == Way::kCut && status == kTaken) {
    raises_ = std::max(raises_, Raises::kCut);
    way = raises_ == Raises::kPassed ? Way::kUnfinished : way;
  }
  const HangGraph::Deed deed = take_deed(actions_[action], choice);
  if (deed.loads_old && (old_ == Old::kNotMet || old_ == Old::kLeftOut)) {
    old_ = Old::kLeftOut;
    stepper_.coverage()[end_.point] = 0;
    return Way::kUnfinished;
  }
  if (way == Way::kCut) {
    if (!avoids_cuts_) graph_.add_cut(frame.state + 1, deed.thread, first_step_of(actions_[action]));
    return Way::kUnfinished;
  }
  return way != Way::kUnfinished ? way : enter(StateHash(next_), deed);
}

// The action has come to an avoidable end. An `abort` is never eager, so it begins an action.
const Instruction& WaySearch::first_step_of(const Action& action) const {
  return action.kind == ActionKind::kThread ? program_.threads[action.actor].code[action.pc] : kNoStep;
}

// Once all states have been seen. Where steps were left out, only runs that all end are sure to be cut.
Way WaySearch::way_by_cuts() const {
  if (!graph_.find_hang(program_, states_ + 1).empty()) {
    return Way::kNone;
  }
  const auto doubts = stepper_.coverage().subspan(first_doubt(program_));
  const bool is_sure = std::ranges::count(doubts, 0) == std::ssize(doubts) &&
                       (!is_hasty_ || !graph_.may_hide_fair_run(program_, states_ + 1));
  return is_sure ? Way::kProgress : Way::kUndecided;
}

// The coverage tells what the action has just done, and is cleared for the next.
HangGraph::Deed WaySearch::take_deed(const Action& action, uint32_t choice) {
  HangGraph::Deed deed{.loads_old = doubts_old_values_ && loads_old(program_, action)};
  if (!has_cuts_) {
    return deed;
  }
  if (action.kind == ActionKind::kThread) {
    const Instruction& at = program_.threads[action.actor].code[action.pc];
    deed = {action.actor, !tries_guard(at), loads_old(program_, action), at.lingers && choice != 0};
  }
  for (const Points::Statement& statement : program_.points.statements) {
    deed.moves |= std::exchange(stepper_.coverage()[statement.point], 0) != 0;
  }
  served_.clear();
  for (uint32_t goal = 0; goal < program_.goals.size(); ++goal) {
    if (std::exchange(stepper_.coverage()[program_.goals[goal].point], 0) != 0) served_.push_back(goal);
  }
  return deed;
}

// If `next_` is remembered, adds the step to it. One that only tries a guard counts as the move that it leads
// to.
bool WaySearch::ends_at_remembered(const StateHash& hash, HangGraph::Deed deed) {
  const std::optional<uint16_t> movers = all_cut_.find(question_of(next_, hash));
  if (!movers) return false;
  shortcuts_ = Shortcuts::kTaken;
  deed.moves = deed.moves || (deed.thread < HangGraph::kMostMovers && (*movers >> deed.thread & 1) != 0);
  graph_.add_step(path_.back().state + 1, 0, deed, served_);
  if (!graph_.has_cuts()) graph_.add_cut(0, 0, kNoStep);
  return true;
}

// Adds `next_` to the path, if it is new.
Way WaySearch::enter(const StateHash& hash, const HangGraph::Deed& deed) {
  if (hash.rank > ceiling_) {
    return Way::kHigher;
  }
  stepper_.count_work(kLookUpWork + 2 * next_.size());
  uint32_t& slot = slot_of(next_, hash);
  if (has_cuts_ && !path_.empty()) {
    const bool is_remembered =
        slot == 0 && shortcuts_ != Shortcuts::kBarred && ends_at_remembered(hash, deed);
    if (!is_remembered) {
      graph_.add_step(path_.back().state + 1, slot != 0 ? slot : states_ + 1, deed, served_);
    }
    if ((shortcuts_ == Shortcuts::kTaken ? remembered_bytes_ + bytes() : graph_.bytes()) > kMostBytes) {
      return Way::kTooLarge;
    }
    if (is_remembered) {
      return Way::kUnfinished;
    }
  }
  if (slot != 0) {
    return Way::kUnfinished;
  }
  if (states_ == most_states_) {
    return Way::kTooLarge;
  }
  if (states_ == chunks_.size() * kChunkStates) {
    chunks_.emplace_back(kChunkStates * next_.size());
  }
  copy_words(next_, state_at(states_).data());
  path_.push_back({static_cast<uint32_t>(states_)});
  slot = ++states_;
  if (has_cuts_ && watches_duties(program_) &&
      stepper_.run(stepper_.kernel->owes_goal, next_.data(), team_->goal) == 0)
    graph_.add_exempt(states_);
  if (2 * states_ > slots_.size()) {
    const size_t slots = 2 * slots_.size();
    slots_ = std::vector<uint32_t>();
    slots_.resize(slots);
    for (uint32_t index = 0; index < states_; ++index) {
      slot_of(state_at(index), StateHash(state_at(index))) = index + 1;
    }
  }
  return list_actions(next_.data(), hash) ? Way::kUnfinished : Way::kProgress;
}

// Gives false if the state breaks an invariant.
bool WaySearch::list_actions(const uint64_t* state, const StateHash& hash) {
  const int64_t flags = stepper_.scan(state);
  order_.clear();
  for_each_candidate(stepper_.candidates, [&](uint32_t action) {
    const Action& step = actions_[action];
    if (step.kind == ActionKind::kThread ? team_->has_thread[step.actor]
                                         : !is_never_a_way(program_, step.kind, step.actor, step.choice)) {
      order_.push_back(action);
    }
  });
  std::ranges::rotate(order_, order_.begin() + ((hash.rest >> 32U) * order_.size() >> 32U));
  return (flags & kStatusMask) == kTaken;
}

std::span<uint64_t> WaySearch::state_at(uint32_t index) {
  return std::span(chunks_[index / kChunkStates]).subspan(index % kChunkStates * next_.size(), next_.size());
}

// The state's slot, or the empty one that it would get.
uint32_t& WaySearch::slot_of(std::span<const uint64_t> state, const StateHash& hash) {
  for (size_t at = hash.rest;; ++at) {
    uint32_t& slot = slots_[at & (slots_.size() - 1)];
    if (slot == 0 || std::ranges::equal(state_at(slot - 1), state)) {
      return slot;
    }
  }
}

bool WaySearch::is_in_hang(std::span<const uint64_t> state) {
  return way_ == Way::kNone && slot_of(state, StateHash(state)) != 0;
}

void WaySearch::release() {
  way_ = Way::kUnfinished;
  is_all_cut_ = false;
  path_.clear();
  graph_ = {};
  if (chunks_.size() > 1) {
    chunks_.resize(1);
    slots_ = std::vector<uint32_t>();
  }
}

}  // namespace ringcheck::compiler

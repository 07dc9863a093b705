#include "hunt/random_runs.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "merge/lanes.h"

namespace ringcheck::hunt {
namespace {

using walking::Dice;
using Leftovers = walking::Schedule::Leftovers;

constexpr uint64_t kMeasuredRuns = 8;
constexpr uint64_t kMostRunsOfASlice = 16;
constexpr uint64_t kFewRuns = 4;
constexpr uint64_t kLikelyStepsOfAMessage = 8;
constexpr uint64_t kLeastLength = 8;
constexpr uint64_t kMostFaults = 16;
constexpr uint64_t kMostIdleSteps = 32;
constexpr uint64_t kLongestExploredRun = 128;
constexpr uint64_t kProbeOdds = 64;
constexpr uint64_t kLastTries = 16;

uint64_t faults_in(const Model& model) {
  uint64_t faults = 0;
  for (const BitField& field : model.fault_fields())
    faults += model.initial_state()[field.word] >> field.shift & ~uint64_t{0} >> (64 - field.bits);
  return std::min(faults, kMostFaults);
}

uint64_t likely_length(const Model& model) {
  uint64_t messages = 0;
  for (size_t field = 0; field < model.progress_fields().size(); ++field)
    messages += model.most_progress(field);
  return kLikelyStepsOfAMessage * messages;
}

std::vector<uint64_t> moments(Dice& dice, uint64_t count, uint64_t length) {
  std::vector<uint64_t> all;
  // Some follow the one before them closely.
  while (all.size() < count)
    all.push_back(!all.empty() && dice.one_in(4) ? all.back() + dice.any_scale(0, 10) : dice.below(length));
  std::ranges::sort(all, std::greater());
  return all;
}

}  // namespace

bool RandomRuns::ended() const {
  const bool has_had_enough = counts_.started >= options_.runs ||
                              (counts_.started >= kFewRuns && runner_.work() >= options_.ample_work);
  return (!trunk_ && has_had_enough) || runner_.work() >= options_.work;
}

void RandomRuns::begin_trunk() {
  Dice dice(walking::mix(options_.seed, counts_.started++));
  path_.clear();
  last_chance_.reset();
  Run& run = trunk_.emplace(Run{.walk = runner_.walker.start(runner_.start(), dice.roll()),
                                .most_steps = options_.max_steps,
                                .judging_odds = dice.any_scale(8, 13)});
  const uint64_t longest = lengths_.empty() ? UINT64_MAX : std::ranges::max(lengths_);
  if (longest > kLongestExploredRun || counts_.started <= kMeasuredRuns || dice.one_in(2))
    return plan_moments(run, dice);
  run.walk.explores = true;
  run.most_steps = std::min(options_.max_steps, 4 * (longest + kLeastLength));
  run.judging_odds = 1 + dice.below(longest + kLeastLength);
  run.fault_odds = dice.any_scale(0, 4);
}

void RandomRuns::plan_moments(Run& run, Dice& dice) const {
  uint64_t length = lengths_.empty() ? likely_length(runner_.model) : lengths_[dice.below(lengths_.size())];
  length = std::min(length + kLeastLength, options_.max_steps);  // A fault may have cut that run short.
  // Some bugs need no lap, and runs that never end must not take all the time.
  if (length == options_.max_steps ? !dice.one_in(8) : dice.one_in(6)) {
    length = std::min(length, dice.any_scale(3, std::max<uint64_t>(std::bit_width(length), 4)));
    run.most_steps = std::min(run.most_steps, 4 * length + 1024);
  }
  run.changes = moments(dice, dice.any_scale(0, 5), length);
  // Some faults have no budget, and some bugs need one to be left unspent.
  const uint64_t budget = faults_in(runner_.model);
  if (budget > 0 && run.most_steps == options_.max_steps && dice.one_in(4)) run.last_tries = kLastTries;
  const uint64_t faults = run.last_tries > 0 ? dice.below(budget)
                          : dice.one_in(4)   ? dice.below(budget + 4)
                                             : budget;
  run.faults = moments(dice, faults, length);
  run.judging_odds = std::min(run.judging_odds, 1 + dice.below(length));
  if (dice.one_in(2)) run.probe_odds = std::min(kProbeOdds, 1 + length / 4);
}

void RandomRuns::begin_probe() {
  Dice dice(trunk_->walk.dice.roll());
  const uint64_t burst = dice.any_scale(0, 6);
  Run& run = probe_.emplace(
      Run{.walk = runner_.walker.branch(trunk_->walk, dice.roll()),
          .most_steps = std::min(burst + dice.any_scale(2, 7), trunk_->most_steps - trunk_->steps),
          .judging_odds = trunk_->judging_odds,
          .releases_until = burst});
  if (dice.one_in(2)) run.walk.schedule.draw(dice);
  if (dice.one_in(3)) run.walk.schedule.jolt(dice);
  if (!trunk_->has_failed || dice.one_in(4)) run.faults = {0};
  if (dice.one_in(2)) run.changes = moments(dice, dice.any_scale(0, 3), 4 * trunk_->probe_odds);
  run.walk.schedule.leftovers = dice.one_in(4) ? Leftovers::kAsUsual : Leftovers::kFirst;
}

void RandomRuns::try_last_chance() {
  Dice dice(trunk_->walk.dice.roll());
  const Chance& chance = last_chance_.value();
  const uint64_t length = dice.any_scale(4, 12);
  --trunk_->last_tries;
  path_.resize(chance.steps);
  Run& run =
      probe_.emplace(Run{.walk = runner_.walker.branch(
                             {runner_.walker.position_at(chance.state), dice, chance.schedule}, dice.roll()),
                         .most_steps = std::min(length, options_.max_steps - chance.steps),
                         .judging_odds = trunk_->judging_odds,
                         .changes = moments(dice, dice.below(3), length / 4),
                         .faults = {0}});
  if (dice.one_in(2)) run.walk.schedule.draw(dice);
}

// The trunk has just passed a state that offered more faults.
void RandomRuns::note_chance(const Run& run, bool was_fault) {
  if (was_fault) return last_chance_.reset();
  if (!last_chance_) last_chance_ = {.schedule = run.walk.schedule};
  const std::span<const uint64_t> state = runner_.walker.state_before();
  last_chance_->state.assign(state.begin(), state.end());
  last_chance_->schedule = run.walk.schedule;
  last_chance_->steps = run.steps - 1;
  runner_.walker.stepper().count_work(state.size());
}

void RandomRuns::end_run() {
  if (probe_) {
    path_.resize(path_.size() - probe_->steps);
    probe_.reset();
    return;
  }
  if (trunk_->last_tries > 0 && last_chance_) return try_last_chance();
  counts_.done += trunk_->was_done ? 1 : 0;
  counts_.aborted += trunk_->walk.could_abort ? 1 : 0;
  if (counts_.started <= kMeasuredRuns && trunk_->most_steps == options_.max_steps)
    lengths_.push_back(trunk_->fresh_steps);
  trunk_.reset();
}

std::optional<ViolationKind> RandomRuns::step(Run& run) {
  auto& walk = run.walk;
  run.was_done |= walk.at.is_done();
  walking::Move move;
  const uint32_t faults_before = run.last_tries == 0 ? 0 : runner_.walker.faults_offered(walk.at);
  if (walk.explores) run.faults = {walk.dice.one_in(run.fault_odds) ? 0 : UINT64_MAX};
  if (run.steps < run.most_steps && (walk.explores || walk.idle <= kMostIdleSteps))
    move = runner_.walker.step(
        walk, options_.takes_faults && !run.faults.empty() && run.faults.back() <= run.steps);
  if (move.step == 0) {
    // A fault whose moment has not come may still move it.
    run.is_over = run.faults.empty() || run.faults.back() <= run.steps;
    if (!run.is_over) std::tie(run.faults.back(), walk.idle) = std::pair(0, 0);
    if (run.steps < run.most_steps || !runner_.has_judged_its_share()) runner_.ask(walk.at);
    return {};
  }
  path_.push_back(move.step);
  ++counts_.steps;
  ++run.steps;
  if (move.violation) return move.violation;
  if (walk.idle == 0) run.fresh_steps = run.steps;
  const bool was_fault = is_fault(kind_of(move.step));
  if (faults_before > 0 && runner_.walker.faults_offered(walk.at) < faults_before)
    note_chance(run, was_fault);
  // A death loses nothing until its adapter stops, which has no budget to give it a moment.
  if (kind_of(move.step) == ActionKind::kKillAdapter && walk.dice.one_in(2)) {
    run.faults.back() = run.steps;
  } else if (was_fault) {
    run.faults.pop_back();
  }
  if (was_fault && walk.dice.one_in(3)) walk.schedule.jolt(walk.dice);
  run.has_failed |= was_fault || is_time_out(kind_of(move.step));
  for (; !run.changes.empty() && run.changes.back() <= run.steps; run.changes.pop_back())
    walk.schedule.change(walk.dice);
  if (run.steps == run.releases_until) walk.schedule.leftovers = Leftovers::kHeld;
  if (walk.at.is_done() ||
      ((walk.idle % 8 == 1 || walk.dice.one_in(run.judging_odds)) && !runner_.has_judged_its_share()))
    runner_.ask(walk.at);
  if (run.probe_odds != 0 && walk.dice.one_in(run.has_failed ? run.probe_odds : 2 * run.probe_odds))
    begin_probe();
  return {};
}

std::optional<Bug> RandomRuns::work() {
  std::optional<ViolationKind> found;
  const uint64_t last_run = counts_.started + kMostRunsOfASlice;
  for (const uint64_t end = runner_.end_of_slice(); runner_.judge(end, found) && !found;) {
    if (runner_.work() >= end || ended() || (!trunk_ && counts_.started == last_run)) break;
    if (!trunk_) {
      begin_trunk();
      found = trunk_->walk.at.violation();
      if (counts_.started == 1) runner_.ask(trunk_->walk.at);
    } else if (Run& run = probe_ ? *probe_ : *trunk_; run.is_over) {
      end_run();
    } else {
      found = step(run);
    }
  }
  return found ? std::optional(Bug{*found, path_}) : std::nullopt;
}

}  // namespace ringcheck::hunt

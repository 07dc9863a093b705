#include "stretch/owner/scout.h"

#include <algorithm>
#include <utility>

#include "base/failed_check.h"
#include "shard/store/level_states.h"

namespace ringcheck::stretch {
namespace {

constexpr uint64_t kLead = 8;  // The beam begins so many values before the stretch.
constexpr size_t kMilestones = 64;
constexpr uint64_t kMostStepsInValue = 2'000;
constexpr uint32_t kMostDeadEnds = 12;
constexpr uint64_t kMostMixes = 16;
constexpr size_t kMostSuccessorWords = 256 << 10;  // Of one generation.

uint64_t read_field(const BitField& field, const uint64_t* state) {
  return state[field.word] >> field.shift & ~uint64_t{0} >> (64 - field.bits);
}

}  // namespace

Scout::Scout(const Model& model, Steps& steps) : model_(model), steps_(steps) {
  const std::span<const uint64_t> initial = model.initial_state();
  milestones_.push_back({steps.fingerprinter.progress(initial.data()),
                         {{initial.begin(), initial.end()}, steps.fingerprinter.tally(initial)}});
}

void Scout::aim(const Grant& grant) {
  values_ = grant.values;
  allowance_ = grant.scout_states;
  if (grant.milestone &&
      milestones_.back().progress > values_.low + kLead) {  // It fills a gap behind its run.
    milestones_.clear();
    furthest_ = 0;
    pass(*grant.milestone);
  }
  if (grant.milestone && grant.milestone->progress > milestones_.back().progress) pass(*grant.milestone);
  phase_ = Phase::kRun;
  front_ = milestones_.back().state;
  expanded_words_ = 0;
  successors_.clear();
  candidates_.clear();
}

std::span<const uint64_t> Scout::advance() {
  seeds_.clear();
  if (phase_ == Phase::kRun && (milestones_.back().progress >= values_.low || dead_ends_ > kMostDeadEnds)) {
    begin_beam();
    return seeds_;
  }
  const std::span<const uint64_t> rest = std::span(front_.records).subspan(expanded_words_);
  if (expanded_words_ == 0)
    check_own_work(steps_.fingerprinter.tally(rest) == front_.tally, shard::kChangedState);
  const std::span<const uint64_t> batch = rest.first(std::min(rest.size(), steps_.batch_words));
  const std::span<const uint64_t> successors = steps_.successors_of(batch);
  for (size_t at = 0; at < successors.size(); at += steps_.words) consider(&successors[at]);
  steps_.check_successors();
  expanded_words_ += steps_.is_midway() ? 0 : batch.size();
  if (expanded_words_ < front_.records.size()) return seeds_;

  check_own_work(steps_.fingerprinter.tally(front_.records) == front_.tally, shard::kChangedState);
  front_.records.clear();
  front_.tally = {};
  expanded_words_ = 0;
  phase_ == Phase::kRun ? extend_run() : extend_beam();
  successors_.clear();
  candidates_.clear();
  return seeds_;
}

uint64_t Scout::faults_of(const uint64_t* state) const {
  uint64_t sum = 0;
  uint32_t mix = 0;
  for (const BitField& field : model_.fault_fields()) {
    sum += read_field(field, state);
    mix = mix << 8 ^ read_field(field, state);
  }
  return sum << 32 | mix;
}

void Scout::consider(const uint64_t* state) {
  const shard::Fingerprint fingerprint = steps_.fingerprinter.fingerprint(state);
  const shard::Progress progress = steps_.fingerprinter.progress(state);
  if (phase_ == Phase::kBeam && progress >= values_.low) {
    if (progress < values_.high) seeds_.insert(seeds_.end(), state, state + steps_.words);
    return;
  }
  if (successors_.size() >= kMostSuccessorWords) return;
  if (phase_ == Phase::kBeam && seen_.contains(fingerprint.tally(progress).digest)) return;
  const uint64_t rank = phase_ == Phase::kBeam ? fingerprint.high : dice_();
  candidates_.push_back({faults_of(state), rank, successors_.size(), progress, fingerprint.tally(progress)});
  successors_.insert(successors_.end(), state, state + steps_.words);
}

void Scout::choose(const Candidate& candidate) {
  const std::span<const uint64_t> state = std::span(successors_).subspan(candidate.at, steps_.words);
  front_.records.insert(front_.records.end(), state.begin(), state.end());
  front_.tally += candidate.tally;
}

void Scout::extend_run() {
  if (candidates_.empty() || ++steps_in_value_ > kMostStepsInValue) return back_up();
  const Candidate next =
      std::ranges::max(candidates_, {}, [](const Candidate& one) { return std::pair(one.faults, one.rank); });
  choose(next);
  if (next.progress <= milestones_.back().progress) return;
  run_values_ += next.progress - milestones_.back().progress;
  run_steps_ += steps_in_value_;
  pass({next.progress, front_});
}

void Scout::pass(const Milestone& milestone) {
  milestones_.push_back(milestone);
  if (milestones_.size() > kMilestones) milestones_.pop_front();
  steps_in_value_ = 0;
  if (milestone.progress > furthest_) dead_ends_ = 0;
  furthest_ = std::max(furthest_, milestone.progress);
}

// The run has ended, or goes round. Each time, it tries again from further back.
void Scout::back_up() {
  milestones_.resize(milestones_.size() - std::min(milestones_.size() - 1, (size_t{1} << dead_ends_++) / 2));
  front_ = milestones_.back().state;
  steps_in_value_ = 0;
}

void Scout::begin_beam() {
  const Milestone* start = &milestones_.front();
  for (const Milestone& milestone : milestones_) {
    if (milestone.progress + kLead <= values_.low) start = &milestone;
  }
  if (const Milestone& last = milestones_.back();
      last.progress >= values_.low && last.progress < values_.high) {
    seeds_ = last.state.records;
    check_own_work(steps_.fingerprinter.tally(seeds_) == last.state.tally, shard::kChangedState);
  }
  uint64_t mixes = 1;
  for (const BitField& field : model_.fault_fields()) {
    mixes = std::min(mixes * (1 + read_field(field, model_.initial_state().data())), kMostMixes);
  }
  const uint64_t generations = kLead * run_steps_ / std::max<uint64_t>(run_values_, 1) + 1;
  width_ = 1 + allowance_ / generations / mixes;
  generations_left_ = std::min(2 * generations, 4 * allowance_);
  front_ = start->state;
  beam_start_ = *start;
  seen_.clear();
  phase_ = start->progress + kMilestones >= values_.low ? Phase::kBeam : Phase::kDone;
}

void Scout::extend_beam() {
  std::ranges::sort(candidates_, std::greater(),
                    [](const Candidate& one) { return std::pair(one.faults, one.rank); });
  size_t taken = 0;
  uint64_t mixes = 0;
  for (size_t index = 0; index < candidates_.size(); ++index) {
    const Candidate& candidate = candidates_[index];
    if (index > 0 && candidate.faults != candidates_[index - 1].faults) {
      if (++mixes == kMostMixes) break;
      taken = 0;
    }
    if (taken == width_ || !seen_.insert(candidate.tally.digest).second) continue;
    choose(candidate);
    ++taken;
  }
  if (front_.records.empty() || --generations_left_ == 0) phase_ = Phase::kDone;
}

}  // namespace ringcheck::stretch

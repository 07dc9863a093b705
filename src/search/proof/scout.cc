#include "search/proof/scout.h"

#include <algorithm>
#include <utility>

namespace ringcheck::search {
namespace {

constexpr uint64_t kLead = 8;       // The beam begins so many values before the range.
constexpr uint64_t kLateShare = 8;  // Of its allowance.
constexpr uint64_t kMostMixes = 16;
constexpr size_t kMostSuccessorWords = 256 << 10;  // Of one generation.

}  // namespace

void Scout::aim(const Aim& aim) {
  values_ = aim.values;
  allowance_ = aim.states;
  spent_ = 0;
  runs_.resume(aim.milestone, values_.low + kLead);
  phase_ = Phase::kRun;
  expanded_words_ = 0;
  successors_.clear();
  candidates_.clear();
}

void Scout::give_up_if_late() {
  if (phase_ != Phase::kRun || spent_ < allowance_ / kLateShare) return;
  phase_ = Phase::kDone;
  beam_start_ = runs_.milestones().back();
}

std::span<const uint64_t> Scout::advance() {
  seeds_.clear();
  if (phase_ == Phase::kRun) {
    const uint64_t before = steps_.expanded;
    runs_.milestones().back().progress >= values_.low || runs_.have_given_up() ? begin_beam()
                                                                               : runs_.advance();
    spent_ += steps_.expanded - before;
    return seeds_;
  }
  const std::span<const uint64_t> rest = std::span(front_.records).subspan(expanded_words_);
  if (expanded_words_ == 0) steps_.check(rest, front_.tally);
  const std::span<const uint64_t> batch = rest.first(std::min(rest.size(), steps_.batch_words));
  const std::span<const uint64_t> successors = steps_.successors_of(batch);
  for (size_t at = 0; at < successors.size(); at += steps_.words) consider(&successors[at]);
  steps_.check_successors();
  expanded_words_ += steps_.is_midway() ? 0 : batch.size();
  if (expanded_words_ < front_.records.size()) return seeds_;

  steps_.check(front_.records, front_.tally);
  front_.records.clear();
  front_.tally = {};
  expanded_words_ = 0;
  extend_beam();
  successors_.clear();
  candidates_.clear();
  return seeds_;
}

void Scout::consider(const uint64_t* state) {
  const shard::Fingerprint fingerprint = steps_.fingerprinter.fingerprint(state);
  const shard::Progress progress = steps_.fingerprinter.progress(state);
  if (progress >= values_.low) {
    if (progress < values_.high) seeds_.insert(seeds_.end(), state, state + steps_.words);
    return;
  }
  if (successors_.size() >= kMostSuccessorWords) return;
  if (seen_.contains(fingerprint.tally(progress).digest)) return;
  candidates_.push_back(
      {steps_.faults_of(state), fingerprint.high, successors_.size(), fingerprint.tally(progress)});
  successors_.insert(successors_.end(), state, state + steps_.words);
}

void Scout::begin_beam() {
  const Milestone* start = &runs_.milestones().front();
  for (const Milestone& milestone : runs_.milestones()) {
    if (milestone.progress + kLead <= values_.low) start = &milestone;
  }
  for (const auto& [state, barren] : runs_.milestones().back().runs) {
    const shard::Progress progress = steps_.fingerprinter.progress(state.records.data());
    if (progress < values_.low || progress >= values_.high) continue;
    seeds_.insert(seeds_.end(), state.records.begin(), state.records.end());
    steps_.check(std::span(seeds_).last(steps_.words), state.tally);
  }
  uint64_t mixes = 1;
  for (const BitField& field : model_.fault_fields()) {
    mixes = std::min(mixes * (1 + read_field(field, model_.initial_state().data())), kMostMixes);
  }
  const uint64_t generations = 2 * runs_.steps_for(kLead);  // It takes no shortest way.
  width_ = 1 + (allowance_ - std::min(spent_, allowance_ / 2)) / generations / mixes;
  generations_left_ = std::min(generations, 4 * allowance_);
  front_ = {};
  seen_.clear();
  for (const Run& run : start->runs) join_beam(run.state.records, run.state.tally);
  beam_start_ = *start;
  phase_ = start->progress + Runs::kMilestones >= values_.low ? Phase::kBeam : Phase::kDone;
}

// False if the state has been in it before.
bool Scout::join_beam(std::span<const uint64_t> state, const Tally& tally) {
  if (!seen_.insert(tally.digest).second) return false;
  front_.records.insert(front_.records.end(), state.begin(), state.end());
  front_.tally += tally;
  return true;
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
    if (taken < width_ &&
        join_beam(std::span(successors_).subspan(candidate.at, steps_.words), candidate.tally))
      ++taken;
  }
  if (front_.records.empty() || --generations_left_ == 0) phase_ = Phase::kDone;
}

}  // namespace ringcheck::search

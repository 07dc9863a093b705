#include "cells/tree/survey.h"

#include <algorithm>
#include <ranges>

#include "base/failed_check.h"
#include "shard/store/level_states.h"

namespace ringcheck::cells {
namespace {

constexpr size_t kNarrowWidth = 12;
constexpr size_t kMostRounds = 2'000;         // On the way to the band, and again from there.
constexpr size_t kMostSampleWords = 1 << 20;  // Wide states get a smaller budget.
constexpr size_t kSeenBytes = 48;
constexpr int64_t kLeastSuccessors = 1 << 20;
constexpr int64_t kSuccessorsPerState = 256;  // Of the budget.
constexpr uint64_t kValuesBefore = 2;
constexpr size_t kMostHalvings = 5;
constexpr uint64_t kValuesAfterRuns = 6;  // In which the narrow beam can spend faults.

size_t sample_words(size_t most_bytes) { return std::min(kMostSampleWords, most_bytes / sizeof(uint64_t)); }

Region region_of(const Bands& bands, uint32_t band) {
  Path path = bands.path_to(band);
  path.push_back({Test::of_progress(bands.low), true});
  return Region(path);
}

}  // namespace

Survey::Survey(const Model& model, search::Steps& steps, const Bands& bands, uint32_t band, bool is_horizon,
               size_t states, size_t most_bytes, const std::optional<search::Milestone>& milestone)
    : steps_(steps),
      near_(std::max<uint64_t>(bands.start_of(band), kValuesBefore) - kValuesBefore),
      high_(is_horizon                ? bands.start_of(band) + 1
            : band + 1 == bands.count ? UINT64_MAX
                                      : bands.start_of(band + 1)),
      budget_(std::min(states, sample_words(most_bytes) / steps.words)),
      most_seen_(most_bytes / kSeenBytes),
      most_found_words_(std::min(sample_words(most_bytes), most_seen_ * steps.words)),
      successors_left_(kLeastSuccessors + kSuccessorsPerState * static_cast<int64_t>(budget_)),
      sample_(steps, region_of(bands, band), most_bytes),
      width_(kNarrowWidth),
      front_(model.initial_state().begin(), model.initial_state().end()),
      seen_{hash_of(front_.data())} {
  if (bands.low > 0) runs_.emplace(model, steps).resume(milestone, near_);
}

void Survey::run() {
  if (runs_->milestones().back().progress + kValuesAfterRuns < near_ && !runs_->have_given_up()) {
    do runs_->advance();
    while (steps_.is_midway());
    return;
  }
  milestone_ = runs_->milestones().back();
  runs_.reset();
  front_.clear();
  seen_.clear();
  for (const auto& [state, barren] : milestone_->runs) {
    const size_t at = front_.size();
    front_.insert(front_.end(), state.records.begin(), state.records.end());
    steps_.check(std::span(front_).subspan(at), state.tally);
    if (!seen_.insert(hash_of(&front_[at])).second) front_.resize(at);
  }
}

// Its states become seeds, so one that no run reaches would be counted.
void Survey::check_seen(const uint64_t* state) const {
  check_own_work(seen_.contains(hash_of(state)), shard::kChangedState);
}

bool Survey::step() {
  if (runs_) return run(), true;
  if (front_.empty()) return false;
  const uint64_t* state = &front_[next_];
  if (restart_.empty() && steps_.fingerprinter.progress(state) >= near_) {
    restart_ = front_;
    rounds_ = 0;
  }
  const bool is_sampled = is_wide_ && sample_.add_state(state);
  try_steps(steps_, state, [&](const uint64_t* successor, shard::Fingerprint fingerprint, Tag tag) {
    --successors_left_;
    if (is_sampled) sample_.add_step(successor, tag);
    if (progress_in(tag) >= high_ || found_.size() > most_found_words_) return;
    if (!seen_.insert(fingerprint.high).second) return;
    by_faults_left_[steps_.faults_of(successor)].emplace_back(fingerprint.high, found_.size());
    found_.insert(found_.end(), successor, successor + steps_.words);
  });
  check_seen(state);
  next_ += steps_.words;
  if (next_ == front_.size()) end_round();
  if (successors_left_ <= 0) front_.clear();
  return !front_.empty();
}

void Survey::end_round() {
  choose_front();
  if (++rounds_ == kMostRounds || sample_.size() > 2 * budget_) front_.clear();
  if (seen_.size() > most_seen_) forget_all_but_beams();
  if (!front_.empty() || std::exchange(is_wide_, true)) return;
  // Many of its states lie before the band.
  width_ = std::max(kNarrowWidth, 2 * budget_ / rounds_);
  rounds_ = 0;
  front_ = restart_;
  forget_all_but_beams();
}

void Survey::forget_all_but_beams() {
  std::unordered_set<uint64_t> seen;
  for (const std::vector<uint64_t>* beam : {&front_, &restart_}) {
    for (size_t at = 0; at < beam->size(); at += steps_.words) {
      seen.insert(hash_of(&(*beam)[at]));
      check_seen(&(*beam)[at]);
    }
  }
  seen_ = std::move(seen);
}

// Most states have spent their faults, but most runs have not. So each mix of faults gets half as many places
// as the one with the next fewer left.
void Survey::choose_front() {
  front_.clear();
  next_ = 0;
  size_t room = width_;
  size_t mixes = by_faults_left_.size();
  for (auto& [faults, ranked] : by_faults_left_ | std::views::reverse) {
    const size_t parts = (size_t{1} << std::min(mixes--, kMostHalvings)) - 1;
    const size_t share = std::min(ranked.size(), std::max<size_t>(1, room / parts));
    std::ranges::partial_sort(ranked, ranked.begin() + static_cast<ptrdiff_t>(share));
    for (const auto& [hash, place] : std::span(ranked).first(share))
      front_.insert(front_.end(), &found_[place], &found_[place] + steps_.words);
    room -= std::min(room, share);
  }
  by_faults_left_.clear();
  found_.clear();
}

}  // namespace ringcheck::cells

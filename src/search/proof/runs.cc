#include "search/proof/runs.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>
#include <utility>

namespace ringcheck::search {
namespace {

constexpr uint32_t kMostDeadEnds = 12;
constexpr size_t kMostStreamsServed = 64;
constexpr uint64_t kMessagesBetweenRuns = 8;
constexpr uint64_t kMostMixedRuns = 30;

std::vector<uint64_t> lengths_of(const Model& model, size_t streams) {
  std::vector<uint64_t> lengths(streams);
  for (size_t stream = 0; stream < streams; ++stream) lengths[stream] = model.most_progress(stream);
  return lengths;
}

std::vector<std::vector<double>> plan_delays(const std::vector<uint64_t>& lengths) {
  const size_t count = lengths.size();
  if (count < 2) return {std::vector<double>(count)};
  std::vector<std::vector<double>> delays;
  for (size_t stream = 0; stream < count; ++stream) {
    delays.emplace_back(count, 1)[stream] = 0;
    if (count > 2) delays.emplace_back(count, 0)[stream] = 1;
  }
  const uint64_t width = std::reduce(lengths.begin(), lengths.end()) - std::ranges::max(lengths);
  // Each stream's delays are evenly spaced, and in an order of its own.
  std::vector<double> ranks(std::min(width / kMessagesBetweenRuns, kMostMixedRuns));
  std::iota(ranks.begin(), ranks.end(), 0);
  const size_t first = delays.size();
  delays.resize(first + ranks.size());
  std::mt19937_64 dice;
  for (size_t stream = 0; stream < count; ++stream) {
    for (size_t run = 0; run < ranks.size(); ++run)
      delays[first + run].push_back(ranks[run] / static_cast<double>(ranks.size()));
    stream == 0 ? std::ranges::reverse(ranks) : std::ranges::shuffle(ranks, dice);
  }
  return delays;
}

}  // namespace

Runs::Runs(const Model& model, Steps& steps)
    : steps_(steps),
      streams_(model.progress_fields().first(std::min(model.progress_fields().size(), kMostStreamsServed))),
      lengths_(lengths_of(model, streams_.size())),
      delays_(plan_delays(lengths_)),
      leg_(steps) {
  const std::span<const uint64_t> initial = model.initial_state();
  const Run start{{{initial.begin(), initial.end()}, steps.fingerprinter.tally(initial)}};
  milestones_.push_back({progress_of(start), std::vector(delays_.size(), start)});
}

void Runs::resume(const std::optional<Milestone>& other, uint64_t most_progress) {
  if (other && milestones_.back().progress > most_progress) {
    milestones_.clear();
    furthest_ = 0;
  }
  if (other && (milestones_.empty() || other->progress > milestones_.back().progress)) pass(*other);
  begin_value();
}

bool Runs::have_given_up() const { return dead_ends_ > kMostDeadEnds; }

uint64_t Runs::steps_for(uint64_t values) const {
  return values * leg_steps_ / std::max<uint64_t>(leg_values_, 1) + 1;
}

void Runs::begin_value() {
  runs_ = milestones_.back().runs;
  turn_ = tried_ = 0;
  ends_.clear();
  leg_.abandon();
}

// For the run whose turn it is. None if it has left the last milestone's value, or has tried every stream.
std::optional<Runs::Errand> Runs::next_errand() const {
  const Run& run = runs_[turn_];
  if (progress_of(run) > milestones_.back().progress) return std::nullopt;
  Errand errand;
  std::optional<std::tuple<bool, double, size_t>> first;
  for (size_t stream = 0; stream < streams_.size(); ++stream) {
    errand.push_back(read_field(streams_[stream], run.state.records.data()));
    if (errand.back() >= lengths_[stream] || (tried_ >> stream & 1) != 0) continue;
    const double due =
        delays_[turn_][stream] + static_cast<double>(errand.back()) / static_cast<double>(lengths_[stream]);
    const std::tuple place((run.barren >> stream & 1) != 0, due, stream);
    first = std::min(first.value_or(place), place);
  }
  if (!first) return std::nullopt;
  errand.push_back(std::get<size_t>(*first));
  return errand;
}

void Runs::advance() {
  const bool was_under_way = leg_.is_under_way();
  if (was_under_way) leg_.advance();
  if (leg_.is_under_way()) return;
  const std::optional<Errand> errand = next_errand();
  if (!errand) {
    tried_ = 0;
    if (++turn_ == runs_.size()) end_value();
    return;
  }
  if (was_under_way) ends_[*errand] = leg_.end();
  Run& run = runs_[turn_];
  const auto known = ends_.find(*errand);
  if (known == ends_.end()) return leg_.begin(run.state, streams_[errand->back()], dead_ends_ > 0);
  const uint64_t stream_bit = uint64_t{1} << errand->back();
  if (const std::optional<States>& end = known->second) {
    run = {*end, run.barren & ~stream_bit};
    leg_steps_ += leg_.length();
    leg_values_ += progress_of(run) - milestones_.back().progress;
  } else {
    run.barren |= stream_bit;
    tried_ |= stream_bit;
  }
}

// A run that has ended joins another. If all have, they try again at random, each time from further back.
void Runs::end_value() {
  const auto has_ended = [&](const Run& run) { return progress_of(run) == milestones_.back().progress; };
  if (const auto living = std::ranges::find_if_not(runs_, has_ended); living != runs_.end()) {
    std::ranges::replace_if(runs_, has_ended, Run(*living));
    pass({progress_of(std::ranges::min(runs_, {}, [&](const Run& run) { return progress_of(run); })), runs_});
  } else {
    milestones_.resize(milestones_.size() -
                       std::min(milestones_.size() - 1, (size_t{1} << dead_ends_++) / 2));
  }
  begin_value();
}

void Runs::pass(const Milestone& milestone) {
  milestones_.push_back(milestone);
  if (milestones_.size() > kMilestones) milestones_.pop_front();
  if (milestone.progress > furthest_) dead_ends_ = 0;
  furthest_ = std::max(furthest_, milestone.progress);
}

}  // namespace ringcheck::search

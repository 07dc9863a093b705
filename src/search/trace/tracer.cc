#include "search/trace/tracer.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace ringcheck::search {
namespace {

constexpr uint32_t kRuns = 1024;  // The most that a guide learns from after a try.
// Every member gets all that is gathered, so that may pass a beam only by so much. This changes no trace.
constexpr size_t kMostSurplusBytes = 256 << 10;

}  // namespace

Tracer::Tracer(const EpochView& epoch, EpochEnd& end, Exchange& exchange, const Ledger& ledger, Share& share,
               Trail& trail, GroupProgress& progress)
    : epoch_(epoch),
      end_(end),
      exchange_(exchange),
      ledger_(ledger),
      share_(share),
      trail_(trail),
      progress_(progress) {
  begin_hop();
}

// A try scans the waypoint, so beside a wide one a wider beam costs little.
void Tracer::begin_hop() {
  if (trail_.level > 0) {
    const uint64_t states = ledger_[waypoint_before(trail_)].states.count;
    guide_.emplace(trail_.state, trail_.level - waypoint_before(trail_));
    begin_try(std::clamp<uint64_t>(states / 512, 16, 256));
  }
}

void Tracer::begin_try(uint32_t width) {
  width_ = width;
  round_ = Round::kScan;
  nearest_.emplace(*guide_, width);
  opened_partitions_ = 0;
}

bool Tracer::work() {
  // The search may have left the memory full. The walk reads no table, so they go to disk as a beam grows.
  if (share_.shard.make_room() || guide_->learn(share_.shard.expander())) {
    return true;
  }
  if (!exchange_.finished()) {
    for (uint32_t calls = 0; run_beam() || (round_ == Round::kScan && scan()); ++calls) {
      if (beam_ || calls * 128 >= epoch_.setup.config.tuning.slice_states) {
        return true;
      }
    }
    exchange_.finish(std::exchange(report_, {}));
  }
  const bool pumped = exchange_.pump(nullptr);
  end_.check(!exchange_.broken(), "what arrived in a level is not what was sent");
  const std::optional<RoundReport> all = exchange_.take_result();
  if (!all) {
    return pumped;
  }
  end_.paused = (all->orders & kPause) != 0;
  if (round_ == Round::kScan) {
    close_scan(*all);
  } else if (round_ == Round::kDraw) {
    close_draw(*all);
  } else if (round_ == Round::kCount) {
    close_count(*all);
  } else if (round_ == Round::kGather) {
    close_gather(*all);
  } else {
    close_hop(*all);
  }
  return true;
}

bool Tracer::run_beam() {
  if (!beam_) {
    return false;
  }
  if (!beam_->work()) {
    keep_least(report_.hop, beam_->hop());
    beam_.reset();
  }
  return true;
}

bool Tracer::scan() {
  if (!reader_ && open_next_run()) {
    return true;
  }
  if (!reader_) {
    for (const auto& [candidate, way] : nearest_->states()) {
      ++report_.distances[candidate.distance];
    }
    return false;
  }
  const std::span<const uint64_t> states = reader_->next().value_or(std::span<const uint64_t>());
  if (states.empty()) {
    reader_.reset();
    runs_.pop_back();
  } else {
    scan_states(states);
  }
  return true;
}

bool Tracer::open_next_run() {
  Waypoints& waypoints = share_.waypoints;
  const uint32_t level = waypoint_before(trail_);
  if (!runs_.empty()) {
    reader_.emplace(runs_.back(), trail_.state.size());
  } else if (!places_.empty()) {
    const std::optional<Piece> piece =
        waypoints.get(share_.partitions[opened_partitions_ - 1], places_.back());
    end_.lost_waypoint |= !piece;
    runs_ = Waypoints::states_in(piece.value_or(Piece{}), level);
    places_.pop_back();
  } else if (opened_partitions_ < share_.partitions.size()) {
    places_ = waypoints.pieces_of(share_.partitions[opened_partitions_++], level);
  } else {
    return false;
  }
  return true;
}

// A beam of one step that has room for all its starts finds the least predecessor among them.
void Tracer::scan_states(std::span<const uint64_t> states) {
  const size_t words = trail_.state.size();
  report_.frontier += share_.shard.tally_of(states);
  if (trail_.exact()) {
    nearest_.emplace(*guide_, states.size() / words);
    nearest_->limit(report_.hop ? report_.hop->from.distance : UINT32_MAX);
  }
  for (; !states.empty(); states = states.subspan(words)) {
    nearest_->offer(states.first(words));
  }
  if (trail_.exact()) {
    beam_.emplace(share_.shard.expander(), *nearest_);
  }
}

void Tracer::close_scan(const RoundReport& all) {
  const Tally level = ledger_[waypoint_before(trail_)].states;
  if (!end_.check(all.frontier.count == level.count, "the trace needs a level that was not kept",
                  TroubleKind::kSearchAgain) ||
      !end_.check(all.frontier == level, "a waypoint differs from its row in the ledger")) {
    return;
  }
  if (trail_.exact()) {
    if (end_.check(all.hop.has_value(), "a state of the trace has no predecessor")) {
      close_hop(all);
    }
    return;
  }
  kept_ = 0;
  sure_ = {};
  uint32_t reach = 0;
  for (auto it = all.distances.begin(); it != all.distances.end() && kept_ < width_; ++it) {
    reach = it->first;
    kept_ += it->second;
  }
  nearest_->drop_after({.distance = reach + 1});
  draw_or_gather();
}

void Tracer::draw_or_gather() {
  const size_t words = trail_.state.size();
  const auto& states = nearest_->states();
  if (kept_ > width_ + kMostSurplusBytes / (8 * words)) {
    ++draws_;
    for (auto it = states.upper_bound(sure_); it != states.end(); ++it) {
      const uint64_t lot =
          checksum({reinterpret_cast<const char*>(it->first.state.data()), 8 * words}, draws_);
      if (!report_.pivot || lot < report_.pivot->first) report_.pivot.emplace(lot, it->first);
    }
    round_ = Round::kDraw;
    return;
  }
  report_.starts.reserve(states.size() * words);
  for (const auto& [candidate, way] : states) {
    report_.starts.insert(report_.starts.end(), candidate.state.begin(), candidate.state.end());
  }
  nearest_.emplace(*guide_, width_);
  round_ = Round::kGather;
}

void Tracer::close_draw(const RoundReport& all) {
  if (!end_.check(all.pivot.has_value(), "the nearest states are fewer than were counted")) {
    return;
  }
  pivot_ = all.pivot.value().second;
  const auto& states = nearest_->states();
  report_.up_to_pivot = std::distance(states.begin(), states.upper_bound(pivot_));
  round_ = Round::kCount;
}

void Tracer::close_count(const RoundReport& all) {
  if (all.up_to_pivot < width_) {
    sure_ = pivot_;
  } else {
    kept_ = all.up_to_pivot;
    nearest_->drop_after(pivot_);
  }
  draw_or_gather();
}

void Tracer::close_gather(const RoundReport& all) {
  round_ = Round::kHop;
  const size_t words = trail_.state.size();
  if (!epoch_.leads()) {
    nearest_.emplace(*guide_, std::min(width_, kRuns));
  }
  for (size_t at = 0; at < all.starts.size(); at += words) {
    nearest_->offer(std::span(all.starts).subspan(at, words));
  }
  run_starts_.clear();
  for (const auto& [candidate, way] : nearest_->states() | std::views::take(kRuns)) {
    run_starts_.insert(run_starts_.end(), candidate.state.begin(), candidate.state.end());
  }
  if (epoch_.leads()) {
    beam_.emplace(share_.shard.expander(), std::move(*nearest_));
  }
}

void Tracer::close_hop(const RoundReport& all) {
  const uint32_t widest = widest_beam(trail_.state.size());
  if (!all.hop) {
    if (width_ < widest) {
      guide_->begin_runs(run_starts_);
      begin_try(std::min(kWidening * width_, widest));
    } else {
      trail_.most_stride = trail_.level - waypoint_before(trail_) > kLeastStride ? kLeastStride : 1;
      begin_hop();
    }
    return;
  }
  const uint32_t level = waypoint_before(trail_);
  if (end_.check(level + all.hop->steps.size() == trail_.level, "a hop has the wrong length")) {
    trail_.steps.insert(trail_.steps.end(), all.hop->steps.begin(), all.hop->steps.end());
    trail_.state = all.hop->from.state;
    progress_.level = trail_.level = level;
    begin_hop();
  }
}

}  // namespace ringcheck::search

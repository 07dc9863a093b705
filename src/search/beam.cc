#include "search/beam.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace ringcheck::search {

uint32_t differing_bits(std::span<const uint64_t> left, std::span<const uint64_t> right) {
  uint32_t bits = 0;
  for (size_t word = 0; word < left.size(); ++word) {
    bits += left[word] == right[word] ? 0 : std::popcount(left[word] ^ right[word]);
  }
  return bits;
}

void Seeds::add(uint32_t level, uint32_t distance, std::span<const uint64_t> state) {
  std::vector<Candidate>& least = levels[level];
  if (least.size() >= most && (least.empty() || distance > least.back().distance)) {
    return;
  }
  Candidate candidate{distance, {state.begin(), state.end()}};
  const auto place = std::ranges::upper_bound(least, candidate);
  least.insert(place, std::move(candidate));
  least.resize(std::min<size_t>(least.size(), most));
}

void Seeds::merge(const Seeds& other) {
  most = std::max(most, other.most);
  for (const auto& [level, candidates] : other.levels) {
    for (const Candidate& candidate : candidates) {
      add(level, candidate.distance, candidate.state);
    }
  }
}

Beam::Beam(Expander& expander, Seeds seeds, std::vector<uint64_t> target, uint32_t level, uint32_t width)
    : expander_(expander),
      seeds_(std::move(seeds)),
      target_(std::move(target)),
      target_level_(level),
      width_(width),
      next_level_(seeds_.levels.empty() ? level : seeds_.levels.begin()->first) {}

bool Beam::work() {
  if (unfinished_) {
    take(expander_.resume());
  } else if (next_level_ < target_level_) {
    open_level();
    take(expander_.take_steps(records_));
  }
  return unfinished_ || next_level_ < target_level_;
}

void Beam::offer(uint32_t distance, std::span<const uint64_t> state, Link link) {
  if (next_.size() == width_ && distance > next_.rbegin()->first.distance) {
    return;
  }
  Link& known = next_.try_emplace({distance, {state.begin(), state.end()}}, link).first->second;
  known = std::min(known, link);
  if (next_.size() > width_) {
    next_.erase(std::prev(next_.end()));
  }
}

void Beam::open_level() {
  uint32_t index = 0;
  for (const Candidate& seed : seeds_.levels[next_level_]) {
    offer(seed.distance, seed.state, {next_level_, index++});
  }
  records_.clear();
  links_.emplace_back().reserve(next_.size());
  for (const auto& [candidate, link] : next_) {
    records_.insert(records_.end(), candidate.state.begin(), candidate.state.end());
    records_.push_back(0);
    links_.back().push_back(link);
  }
  next_.clear();
  ++next_level_;
}

void Beam::take(const Expansion& part) {
  unfinished_ = part.unfinished;
  std::span<const uint64_t> records = part.records;
  for (const auto [parent, step] : part.origins) {
    const std::span<const uint64_t> state = records.first(target_.size());
    records = records.subspan(target_.size() + 1);
    if (const uint32_t distance = differing_bits(state, target_);
        distance == 0 || next_level_ < target_level_) {
      offer(distance, state, {links_.back()[parent].seed_level, parent, step});
    }
  }
}

std::optional<Hop> Beam::hop() const {
  if (next_.empty()) {
    return std::nullopt;
  }
  Hop hop;
  Link link = next_.begin()->second;
  for (auto links = links_.rbegin(); link.seed_level + hop.steps.size() < target_level_; ++links) {
    hop.steps.push_back(link.step);
    link = (*links)[link.parent];
  }
  hop.from = seeds_.levels.at(link.seed_level)[link.parent];
  return hop;
}

}  // namespace ringcheck::search

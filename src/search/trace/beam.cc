#include "search/trace/beam.h"

#include <algorithm>

namespace ringcheck::search {

void Nearest::offer(std::span<const uint64_t> state, Way way) {
  const uint32_t distance = guide_->distance(state, steps_left_, reach_);
  if (distance > reach_) {
    return;
  }
  Way& known = states_.try_emplace({distance, {state.begin(), state.end()}}, way).first->second;
  known = std::min(known, way);
  if (states_.size() > most_) {
    states_.erase(std::prev(states_.end()));
    reach_ = states_.rbegin()->first.distance;
  }
}

bool Beam::work() {
  if (!unfinished_) {
    begin_step();
  }
  const Expansion part = unfinished_ ? expander_.resume() : expander_.take_steps(records_);
  unfinished_ = part.unfinished;
  const size_t words = next_.state_words();
  for (size_t index = 0; index < part.origins.size(); ++index) {
    next_.offer(part.records.subspan(index * words, words),
                {part.origins[index].record, part.origins[index].step});
  }
  return unfinished_ || ways_.size() < length_;
}

void Beam::begin_step() {
  records_.clear();
  records_.reserve(next_.states().size() * next_.state_words());
  ways_.emplace_back();
  for (const auto& [candidate, way] : next_.states()) {
    records_.insert(records_.end(), candidate.state.begin(), candidate.state.end());
    ways_.back().push_back(way);
  }
  next_ = next_.successor();
  if (ways_.size() == length_) {
    next_.limit(0);
  }
}

std::optional<Hop> Beam::hop() const {
  if (next_.states().empty()) {
    return std::nullopt;
  }
  Nearest::Way way = next_.states().begin()->second;
  Hop hop{.steps = {way.second}};
  for (size_t step = length_ - 1; step > 0; --step) {
    way = ways_[step][way.first];
    hop.steps.push_back(way.second);
  }
  hop.from = std::next(starts_.states().begin(), way.first)->first;
  return hop;
}

}  // namespace ringcheck::search

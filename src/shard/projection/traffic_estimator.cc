#include "shard/projection/traffic_estimator.h"

namespace ringcheck::shard {
namespace {

constexpr uint64_t kAllowedWork = 500 << 20;

}  // namespace

TrafficEstimator::TrafficEstimator(const Model& model, const StateSample& sample, const OnWork& on_work)
    : sample_(sample),
      on_work_(on_work),
      words_(model.state_words()),
      fingerprinter_(words_, {}),
      expander_(model.expander()) {
  expander_->begin_levels(true);
  for (size_t at = 0; at < sample.trial_states.size(); at += words_) {
    const uint64_t* state = &sample.trial_states[at];
    records_.insert(records_.end(), state, state + words_);
    skip_mask_at_[fingerprinter_.fingerprint(state).high] = records_.size();
    records_.push_back(0);
  }
}

bool TrafficEstimator::spent() const { return work_ > kAllowedWork; }

// It leaves the skip masks at zero.
template <typename Visit>
void TrafficEstimator::for_each_step(Visit visit) {
  for (size_t at = 0; at < records_.size() && !spent(); at += words_ + 1) {
    const Expansion expansion = expander_->expand({&records_[at], words_ + 1});
    const std::span<const uint64_t> next = expansion.records;
    for (size_t child = 0; child < next.size(); child += words_ + 1) visit(&records_[at], &next[child]);
    work_ += expansion.work;
    on_work_(expansion.work);
    records_[at + words_] = 0;
  }
}

Traffic TrafficEstimator::traffic(PartSet projection) {
  const std::vector<uint64_t> mask = sample_.mask_of(projection);
  expander_->order_for(mask);
  for (Expansion part = expander_->expand(sample_.trial_parents);; part = expander_->resume()) {
    work_ += part.work;
    on_work_(part.work);
    for (size_t at = 0; at < part.records.size(); at += words_ + 1) {
      if (part.records[at + words_] == 0) continue;
      const auto found = skip_mask_at_.find(fingerprinter_.fingerprint(&part.records[at]).high);
      if (found != skip_mask_at_.end()) records_[found->second] |= part.records[at + words_];
    }
    if (!part.unfinished || spent()) break;
  }
  Traffic traffic;
  const double share = 1 / static_cast<double>(skip_mask_at_.size());
  for_each_step([&](const uint64_t* from, const uint64_t* to) {
    uint64_t moved = 0;
    for (size_t word = 0; word < words_; ++word) moved |= (from[word] ^ to[word]) & mask[word];
    traffic.transitions += share;
    traffic.moving += moved != 0 ? share : 0;
  });
  return traffic;
}

std::map<PartSet, size_t> TrafficEstimator::step_changes() {
  std::map<PartSet, size_t> changes;
  for_each_step(
      [&](const uint64_t* from, const uint64_t* to) { ++changes[sample_.changed_parts(from, to)]; });
  return changes;
}

}  // namespace ringcheck::shard

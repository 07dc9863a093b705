#include "compiler/profile/counted_levels.h"

#include <xxhash.h>

#include <boost/unordered/unordered_flat_set.hpp>

namespace ringcheck {
namespace {

constexpr size_t kCountedBatch = 256;
constexpr size_t kMostWordsOfALevel = size_t{4} << 20U;

// In batches, each of which is freed once it is expanded. One array would not fit a small worker as it grows.
using Level = std::vector<std::vector<uint64_t>>;

class LevelCounter {
 public:
  LevelCounter(const Model& model, const CountingLimits& limits)
      : limits_(limits), words_(model.state_words()), expander_(model.expander()) {
    expander_->begin_levels(true);
    add(model.initial_state());
  }

  CountedLevels count() && {
    while (!next_.empty() && expand(std::exchange(next_, {})))
      counted_.reach = {seen_.size(), counted_.reach.depth + 1};
    counted_.states = seen_.size();
    counted_.is_whole = !is_cut_short_;
    counted_.coverage.assign(expander_->coverage().begin(), expander_->coverage().end());
    return std::move(counted_);
  }

 private:
  void add(std::span<const uint64_t> state) {
    if (!seen_.insert(XXH3_64bits(state.data(), state.size_bytes())).second) return;
    if (next_.empty() || next_.back().size() == kCountedBatch * words_)
      next_.emplace_back().reserve(kCountedBatch * words_);
    next_.back().insert(next_.back().end(), state.begin(), state.end());
    words_of_next_ += words_;
  }

  bool expand(Level level) {
    words_of_next_ = 0;
    for (std::vector<uint64_t>& waiting : level) {
      const std::vector<uint64_t> batch = std::move(waiting);
      for (Expansion part = limits_.judges ? expander_->expand(batch) : expander_->take_steps(batch);;
           part = expander_->resume()) {
        for (size_t at = 0; at < part.records.size(); at += words_) add(part.records.subspan(at, words_));
        counted_.work += part.work + part.records.size_bytes();
        counted_.has_finding = limits_.judges && !part.findings.empty();
        is_cut_short_ = counted_.has_finding || counted_.work > limits_.work ||
                        seen_.size() > limits_.states || words_of_next_ > kMostWordsOfALevel;
        if (is_cut_short_) return false;
        if (!part.unfinished) break;
      }
    }
    return true;
  }

  const CountingLimits limits_;
  const size_t words_;
  const std::unique_ptr<Expander> expander_;
  boost::unordered_flat_set<uint64_t> seen_;
  Level next_;
  size_t words_of_next_ = 0;
  CountedLevels counted_;
  bool is_cut_short_ = false;
};

}  // namespace

CountedLevels count_levels(const Model& model, const CountingLimits& limits) {
  return LevelCounter(model, limits).count();
}

}  // namespace ringcheck

#include "shard/head_start.h"

#include <algorithm>
#include <new>
#include <utility>

#include "base/error.h"
#include "base/memory_limit.h"

namespace ringcheck::shard {

void HeadStart::collect(size_t states) {
  wanted_words_ = std::min(states, most_words_ / 4 / state_words_) * state_words_;
}

bool HeadStart::work(Expander& expander, size_t batch_states) {
  const bool begins = !unfinished_;
  if (begins) {
    const auto rest = std::span(noted_).subspan(begun_words_);
    const auto states = rest.first(std::min(rest.size(), batch_states * state_words_));
    if (states.empty()) return false;
    begun_words_ += states.size();
    unfinished_ = Expanded{{states.begin(), states.end()}};
  }
  if (!extend(expander, begins)) stop();
  return true;
}

// False if the batch must wait for its level.
bool HeadStart::extend(Expander& expander, bool begins) {
  Expanded& batch = unfinished_.value();
  try {
    const Refusable refusable;
    const Expansion part = begins ? expander.expand(batch.states) : expander.resume();
    held_words_ += part.records.size();
    if (!part.findings.empty() || expander.suspect() || held_words_ > most_words_) return false;
    batch.successors.insert(batch.successors.end(), part.records.begin(), part.records.end());
    batch.sum += part.sum;
    batch.work += part.work;
    if (!part.unfinished) batches_.push_back(std::exchange(unfinished_, {}).value());
    return true;
  } catch (const std::bad_alloc&) {
    return false;
  } catch (const InputError&) {
    return false;
  }
}

void HeadStart::stop() {
  wanted_words_ = begun_words_ = held_words_ = 0;
  noted_.clear();
  unfinished_.reset();
}

std::optional<Expansion> HeadStart::take(std::span<const uint64_t> states) {
  if (batches_.empty() || !std::ranges::equal(states, batches_.front().states)) {
    batches_.clear();
    return std::nullopt;
  }
  taken_ = std::move(batches_.front());
  batches_.pop_front();
  return Expansion{.records = taken_.successors, .work = taken_.work, .sum = taken_.sum};
}

}  // namespace ringcheck::shard

#include "search/trace/guide.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "search/common/encoding.h"

namespace ringcheck::search {
namespace {

// Changing anything here changes traces.
constexpr size_t kValues = 256;
constexpr uint64_t kCertain = uint64_t{1} << 30;   // Chances are fractions of this.
constexpr uint64_t kLeastChance = kCertain >> 16;  // So that no one byte outweighs all others.
constexpr size_t kEnoughChanges = 1 << 17;         // The runs end there, to spare memory.
constexpr size_t kMostWordsToLearn = 512;          // Its tables take some 20,000 times a state's bytes.
constexpr uint64_t kNoLot = UINT64_MAX;

uint32_t nonzero_bytes(uint64_t word) {
  constexpr uint64_t kLowSeven = 0x7f7f7f7f7f7f7f7f;
  const uint64_t tops = (((word & kLowSeven) + kLowSeven) | word) & ~kLowSeven;
  return (tops >> 7) * 0x0101010101010101 >> 56;
}

size_t cell_of(std::span<const uint64_t> state, size_t byte) {
  return byte * kValues + (state[byte / 8] >> (byte % 8 * 8)) % kValues;
}

// About four times the binary logarithm.
uint32_t likelihood(uint64_t chance) {
  chance += kLeastChance;
  const uint32_t bits = std::bit_width(chance);
  return 4 * bits + (chance >> (bits - 3)) % 4;
}

}  // namespace

uint32_t Guide::distance(std::span<const uint64_t> state, uint32_t steps_left, uint32_t reach) const {
  uint32_t sum = 0;
  if (costs_.empty() || steps_left == 0) {
    for (size_t word = 0; word < state.size() && sum <= reach; ++word) {
      sum += nonzero_bytes(state[word] ^ target_[word]);
    }
    return sum;
  }
  const uint8_t* costs = costs_[steps_left - 1].data();
  for (size_t word = 0; word < state.size() && sum <= reach; ++word, costs += 8 * kValues) {
    for (size_t byte = 0; byte < 8; ++byte) {
      sum += costs[cell_of(state.subspan(word), byte)];
    }
  }
  return sum;
}

void Guide::begin_runs(std::span<const uint64_t> states) {
  if (state_words() > kMostWordsToLearn) {
    return;
  }
  steps_from_.resize(8 * state_words() * kValues);
  next_.assign(states.begin(), states.end());
  lots_.assign(states.size() / state_words(), 0);
  run_steps_left_ = length_;
  costs_.clear();
  chances_.assign(steps_from_.size(), 0);
  for (size_t byte = 0; byte < 8 * state_words(); ++byte) {
    chances_[cell_of(target_, byte)] = kCertain;
  }
}

bool Guide::learn(Expander& expander) {
  if (run_steps_left_ > 0) {
    step_runs(expander);
  } else if (!chances_.empty() && costs_.size() < length_) {
    add_costs();
  } else {
    return false;
  }
  return true;
}

void Guide::step_runs(Expander& expander) {
  const size_t words = state_words();
  if (!unfinished_) {
    records_.clear();
    for (size_t run = 0; run < lots_.size(); ++run) {
      if (lots_[run] != kNoLot) {
        const auto state = std::span(next_).subspan(run * words, words);
        records_.insert(records_.end(), state.begin(), state.end());
      }
    }
    lots_.assign(records_.size() / words, kNoLot);
  }
  const Expansion part = unfinished_ ? expander.resume() : expander.take_steps(records_);
  unfinished_ = part.unfinished;
  for (size_t index = 0; index < part.origins.size(); ++index) {
    const uint32_t run = part.origins[index].record;
    const auto state = part.records.subspan(index * words, words);
    count_step(std::span(records_).subspan(run * words, words), state);
    const uint64_t lot = checksum({reinterpret_cast<const char*>(state.data()), state.size_bytes()}, run);
    if (lot < lots_[run]) {
      lots_[run] = lot;
      std::ranges::copy(state, &next_[run * words]);
    }
  }
  if (!unfinished_) {
    run_steps_left_ = changes_.size() < kEnoughChanges ? run_steps_left_ - 1 : 0;
  }
}

void Guide::count_step(std::span<const uint64_t> from, std::span<const uint64_t> to) {
  for (size_t byte = 0; byte < 8 * from.size(); ++byte) {
    const size_t before = cell_of(from, byte);
    const size_t after = cell_of(to, byte);
    ++steps_from_[before];
    if (before != after) {
      ++changes_[before * kValues + after % kValues];
    }
  }
}

// Each cell counts one step more than was seen, which keeps its value three times in four and otherwise gives
// any. So nothing is ruled out, least of all from a value that the runs seldom had.
void Guide::add_costs() {
  std::vector<int64_t> gains(chances_.size());
  for (const auto& [change, count] : changes_) {
    const size_t before = change / kValues;
    gains[before] += count * (chances_[before - before % kValues + change % kValues] - chances_[before]);
  }
  std::vector<uint8_t>& costs = costs_.emplace_back(chances_.size());
  for (size_t first = 0; first < chances_.size(); first += kValues) {
    const std::span<int64_t> row = std::span(chances_).subspan(first, kValues);
    const int64_t mean = std::reduce(row.begin(), row.end()) / std::ssize(row);
    for (size_t cell = first; cell < first + kValues; ++cell) {
      const int64_t gain = gains[cell] + (mean - chances_[cell]) / 4;
      chances_[cell] += steps_from_[cell] == 0 ? gain : gain / (int64_t{steps_from_[cell]} + 1);
    }
    const uint32_t best = likelihood(std::ranges::max(row));
    for (size_t cell = first; cell < first + kValues; ++cell) {
      costs[cell] = best - likelihood(chances_[cell]);
    }
  }
}

}  // namespace ringcheck::search

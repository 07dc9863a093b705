#include "cells/tree/sample.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

namespace ringcheck::cells {
namespace {

constexpr size_t kSamplesPerMemory = 64;
constexpr size_t kLeastSampleBytes = 1 << 20;
constexpr uint32_t kMostCallsForAState = 16;
constexpr size_t kMostStepsOfAState = 32;
// A fork is chosen from at most so many.
constexpr size_t kStatesForAFork = 1024;
constexpr size_t kStepsForAFork = 4096;
constexpr uint32_t kProgressTests = 256;  // Upwards from the least progress of a part.
// A test with less than the first share on one side counts as so many times worse, and is out below the last.
constexpr double kEvenShare = 0.15;
constexpr double kUnevenPenalty = 4;
constexpr double kLeastShare = 0.03;
constexpr double kUnseenCuts = 0.001;  // Of all steps. Among tests that cut none, this favours the even ones.

void count_differences(const uint64_t* left, const uint64_t* right, size_t words, const auto& count) {
  for (size_t word = 0; word < words; ++word) {
    for (uint64_t bits = left[word] ^ right[word]; bits != 0; bits &= bits - 1)
      count(static_cast<uint32_t>(word * 64 + std::countr_zero(bits)));
  }
}

// The steps that a test cuts for each bit that it tells.
double price_of(double share, double cuts, double steps) {
  share = std::min(share, 1 - share);
  if (share < kLeastShare) return INFINITY;
  const double entropy = -share * std::log2(share) - (1 - share) * std::log2(1 - share);
  return (cuts + 1 + kUnseenCuts * steps) / entropy * (share < kEvenShare ? kUnevenPenalty : 1);
}

}  // namespace

void try_steps(search::Steps& steps, const uint64_t* state, const StepVisit& visit) {
  uint32_t calls = 0;
  do {
    const std::span<const uint64_t> successors = steps.successors_of({state, steps.words});
    for (size_t at = 0; at < successors.size(); at += steps.words) {
      const shard::Fingerprint fingerprint = steps.fingerprinter.fingerprint(&successors[at]);
      visit(&successors[at], fingerprint, tag_of(steps.fingerprinter.progress(&successors[at]), fingerprint));
    }
    steps.check_successors();
  } while (steps.is_midway() && ++calls < kMostCallsForAState);
  steps.abandon_batch();
}

size_t sample_bytes(const MemberConfig& config) {
  return std::max<size_t>(kLeastSampleBytes, config.memory_bytes / kSamplesPerMemory);
}

bool Sample::add_state(const uint64_t* state) {
  const shard::Fingerprint fingerprint = steps_.fingerprinter.fingerprint(state);
  const Tag tag = tag_of(steps_.fingerprinter.progress(state), fingerprint);
  if (!region_.holds(state, tag)) return false;
  states_.insert(states_.end(), state, state + steps_.words);
  tags_.push_back(tag);
  tally_ += fingerprint.tally(progress_in(tag));
  return true;
}

void Sample::add_step(const uint64_t* successor, Tag tag) {
  const auto from = static_cast<uint32_t>(size() - 1);
  const bool has_many =
      taken_.size() >= kMostStepsOfAState && taken_[taken_.size() - kMostStepsOfAState].from == from;
  const bool is_full = taken_.size() * sizeof(Step) + flips_.size() * sizeof(uint32_t) >= most_bytes_;
  if (has_many || is_full || !region_.holds(successor, tag)) return;
  const auto first = static_cast<uint32_t>(flips_.size());
  count_differences(state(from), successor, steps_.words, [&](uint32_t bit) { flips_.push_back(bit); });
  taken_.push_back({from, first, static_cast<uint32_t>(flips_.size()), tag});
}

std::span<const uint32_t> Sample::flips(const Step& step) const {
  return std::span(flips_).subspan(step.first_flip, step.end_flip - step.first_flip);
}

bool Sample::cuts(const Test& test, const Step& step) const {
  const uint64_t* from = state(step.from);
  if (test.word == Test::kTag) return test.passes(from, tags_[step.from]) != test.passes(from, step.to);
  return std::ranges::binary_search(flips(step), test.word * 64U + std::countr_zero(test.mask()));
}

std::optional<Test> Sample::best_test(const Part& part) const {
  const size_t bits = steps_.words * 64;
  shard::Progress least = UINT32_MAX;
  for (const uint32_t index : part.states) least = std::min(least, progress_in(tags_[index]));
  // For each bit and then each progress, the states on one side of its test, and the steps that it cuts.
  std::vector<uint32_t> sides(bits + kProgressTests);
  std::vector<uint32_t> cut(sides.size());
  const auto count_progress = [&](std::vector<uint32_t>& counts, shard::Progress from, Tag to) {
    for (uint32_t rise = from - least; rise < std::min(progress_in(to) - least, kProgressTests); ++rise)
      ++counts[bits + rise];
  };
  double states = 0;
  for (size_t at = 0; at < part.states.size(); at += part.states.size() / kStatesForAFork + 1, ++states) {
    count_differences(state(part.states[0]), state(part.states[at]), steps_.words,
                      [&](uint32_t bit) { ++sides[bit]; });
    count_progress(sides, least, tags_[part.states[at]]);
  }
  double steps = 0;
  for (size_t at = 0; at < part.steps.size(); at += part.steps.size() / kStepsForAFork + 1, ++steps) {
    const Step& step = taken_[part.steps[at]];
    for (const uint32_t bit : flips(step)) ++cut[bit];
    count_progress(cut, progress_in(tags_[step.from]), step.to);
  }
  // A bit of the fingerprint halves any cell and its steps, so no job fares worse than under a hash.
  std::optional<Test> best;
  double best_price = INFINITY;
  if (part.fingerprint_bits < 32) {
    best = Test::of_fingerprint(part.fingerprint_bits);
    best_price = price_of(0.5, steps / 2 + 1, steps);
  }
  for (size_t index = 0; index < sides.size(); ++index) {
    const double price = sides[index] == 0 ? INFINITY : price_of(sides[index] / states, cut[index], steps);
    if (price >= best_price) continue;
    best_price = price;
    best = index < bits ? Test::of_bit(index) : Test::of_progress(least + 1 + (index - bits));
  }
  return best;
}

std::vector<Plot> Sample::divide(size_t most) const {
  std::vector<Part> stack{
      {{}, region_.fingerprint_bits(), std::vector<uint32_t>(size()), std::vector<uint32_t>(taken_.size())}};
  std::iota(stack[0].states.begin(), stack[0].states.end(), 0);
  std::iota(stack[0].steps.begin(), stack[0].steps.end(), 0);
  std::vector<Plot> plots;
  while (!stack.empty()) {
    Part part = std::move(stack.back());
    stack.pop_back();
    const std::optional<Test> test = part.states.size() > most ? best_test(part) : std::nullopt;
    if (!test) {
      plots.push_back({std::move(part.path), part.states.size()});
      continue;
    }
    const uint32_t fixed = part.fingerprint_bits + (test->word == Test::kTag && !test->is_of_progress());
    std::array<Part, 2> sides{Part{part.path, fixed}, Part{part.path, fixed}};
    const auto side_of = [&](uint32_t index) -> Part& {
      return sides[test->passes(state(index), tags_[index]) ? 1 : 0];
    };
    for (const uint32_t index : part.states) side_of(index).states.push_back(index);
    for (const uint32_t index : part.steps) {
      if (!cuts(*test, taken_[index])) side_of(taken_[index].from).steps.push_back(index);
    }
    for (const size_t side : {1, 0}) {
      sides[side].path.push_back({*test, side == 1});
      stack.push_back(std::move(sides[side]));
    }
  }
  return plots;
}

}  // namespace ringcheck::cells

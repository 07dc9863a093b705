#include "support/lanes_model.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/error.h"

namespace ringcheck {
namespace {

constexpr uint32_t kLaneBits = 16;
constexpr uint32_t kLanesPerWord = 4;
constexpr uint64_t kLaneMask = 0xffff;

uint32_t lane_words(const LanesOptions& options) {
  return (options.lanes + kLanesPerWord - 1) / kLanesPerWord;
}
uint32_t words_of(const LanesOptions& options) { return lane_words(options) + options.padding_words; }
uint32_t shift_of(uint32_t lane) { return lane % kLanesPerWord * kLaneBits; }

uint64_t counter_of(const uint64_t* state, uint32_t lane) {
  return (state[lane / kLanesPerWord] >> shift_of(lane)) & kLaneMask;
}

void add_to_lane(const LanesOptions& options, uint64_t* state, uint32_t lane, uint64_t amount) {
  state[lane / kLanesPerWord] += amount << shift_of(lane);
  for (uint32_t word = lane_words(options) + lane; word < words_of(options); word += options.lanes) {
    state[word] += amount;
  }
}

class LanesExpander final : public Expander {
 public:
  explicit LanesExpander(const LanesOptions& options)
      : options_(options), words_(words_of(options)), coverage_(options.lanes + 1) {
    if (options.violation_at) violating_ = lanes_state(options, *options.violation_at);
    if (options.undecided_at) undecided_ = lanes_state(options, *options.undecided_at);
  }

  Expansion expand(std::span<const uint64_t> records) override {
    successors_.resize(std::max(successors_.size(), records.size() * options_.lanes * 2));
    findings_.clear();
    uint64_t* out = successors_.data();
    for (uint32_t index = 0; index * words_ < records.size(); ++index) {
      const auto state = records.subspan(index * words_, words_);
      if (std::ranges::equal(state, violating_)) {
        const ViolationKind kind = options_.violation_kind;
        findings_.push_back({index, kind, kind >= ViolationKind::kInvariant ? 0 : kLanesFailingStep});
      }
      if (std::ranges::equal(state, undecided_)) suspect_ = Suspect{.state = undecided_};
      out = add_successors(state.data(), out);
    }
    const std::span<const uint64_t> made(successors_.data(), out);
    return {.records = made, .findings = findings_, .sum = sum_of(made)};
  }

  Expansion take_steps(std::span<const uint64_t> records) override {
    successors_.clear();
    origins_.clear();
    for (uint32_t index = 0; index * words_ < records.size(); ++index) {
      const uint64_t* state = &records[index * words_];
      const auto step = [&](StepId id, uint32_t lane, uint64_t amount) {
        origins_.push_back({index, id});
        add_to_lane(options_, &*successors_.insert(successors_.end(), state, state + words_), lane, amount);
      };
      for (uint32_t lane = 0; lane < options_.lanes; ++lane) {
        if (can_rise(state, lane)) step(2 * lane, lane, 1);
        if (can_fall(state, lane)) step(2 * lane + 1, lane, ~uint64_t{0});
      }
    }
    return {.records = successors_, .origins = origins_};
  }

  Expansion resume() override { return {}; }

  std::optional<Suspect> suspect() const override { return suspect_; }
  void begin_levels(bool /*undecided*/) override { suspect_.reset(); }

  std::span<const uint8_t> coverage() const override { return coverage_; }

 private:
  bool can_rise(const uint64_t* state, uint32_t lane) const {
    for (uint32_t later = lane + 1; options_.is_tree && later < options_.lanes; ++later) {
      if (counter_of(state, later) != 0) return false;
    }
    return counter_of(state, lane) + 1 < options_.length_of(lane);
  }
  bool can_fall(const uint64_t* state, uint32_t lane) const {
    return options_.back_edges && lane >= options_.progress_lanes && counter_of(state, lane) > 0;
  }

  uint64_t* add_successors(const uint64_t* state, uint64_t* out) {
    const auto step = [&](uint32_t lane, uint64_t amount) {
      std::copy_n(state, words_, out);
      add_to_lane(options_, out, lane, amount);
      out += words_;
    };
    for (uint32_t lane = 0; lane < options_.lanes; ++lane) {
      if (can_rise(state, lane)) {
        coverage_[lane] = 1;
        if (lane + 1 == options_.lanes && counter_of(state, lane) + 2 == options_.length)
          coverage_.back() = 1;
        step(lane, 1);
      }
      if (can_fall(state, lane)) step(lane, ~uint64_t{0});
    }
    return out;
  }

  LanesOptions options_;
  size_t words_;
  std::vector<uint64_t> violating_;
  std::vector<uint64_t> undecided_;
  std::optional<Suspect> suspect_;
  std::vector<uint64_t> successors_;
  std::vector<Finding> findings_;
  std::vector<Origin> origins_;
  std::vector<uint8_t> coverage_;
};

class LanesModel final : public Model {
 public:
  explicit LanesModel(const LanesOptions& options) : options_(options), initial_(words_of(options)) {
    for (uint32_t lane = 0; lane < options.lanes; ++lane) {
      if (lane < options.progress_lanes)
        progress_.push_back({lane / kLanesPerWord, shift_of(lane), kLaneBits});
    }
  }

  size_t state_words() const override { return initial_.size(); }
  std::span<const uint64_t> initial_state() const override { return initial_; }
  std::optional<ViolationKind> initial_violation() const override { return std::nullopt; }
  std::span<const BitField> progress_fields() const override { return progress_; }
  uint64_t most_progress(size_t field) const override { return options_.length_of(field) - 1; }
  void optimise() const override {}
  std::unique_ptr<Expander> expander() const override { return std::make_unique<LanesExpander>(options_); }

 private:
  LanesOptions options_;
  std::vector<uint64_t> initial_;
  std::vector<BitField> progress_;
};

}  // namespace

std::shared_ptr<const Model> lanes_model(const LanesOptions& options) {
  ensure(options.lanes >= 1 && options.lanes <= 32, "a lanes model has 1 to 32 lanes");
  ensure(options.length >= 1 && options.length <= kLaneMask + 1, "a lane has 1 to 65,536 states");
  return std::make_shared<LanesModel>(options);
}

std::vector<uint64_t> lanes_state(const LanesOptions& options, const std::vector<uint32_t>& counters) {
  ensure(counters.size() == options.lanes, "one counter a lane");
  std::vector<uint64_t> state(words_of(options));
  for (uint32_t lane = 0; lane < options.lanes; ++lane)
    add_to_lane(options, state.data(), lane, counters[lane]);
  return state;
}

uint64_t lanes_state_count(const LanesOptions& options) {
  uint64_t count = 1;
  for (uint32_t lane = 0; lane < options.lanes; ++lane) count *= options.length;
  return count;
}

std::vector<uint64_t> lanes_level_widths(const LanesOptions& options) {
  std::vector<uint64_t> widths = {1};
  for (uint32_t lane = 0; lane < options.lanes; ++lane) {
    std::vector<uint64_t> next(widths.size() + options.length - 1);
    uint64_t window = 0;
    for (size_t depth = 0; depth < next.size(); ++depth) {
      if (depth < widths.size()) window += widths[depth];
      if (depth >= options.length) window -= widths[depth - options.length];
      next[depth] = window;
    }
    widths = std::move(next);
  }
  return widths;
}

}  // namespace ringcheck

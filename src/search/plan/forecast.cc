#include "search/plan/forecast.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace ringcheck::search {
namespace {

constexpr uint64_t kLeastLine = 4;  // The first messages set no pace.
constexpr double kWidestRange = 4;
constexpr double kRipple = 1.0 / 16;  // A steady ring's widths vary by this share, which is no growth.
constexpr double kMargin = 1.25;
constexpr double kMostWidening = 8;

// The greatest power of ten that leaves two digits.
double unit_of(double states) { return std::pow(10, std::max(std::floor(std::log10(states)) - 1, 0.0)); }

struct Pace {
  double levels_left = 0;
  double width = 0;   // Of the latest levels,
  double growth = 0;  // and what each adds to that.
};

std::optional<Pace> pace_of(const Ledger& ledger, uint64_t final_progress) {
  const uint32_t levels = ledger.size();
  const uint64_t line = ledger.floor_at(levels);
  if (line == 0 || line >= final_progress) return std::nullopt;
  const auto first_level_at = [&](uint64_t progress) {
    return *std::ranges::partition_point(
        std::views::iota(0U, levels), [&](uint32_t level) { return ledger[level].min_progress < progress; });
  };
  const uint32_t halfway = first_level_at((line + 1) / 2);
  const uint64_t advance = line - ledger[halfway].min_progress;
  if (advance == 0) return std::nullopt;
  const uint32_t stretch = (levels - halfway) / 2;
  const auto width_before = [&](uint32_t level) {
    const Tally states = ledger.states_before(level) - ledger.states_before(level - stretch);
    return static_cast<double>(states.count) / stretch;
  };
  const double width = width_before(levels);
  return Pace{static_cast<double>(final_progress - line) * (first_level_at(line) - halfway) /
                  static_cast<double>(advance),
              width, std::max(width - kRipple * width - width_before(levels - stretch), 0.0) / stretch};
}

}  // namespace

// Most levels stop growing once the ring has been round, so growth is believed only in part.
double states_ahead(const Ledger& ledger, uint64_t final_progress) {
  const auto [levels_left, width, growth] = pace_of(ledger, final_progress).value_or(Pace{});
  return levels_left * (width + std::min(growth * levels_left / 4, width));
}

// A wide ring takes most of its levels to fill, and a group grows most cheaply while it holds little.
double widening_ahead(const Ledger& ledger, uint64_t final_progress) {
  const uint32_t levels = ledger.size();
  if (levels == 0 || ledger.floor_at(levels) >= final_progress / 4) return 1;
  const auto width = [&](uint32_t level) { return static_cast<double>(ledger[level].states.count + 1); };
  return std::clamp(width(levels - 1) / width(levels / 2), 1.0, kMostWidening);
}

std::optional<StateRange> expected_states(const Ledger& ledger, uint64_t final_progress) {
  const uint32_t levels = ledger.size();
  const std::optional<Pace> pace = pace_of(ledger, final_progress);
  if (!pace || ledger.floor_at(levels) < kLeastLine) return std::nullopt;
  const auto [levels_left, width, growth] = *pace;
  const auto states = static_cast<double>(ledger.states_before(levels).count);

  // Levels narrow towards the end, where fewer and fewer runs have messages left.
  const double share_left = levels_left / (levels_left + levels);
  const double least_width =
      std::min(width, static_cast<double>(ledger[levels - 1].states.count)) * share_left * share_left / 2;
  const double least = states + levels_left * least_width;
  const double most = states + kMargin * levels_left * (width + growth * levels_left / 4);
  return rounded_range(least, most);
}

std::optional<StateRange> rounded_range(double least, double most) {
  const double low = std::floor(least / unit_of(least)) * unit_of(least);
  const double high = std::ceil(most / unit_of(most)) * unit_of(most);
  if (high > kWidestRange * low || high >= 1e19) return std::nullopt;
  return StateRange{static_cast<uint64_t>(low), static_cast<uint64_t>(high)};
}

}  // namespace ringcheck::search

#include "job/induction/copies.h"

#include "base/error.h"
#include "language/frontend.h"
#include "language/length/length.h"
#include "language/syntax/lexer.h"
#include "language/tables/settings.h"

namespace ringcheck {

std::optional<Program> with_fixed_length(const Program& job) {
  constexpr int64_t kLaps = 4;
  constexpr int64_t kMostLaps = 12;
  if (!has_any_length(job)) return job;
  int64_t lap = 2;
  for (const Array& array : job.arrays) {
    for (const uint32_t dimension : array.shape) lap = std::max<int64_t>(lap, dimension);
  }
  // The ring of a two-sided protocol is its receives.
  for (const SharedQueue& pool : job.pools) lap = std::max<int64_t>(lap, pool.size);
  for (const QueuePair& pair : job.queue_pairs)
    lap = std::max<int64_t>(lap, pair.states_notices ? pair.notices : 0);
  const int64_t first = kLaps + least_length(job) / lap;
  for (int64_t laps = first; laps <= first + kMostLaps; ++laps) {
    if (std::optional<Program> fixed = program_at_length(job, laps * lap)) return fixed;
  }
  return {};
}

std::vector<Variant> variants_to_prove(const Program& job) {
  std::vector<Variant> variants = {job.variant};
  for (const auto& [name, text] : job.params) {
    const int64_t length = language::parse_integer(text).value_or(0);
    if (has_any_length(job) || std::ranges::count(job.streams, length, &Stream::messages) == 0) continue;
    const std::optional<Program> every = program_at_any_length(job, name);
    if (every && has_any_length(*every) && length >= least_length(*every))
      return {every->variant, job.variant};
  }
  return variants;
}

std::vector<Sizes> sizes_of_copies(const Program& job, int64_t least) {
  const std::optional<Program> fixed = with_fixed_length(job);
  if (!fixed) return {};
  Sizes length;
  if (has_any_length(job))
    length[length_name(job)] = language::parse_integer(fixed->variant.defines.at(length_name(job))).value();
  std::vector<Sizes> copies;
  for (SmallerSizes& copy : smaller_sizes(*fixed)) {
    copy.sizes.insert(length.begin(), length.end());
    if (!program_at_sizes(job, copy.sizes)) continue;
    copies.push_back(std::move(copy.sizes));
    if (std::ranges::all_of(copies.back(), [&](const auto& size) { return size.second >= least; })) break;
  }
  if (copies.empty() && !length.empty()) copies.push_back(std::move(length));
  return copies;
}

Sizes least_sizes(const Program& job, const Sizes& of_copy) {
  constexpr int64_t kLeastSize = 2;
  constexpr int64_t kShortLength = 6;
  const Program copy = program_at_sizes(job, of_copy).value();
  Sizes sizes = of_copy;
  for (auto& [name, value] : sizes) {
    const bool is_length = has_any_length(job)
                               ? name == length_name(job)
                               : std::ranges::count(copy.streams, value, &Stream::messages) != 0;
    if (!name.starts_with(kSettingPrefix)) value = std::min(value, is_length ? kShortLength : kLeastSize);
  }
  return program_at_sizes(job, sizes) ? sizes : of_copy;
}

}  // namespace ringcheck

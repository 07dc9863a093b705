#include "search/rounds/round_report.h"

#include <algorithm>
#include <functional>

namespace ringcheck::search {

Tally mark_of(uint32_t index) { return {1, checksum(encode(index), 0)}; }

Tally marks_below(uint32_t count) {
  Tally marks;
  for (uint32_t index = 0; index < count; ++index) {
    marks += mark_of(index);
  }
  return marks;
}

std::optional<StateFinding> RoundReport::least_finding() const {
  std::optional<StateFinding> least = finding;
  if (suspect && suspect->stuck) {
    keep_least(least, std::optional(StateFinding{suspect->state, ViolationKind::kStuck}));
  }
  return least;
}

void RoundReport::merge(const RoundReport& other) {
  orders |= other.orders;
  members += other.members;
  partitions += other.partitions;
  frontier += other.frontier;
  min_progress = std::min(min_progress, other.min_progress);
  unprobed += other.unprobed;
  in_transit += other.in_transit;
  visited += other.visited;
  expanded += other.expanded;
  transitions += other.transitions;
  keep_least(finding, other.finding);
  keep_least(suspect, other.suspect);
  keep_least(given_up, other.given_up);
  alarms += other.alarms;
  coverage.resize(std::max(coverage.size(), other.coverage.size()));
  std::ranges::transform(other.coverage, coverage, coverage.begin(), std::bit_or{});
  for (const auto& [distance, count] : other.distances) {
    distances[distance] += count;
  }
  starts.insert(starts.end(), other.starts.begin(), other.starts.end());
  keep_least(hop, other.hop);
  keep_least(pivot, other.pivot);
  up_to_pivot += other.up_to_pivot;
  level_busy_us += other.level_busy_us;
  level_cpu_us += other.level_cpu_us;
  total_busy_us += other.total_busy_us;
  most_busy_us = std::max(most_busy_us, other.most_busy_us);
  total_memory_bytes += other.total_memory_bytes;
  total_disk_bytes += other.total_disk_bytes;
  fullest_permille = std::max(fullest_permille, other.fullest_permille);
  crowded = crowded || other.crowded;
  checkpoint = {std::max(checkpoint.us, other.checkpoint.us),
                std::max(checkpoint.repeated_us, other.checkpoint.repeated_us),
                std::min(checkpoint.keepers, other.checkpoint.keepers)};
  checkpoint_worth_us = std::max(checkpoint_worth_us, other.checkpoint_worth_us);
  checkpoint_pending = checkpoint_pending || other.checkpoint_pending;
  checkpoint_failed = checkpoint_failed || other.checkpoint_failed;
  checkpoint_broken = checkpoint_broken || other.checkpoint_broken;
}

bool RoundReport::fits(size_t state_words) const {
  return (!finding || (finding->state.size() == state_words &&
                       static_cast<size_t>(finding->kind) < kViolationNames.size())) &&
         (!suspect || suspect->state.size() == state_words) &&
         (!hop || hop->from.state.size() == state_words) && starts.size() % state_words == 0;
}

}  // namespace ringcheck::search

#include "job/widths.h"

#include <fmt/format.h>

#include "language/length/length.h"
#include "language/tables/settings.h"

namespace ringcheck {
namespace {

constexpr uint32_t kFirstWidth = 32;
constexpr uint32_t kSpareEntries = 4;  // And a quarter.

bool has_marks(const Search& search) {
  const std::optional<compiler::Scouted>& marks = search.compile.marks;
  return marks && marks->held.size() == search.program->ends() &&
         !search.compile.reductions.is_off(Reduction::kMarks);
}

// A default bound is raised only as far as a lagging reader needs, but under marks none lags.
bool has_much_to_spare(const Search& search, EndId end) {
  const Program& program = *search.program;
  const QueuePair& pair = program.queue_pair_of(end);
  const auto is_raised = [&](std::string_view bound) {
    return !has_marks(search) && search.raised.contains(fmt::format("{}.{}", bound, pair.name));
  };
  const bool states_unplaced = pair.states_unplaced && !is_raised(kUnplacedOfPair.name);
  const bool states_receives = pair.states_notices || program.pool_of(peer_of(end)) != kNone;
  return std::max({pair.states_depth ? pair.depth : 0, states_unplaced ? pair.unplaced : 0,
                   states_receives ? program.notice_places(peer_of(end)) : 0}) > kFirstWidth;
}

// Twice the most that the scout saw on that side of the end's declaration. Few runs make much use of a
// standby.
uint32_t width_under_marks(const Search& search, EndId end) {
  const auto family = [&](EndId of) {
    return std::pair(family_of(search.program->queue_pair_of(of).name), of % 2);
  };
  uint32_t width = 0;
  for (EndId other = 0; has_marks(search) && other < search.program->ends(); ++other) {
    if (family(other) == family(end)) width = std::max(width, 2 * search.compile.marks.value().held[other]);
  }
  return std::min<uint32_t>(width, UINT16_MAX);
}

uint16_t as_width(uint32_t entries) { return entries > UINT16_MAX ? 0 : entries; }

QueueWidths with_spare_entries(QueueWidths held) {
  for (uint16_t& entries : held.entries) entries = as_width(entries + entries / 4 + kSpareEntries);
  return held;
}

// Those that the runs have found too narrow grow as far as they say. If there is none, all are doubled.
QueueWidths wider(const QueueWidths& narrow, const QueueWidths& held) {
  QueueWidths grown = narrow;
  QueueWidths doubled;
  for (EndId end = 0; end < narrow.entries.size(); ++end) {
    if (narrow.of(end) != 0 && held.of(end) > narrow.of(end))
      grown.of(end) = with_spare_entries(held).of(end);
    doubled.of(end) = as_width(2 * narrow.of(end));
  }
  return grown != narrow ? grown : doubled;
}

}  // namespace

void Widths::shape(Search& search) const {
  const Program& program = *search.program;
  QueueWidths& widths = search.compile.reductions.widths = {};
  if (search.engine != Engine::kFast || has_any_length(program)) return;
  for (EndId end = 0; end < program.ends(); ++end) {
    if (!has_much_to_spare(search, end)) continue;
    const uint32_t width = chosen ? chosen->of(end) : kFirstWidth;
    widths.of(end) = width == 0 ? 0 : as_width(std::max(width, width_under_marks(search, end)) << doublings);
  }
  if (widths != QueueWidths()) search.limits.stop_points.push_back(Points::kTooNarrow);
}

uint32_t Widths::likely_depth(const Program& program) const {
  uint32_t most = 0;
  for (EndId end = 0; end < program.ends(); ++end) {
    uint32_t depth = program.queue_pair_of(end).depth;
    if (depth > kFirstWidth && program.queue_pair_of(end).states_depth && !has_any_length(program)) {
      const uint32_t width = chosen ? chosen->of(end) : kFirstWidth;
      if (width != 0) depth = width > kFirstWidth ? std::min(depth, width) : 0;
    }
    most = std::max(most, depth);
  }
  return most;
}

bool Widths::must_repeat(const Search& search, const SearchOutcome& outcome, const Errands& errands) {
  if (!has_reached_stop({.stop_points = {Points::kTooNarrow}}, outcome)) return false;
  chosen = wider(search.compile.reductions.widths, errands.measure_queues(search));
  doublings = 0;
  return true;
}

bool Widths::is_guess_for(const Search& search) const {
  Search stated = search;
  stated.compile.marks.reset();  // Their scout has measured the queues whose bounds were only raised.
  shape(stated);
  return !chosen && stated.compile.reductions.widths != QueueWidths();
}

void Widths::measure(const Search& search, uint64_t expected_states, const Errands& errands) {
  chosen = with_spare_entries(errands.measure_queues(search, expected_states));
}

}  // namespace ringcheck

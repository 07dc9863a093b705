#include "job/widths.h"

#include "language/length/length.h"

namespace ringcheck {
namespace {

constexpr uint32_t kFirstWidth = 32;
constexpr uint32_t kSpareEntries = 4;  // And a quarter.

// A default bound is raised only as far as it is used.
bool states_much(const Program& program, EndId end) {
  const QueuePair& pair = program.queue_pair_of(end);
  const bool states_receives = pair.states_notices || program.pool_of(peer_of(end)) != kNone;
  return std::max({pair.states_depth ? pair.depth : 0, pair.states_unplaced ? pair.unplaced : 0,
                   states_receives ? program.notice_places(peer_of(end)) : 0}) > kFirstWidth;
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
    if (states_much(program, end)) widths.of(end) = chosen ? chosen->of(end) : kFirstWidth;
  }
  if (widths != QueueWidths()) search.limits.stop_points.push_back(Points::kTooNarrow);
}

bool Widths::must_repeat(const Search& search, const SearchOutcome& outcome, const Errands& errands) {
  const QueueWidths& widths = search.compile.reductions.widths;
  const bool is_void = has_reached_stop({.stop_points = {Points::kTooNarrow}}, outcome);
  if (is_void) {
    chosen = wider(widths, errands.measure_queues(search));
  } else if (!chosen && widths != QueueWidths() && !outcome.unordered &&
             outcome.cause == Cause::kStateLimit) {
    Search proof = search;  // That is what comes next, and it could outgrow its queues late.
    proof.compile.reductions = for_proof(search.compile.reductions);
    chosen = with_spare_entries(errands.measure_queues(proof));
  }
  if (!outcome.unordered) settled = chosen;
  if (!is_void) chosen = settled;
  return is_void;
}

}  // namespace ringcheck

#include "search/common/ledger.h"

#include <fmt/format.h>

#include <algorithm>

namespace ringcheck::search {
namespace {

// One initial state, no empty level, and then a level that was closed empty.
bool ran_to_its_end(const Ledger& ledger, std::span<const uint64_t> widths) {
  return !widths.empty() && widths.front() == 1 && std::ranges::count(widths, 0U) == 0 &&
         ledger.size() == widths.size() + 1 && ledger[widths.size()].states == Tally{};
}

}  // namespace

std::vector<Row> Ledger::rows_from(uint32_t level, uint32_t most) const {
  level = std::min(level, size());
  return {rows_.begin() + level, rows_.begin() + level + std::min(most, size() - level)};
}

uint64_t Ledger::chain_of(uint32_t level, const Row& row) const {
  return checksum(encode(row.states, row.min_progress, row.undecided),
                  level == 0 ? job_ : rows_[level - 1].chain);
}

bool Ledger::record(uint32_t level, Row row) {
  if (level != size()) {
    return level < size() && rows_[level].states == row.states && rows_[level].undecided == row.undecided;
  }
  row.chain = chain_of(level, row);
  rows_.push_back(row);
  totals_.push_back(totals_.back() + row.states);
  return true;
}

bool Ledger::extend(uint32_t first_level, std::span<const Row> rows) {
  uint32_t level = first_level;
  for (const Row& row : rows) {
    if (level > size() || row.chain != chain_of(level, row) || !record(level, row)) {
      return false;
    }
    ++level;
  }
  return true;
}

void merge_coverage(std::vector<uint8_t>& into, const std::vector<uint8_t>& from) {
  into.resize(std::max(into.size(), from.size()));
  for (size_t point = 0; point < from.size(); ++point) {
    into[point] |= from[point];
  }
}

News Knowledge::news_from(uint32_t level) const {
  return {level, ledger.rows_from(level), coverage, ending, history};
}

bool Knowledge::learn(const News& news, size_t state_words) {
  if (!ledger.extend(news.first_level, news.rows)) {
    return false;
  }
  merge_coverage(coverage, news.coverage);
  for (auto field : {&History::recoveries, &History::losses, &History::failed_checks, &History::most_members,
                     &History::suspensions}) {
    history.*field = std::max(history.*field, news.history.*field);
  }
  history.worked_us = std::max(history.worked_us, news.history.worked_us);
  history.expanded = std::max(history.expanded, news.history.expanded);
  if (!news.ending) {
    return true;
  }
  const std::optional<Trail>& trail = news.ending->trail;
  if (news.ending->levels > ledger.size() ||
      (trail && (trail->state.size() != state_words || trail->most_stride == 0 ||
                 trail->kind > ViolationKind::kStuck ||
                 trail->level + trail->steps.size() + 1 != news.ending->levels))) {
    return false;
  }
  if (!ending || (trail && ending->trail &&
                  std::pair(trail->level, trail->most_stride) <
                      std::pair(ending->trail->level, ending->trail->most_stride))) {
    ending = news.ending;
  }
  return true;
}

double Knowledge::search_us(uint32_t from, uint32_t to, uint32_t members) const {
  to = std::min(to, ledger.size());
  const Tally states = ledger.states_before(to) - ledger.states_before(std::min(from, to));
  return static_cast<double>(states.count) * static_cast<double>(history.worked_us) /
         static_cast<double>(history.expanded + 1) / members;
}

SearchOutcome Knowledge::outcome_of(const Ending& end) const {
  const Tally states = ledger.states_before(end.levels);
  SearchOutcome outcome{.reason = end.reason,
                        .unsound = end.unsound,
                        .states = states.count,
                        .depth = std::max(end.levels, 1U) - 1,
                        .digest = states.digest,
                        .coverage = coverage,
                        .collision_probability = collision_probability(states.count),
                        .fingerprint_bits = kFingerprintBits,
                        .recoveries = history.recoveries,
                        .workers = std::max(history.most_members, 1U)};
  for (uint32_t level = 0; level < end.levels; ++level) {
    outcome.level_widths.push_back(ledger[level].states.count);
  }
  // A row tells of the expansion of the level before it.
  std::optional<uint32_t> undecided_depth;
  for (uint32_t level = 0; level < std::min(end.levels + 1, ledger.size()); ++level) {
    outcome.transitions += ledger[level].transitions;
    if (ledger[level].undecided && !undecided_depth) {
      undecided_depth = level - 1;
    }
  }
  if (end.trail) {
    outcome.violation = {end.trail->kind,
                         outcome.depth,
                         {end.trail->steps.rbegin(), end.trail->steps.rend()},
                         undecided_depth.value_or(outcome.depth) >= outcome.depth};
  } else if (undecided_depth && outcome.reason.empty()) {
    outcome.reason = fmt::format(
        "the search for progress from a quiet state at depth {} hit its limit, so that state "
        "may or may not be stuck",
        *undecided_depth);
    outcome.maybe_stuck = true;
  }
  if (outcome.reason.empty() && !end.trail && !ran_to_its_end(ledger, outcome.level_widths)) {
    outcome.reason =
        "the search failed its own checks: its levels do not lead from one initial state to an end";
    outcome.unsound = true;
  }
  if (outcome.reason.empty()) {
    outcome.verdict = end.trail ? Verdict::kViolation : Verdict::kSafe;
  }
  return outcome;
}

}  // namespace ringcheck::search

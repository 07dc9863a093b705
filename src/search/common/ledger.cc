#include "search/common/ledger.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "base/varint.h"

namespace ringcheck::search {
namespace {

// One initial state, no empty level, and then a level that was closed empty.
bool ran_to_its_end(const Ledger& ledger, std::span<const uint64_t> widths) {
  return !widths.empty() && widths.front() == 1 && std::ranges::count(widths, 0U) == 0 &&
         ledger.size() == widths.size() + 1 && ledger[widths.size()].states == Tally{};
}

uint64_t chain_after(uint64_t chain, const Row& row) {
  return checksum(encode(row.states, row.min_progress, row.undecided), chain);
}

bool is_same_level(const Row& one, const Row& other) {
  return one.states == other.states && one.undecided == other.undecided;
}

// Progress is packed as its rise from the row before, which is 0 for a block's first.
void pack(const Row& row, uint64_t progress_before, std::string& bytes) {
  write_varint(row.states.count, bytes);
  write_varint(row.min_progress - progress_before, bytes);
  write_varint(row.transitions, bytes);
  bytes.push_back(row.undecided ? 1 : 0);
  bytes.append(reinterpret_cast<const char*>(&row.states.digest), sizeof(row.states.digest));
}

// Takes the row that follows `before` from the front of `bytes`, without its chain.
Row unpack(const Row& before, std::string_view& bytes) {
  Row row;
  row.states.count = read_varint(bytes).value();
  row.min_progress = before.min_progress + read_varint(bytes).value();
  row.transitions = read_varint(bytes).value();
  row.undecided = bytes.front() != 0;
  std::memcpy(&row.states.digest, bytes.data() + 1, sizeof(row.states.digest));
  bytes.remove_prefix(1 + sizeof(row.states.digest));
  return row;
}

}  // namespace

Ledger::Entry Ledger::entry(uint32_t level) const {
  if (level >= packed_rows()) return latest_[level - packed_rows()];
  const Block& block = blocks_[level / kRowsOfABlock];
  Entry found{.before = block.before};
  std::string_view bytes = block.rows;
  for (uint32_t index = 0; index <= level % kRowsOfABlock; ++index) {
    found = {unpack(found.row, bytes), found.before + found.row.states};
  }
  return found;
}

void Ledger::pack_oldest_rows() {
  Block block{latest_.front().before, chain_before_latest_};
  for (uint32_t index = 0; index < kRowsOfABlock; ++index) {
    pack(latest_[index].row, index == 0 ? 0 : latest_[index - 1].row.min_progress, block.rows);
  }
  block.rows.shrink_to_fit();
  blocks_.push_back(std::move(block));
  chain_before_latest_ = latest_[kRowsOfABlock - 1].row.chain;
  latest_.erase(latest_.begin(), latest_.begin() + kRowsOfABlock);
}

std::vector<Row> Ledger::rows_from(uint32_t level, uint32_t most) const {
  level = std::min(level, size());
  const uint32_t end = level + std::min(most, size() - level);
  std::vector<Row> rows;
  rows.reserve(end - level);
  while (level < std::min(end, packed_rows())) {
    const Block& block = blocks_[level / kRowsOfABlock];
    std::string_view bytes = block.rows;
    Row row{.chain = block.chain_before};
    for (uint32_t at = level - level % kRowsOfABlock; at < end && !bytes.empty(); ++at) {
      const uint64_t chain = row.chain;
      row = unpack(row, bytes);
      row.chain = chain_after(chain, row);
      if (at == level) {
        rows.push_back(row);
        ++level;
      }
    }
  }
  for (; level < end; ++level) rows.push_back(entry(level).row);
  return rows;
}

bool Ledger::record(uint32_t level, Row row) {
  if (level != size()) return level < size() && is_same_level(entry(level).row, row);
  row.chain = chain_after(chain_, row);
  latest_.push_back({row, total_});
  chain_ = row.chain;
  total_ += row.states;
  if (latest_.size() == kMostLatestRows) pack_oldest_rows();
  return true;
}

bool Ledger::extend(uint32_t first_level, std::span<const Row> rows) {
  if (first_level > size()) return rows.empty();
  const std::vector<Row> known = rows_from(first_level, rows.size());
  const auto agree = [](const Row& own, const Row& row) {
    return own.chain == row.chain && is_same_level(own, row);
  };
  return std::ranges::equal(known, rows.first(known.size()), agree) &&
         std::ranges::all_of(rows.subspan(known.size()), [&](const Row& row) {
           return row.chain == chain_after(chain_, row) && record(size(), row);
         });
}

void Coverage::add(std::span<const uint8_t> reached, uint32_t level) {
  Coverage added;
  for (const uint8_t flag : reached) added.first_levels.push_back(flag != 0 ? level : kNever);
  merge(added);
}

void Coverage::merge(const Coverage& other) {
  first_levels.resize(std::max(first_levels.size(), other.first_levels.size()), kNever);
  for (size_t point = 0; point < other.first_levels.size(); ++point) {
    first_levels[point] = std::min(first_levels[point], other.first_levels[point]);
  }
}

bool Coverage::knows(std::span<const uint8_t> reached, uint32_t level) const {
  return std::ranges::equal(reached, first_levels,
                            [&](uint8_t flag, uint32_t first) { return flag == 0 || first <= level; });
}

std::vector<uint8_t> Coverage::reached_before(uint32_t level, uint8_t flag) const {
  std::vector<uint8_t> reached;
  reached.reserve(first_levels.size());
  for (const uint32_t first : first_levels) reached.push_back(first < level ? flag : 0);
  return reached;
}

News Knowledge::news_from(uint32_t level) const {
  return {level, ledger.rows_from(level), coverage, ending, history};
}

bool Knowledge::learn(const News& news, size_t state_words) {
  if (!ledger.extend(news.first_level, news.rows)) {
    return false;
  }
  coverage.merge(news.coverage);
  for (auto field : {&History::recoveries, &History::losses, &History::failed_checks, &History::most_members,
                     &History::suspensions}) {
    history.*field = std::max(history.*field, news.history.*field);
  }
  history.worked_us = std::max(history.worked_us, news.history.worked_us);
  history.expanded = std::max(history.expanded, news.history.expanded);
  history.fit = history.fit.members > 0 ? history.fit : news.history.fit;
  if (!news.ending) {
    return true;
  }
  const std::optional<Trail>& trail = news.ending->trail;
  if (news.ending->levels > ledger.size() ||
      (trail && (trail->state.size() != state_words || trail->most_stride == 0 ||
                 static_cast<size_t>(trail->kind) >= kViolationNames.size() ||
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
  return static_cast<double>(states.count) * state_us() / members;
}

double Knowledge::state_us() const {
  return static_cast<double>(history.worked_us) / static_cast<double>(history.expanded + 1);
}

SearchOutcome Knowledge::outcome_of(const Ending& end) const {
  const Tally states = ledger.states_before(end.levels);
  SearchOutcome outcome{.cause = end.reason.empty() ? Cause::kNone : end.cause,
                        .reason = end.reason,
                        .states = states.count,
                        .depth = std::max(end.levels, 1U) - 1,
                        .digest = states.digest,
                        .coverage = coverage.reached_before(end.levels),
                        .recoveries = history.recoveries,
                        .workers = std::max(history.most_members, 1U)};
  outcome.level_widths.reserve(end.levels);
  for (uint32_t level = 0; level < end.levels; ++level) {
    outcome.level_widths.push_back(ledger[level].states.count);
  }
  // A row tells of the expansion of the level before it.
  std::optional<uint32_t>& undecided_depth = outcome.undecided_depth;
  for (uint32_t level = 0; level < std::min(end.levels + 1, ledger.size()); ++level) {
    outcome.transitions += ledger[level].transitions;
    if (ledger[level].undecided && !undecided_depth) {
      undecided_depth = level - 1;
    }
  }
  for (const uint32_t level : coverage.first_levels) {
    if (end.trail || outcome.cause == Cause::kDepthLimit)
      outcome.first_levels.push_back(std::min(level, end.levels));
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
    outcome.cause = Cause::kMaybeStuck;
  }
  if (outcome.reason.empty() && !end.trail &&
      (end.has_trail || !ran_to_its_end(ledger, outcome.level_widths))) {
    outcome.reason =
        "the search failed its own checks: its levels do not lead from one initial state to an end";
    outcome.cause = Cause::kUnsound;
  }
  if (outcome.reason.empty()) {
    outcome.verdict = end.trail ? Verdict::kViolation : Verdict::kSafe;
  }
  return outcome;
}

}  // namespace ringcheck::search

// What is known about a job, as opposed to held: the ledger, and how the search ended. Both are facts about
// the job alone, so every member keeps them, any member's are true, and they need no consensus.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "search/assignment.h"
#include "search/common/encoding.h"
#include "search/outcome.h"

namespace ringcheck::search {

// One level. It is written once all members have told what they found of it.
struct Row {
  Tally states;
  uint64_t min_progress = 0;
  bool undecided = false;    // The suspect of some level before this one was undecided.
  uint64_t transitions = 0;  // Out of the level before. Not in the chain: it varies with memory.
  // A hash of the job's identity and the rows up to this one. Only Ledger::rows_from() is sure to give it.
  uint64_t chain = 0;
};

// A search can have millions of narrow levels, so all but the latest rows are packed, in about 13 bytes each.
class Ledger {
 public:
  explicit Ledger(uint64_t job) : chain_(job), chain_before_latest_(job) {}

  uint32_t size() const { return packed_rows() + latest_.size(); }
  Row operator[](uint32_t level) const { return entry(level).row; }
  std::vector<Row> rows_from(uint32_t level, uint32_t most = UINT32_MAX) const;

  // All states of the levels before `level`, which is at most size().
  Tally states_before(uint32_t level) const { return level == size() ? total_ : entry(level).before; }
  // Visited states with less progress are not met again once `level` is the frontier.
  uint64_t floor_at(uint32_t level) const { return level == 0 ? 0 : entry(level - 1).row.min_progress; }

  // Appends the row if `level` is size(). Otherwise says whether its states are those on record.
  bool record(uint32_t level, Row row);
  // Takes rows from a peer or a disk. False at the first that leaves a gap or breaks the chain.
  bool extend(uint32_t first_level, std::span<const Row> rows);

 private:
  static constexpr uint32_t kRowsOfABlock = 64;
  static constexpr uint32_t kMostLatestRows = 64 * kRowsOfABlock;

  struct Entry {
    Row row;
    Tally before;
  };
  struct Block {
    Tally before;
    uint64_t chain_before = 0;
    std::string rows;
  };

  uint32_t packed_rows() const { return blocks_.size() * kRowsOfABlock; }
  Entry entry(uint32_t level) const;
  void pack_oldest_rows();

  std::deque<Block> blocks_;
  std::deque<Entry> latest_;
  Tally total_;
  uint64_t chain_;
  uint64_t chain_before_latest_;
};

// The part of a violation's path that has been walked back so far.
struct Trail {
  ViolationKind kind = ViolationKind::kAssertion;
  uint32_t level = 0;
  std::vector<uint64_t> state;  // Of that level.
  std::vector<StepId> steps;    // From there to the violation, last first.
  // Lowered when no beam finds a hop between waypoints that are further apart.
  uint32_t most_stride = UINT32_MAX;

  bool exact() const { return most_stride == 1; }
};

// Made only after the audit has passed, unless it gives a reason.
struct Ending {
  uint32_t levels = 0;  // How many the outcome covers.
  std::string reason;   // Empty unless the search stopped short.
  std::optional<Trail> trail;
  Cause cause = Cause::kNone;  // Of the reason.
  bool has_trail = false;      // Said twice, so that one flipped bit cannot make it `safe`.
};

// What has happened to the job, which a new leader inherits. No answer depends on it.
struct History {
  uint32_t recoveries = 0;
  uint32_t losses = 0;  // The recoveries that followed a fault, and not a shortage.
  uint32_t failed_checks = 0;
  uint32_t most_members = 0;
  uint32_t suspensions = 0;  // Odd while the job is suspended.
  // The members' time in rounds, added up, and the states that they have expanded in it.
  uint64_t worked_us = 0;
  uint64_t expanded = 0;
  Fit fit;  // As in MemberStatus.

  // Of one member. A single loss says little: see journal/failure-domains.md.
  double losses_per_us() const { return losses < 2 ? 0 : losses / static_cast<double>(worked_us + 1); }
};

// The level whose expansion first reached each coverage point. A rewind leaves it ahead of the search.
struct Coverage {
  static constexpr uint32_t kNever = UINT32_MAX;

  std::vector<uint32_t> first_levels;

  // `reached` is as Expander::coverage().
  void add(std::span<const uint8_t> reached, uint32_t level);
  void merge(const Coverage& other);
  bool has_before(uint32_t point, uint32_t level) const {
    return point < first_levels.size() && first_levels[point] < level;
  }
  // Whether add() would change nothing.
  bool knows(std::span<const uint8_t> reached, uint32_t level) const;
  std::vector<uint8_t> reached_before(uint32_t level, uint8_t flag = 1) const;
};

// What one member knows, less the rows that the receiver has.
struct News {
  uint32_t first_level = 0;
  std::vector<Row> rows;
  Coverage coverage;
  std::optional<Ending> ending;
  History history;
};

struct Knowledge {
  Ledger ledger;
  Coverage coverage;
  std::optional<Ending> ending;
  History history;

  News news_from(uint32_t level) const;
  // False if the news contradicts the ledger or is malformed.
  bool learn(const News& news, size_t state_words);

  // Whether the search has ended, and any trace is complete.
  bool settled() const { return ending && (!ending->trail || ending->trail->level == 0); }
  // About how long so many members take to search from one level to another.
  double search_us(uint32_t from, uint32_t to, uint32_t members) const;
  double state_us() const;  // Of one member.
  SearchOutcome outcome_of(const Ending& end) const;
};

}  // namespace ringcheck::search

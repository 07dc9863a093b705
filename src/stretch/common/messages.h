// What the dealer and the owners tell each other. Orders and reports go on Lane::kControl, exits on
// Lane::kLevels, and copies of checkpoints on Lane::kPieces.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "search/common/encoding.h"
#include "search/environment.h"
#include "search/proof/milestone.h"
#include "search/proof/steps.h"
#include "shard/tally.h"

namespace ringcheck::stretch {

using search::add_coverage;
using search::alarm_outcome;
using search::Milestone;
using search::read_field;
using search::Setback;
using search::Steps;
using search::Values;  // Within an epoch, `low` names a stretch.

inline constexpr uint64_t kEndless = uint64_t{1} << 32;  // More than any progress.

// The batches that have crossed from one stretch to the next, as each side counts them for itself.
struct Flow {
  uint64_t batches = 0;
  Tally states;
  uint64_t checksum = 0;  // Of their bytes, in order.

  void add(std::string_view records, const Tally& theirs) {
    ++batches;
    states += theirs;
    checksum = search::checksum(records, checksum);
  }
  bool operator==(const Flow&) const = default;
};

// On a link it follows the Values of the stretch that it enters. One with no records says that none follow.
struct ExitBatch {
  Flow flow;  // Up to and including this one.
  std::string records;
};

// All that is known of the states with less progress than `line`. With their exits, it is a checkpoint.
struct Totals {
  uint64_t line = 0;
  Tally states;
  uint64_t transitions = 0;
  Flow exits;
  std::vector<uint8_t> coverage;  // At least theirs, and only what some run reaches.
  uint64_t seal = checksum();  // It goes wherever they go, so that none changes unseen in anybody's memory.

  uint64_t checksum() const {
    return search::checksum(search::encode(line, states, transitions, exits, coverage), 0);
  }
  bool is_intact() const { return seal == checksum(); }
};

// Begins an epoch. The member answers with its Stock.
struct Hello {
  bool is_afresh = false;  // It first forgets all that it has in memory.
};

struct Grant {
  Values values;
  std::optional<Flow> checkpoint;  // If its entries are these, from the owner's disk.
  uint64_t scout_states = 0;       // About how many states to expand for its seeds.
  uint64_t report_gap_us = 0;      // Reports are rarer in a larger group.
  bool is_large = false;           // As MemberStatus::large.
  std::optional<Milestone> milestone;
};

// Where the exits of the stretch that ends at `values.low` go.
struct Next {
  Values values;
  MemberId owner = 0;
};

// The stretch has had all its entries, so it is to be audited.
struct Close {
  uint64_t low = 0;
};

// The stretch that ends at `totals.line` is freed. Its exits, with these totals, are now the member's *base*.
struct Finalise {
  Totals totals;
};

// The stretch of an earlier epoch will not be granted again.
struct Drop {
  uint64_t low = 0;
};

struct Save {};  // The base becomes a checkpoint.

struct Copy {
  MemberId keeper = 0;
};

using Order = std::variant<Hello, Grant, Next, Close, Finalise, Drop, Save, Copy>;

struct Account {
  uint64_t low = 0;
  bool is_dry = false;  // It has expanded all that it found, and `out` has all its exits.
  Tally found;
  Flow in;
  Flow out;
  uint64_t transitions = 0;

  bool operator==(const Account&) const = default;
};

// What seldom changes of a member.
struct Standing {
  std::string domain;
  uint64_t room_bytes = 0;
  bool can_keep = false;  // It has a disk that works.
  Totals checkpoint;      // Its line is 0 if it has none.
};

struct Leftover {
  Values values;
  std::optional<Milestone> milestone;  // Of its grant.
};

// What a member has in memory from earlier epochs.
struct Stock {
  Totals base;                         // Its line is 0 if it has none.
  std::optional<Milestone> milestone;  // One before the base.
  std::vector<Leftover> stretches;
};

struct Report {
  std::optional<Stock> stock;  // First in an epoch.
  uint64_t base_line = 0;
  std::optional<Standing> standing;  // First in an epoch, and whenever it has changed.
  uint64_t grants = 0;               // Taken in this epoch.
  bool is_idle = false;
  uint64_t expanded = 0;  // These three are since the last report.
  uint64_t work = 0;      // As Expansion::work.
  uint64_t busy_us = 0;
  uint64_t memory_bytes = 0;
  std::vector<Account> accounts;       // Of the open stretches that have changed.
  std::vector<Account> audits;         // Of those just closed, as read from their tables.
  std::vector<uint8_t> coverage;       // With audits, if it has grown.
  std::optional<Milestone> milestone;  // Where its scout's latest beam began.
  std::optional<Setback> setback;
};

using Letter = std::variant<std::vector<Order>, Report>;

// A member reports at least so often in the time after which it would be suspected.
inline constexpr uint64_t kBeatsPerSuspicion = 4;

}  // namespace ringcheck::stretch

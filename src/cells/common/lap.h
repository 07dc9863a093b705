// A proof goes in laps. Each is a search of its own, which starts from a base and stops at a horizon. The
// states that it leaves at the horizon are the entries of the next base, and all else is then freed: the
// copies, the tree and the books. Most proofs have one lap, whose base is the initial state.
//
// A base stands for this claim: `below` is the tally of all reachable states under the line, each of them was
// checked, and all their other successors are among the entries, which are reachable. No step lowers
// progress, so every other reachable state can be reached from an entry. books.h shows why each lap keeps
// that true. It is a fact about the job, whoever holds it and whenever.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cells/tree/bands.h"
#include "search/common/encoding.h"
#include "search/proof/milestone.h"

namespace ringcheck::cells {

// What earlier laps have shown. Only the speed of a search rests on it.
struct Hints {
  double value_states = 0;  // Of one value of progress, lately. Both are 0 if unknown.
  double value_us = 0;
  uint64_t worked_us = 0;  // By all members, below the line.
  uint64_t survey_us = 0;  // On the clock, of the last that was taken,
  uint64_t lap_us = 0;     // and of the search of the last lap.
  std::optional<search::Milestone> milestone;
};

struct Base {
  shard::Progress line = 0;
  Tally below;
  Tally entries;
  uint64_t transitions = 0;
  std::vector<uint8_t> coverage;
  Hints hints;
  uint64_t salt = 0;  // Two bases at one line can have different pieces.
  uint64_t id = 0;    // The checksum, so that none changes unseen in anybody's memory.

  uint64_t checksum() const {
    return search::checksum(search::encode(line, below, entries, transitions, coverage), salt);
  }
  bool is_intact() const { return id == checksum(); }
};

// The entries that one member had. Two others keep copies.
struct PieceName {
  uint64_t base = 0;
  MemberId maker = 0;

  auto operator<=>(const PieceName&) const = default;
};

struct Piece {
  PieceName name;
  Tally states;
};

// What a member has of any bases.
struct Inventory {
  std::string domain;
  std::vector<Base> bases;
  std::vector<Piece> pieces;
  std::vector<PieceName> filed;     // Those of them that its books have whole.
  std::vector<PieceName> declined;  // It had no room for these.
};

struct Lap {
  Base base;
  Bands bands;
  uint32_t horizon = 1;    // So many bands are expanded, at most.
  bool by_ranges = false;  // See leader/ranges.h. Otherwise the bands are surveyed.
};

}  // namespace ringcheck::cells

// The audit, on which alone `safe` rests. It trusts neither the detection of the end, nor the moves of cells,
// nor the recovery from a loss.
//
// Each member keeps books of the states that pass through its hands. An entry is a Tally: a count and a sum
// of fingerprints, so equal entries mean equal multisets, but for a chance of about 2^-64. The leader names
// the members that it takes to be present. Any other is absent, for whatever reason. Each present member
// checks
//
//   1. made + received + refiled = probed + spared + sent       no successor was dropped here
//   2. inserted + taken = tables + given                        no state has left a table unnoticed
//   3. expanded + taken as done = tables + given as done        each state in a table was expanded
//   4. refiled = sent and given to the absent                   nothing is left in their hands
//   5. expanded again = taken as done from the absent           nothing rests on their word
//
// and the leader checks that
//
//   6. for each present pair, what one has sent, given and given as done is what the other has got,
//   7. each piece of the lap's base was made, which at first is the initial state, and
//   8. each state belongs to exactly one of the present members' cells.
//
// The members close their books at different times. But by 6 nothing was on its way between those moments, so
// they could have been one. Take a state that a present member made. By 1 it was probed, or sent on, or
// spared because this member had sent it before. What is sent or given arrives (6) or is filed again (4), and
// so it comes to 1 or 2 again, at a later time. There it cannot be spared: only the call that enters states
// as made can enter any as spared, so 1 would fail. It therefore ends in a table.
//
// Add up 3 over the present members. By 6 their gifts to each other cancel, and with 5 each state in a table
// was expanded by one of them, which made all of its successors. With 7, the tables hold every reachable
// state, and present members have checked each. By 8 none is in two tables, so the count and the digest are
// exact. The same sum shows that only the states given as done to the absent were expanded twice by the
// present. Their givers take those steps off, so the count of transitions is exact too.
//
// No step lowers progress, so the same holds of the states below any line between two bands. The books are
// kept by band, and an audit below a line may be tried at any time. If it passes, the cells that it counted
// are complete. They are then retired: only their tallies stay, and a probe of one finds any state. So each
// member also checks that
//
//   9. its retired cells are those that it was told to retire.
//
// A lap ends at such a line (lap.h). That audit takes in all bands, and only rule 3 stops at the line. The
// tables above it then hold every successor that crosses it, and they are the next base's entries. The next
// lap checks that it meets no state below its line, so none is counted twice.
//
// As by levels, it trusts the expander, and that a table or a cache holds a fingerprint if it says so.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cells/common/lap.h"
#include "search/environment.h"
#include "shard/tally.h"

namespace ringcheck::cells {

// What has gone one way between two members.
struct Flow {
  Sums successors;
  Sums cells;  // All the states of the cells that were given,
  Sums done;   // and those of them that needed no expanding.
};

struct Account {
  Flow out;
  Flow in;

  Account& operator+=(const Account& other);
};

// What a member tells the leader of the bands below a line.
struct Statement {
  std::string flaw;  // The first rule that does not hold, if any.
  Tally tables;
  Tally ahead;  // Its tables above the line, if the lap ends there.
  std::vector<Piece> pieces;
  uint64_t unmatched = 0;  // A hash of its flows with the present. Those of all members add up to 0.
  uint64_t territory = 0;  // Of its cells, as in Tree.
  uint64_t transitions = 0;
  std::vector<uint8_t> coverage;
};

struct Books {
  Sums initial;  // These two were made,
  Sums made;     // and the second has all that the expander gave.
  Sums refiled;
  Sums probed;
  Sums spared;
  Sums inserted;
  Sums expanded;
  Sums expanded_again;
  Sums transitions;           // Counts, by the band of their first state, less those of rule 4's done states.
  std::vector<Piece> pieces;  // What `initial` consists of.
  uint64_t retired = 0;       // The territory of the cells that it has been told to retire.
  std::map<MemberId, Account> accounts;

  // Adds all but the accounts.
  void add_own(const Books& other);
  // Checks 1 to 5, and 9. `present` is ascending. With `ahead`, the lap ends at the line.
  Statement close(MemberId self, std::span<const MemberId> present, uint32_t line, const Tally& tables,
                  uint64_t retired_territory = 0, const std::optional<Tally>& ahead = {}) const;
};

// Adds up the statements of all present members, and checks 6 to 8. `territory` is that of the bands.
Statement audit(std::span<const Statement> statements, const Tally& entries, uint64_t territory);

// An odd number that stands for one direction of a link.
uint64_t link_weight(MemberId from, MemberId to);

}  // namespace ringcheck::cells

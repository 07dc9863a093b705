// What the members of a search by cells tell each other. Orders and reports go on Lane::kControl. States and
// gifts share Lane::kLevels, so that a state that follows its cell never overtakes it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "cells/common/books.h"
#include "cells/common/image.h"
#include "cells/tree/sample.h"
#include "search/assignment.h"
#include "search/proof/setback.h"

namespace ringcheck::cells {

// All the times of a search by cells, which follow from what a message costs.
struct Pace {
  explicit Pace(const SearchTuning& tuning) : message_us(tuning.message_us) {}

  uint64_t message_us;
  uint64_t slice_us = 6 * message_us;      // Of expanding, between two looks at the network.
  uint64_t idle_gap_us = 3 * message_us;   // Between two messages of a member that is short of work,
  uint64_t busy_gap_us = 64 * message_us;  // and of one that has plenty.
  uint64_t hungry_us = 64 * message_us;    // A member with less work waiting gets cells,
  uint64_t rich_us = 200 * message_us;     // from one with more than this.
  uint64_t gift_us = 300 * message_us;     // About the least work that is worth a gift.
  uint64_t report_us = 1000 * message_us;  // Between two reports with no news, or two lists of moves.
  uint64_t young_us = 1000 * message_us;   // Of each member's work. A younger search may start afresh.
  uint64_t gather_us = 2000 * message_us;  // How long the first deal waits for members that compile.
};

inline constexpr double kShortFill = 0.5;  // As Report::fill.

// Puts the cuts of an epoch in order.
struct Wave {
  uint64_t term = 0;  // Of the last Takeover, if any.
  uint64_t cuts = 0;  // Since then.

  auto operator<=>(const Wave&) const = default;
};

struct Hello {
  bool drops_images = false;
  // If set, it drops these pieces, which others have, and takes no spare ones until its lap ends.
  std::optional<std::vector<PieceName>> spares;
};

// In place of Hello, from a leader that goes on with the epoch of another.
struct Takeover {
  uint64_t term = 0;
  MemberId leader = 0;
  std::vector<MemberId> listed;  // With that term.
};

// From a leader that is leaving, to the one that is named in its place: no welcome will come.
struct Resignation {};

struct SurveyOrder {
  uint32_t band = 0;
  uint32_t states = 0;
  uint32_t plots = 0;
  Lap lap;
};

// The first lets a member start.
struct News {
  std::vector<MemberId> lost;  // Nothing more goes to these, or is taken from them.
  std::string moves;           // As pack() gives them.
  bool has_heirs = false;      // With these moves, no cell belongs to a member that is lost.
  bool is_held = false;        // No cell's states are expanded.
  bool is_awaited = true;      // The leader needs a report that it has been taken.
  uint32_t members = 0;
  uint32_t deals = 0;               // How often cells have been dealt out, the first time included.
  uint32_t due_bands = kMostBands;  // The others wait, so that memory lasts.
  uint32_t horizon = kMostBands;    // It may come nearer than the lap began with.
  std::optional<Lap> lap;           // In the first,
  Wave wave;                        // and so is this.
};

struct GiftOrder {
  MemberId to = 0;
  bool is_ahead = false;  // Of cells in the bands that are not due.
};

struct AuditOrder {
  std::vector<MemberId> present;  // Ascending.
  uint32_t line = 0;              // So many bands.
  bool ends_lap = false;
};

// The last audit has passed.
struct RetireOrder {};

struct SaveOrder {
  Wave wave;
  uint64_t cut = 0;
  uint32_t parts = 0;
  std::vector<uint64_t> kept_cuts;  // The best so far, and one that may yet be better.
};

// No parcel from before the cut is on its way.
struct SealOrder {};

// All images of this cut are synced, so the others go.
struct KeepOrder {
  uint64_t cut = 0;
  uint64_t hoped_cut = 0;  // But not these, if any.
};

struct Bequest {
  MemberId author = 0;
  MemberId holder = 0;
  MemberId heir = 0;
};

// In place of a survey.
struct RestoreOrder {
  uint64_t cut = 0;
  std::vector<Bequest> bequests;
};

// The member takes a cell that was nobody's.
struct RangeOrder {
  Move move;
  std::optional<search::Aim> aim;
};

// It puts its cells above the line into its vault, as a piece of that base.
struct PieceOrder {
  Base base;
};

struct CopyOrder {
  PieceName piece;
  MemberId to = 0;
  bool is_spare = false;  // Another that stays has it, so this one may decline.
};

struct FileOrder {
  PieceName piece;
};

using Order =
    std::variant<Hello, Takeover, SurveyOrder, News, GiftOrder, AuditOrder, RetireOrder, SaveOrder, SealOrder,
                 KeepOrder, RestoreOrder, RangeOrder, PieceOrder, CopyOrder, FileOrder, Resignation>;

struct Surveyed {
  uint32_t band = 0;
  std::vector<Plot> plots;
};

// The answer to a Takeover. The report's moves have the member's own cells.
struct Stock {
  uint64_t term = 0;
  uint32_t deals = 0;  // 0 if it has not started.
  std::vector<MemberId> lost;
  std::vector<MemberId> involved;  // All that it knows to have had cells or states.
  uint64_t most_version = 0;
  Lap lap;
};

// The counts are since the epoch began.
struct Report {
  uint64_t orders = 0;      // That it has taken and carried out.
  bool is_idle = false;     // It has nothing to send, and nothing to expand in the bands that are due.
  uint32_t least_band = 0;  // In which it has any work.
  double fill = 0;          // As Room::fill().
  double copies_fill = 0;   // The part of that which its copies take.
  bool has_full_disk = false;
  bool keeps_copies = false;
  uint32_t pinned_bands = 0;   // No lap can end below so many.
  uint32_t retired_bands = 0;  // So many have passed an audit, as far as its cells show.
  // The messages that it has sent less those that it has taken, each times the link_weight(). Lost members
  // are left out.
  uint64_t in_transit = 0;
  uint64_t gifts_in_transit = 0;  // Likewise.
  uint64_t late_in_transit = 0;   // Likewise, of those from before its last cut.
  bool has_debts = false;         // It has a piece to file, or states to expand again.
  uint64_t backlog_us = 0;
  uint64_t ahead = 0;    // The states that wait in the bands that are not due.
  uint64_t answers = 0;  // To the orders to give it cells.
  uint64_t found = 0;    // States, which over all members count none twice,
  uint64_t unfound = 0;  // once those that it gave to the lost are taken off,
  uint64_t refound = 0;  // and those that it took from them are added.
  uint64_t waiting = 0;  // Of those in its cells.
  uint64_t expanded = 0;
  std::vector<uint64_t> expanded_by_band;
  uint64_t measured = 0;  // It has itself expanded so many of its cells' states,
  uint64_t progress = 0;  // and this is the sum of theirs.
  uint64_t searching_us = 0;
  uint64_t scouting_us = 0;   // Of that,
  uint64_t expanding_us = 0;  // and likewise.
  double speed = 0;           // Its counted work for each µs, lately, or 0 if it has done too little to tell.
  double pace = 0;            // Likewise, in states.
  std::vector<MemberId> crawling_peers;  // As in Links.
  uint64_t image_us = 0;                 // That its last image took to write.
  uint64_t memory_bytes = 0;
  uint64_t usable_bytes = 0;
  uint64_t sent_states = 0;
  uint64_t moved_states = 0;
  uint64_t sent_bytes = 0;

  // Each of these is told once.
  std::string
      moves;  // Packed. The cells that it has taken, and those that it knows a lost member to have had.
  std::vector<Surveyed> surveyed;
  std::optional<Statement> statement;
  std::optional<Stock> stock;
  std::vector<MemberId> met;  // Those who have sent it anything, and were not in its last Stock.
  std::optional<std::vector<Label>> labels;  // Of all its images.
  uint64_t settled_cut = 0;                  // With those: its image of this is synced, or will never be.
  std::optional<Inventory> inventory;
  std::optional<search::Milestone> milestone;
  std::optional<search::Setback> setback;
};

using Letter = std::variant<Order, Report>;

// A payload between members starts with the sender's Wave, and one of these.
enum class Parcel : uint8_t {
  kStates,  // Then their Tally, and their records.
  kGift,    // Then a Gift.
  kNoMore,  // The end of the answer to a GiftOrder.
  kPiece,   // Then a PieceHead, and unless that ends the piece, some runs of records.
};

// It has no states if the sender no longer has the piece.
struct PieceEnd {
  Base base;
  Piece piece;
};

struct PieceHead {
  bool is_spare = false;  // As in CopyOrder.
  std::optional<PieceEnd> end;
};

// A subtree, with every state that its cells have had.
struct Gift {
  Move move;
  std::vector<Path> leaves;       // From the end of that path.
  std::vector<std::string> done;  // Runs of records.
  std::vector<std::string> waiting;
  Tally states;
};

}  // namespace ringcheck::cells

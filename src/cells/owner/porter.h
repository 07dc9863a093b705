// Moves the pieces of bases: from a member's cells to its vault, from there to other members' vaults, and
// from there into the cells of the next lap. Not thread-safe.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "cells/owner/holdings.h"
#include "cells/owner/room.h"
#include "cells/owner/vault.h"

namespace ringcheck::cells {

class Porter {
 public:
  Porter(const search::MemberSetup& setup, Vault& vault, Books& books, Post& post, Holdings& holdings,
         Room& room)
      : setup_(setup), vault_(vault), books_(books), post_(post), holdings_(holdings), room_(room) {}

  void shed(const std::vector<PieceName>& spares);  // As in Hello.
  void begin_lap(const Base& base);
  // Copies the states of all cells from that base's line on. `own` is the base of this lap.
  void make_piece(const Base& next, const Base& own);

  void copy(const CopyOrder& order) { copies_.push_back({order.piece, order.to, order.is_spare}); }
  // Sends what the link takes. True if it sent any.
  bool send();
  void take(MemberId from, std::string_view payload);

  void file(const PieceName& name);
  bool has_filing() const { return !filings_.empty(); }
  void file_a_run();

  // At first, and then whenever it has changed.
  std::optional<Inventory> take_inventory();
  bool has_news() const { return has_changed_; }
  void repeat_inventory() { has_changed_ = true; }

 private:
  struct Errand {
    PieceName name;
    MemberId to = 0;
    bool is_spare = false;
    Pile::Place place;
  };

  bool is_filed(const PieceName& name) const;
  bool read_run(Errand& errand);
  bool has_room_for_spares();

  const search::MemberSetup& setup_;
  Vault& vault_;
  Books& books_;
  Post& post_;
  Holdings& holdings_;
  Room& room_;
  std::deque<Errand> copies_;
  std::deque<Errand> filings_;
  std::map<MemberId, std::unique_ptr<Pile>> arriving_;  // Null once it is declined.
  std::string run_;
  bool has_changed_ = true;
  bool takes_spares_ = true;
};

}  // namespace ringcheck::cells

// What the leader knows of the members' vaults, and the orders that follow from it. Not thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "cells/common/messages.h"

namespace ringcheck::cells {

class Bases {
 public:
  using Send = std::function<void(MemberId, const Order&)>;

  void take(MemberId from, Inventory inventory);
  void forget(MemberId member);

  bool has_heard(MemberId member) const { return inventories_.contains(member); }
  // Whether it has a piece that no other has who `counts`.
  bool has_last_copy(const Base& base, MemberId member, const std::function<bool(MemberId)>& counts) const;
  // Whether the members have all its pieces between them, with those that are in their images.
  bool is_whole(const Base& base, std::map<PieceName, Tally> saved = {}) const;
  bool lacks_copies(const Base& base) const;
  shard::Progress furthest_line() const { return furthest_line_; }  // Of any that it has heard of.
  Base furthest_whole() const;                                      // Its line is 0 if there is none.
  // By member, the pieces that it only keeps, while another files them.
  std::map<MemberId, std::vector<PieceName>> spares(const Base& base) const;
  std::string describe(const Base& base) const;

  // In these two the base must be whole, and all who hold pieces must have started.

  // Has each piece filed by one member that is still there.
  void file(const Base& base, const Send& send);
  // Has each piece copied until three of `stayers` have it, in two domains, as far as there are any with
  // room. True if they have.
  bool secure(const Base& base, const std::vector<MemberId>& stayers, const Send& send);

 private:
  struct Errand {
    MemberId sender = 0;  // That was told to send a piece, if any.
    bool is_spare = false;
  };

  struct Holders {
    Tally states;
    std::vector<MemberId> members;
    MemberId filer = 0;
    std::map<MemberId, Errand> keepers;
  };

  static auto pieces_of(auto& pieces, const Base& base);
  void choose_keepers(const Base& base, const std::vector<MemberId>& stayers);

  std::map<MemberId, Inventory> inventories_;
  std::map<uint64_t, Base> bases_;
  std::map<PieceName, Holders> pieces_;
  std::map<uint64_t, std::vector<MemberId>> chosen_from_;  // For each base, the stayers of its keepers.
  shard::Progress furthest_line_ = 0;
};

}  // namespace ringcheck::cells

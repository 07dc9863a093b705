// Writes a member's images. Piles only grow, so an image shares the blocks of the one before, and adds what
// is new. Once half of the disk's bytes are of piles that are gone, all are written again. Not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "cells/owner/holdings.h"
#include "cells/owner/shelf.h"
#include "cells/owner/vault.h"

namespace ringcheck::cells {

class Saver {
 public:
  Saver(Shelf& shelf, Holdings& holdings, Post& post, Vault& vault)
      : shelf_(shelf), holdings_(holdings), post_(post), vault_(vault) {}

  // Takes the label, books and effort. Of the earlier images, only those of `kept_cuts` will stay. While it
  // is busy, no state may be filed or expanded.
  void begin(Image image, std::span<const uint64_t> kept_cuts);
  bool is_busy() const { return !sources_.empty(); }
  void step();  // Writes about a block.

  // The image is then open. These three do nothing if there is none, as when it has had no room.
  void add_late(MemberId from, Parcel parcel, std::string_view bytes);
  void seal();  // Puts it on the shelf.
  void abandon();

 private:
  // What has been written of a pile.
  struct Saved {
    Pile::Place end;
    uint64_t states = 0;
    uint64_t pile_bytes = 0;
    std::vector<Block> blocks;
  };
  struct Source {
    Block::Role role = Block::kDone;
    MemberId peer = 0;
    Pile* pile = nullptr;  // Either of these.
    Cell* cell = nullptr;
  };

  void drop_other_images();
  void list_sources();
  bool plan_room();
  bool write_waiting(Cell& cell);
  bool write_pile(const Source& source);
  bool write(Block block, std::string_view runs, std::vector<Block>& blocks);
  void end(bool is_whole);

  Shelf& shelf_;
  Holdings& holdings_;
  Post& post_;
  Vault& vault_;
  uint64_t base_cut_ = 0;           // Of the last image that it wrote,
  std::map<uint64_t, Saved> base_;  // and its piles, by Pile::serial().
  std::optional<Image> image_;      // In hand.
  std::set<uint64_t> kept_cuts_;
  bool compresses_ = false;  // That takes a twentieth of the search's time, so only if the disk is short.
  std::map<uint64_t, Saved> saved_;
  std::vector<Source> sources_;  // The last is next.
};

}  // namespace ringcheck::cells

// A checkpoint of a proof by cells. Each member saves an *image* of itself: its books, its leaves, their
// states, and the copies that it keeps for a loss. Tables are not saved, but made again from the states.
//
// Nobody waits for another, so the images are of different moments. They still make one *cut* of the search,
// since each parcel names the last cut that its sender had saved (Lai and Yang, 1987). A parcel from after
// the cut waits until its receiver has saved too. One from before it that comes later is added to the
// receiver's image, as *late*. Once the counts of parcels show that none is left, the leader has the images
// sealed. So whatever an image has sent is in its receiver's, and nothing else is.
//
// A restore gives each image to an *heir*, which adds the books to its own and renames the peers in them to
// their heirs. An image that is missing has the heir kGone, which is a lost member like any other.
//
// None of that is trusted. The books say what the authors had inserted and expanded, and the tables and
// queues are what the heirs have really read. So a state that is dropped, or taken for done, breaks rule 2 or
// 3 of common/books.h. Images of different cuts, or a wrong name, break 6. An image that is left out breaks 4
// and 5 unless its loss is repaired, one that is taken twice breaks 8, and a cell that is wrongly retired 9.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cells/common/books.h"
#include "cells/tree/tree.h"

namespace ringcheck::cells {

inline constexpr MemberId kGone = UINT64_MAX;

// What the leader knows of an image.
struct Label {
  uint64_t cut = 0;    // Random, and not 0.
  uint32_t parts = 0;  // So many members were to save an image of it.
  MemberId author = 0;
  uint64_t states = 0;  // In its cells.
  uint64_t bytes = 0;
  uint64_t searching_us = 0;
  Lap lap;
  std::vector<Piece> pieces;  // Of its base.
};

// Some runs of records in a file, or a late parcel.
struct Block {
  enum Role : uint8_t { kDone, kWaiting, kKept, kVouched, kTrusted, kPiece, kLateStates, kLateGift };

  Role role = kDone;
  MemberId peer = 0;    // Of copies, or the maker of a piece, or the sender of a parcel.
  uint64_t states = 0;  // Only the sum over a pile means anything.
  uint64_t cut = 0;     // That wrote it.
  uint64_t offset = 0;
  uint64_t bytes = 0;
  uint64_t checksum = 0;
  bool is_compressed = false;
};

struct SavedLeaf {
  Path path;
  std::optional<Tally> retired;
};

// What a member has done, beside its books.
struct Effort {
  uint64_t expanded = 0;
  std::vector<uint8_t> coverage;
};

struct Image {
  Label label;
  Books books;
  Effort effort;
  std::vector<SavedLeaf> leaves;
  std::vector<Block> blocks;
};

}  // namespace ringcheck::cells

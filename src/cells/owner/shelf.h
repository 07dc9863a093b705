// The images on a member's disk. Each cut has up to two files: `piles-CUT`, whose blocks later images may
// share, and `image-CUT`, with the states that waited, the late parcels, and then the Image itself. Nothing
// that is read is believed before its checksum. Not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cells/common/image.h"
#include "search/common/setup.h"

namespace ringcheck::cells {

class Shelf {
 public:
  // It changes nothing on the disk, if there is one.
  explicit Shelf(const search::MemberSetup& setup);

  bool has(uint64_t cut) const { return entries_.contains(cut); }
  bool is_empty() const { return entries_.empty(); }
  std::vector<Label> labels() const;
  uint64_t bytes() const { return bytes_; }
  uint64_t room_bytes() const;
  bool is_synced() const { return disk_ == nullptr || disk_->synced(); }

  // These two are false if the disk refuses. The first fills in where the block of `block.cut` has gone.
  bool append(Block& block, std::string_view bytes);
  bool publish(const Image& image);

  // These two throw a Setback, and drop the image, if it is damaged.
  Image open(uint64_t cut);
  std::string read(uint64_t cut, const Block& block);

  // These delete every file that the remaining images do not need.
  void keep_only(const std::set<uint64_t>& cuts);
  void tidy();

 private:
  struct Entry {
    Label label;
    std::set<std::string> files;
  };

  std::optional<Image> load(const std::string& file) const;
  void enter(const Image& image);
  [[noreturn]] void discard(uint64_t cut);

  const search::MemberSetup& setup_;
  MemberDisk* const disk_;
  std::map<uint64_t, Entry> entries_;
  uint64_t bytes_ = 0;  // As of the last tidy().
};

}  // namespace ringcheck::cells

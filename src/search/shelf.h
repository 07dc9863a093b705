// This member's part of the levels that the group keeps in memory for walking back a trace. All members keep
// the same levels, and it does not matter which of them has which states.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "search/wire.h"
#include "shard/shard.h"

namespace ringcheck::search {

struct ShelfEntry {
  uint32_t level = 0;
  Tally states;
};
void fields(Like<ShelfEntry> auto& it, auto& io) { io(it.level, it.states); }

class Shelf {
 public:
  // Replaces `level` by the shard's frontier.
  void keep(uint32_t level, const Shard& shard, std::span<const uint32_t> partitions);
  // Adds an encode_frontier() to `level`.
  void add(uint32_t level, std::string encoded, Tally states);

  // Afterwards the shelf has exactly these levels, ascending, though perhaps none of their states.
  void keep_only(std::span<const uint32_t> levels);
  void drop_from(uint32_t level);
  // Of the levels after `base`, keeps every `stride`th.
  void thin(uint32_t base, uint32_t stride);

  std::optional<uint32_t> last_level() const;
  const std::vector<std::string>& at(uint32_t level) const { return levels_.at(level).encoded; }
  std::vector<ShelfEntry> entries() const;
  uint64_t bytes() const { return bytes_; }

 private:
  struct Level {
    std::vector<std::string> encoded;
    Tally states;
    uint64_t bytes = 0;
  };

  template <class Test>
  void drop_if(Test test);

  std::map<uint32_t, Level> levels_;
  uint64_t bytes_ = 0;
};

}  // namespace ringcheck::search

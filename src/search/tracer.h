// One member's part in walking back from a violation to the initial state, for one epoch.
//
// Each step back scans the level before the trail's state, and takes the predecessor that differs from it in
// the fewest bits, then the least such, then the least step. A level that is not on the shelf is found again,
// by a search from the last one that is, with an empty visited set. That finds every deeper state at its true
// level. It may also find older states again, but none of those has a step to a state of the next true level,
// so the path is the same whichever levels were kept.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "search/context.h"

namespace ringcheck::search {

class Tracer {
 public:
  // The knowledge must have a trail.
  Tracer(Setting& setting, Exchange& exchange);

  // Returns true if it did anything. Not to be called once the setting is paused or in trouble, or the
  // knowledge is settled. It pauses the setting when it needs a frontier from the logs.
  bool work();

 private:
  void choose_task();
  void start_search(std::optional<uint32_t> base);
  bool search();
  void close_search_round(const RoundReport& all);
  void advance();
  bool scan();
  void scan_states(std::span<const uint64_t> states);
  void close_scan_round(const RoundReport& all);

  Setting& setting_;
  Context& context_;
  Exchange& exchange_;
  Trail& trail_;
  std::unique_ptr<Expander> expander_;
  RoundReport report_;
  size_t next_encoded_ = 0;  // Of the shelf's level that is being read.

  // While a level is being found again.
  std::unique_ptr<Shard> shard_;
  bool from_shelf_ = false;
  uint32_t base_ = 0;
  uint32_t level_ = 0;
  uint32_t stride_ = 1;
  uint64_t shelf_room_bytes_ = 0;

  // A scan tries only the states within so many bits, and is repeated with more if it finds nothing.
  uint32_t reach_bits_ = 16;
};

}  // namespace ringcheck::search

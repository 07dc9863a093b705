// A breadth-first search on one thread, taken in slices, which only tries to show that a model is safe. It
// gives no trace. Not thread-safe.
#pragma once

#include <memory>

#include "search/outcome.h"
#include "shard/shard.h"

namespace ringcheck {

class LoneSearch {
 public:
  enum class Standing : uint8_t {
    kSearching,
    kSafe,
    kUnproved,   // It met a violation, or a state that is stuck.
    kUndecided,  // It met a state that may be stuck.
  };

  explicit LoneSearch(std::shared_ptr<const Model> model);

  // Works for a few milliseconds, and closes one level at most. Only while it is searching. Throws
  // std::bad_alloc if memory has no room.
  void work();

  Standing standing() const { return standing_; }
  uint64_t states() const { return visited_.count; }                // In closed levels.
  uint64_t work_done() const { return closed_work_ + open_work_; }  // As Expansion::work.
  SearchOutcome outcome();                                          // Once it is safe.

 private:
  void close_level();

  std::shared_ptr<const Model> model_;
  Shard shard_;
  Standing standing_ = Standing::kSearching;
  std::vector<uint64_t> level_widths_;
  Tally visited_;
  uint64_t transitions_ = 0;
  uint64_t closed_work_ = 0;
  uint64_t open_work_ = 0;
};

}  // namespace ringcheck

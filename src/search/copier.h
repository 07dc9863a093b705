// Copies a member's checkpoints to its keeper, the next member in the plan, while the search goes on, and
// keeps those of the member before. Only pieces that the keeper lacks are sent.
//
// One keeper has all of a member's partitions, so two losses close together cost a checkpoint only if they
// are of neighbours. Spread over the group, any two would.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "search/context.h"

namespace ringcheck::search {

class Copier {
 public:
  explicit Copier(Setting& setting);

  // Notes a checkpoint that has been written and, if `copy` and the last copy is done, starts to copy it.
  void checkpoint(uint32_t level, const std::vector<Manifest>& manifests, bool copy);

  // Returns true if it did anything.
  bool work();

  // The first copy after a loss is under way, to or from this member. Until it is done one more loss could
  // cost the whole search, so it goes before the search's own work.
  bool urgent() const {
    return setting_.plan.lost_holders && ((sending_ && copied_ == 0) || (keeping_ && !kept_any_));
  }

  std::optional<uint32_t> copying_level() const { return copying_; }
  uint32_t copied_level() const { return copied_; }  // 0 if none in this epoch.
  // What copying the last checkpoint would send.
  uint64_t uncopied_bytes() const { return uncopied_bytes_; }

 private:
  void handle(Link& link, std::string_view payload);
  void answer_offer(Link& link, const std::vector<Manifest>& manifests);

  Setting& setting_;
  Link& keeper_;
  std::optional<uint32_t> copying_;
  uint32_t copied_ = 0;
  bool sending_ = false;
  bool keeping_ = false;
  bool kept_any_ = false;
  std::deque<uint64_t> wanted_;
  std::set<uint64_t> offered_;  // The pieces of the last checkpoint that was copied.
  uint64_t uncopied_bytes_ = 0;
};

}  // namespace ringcheck::search

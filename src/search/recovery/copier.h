// Copies a member's checkpoints to the keepers of its partitions while the search goes on, and keeps the
// copies that others send. Only pieces that a keeper lacks are sent.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "search/plan/epoch_view.h"

namespace ringcheck::search {

class Copier {
 public:
  explicit Copier(const EpochView& epoch) : epoch_(epoch) {}

  // Starts to copy a checkpoint that is in the log. The last one must be done.
  void start(const std::vector<Manifest>& manifests);

  // Sends and takes in about a megabyte. Returns true if it did anything.
  bool work();

  bool done() const { return copies_.empty(); }
  // A keeper has not been able to store its part of the last checkpoint.
  bool failed() const { return failed_; }

 private:
  // To one keeper.
  struct Copy {
    Holding holding;
    std::optional<std::deque<uint64_t>> wanted;  // From the keeper's answer until all is sent.
  };

  size_t send_next(Link& keeper, Copy& copy);
  void handle(Link& link, std::string_view payload);
  std::vector<uint64_t> take_offer(const std::vector<Manifest>& manifests);

  const EpochView& epoch_;
  std::map<MemberId, Copy> copies_;
  bool failed_ = false;
};

}  // namespace ringcheck::search

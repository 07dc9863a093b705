// Copies one checkpoint to the keepers of a member's partitions while the search goes on, and keeps the
// copies that others send. Runs are copied as they are, and only if the keeper lacks them.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "search/log/log.h"
#include "search/plan/epoch_view.h"

namespace ringcheck::search {

class Copier {
 public:
  // The manifests, which are of `level`, must be whole in the log. Each goes to its first `keepers`.
  Copier(const EpochView& epoch, Log& log, uint32_t level, const std::vector<LogManifest>& manifests,
         uint32_t keepers);

  // Sends and takes in about a megabyte. Returns true if it did anything.
  bool work();

  // Every keeper has answered. Others may still be sending to this member.
  bool done() const { return copies_.empty(); }
  bool failed() const { return failed_; }
  bool has_copied_each() const { return uncopied_.empty(); }  // To one keeper at least.

 private:
  struct Stretch {
    uint64_t run = 0;
    uint64_t offset = 0;
    uint64_t end = 0;
  };

  size_t send_next(PeerLane& keeper, std::optional<std::vector<Stretch>>& wanted);
  void handle(PeerLane& link, std::string_view payload);
  std::vector<Stretch> take_offer(const std::vector<LogManifest>& manifests);

  const EpochView& epoch_;
  Log& log_;
  uint32_t level_;
  // By keeper: what it wants, from its answer until all is sent.
  std::map<MemberId, std::optional<std::vector<Stretch>>> copies_;
  std::map<MemberId, std::vector<LogManifest>> offers_;  // By owner, unless the log has refused a part.
  std::vector<MemberId> syncing_;                        // The owners to answer once the log is synced.
  std::map<uint32_t, std::vector<MemberId>> uncopied_;   // The partitions that no keeper has yet, and theirs.
  bool failed_ = false;
};

}  // namespace ringcheck::search

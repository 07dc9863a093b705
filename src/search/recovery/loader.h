// The one way in which partitions reach their owners when an epoch begins, whatever the cause.
//
// A partition's source sends its pieces, from memory if it has them there and otherwise from its log, and the
// manifest last. Pieces that the owner has in its own log, as a keeper does, are only named. The owner
// believes none of it until the pieces are exactly those of the manifest. An owner that has the partition at
// a later level keeps its tables, takes out the states that it has found since the checkpoint, and loads only
// the frontier. The epoch's first round then holds the sum of all partitions against the ledger.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "search/log/share.h"
#include "search/plan/epoch_view.h"

namespace ringcheck::search {

class Loader {
 public:
  // Takes over the share if that can be brought to the plan's level, and otherwise replaces it.
  // From then on the share lists exactly the partitions that are whole at that level.
  Loader(const EpochView& epoch, EpochEnd& end, const Ledger& ledger, Log* log,
         std::unique_ptr<Share>& share);

  // Returns true if it did anything.
  bool work();
  bool done() const { return remote_.partitions.empty() && local_.partitions.empty() && arrivals_.empty(); }

 private:
  // Partitions to hand over, and what is left of the first.
  struct Queue {
    std::deque<uint32_t> partitions;
    std::optional<PieceSource> source;
  };
  struct Arrival {
    std::vector<uint64_t> piece_ids;
    Tally visited;
  };
  // A partition on its way back: the fingerprints left to take out, and then the frontier left to load.
  struct Undo {
    Manifest manifest;
    std::deque<uint64_t> piece_ids;
  };

  void prepare_share();
  void tell_sources();
  bool may_send() const;
  bool in_memory(uint32_t partition) const;
  bool handle_next();
  bool undo_next();
  void begin_undo(uint32_t partition);
  bool undo_piece(uint64_t id);
  bool send_next(Queue& queue);
  std::optional<PieceSource> source_of(uint32_t partition) const;
  bool receive_next();
  void take_logged(uint64_t id);
  void take(const PieceLabel& label, std::string_view bytes);
  void take_manifest(const Manifest& manifest, const Arrival& arrival);
  void arrived(const Manifest& manifest);
  Link& link_to(uint32_t participant) const;

  const EpochView& epoch_;
  EpochEnd& end_;
  const Ledger& ledger_;
  Log* log_;  // Also of a member that only hands over.
  std::unique_ptr<Share>& share_;
  const Plan& plan_;
  uint64_t stamp_;
  uint64_t handled_bytes_ = 0;
  std::deque<uint32_t> ahead_;  // Owned, and in memory at a later level.
  std::optional<Undo> undo_;    // Of the first of them.
  Queue remote_;
  Queue local_;
  std::map<MemberId, std::vector<uint64_t>> held_;  // By new owner, once it has said; ascending.
  std::map<uint32_t, Arrival> arrivals_;
  std::map<uint32_t, uint32_t> awaited_;  // By source: the partitions still to come.
};

}  // namespace ringcheck::search

// The one way in which partitions reach their owners when an epoch begins, whatever the cause.
//
// A partition's source sends its pieces, from memory if it has them there and otherwise from its log, and its
// tallies last. It keeps the partition until the owner has said that it all came, so an epoch that breaks off
// loses none. The epoch's first round then holds the sum of all partitions against the ledger.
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

// Whether the plan goes on from what is in memory.
bool uses_share(const EpochPlan& plan, const Share& share);

class Loader {
 public:
  // Takes over the share if that is at the plan's level, and otherwise replaces it. From then on the share
  // lists exactly the partitions that are whole at that level.
  Loader(const EpochView& epoch, EpochEnd& end, const Ledger& ledger, Log* log,
         std::unique_ptr<Share>& share);

  // Returns true if it did anything.
  bool work();
  bool done() const { return awaited_.empty(); }

 private:
  // Partitions to hand over, and what is left of the first.
  struct Queue {
    std::deque<uint32_t> partitions;
    std::optional<LogManifest> manifest;
    std::optional<PartitionReader> reader;  // If it is in memory.
    size_t next = 0;                        // Of the manifest's pieces, or else of the waypoints.
    size_t pieces = 0;
  };

  void prepare_share(uint64_t floor);
  bool in_memory(uint32_t partition) const;
  bool open(Queue& queue);
  bool send_next(Queue& queue);
  std::optional<Piece> next_piece(Queue& queue);
  bool receive_next();
  void take(uint32_t partition, Piece piece);
  void take_whole(const LogManifest& manifest);
  void expect(uint32_t participant, int more);
  PeerLane& link_to(uint32_t participant) const;

  const EpochView& epoch_;
  EpochEnd& end_;
  Log* log_;
  std::unique_ptr<Share>& share_;
  const EpochPlan& plan_;
  uint64_t handled_bytes_ = 0;
  Queue remote_;
  Queue local_;
  std::map<uint32_t, Tally>
      arrivals_;                     // The visited states that have come, of each partition that is to come.
  std::map<uint32_t, int> awaited_;  // By participant: the partitions that it has yet to send or confirm.
};

}  // namespace ringcheck::search

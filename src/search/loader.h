// The one way in which partitions reach their owners when an epoch begins, whatever the cause.
//
// A partition's source sends its pieces, from memory if it has them there and otherwise from its log, and the
// manifest last. The owner believes none of it until the pieces are exactly those of the manifest. The
// epoch's first round then holds the sum of all partitions against the ledger.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "search/context.h"

namespace ringcheck::search {

class Loader {
 public:
  // Takes the context's share if it is at the plan's level, and otherwise replaces it.
  explicit Loader(Setting& setting);

  // Returns true if it did anything.
  bool work();
  bool done() const { return remote_.partitions.empty() && local_.partitions.empty() && arrivals_.empty(); }

 private:
  // Partitions to hand over, and what is left to read of the first.
  struct Queue {
    std::deque<uint32_t> partitions;
    std::deque<uint64_t> piece_ids;
    std::optional<Manifest> manifest;
  };
  struct Arrival {
    std::vector<uint64_t> piece_ids;
    Tally visited;
  };

  void prepare_share();
  bool in_memory(uint32_t partition) const;
  bool handle_next();
  bool send_next(Queue& queue);
  bool open_from_log(Queue& queue);
  void deliver(const Piece& piece);
  void deliver(const Manifest& manifest);
  bool receive_next();
  void take(const PieceLabel& label, std::string_view bytes);
  void take_manifest(const Manifest& manifest, const Arrival& arrival);
  Link& link_to(uint32_t participant) const;

  Setting& setting_;
  Context& context_;
  const Plan& plan_;
  uint64_t stamp_;
  std::vector<uint32_t> held_;  // The partitions that were in memory.
  uint64_t handled_bytes_ = 0;
  Queue remote_;
  Queue local_;
  std::map<uint32_t, Arrival> arrivals_;
  std::map<uint32_t, uint32_t> awaited_;  // By source: the partitions still to come.
};

}  // namespace ringcheck::search

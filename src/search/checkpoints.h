// The life of a member's checkpoints in one epoch. One is taken, committed once the ledger has its row,
// perhaps copied, and dropped when every member has a later one on its device, unless it is the last copied.
#pragma once

#include <cstdint>
#include <optional>

#include "search/context.h"
#include "search/copier.h"

namespace ringcheck::search {

class Checkpoints {
 public:
  explicit Checkpoints(Setting& setting) : setting_(setting), context_(setting.context), copier_(setting) {}

  // Of the context's share, between levels.
  void take(uint32_t orders);

  void add_to(RoundReport& report) const;
  // Once the round's row is in the ledger.
  void closed_round(const RoundReport& all);

  // Moves copies along. Returns true if it did anything.
  bool work() { return copier_.work(); }
  bool urgent() const { return copier_.urgent(); }

 private:
  void collect(Log& log, uint32_t keep_from, uint32_t keep_level);

  Setting& setting_;
  Context& context_;
  Copier copier_;
  bool uncommitted_ = false;
  std::optional<uint32_t> written_;  // Levels of checkpoints that were logged in full.
  std::optional<uint32_t> syncing_;
  uint32_t durable_ = 0;
  uint32_t collected_ = 0;
};

}  // namespace ringcheck::search

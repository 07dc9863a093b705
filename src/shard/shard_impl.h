// A Shard's private parts, shared by shard.cc (the level) and transfer.cc (checkpoints and moves).
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/error.h"
#include "shard/partitions.h"
#include "shard/shard.h"

namespace ringcheck {

class Shard::Impl {
 public:
  Impl(std::shared_ptr<const Model> model, const PartitionLayout& layout, const ShardOptions& options);

  void expand_frontier(size_t max_states);
  // Fills the start of `room` with the next states of the frontier, and returns that part.
  std::span<uint64_t> read_frontier(std::span<uint64_t> room);
  void start_level();
  void count_frontier();
  // Once no state is left: those that it expanded or lent must be those that it filed or borrowed.
  void check_frontier() const;
  void ensure_level_done() const;
  void ensure_between_levels() const { ensure(!level_started, "this is only allowed between levels"); }

  std::shared_ptr<const Model> model;
  std::unique_ptr<Expander> expander;
  shard::Partitions partitions;
  uint64_t frontier_states = 0;
  bool singly = false;
  std::vector<uint8_t> reached;  // The expander's coverage after its last whole batch, as Shard::coverage().

  // The open level.
  bool level_started = false;
  uint64_t unexpanded = 0;
  std::optional<uint64_t> kept_states;  // If it sends claims.
  std::vector<uint64_t> borrowed;       // Records.
  Tally lent;                           // Less those borrowed.
  LevelSummary level;                   // What expansion has given; the partitions hold the rest.

 private:
  enum class BatchState : uint8_t { kNone, kUnfinished, kRefused };

  bool gather_batch(size_t max_states);
  uint64_t batch_rank() const;
  std::optional<Expansion> expand_batch();
  void check_before_giving_up();
  void take_expansion(const Expansion& expansion);

  shard::LevelReader reader_;
  size_t opened_ = 0;  // The reader is on the last of so many of partitions.all().
  std::vector<uint64_t> batch_room_;
  std::span<uint64_t> batch_;
  BatchState batch_state_ = BatchState::kNone;
  uint32_t refusals_ = 0;
};

}  // namespace ringcheck

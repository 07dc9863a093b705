// The states of some values of progress: a table and a queue for each value. The least value goes first, so
// that few tables are in use at a time. A successor past the last value is an exit, and leaves only once.
//
// It throws std::bad_alloc if the arena is full. Not thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <span>
#include <vector>

#include "shard/store/level_states.h"
#include "shard/store/table.h"
#include "stretch/owner/outlet.h"
#include "stretch/owner/steps.h"

namespace ringcheck::stretch {

class Stretch {
 public:
  Stretch(Values values, Steps& steps, shard::Arena& arena, Outlet& outlet)
      : values(values), steps_(steps), arena_(arena), outlet_(outlet) {}
  ~Stretch() {
    arena_.refund(by_progress_.size() * sizeof(Value) + (found_.count - expanded_.count) * sizeof(Stamp));
  }
  Stretch(const Stretch&) = delete;
  Stretch& operator=(const Stretch&) = delete;

  // The proof must be able to reach them.
  void sow(std::span<const uint64_t> seeds) { file(seeds, values.low); }
  // False unless it is exactly the next batch that the stretch before has made. This one is then spoilt.
  bool enter(const ExitBatch& batch);
  // It takes its entries again from the first batch. All that it has found so far are then seeds.
  void reopen() { in_ = {}; }

  bool has_work() const { return expanded_.count < found_.count; }
  // Takes one batch of steps. While the Steps are midway, nothing else may use them.
  void expand();

  Account account() const;
  // The same, but it reads every table. Throws FailedCheck unless each state was expanded, or has left.
  Account audit() const;

  const Values values;

 private:
  // The low bits of a state's digest. Exits may outlive their stretch's owner, and so its audit. A state that
  // changed while it waited must therefore be found before its successors leave.
  using Stamp = uint32_t;

  struct Value {
    Value(shard::Arena& arena, shard::PageFile& file, size_t words)
        : table(arena), filling(arena, file, words), draining(arena, file, words) {}

    shard::Table table;
    shard::LevelStates filling;
    shard::LevelStates draining;
    shard::LevelReader reader;
    uint64_t unread = 0;       // Of `draining`.
    std::deque<Stamp> stamps;  // Of the states that wait, in order.
  };
  using Entry = std::pair<const shard::Progress, Value>;

  Value& value_at(shard::Progress progress);
  void file(std::span<const uint64_t> records, uint64_t least_progress);
  void gather_batch();

  Steps& steps_;
  shard::Arena& arena_;
  Outlet& outlet_;
  shard::PageFile no_file_{nullptr};
  std::map<shard::Progress, Value> by_progress_;
  std::array<Entry*, 8> recent_{};
  shard::Progress least_waiting_ = UINT32_MAX;  // No lesser value has a queue.

  std::vector<uint64_t> batch_;
  Stamp batch_stamp_ = 0;  // The sum of theirs.
  shard::Progress batch_progress_ = 0;

  Tally found_;
  Tally expanded_;
  Flow in_;
  uint64_t transitions_ = 0;
};

}  // namespace ringcheck::stretch

// The states of some values of progress: a table and a queue for each value. The least value goes first, so
// that few tables are in use at a time. A successor past the last value is an exit, and leaves only once.
//
// A state that may be among those on disk waits as a *candidate*, until many can be looked up together.
//
// It throws std::bad_alloc if the arena is full, and ScratchError. Not thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <span>
#include <vector>

#include "shard/candidates.h"
#include "stretch/owner/outlet.h"
#include "stretch/owner/store.h"

namespace ringcheck::stretch {

class Stretch {
 public:
  // No other stretch of the store may begin at the same value.
  Stretch(Values values, Steps& steps, Store& store, Outlet& outlet)
      : values(values),
        steps_(steps),
        store_(store),
        outlet_(outlet),
        candidates_(store.file, steps.words, store.candidate_bytes) {}
  ~Stretch();
  Stretch(const Stretch&) = delete;
  Stretch& operator=(const Stretch&) = delete;

  // The proof must be able to reach them.
  void sow(std::span<const uint64_t> seeds) { file(seeds, values.low); }
  // False unless it is exactly the next batch that the stretch before has made. This one is then spoilt.
  bool enter(const ExitBatch& batch);
  // It takes its entries again from the first batch. All that it has found so far are then seeds.
  void reopen() { in_ = {}; }

  bool has_work() const { return has_queue() || !candidates_.empty(); }
  bool has_queue() const { return expanded_.count < found_.count; }
  // Takes one batch of steps from the queue. While the Steps are midway, nothing else may use them.
  void expand();

  // It should be given no more states until it has settled some.
  bool is_backed_up() const { return candidates_.due(); }
  // Decides some candidates, if it is backed up or has nothing else to do. True if it did.
  bool settle();

  Account account() const;
  // The same, but it reads every table. Throws FailedCheck unless each state was expanded, or has left.
  Account audit();

  const Values values;

 private:
  // The low bits of a state's digest. Exits may outlive their stretch's owner, and so its audit. A state that
  // changed while it waited must therefore be found before its successors leave.
  using Stamp = uint32_t;

  // Of those that wait, and will be expanded together.
  struct Lot {
    uint32_t states = 0;
    Stamp stamp = 0;  // The sum of theirs.
  };

  // Its queue is what is left of `frontier`, and then `found`.
  struct Value : shard::Partition {
    using Partition::Partition;

    uint64_t unread() const { return frontier.tally().count - expanded; }

    shard::LevelReader reader;
    std::deque<Lot> lots;  // In order. All but the last are full.
  };
  using Entry = std::pair<const shard::Progress, Value>;

  Value& value_at(shard::Progress progress);
  void file(std::span<const uint64_t> records, uint64_t least_progress);
  void insert(const shard::Probe& probe);
  void gather_batch();

  Steps& steps_;
  Store& store_;
  Outlet& outlet_;
  const size_t lot_states_ = steps_.batch_words / steps_.words;
  size_t lots_ = 0;  // Of all values.
  shard::Candidates candidates_;
  std::map<shard::Progress, Value> by_progress_;
  std::array<Entry*, 8> recent_{};
  shard::Progress least_waiting_ = UINT32_MAX;  // No lesser value has a queue.

  std::vector<uint64_t> batch_;
  Stamp batch_stamp_ = 0;
  shard::Progress batch_progress_ = 0;

  Tally found_;
  Tally expanded_;
  Flow in_;
  uint64_t transitions_ = 0;
};

}  // namespace ringcheck::stretch

// Delayed duplicate detection: states that a run's filter admitted, and that wait to be looked up on disk.
//
// They are looked up in the order in which the runs lie, when a batch is full or the level ends. So a block
// is read once for all of a batch, and many reads are under way together. The delay changes no level, since a
// level is not closed until all of its candidates have been decided.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "shard/partition.h"

namespace ringcheck::shard {

// A successor on its way into a partition.
struct Probe {
  Fingerprint fingerprint;
  Progress progress;
  Slice* slice;
  Partition* partition;
  const uint64_t* record;

  // Finds its slice, and starts to fetch what a look into that will read. False if there is no memory.
  [[gnu::always_inline]] bool aim() {
    slice = partition->visited.slice_for(progress, fingerprint);
    if (slice == nullptr) [[unlikely]] {
      return false;
    }
    slice->table.prefetch(fingerprint);
    ++slice->heat;
    if (slice->run) slice->run->prefetch(fingerprint);
    return true;
  }
  bool may_be_on_disk() const { return slice->run != nullptr && slice->run->may_hold(fingerprint); }
};

// One thread at a time.
class Candidates {
 public:
  Candidates(const PageFile& file, size_t record_words, size_t batch_bytes)
      : file_(file), record_words_(record_words), batch_bytes_(batch_bytes) {}

  // Copies the record.
  void add(const Probe& probe);

  bool empty() const { return filling_.entries.empty() && !deciding(); }
  // Whether decide() should be called before more are added. A batch is decided while the next one fills its
  // first half, which gives the disk time to read ahead.
  bool due() const {
    const size_t bytes = filling_.records.size() * sizeof(uint64_t) + filling_.entries.size() * sizeof(Entry);
    return deciding() ? 2 * bytes * sorted_.entries.size() > unread_ * batch_bytes_ : bytes >= batch_bytes_;
  }

  // Looks up a few, and returns those that are not on disk. They last until the next call, and must go into
  // their tables before anything is spilled.
  std::span<const Probe> decide();

  // The tally of those that were on disk, since the last call.
  Tally take_repeats() { return std::exchange(repeats_, {}); }

  void clear();

 private:
  struct Entry {
    Partition* partition;
    uint64_t key;
    Fingerprint fingerprint;
    Progress progress;
    uint32_t record;
  };

  struct Batch {
    std::vector<Entry> entries;
    std::vector<uint64_t> records;
  };

  bool deciding() const { return next_ < sorted_.entries.size(); }
  void read_ahead();

  const PageFile& file_;
  size_t record_words_;
  size_t batch_bytes_;
  Batch filling_;
  Batch sorted_;
  size_t next_ = 0;    // Of sorted_.entries, to decide,
  size_t unread_ = 0;  // and to read ahead.
  std::vector<Probe> absent_;
  Tally repeats_;
};

}  // namespace ringcheck::shard

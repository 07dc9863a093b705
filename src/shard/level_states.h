// One partition's states in one level, with their fingerprints.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <utility>
#include <vector>

#include "shard/fingerprint.h"
#include "shard/record_list.h"

namespace ringcheck::shard {

// One thread at a time. The arena must outlive it.
class LevelStates {
 public:
  LevelStates(Arena& arena, size_t record_words) : records_(arena, record_words), fingerprints_(arena, 2) {}

  // Returns the copy of the record. Null, and nothing is added, if the budget forbids it.
  uint64_t* add(const uint64_t* record, Fingerprint fingerprint, Progress progress) {
    if (!records_.reserve() || !fingerprints_.reserve()) [[unlikely]] {
      return nullptr;
    }
    uint64_t* copy = records_.append();
    std::memcpy(copy, record, records_.record_words() * sizeof(uint64_t));
    uint64_t* words = fingerprints_.append();
    words[0] = fingerprint.high;
    words[1] = uint64_t{progress} << 32 | fingerprint.low;
    if (fingerprint.low < sample_below_) [[unlikely]] {
      sample_.insert(sample_.end(), record, record + records_.record_words() - 1);
    }
    totals_.tally += fingerprint.tally(progress);
    totals_.min_progress = std::min(totals_.min_progress, progress);
    totals_.max_progress = std::max(totals_.max_progress, progress);
    return copy;
  }

  template <typename Visit>
  void for_each_fingerprint(Visit visit) const {
    fingerprints_.for_each([&](const uint64_t* words) {
      visit(static_cast<Progress>(words[1] >> 32), Fingerprint{words[0], static_cast<uint32_t>(words[1])});
    });
  }

  // The next few records in the order of their adding, or none if all have been read. More may come later.
  std::span<const uint64_t> read(size_t max_states) {
    if (cursor_.states == totals_.tally.count) return {};
    if (cursor_.word == records_.block(cursor_.block).size()) {
      ++cursor_.block;
      cursor_.word = 0;
    }
    const std::span<const uint64_t> rest = records_.block(cursor_.block).subspan(cursor_.word);
    const size_t count = std::min(max_states, rest.size() / records_.record_words());
    cursor_.states += count;
    cursor_.word += count * records_.record_words();
    return rest.first(count * records_.record_words());
  }
  uint64_t states_read() const { return cursor_.states; }
  void rewind() { cursor_ = {}; }

  void set_sampling(uint32_t below) { sample_below_ = below; }
  std::span<const uint64_t> sample() const { return sample_; }

  const RecordList& records() const { return records_; }
  const Tally& tally() const { return totals_.tally; }
  Progress min_progress() const { return totals_.min_progress; }
  Progress max_progress() const { return totals_.max_progress; }
  size_t bytes() const { return records_.bytes() + fingerprints_.bytes(); }

  void clear() {
    records_.clear();
    fingerprints_.clear();
    sample_.clear();
    totals_ = {};
    cursor_ = {};
  }

  // Moves the states of `other` here, in place of these. Those that have been read stay so.
  void take(LevelStates& other) {
    records_.take(other.records_);
    fingerprints_.take(other.fingerprints_);
    sample_ = std::exchange(other.sample_, {});
    totals_ = std::exchange(other.totals_, {});
    cursor_ = std::exchange(other.cursor_, {});
  }

 private:
  struct Totals {
    Tally tally;
    Progress min_progress = UINT32_MAX;
    Progress max_progress = 0;
  };

  struct Cursor {
    uint64_t states = 0;
    size_t block = 0;
    size_t word = 0;
  };

  Totals totals_;
  RecordList records_;
  RecordList fingerprints_;
  Cursor cursor_;
  uint32_t sample_below_ = 0;
  std::vector<uint64_t> sample_;
};

}  // namespace ringcheck::shard

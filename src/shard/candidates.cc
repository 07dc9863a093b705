#include "shard/candidates.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace ringcheck::shard {
namespace {

// One call decides those that the call before began to read: at most so many, in so many stretches of disk.
constexpr size_t kCandidatesPerCall = 4096;
constexpr size_t kReadsPerCall = 128;
// Blocks that start no further apart than this are read as one.
constexpr uint64_t kGapBytes = 12 << 10;
constexpr uint64_t kMostReadBytes = 128 << 10;

}  // namespace

void Candidates::add(const Probe& probe) {
  const uint64_t key = probe.partition->visited.key(probe.progress, probe.fingerprint);
  filling_.entries.push_back({probe.partition, key, probe.fingerprint, probe.progress,
                              static_cast<uint32_t>(filling_.entries.size())});
  filling_.records.insert(filling_.records.end(), probe.record, probe.record + record_words_);
}

void Candidates::read_ahead() {
  const size_t end = std::min(sorted_.entries.size(), unread_ + kCandidatesPerCall);
  uint64_t first = 0;
  uint64_t last = 0;
  size_t reads = 0;
  for (; unread_ < end; ++unread_) {
    const Entry& entry = sorted_.entries[unread_];
    const uint64_t offset = entry.partition->visited.slice_for(entry.progress, entry.fingerprint)
                                ->run->offset_of(entry.fingerprint);
    if (reads == 0 || offset < last || offset > last + kGapBytes || offset >= first + kMostReadBytes) {
      if (reads == kReadsPerCall) break;
      if (reads++ > 0) file_.prefetch(first, last + kLeastPageBytes - first);
      first = offset;
    }
    last = offset;
  }
  if (reads > 0) file_.prefetch(first, last + kLeastPageBytes - first);
}

std::span<const Probe> Candidates::decide() {
  absent_.clear();
  if (!deciding()) {
    sorted_ = std::exchange(filling_, {});
    next_ = unread_ = 0;
    std::ranges::sort(sorted_.entries, {}, [](const Entry& entry) {
      return std::tuple(entry.partition->number, entry.progress, entry.key, entry.record);
    });
  }
  const size_t end = unread_;
  read_ahead();
  for (; next_ < end; ++next_) {
    const Entry& entry = sorted_.entries[next_];
    Slice* slice = entry.partition->visited.slice_for(entry.progress, entry.fingerprint);
    if (slice->run->holds(entry.fingerprint)) {
      repeats_ += entry.fingerprint.tally(entry.progress);
      continue;
    }
    absent_.push_back({entry.fingerprint, entry.progress, slice, entry.partition,
                       &sorted_.records[entry.record * record_words_]});
  }
  return absent_;
}

void Candidates::clear() {
  filling_ = {};
  sorted_ = {};
  next_ = unread_ = 0;
}

}  // namespace ringcheck::shard

#include "shard/table.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

namespace ringcheck::shard {
namespace {

// How full a table may get, how full it is after growing, and how many buckets past its home a probe often
// goes.
struct Loads {
  size_t most_percent;
  size_t grown_percent;
  size_t reach;
};

constexpr Loads kTightestLoads = {90, 81, 4};

Loads loads_for(const Arena& arena) {
  if (arena.used_bytes() < arena.budget_bytes() / 4) return {66, 33, 1};
  if (arena.used_bytes() < arena.budget_bytes() / 2) return {82, 58, 2};
  return kTightestLoads;
}

}  // namespace

Table::Table(Arena& arena) : arena_(arena) { segments_.push_back(new_segment()); }

Table::~Table() {
  for (Bucket* segment : segments_) arena_.release(segment, segment_bytes());
}

bool Table::erase(Fingerprint fingerprint) {
  for (size_t index = home(fingerprint);; index = after(index)) {
    Bucket& here = bucket(index);
    const uint32_t slot = here.find(fingerprint);
    if (slot == kSlots) {
      if (here.is_open()) return false;
      continue;
    }
    const uint32_t last = here.count() - 1;
    here.lows[slot] = here.lows[last];
    here.highs[slot] = here.highs[last];
    here.fill = here.is_open() ? last : last + kWasFull;
    ++holes_;
    --size_;
    digest_ -= fingerprint.digest();
    return true;
  }
}

bool Table::make_room(size_t more) {
  const size_t wanted = size_ + more;
  for (const Loads& loads : {loads_for(arena_), kTightestLoads}) {
    // Under the number of slots, so every probe ends at an open bucket.
    const auto capacity = [&](size_t buckets) { return buckets * kSlots * loads.most_percent / 100; };
    if (wanted + holes_ > capacity(buckets_)) {
      size_t buckets = std::max(buckets_, wanted * 100 / (kSlots * loads.grown_percent));
      buckets =
          buckets < kBucketsPerSegment ? std::bit_floor(buckets) : buckets - buckets % kBucketsPerSegment;
      while (capacity(buckets) < wanted) buckets += std::min(buckets, kBucketsPerSegment);
      if (!arena_.has_room((buckets - buckets_) * sizeof(Bucket))) continue;
      rebuild(buckets);
    }
    room_ = capacity(buckets_) - size_ - holes_;
    reach_ = loads.reach;
    return true;
  }
  return false;
}

// New segments are taken as the entries reach them, and old ones released as they empty.
void Table::rebuild(size_t buckets) {
  const size_t old_segment_bytes = segment_bytes();
  const std::vector<Bucket*> old_segments =
      std::exchange(segments_, std::vector<Bucket*>((buckets + kBucketsPerSegment - 1) / kBucketsPerSegment));
  buckets_ = buckets;
  holes_ = 0;
  const auto place = [&](Fingerprint fingerprint) {
    for (size_t index = home(fingerprint);; index = after(index)) {
      Bucket*& segment = segments_[index / kBucketsPerSegment];
      if (segment == nullptr) segment = new_segment();
      Bucket& here = segment[index % kBucketsPerSegment];
      if (here.is_open()) return here.append(fingerprint);
    }
  };
  for (Bucket* segment : old_segments) {
    for (const Bucket& old : std::span(segment, old_segment_bytes / sizeof(Bucket))) {
      for (uint32_t slot = 0; slot < old.count(); ++slot) place(old.entry(slot));
    }
    arena_.release(segment, old_segment_bytes);
  }
  for (Bucket*& segment : segments_) {
    if (segment == nullptr) segment = new_segment();
  }
}

Table::Bucket* Table::new_segment() {
  return static_cast<Bucket*>(std::memset(arena_.allocate(segment_bytes()), 0, segment_bytes()));
}

}  // namespace ringcheck::shard

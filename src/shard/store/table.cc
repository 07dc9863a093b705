#include "shard/store/table.h"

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
  if (arena.is_frugal) return kTightestLoads;
  const double fill = arena.fill();
  if (fill < 0.3) return {66, 33, 1};
  // The tightest tables cost more time than moving their excess to disk does. But tables of one size all grow
  // at once, which is faster than anything moves there.
  if (fill < (arena.can_spill ? 1.03 : 0.6)) return {82, 58, 2};
  return kTightestLoads;
}

}  // namespace

Table::Table(Arena& arena, uint64_t multiplier, Marks new_marks)
    : multiplier_(multiplier), new_marks_(new_marks), arena_(arena) {
  segments_.push_back(first_segment_ = new_segment());
}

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
    saved_ -= here.marks_of(slot) & kSaved;
    constexpr uint32_t kBoth = kSaved | kLate;
    here.marks = ((here.marks & ~(kBoth << slot)) | here.marks_of(last) << slot) & ~(kBoth << last);
    here.fill = here.is_open() ? last : last + kWasFull;
    ++holes_;
    --size_;
    upper_ -= key(fingerprint) >> 63;
    digest_ -= fingerprint.digest();
    return true;
  }
}

void Table::collect(uint64_t first, uint64_t last, std::vector<Fingerprint>& out, Marks skipped) const {
  const size_t homes = bucket_of(last) - bucket_of(first) + 1;
  for (size_t read = 1, index = bucket_of(first); read <= buckets_; ++read, index = after(index)) {
    const Bucket& here = bucket(index);
    for (uint32_t slot = 0; slot < here.count(); ++slot) {
      if ((here.marks_of(slot) & skipped) != 0) continue;
      if (key(here.entry(slot)) - first <= last - first) out.push_back(here.entry(slot));
    }
    if (read >= homes && here.is_open()) return;
  }
}

bool Table::is_intact() const {
  Tally read;
  for (size_t index = 0; index < buckets_; ++index) {
    const Bucket& here = bucket(index);
    // Without a branch on the count, which could not be predicted.
    for (uint32_t slot = 0; slot < kSlots; ++slot) {
      read.digest += here.entry(slot).digest() * static_cast<uint64_t>(slot < here.count());
    }
    read.count += here.count();
  }
  return read == Tally{size_, digest_};
}

void Table::end_saving(bool saved) {
  const bool may_have_late = std::exchange(new_marks_, 0) != 0;
  if (saved_ == size_ || !(saved || may_have_late)) return;
  size_t all_late = 0;
  for (size_t index = 0; index < buckets_; ++index) {
    Bucket& here = bucket(index);
    const uint32_t late = here.marks / kLate;
    all_late += std::popcount(late);
    here.marks = saved ? ((1U << here.count()) - 1) & ~late : here.marks % kLate;
  }
  if (saved) saved_ = size_ - all_late;
}

// Rounded down to what the arena gives, unless that is too few for any load.
size_t Table::buckets_for(size_t size, size_t percent) {
  size_t buckets = std::max<size_t>(1, size * 100 / (kSlots * percent));
  buckets = buckets < kBucketsPerSegment ? std::bit_floor(buckets) : buckets - buckets % kBucketsPerSegment;
  while (buckets * kSlots * kTightestLoads.most_percent / 100 < size)
    buckets += std::min(buckets, kBucketsPerSegment);
  return buckets;
}

bool Table::split_into(Table& lower, Table& upper) {
  const size_t buckets = buckets_for(std::max(upper_, size_ - upper_), loads_for(arena_).grown_percent);
  if (!arena_.reserve(2 * buckets * sizeof(Bucket))) return false;
  const std::array halves = {&lower, &upper};
  for (Table* half : halves) half->rebuild(buckets);
  for (size_t index = 0; index < buckets_; ++index) {
    const Bucket& here = bucket(index);
    for (uint32_t slot = 0; slot < here.count(); ++slot) {
      const Fingerprint fingerprint = here.entry(slot);
      Table& half = *halves[key(fingerprint) >> 63];
      half.place(here, slot);
      half.saved_ += here.marks_of(slot) & kSaved;
      half.digest_ += fingerprint.digest();
      half.upper_ += half.key(fingerprint) >> 63;
    }
  }
  lower.size_ = size_ - upper_;
  upper.size_ = upper_;
  clear();
  return true;
}

void Table::clear() {
  for (Bucket* segment : std::exchange(segments_, {})) arena_.release(segment, segment_bytes());
  buckets_ = 1;
  room_ = size_ = saved_ = upper_ = digest_ = holes_ = 0;
  split_due_ = false;
  segments_.push_back(first_segment_ = new_segment());
}

bool Table::make_room() {
  const size_t wanted = size_ + 1;
  for (const Loads& loads : {loads_for(arena_), kTightestLoads}) {
    // Under the number of slots, so every probe ends at an open bucket.
    const auto capacity = [&](size_t buckets) { return buckets * kSlots * loads.most_percent / 100; };
    if (wanted + holes_ > capacity(buckets_)) {
      size_t buckets = std::max(buckets_, buckets_for(wanted, loads.grown_percent));
      while (capacity(buckets) < wanted) buckets += std::min(buckets, kBucketsPerSegment);
      if (!arena_.reserve((buckets - buckets_) * sizeof(Bucket))) continue;
      rebuild(buckets);
    }
    room_ = capacity(buckets_) - size_ - holes_;
    reach_ = loads.reach;
    // A large table looks again a little early, so that there is time to split it before it must grow.
    const size_t notice = 2 * bytes() > arena_.table_bytes ? buckets_ / 16 + 1 : 0;
    split_due_ = split_due_ || room_ <= notice;
    arena_.split_due = arena_.split_due || split_due_;
    room_ -= split_due_ ? 0 : notice;
    return true;
  }
  return false;
}

inline void Table::place(const Bucket& from, uint32_t slot) {
  const Fingerprint fingerprint = from.entry(slot);
  for (size_t index = home(fingerprint);; index = after(index)) {
    Bucket*& segment = segments_[index / kBucketsPerSegment];
    if (segment == nullptr) segment = new_segment();
    Bucket& here = segment[index % kBucketsPerSegment];
    if (!here.is_open()) continue;
    return here.append(fingerprint, from.marks_of(slot));
  }
}

// New segments are taken as the entries reach them, and old ones released as they empty.
void Table::rebuild(size_t buckets) {
  const size_t old_segment_bytes = segment_bytes();
  const std::vector<Bucket*> old_segments =
      std::exchange(segments_, std::vector<Bucket*>((buckets + kBucketsPerSegment - 1) / kBucketsPerSegment));
  buckets_ = buckets;
  holes_ = 0;
  for (Bucket* segment : old_segments) {
    for (const Bucket& old : std::span(segment, old_segment_bytes / sizeof(Bucket))) {
      for (uint32_t slot = 0; slot < old.count(); ++slot) place(old, slot);
    }
    arena_.release(segment, old_segment_bytes);
  }
  for (Bucket*& segment : segments_) {
    if (segment == nullptr) segment = new_segment();
  }
  first_segment_ = segments_.front();
}

Table::Bucket* Table::new_segment() {
  return static_cast<Bucket*>(std::memset(arena_.allocate(segment_bytes()), 0, segment_bytes()));
}

}  // namespace ringcheck::shard

#include "shard/store/visited_set.h"

#include <vector>

namespace ringcheck::shard {
namespace {

constexpr size_t kTableOverheadBytes = 192;  // The map's node, and the heap's own records.

template <typename SliceType, typename Visit>
void for_each_leaf(SliceType& slice, const Visit& visit) {
  if (!slice.halves[0]) return visit(slice);
  for (const auto& half : slice.halves) for_each_leaf<SliceType>(*half, visit);
}

Tally tally_of(Progress progress, const Slice& root) {
  Tally total;
  for_each_leaf(root, [&](const Slice& slice) { total += slice.tally(progress); });
  return total;
}

}  // namespace

VisitedSet::~VisitedSet() { arena_.refund(roots_.size() * kTableOverheadBytes); }

Slice* VisitedSet::find_or_add(Progress progress, Fingerprint first) {
  auto found = roots_.find(progress);
  if (found == roots_.end()) {
    if (!arena_.reserve(kTableOverheadBytes + kCacheLineBytes)) return nullptr;
    arena_.charge(kTableOverheadBytes);
    found = roots_.try_emplace(progress, arena_, first.digest() | 1, new_marks_).first;
  }
  recent_[progress % recent_.size()] = &*found;
  return &found->second;
}

void VisitedSet::for_each_slice(const std::function<void(Slice&)>& visit) {
  for (auto& [progress, root] : roots_) for_each_leaf(root, visit);
}

void VisitedSet::retire(Progress below) {
  while (!roots_.empty() && roots_.begin()->first < below) {
    const auto& [progress, root] = *roots_.begin();
    // No audit will read these entries, and one that has changed may have let its state be counted twice.
    for_each_leaf(root,
                  [](const Slice& slice) { check_own_work(slice.table.is_intact(), kChangedFingerprint); });
    recent_[progress % recent_.size()] = nullptr;
    retired_ += tally_of(progress, root);
    arena_.refund(kTableOverheadBytes);
    roots_.erase(roots_.begin());
  }
}

bool VisitedSet::visit_piece(Shard::Cursor& at, const Visit& visit, Marks skipped) const {
  std::vector<Fingerprint> fingerprints;
  auto entry = roots_.lower_bound(at.part);
  for (size_t visited = 0; entry != roots_.end() && visited < kPieceFingerprints;) {
    const Slice* slice = &entry->second;
    int depth = 0;
    for (; slice->halves[0]; ++depth) slice = slice->halves[at.key << depth >> 63].get();
    // The keys that share `bits` leading bits with at.key, from it on.
    const int bits = depth + std::bit_width(slice->size() / kPieceFingerprints);
    const uint64_t last = at.key | UINT64_MAX >> bits;
    fingerprints.clear();
    slice->table.collect(at.key << depth, last << depth, fingerprints, skipped);
    if (slice->run && (skipped & kSaved) == 0)
      slice->run->collect(at.key << depth, last << depth, fingerprints);
    if (!fingerprints.empty()) visit(entry->first, fingerprints);
    visited += (slice->size() >> (bits - depth)) + 1;
    at = {entry->first + uint64_t{last == UINT64_MAX}, last + 1};
    if (last == UINT64_MAX) ++entry;
  }
  return entry != roots_.end();
}

void VisitedSet::begin_saving() {
  new_marks_ = kLate;
  for_each_slice([](Slice& slice) { slice.table.begin_saving(); });
}

void VisitedSet::end_saving(bool saved) {
  new_marks_ = 0;
  for_each_slice([&](Slice& slice) { slice.table.end_saving(saved); });
}

std::optional<uint64_t> VisitedSet::unsaved() const {
  uint64_t count = 0;
  bool spilled = false;
  for (const auto& [progress, root] : roots_) {
    for_each_leaf(root, [&](const Slice& slice) {
      count += slice.table.unsaved();
      spilled = spilled || slice.run;
    });
  }
  return spilled ? std::nullopt : std::optional(count);
}

Tally VisitedSet::live() const {
  Tally total;
  for (const auto& [progress, root] : roots_) total += tally_of(progress, root);
  return total;
}

uint64_t VisitedSet::fixed_bytes() const { return roots_.size() * (kTableOverheadBytes + kCacheLineBytes); }

uint64_t VisitedSet::bytes() const {
  uint64_t total = roots_.size() * kTableOverheadBytes;
  for (const auto& [progress, root] : roots_) {
    for_each_leaf(root, [&](const Slice& slice) { total += slice.bytes(); });
  }
  return total;
}

}  // namespace ringcheck::shard

#include "shard/store/slice.h"

#include <bit>

namespace ringcheck::shard {
namespace {

constexpr size_t kFingerprintsPerMerge = 8 << 10;  // They stay in the cache.

// Only fingerprints that were made to share their keys can run out of bits.
bool has_bits_left(const Slice& slice) { return slice.table.multiplier() << 24 != 0; }

std::unique_ptr<Slice> empty_half(const Slice& slice, Arena& arena) {
  return std::make_unique<Slice>(arena, slice.table.multiplier() << 1, slice.table.new_marks());
}

int folds_of(const Slice& slice) { return slice.run ? slice.run->folds() : 0; }

// Of the slice's keys, those whose first `bits` (0 or 1) are `side`. Null if the disk is full.
std::unique_ptr<SortedRun> write_run(const Slice& slice, int bits, uint64_t side, Arena& arena,
                                     PageFile& file) {
  auto run = std::make_unique<SortedRun>(arena, file, slice.table.multiplier() << bits, slice.size() >> bits,
                                         folds_of(slice));
  const size_t per_merge = slice.run ? 4 * kFingerprintsPerMerge : kFingerprintsPerMerge;
  const uint64_t span = UINT64_MAX >> std::max<int>(bits, std::bit_width(slice.size() / per_merge));
  std::vector<Fingerprint> fingerprints;
  for (uint64_t first = side << 63;; first += span + 1) {
    fingerprints.clear();
    slice.collect(first, first + span, fingerprints);
    if (!run->append(fingerprints)) return nullptr;
    if (first + span == (side << 63 | UINT64_MAX >> bits)) break;
  }
  return run->finish() ? std::move(run) : nullptr;
}

}  // namespace

void Slice::collect(uint64_t first, uint64_t last, std::vector<Fingerprint>& out) const {
  table.collect(first, last, out);
  if (run) run->collect(first, last, out);
}

bool Slice::split(Arena& arena) {
  if (!has_bits_left(*this)) return false;
  std::array made = {empty_half(*this, arena), empty_half(*this, arena)};
  if (!table.split_into(made[0]->table, made[1]->table)) return false;
  halves = std::move(made);
  return true;
}

bool Slice::spill(Arena& arena, PageFile& file) {
  if (!arena.reserve(SortedRun::memory_bytes(size(), folds_of(*this)))) return false;
  if (size() * kTightBytesPerFingerprint <= arena.table_bytes || !has_bits_left(*this)) {
    std::unique_ptr<SortedRun> merged = write_run(*this, 0, 0, arena, file);
    if (!merged) return false;
    run = std::move(merged);
  } else {
    std::array<std::unique_ptr<Slice>, 2> made;
    for (const uint64_t side : {0, 1}) {
      made[side] = empty_half(*this, arena);
      made[side]->heat = heat / 2;
      made[side]->run = write_run(*this, 1, side, arena, file);
      if (!made[side]->run) return false;
    }
    halves = std::move(made);
    run.reset();
  }
  table.clear();
  return true;
}

}  // namespace ringcheck::shard

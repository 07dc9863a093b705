// A Shard's partitions as bytes, for logs, moves and recovery.
#include "shard/encoding/fingerprint_list.h"
#include "shard/encoding/record_stream.h"
#include "shard/shard_impl.h"

namespace ringcheck {

using shard::Fingerprint;
using shard::FingerprintRun;
using shard::LevelStates;
using shard::Partition;
using shard::Partitions;
using shard::Progress;
using shard::RecordReader;

namespace {

constexpr size_t kFingerprintsPerStretch = 1024;
constexpr size_t kPrefetchDistance = 24;

// Passes a list's fingerprints to `take`, a stretch of one run at a time, and returns their tally. Nothing if
// the bytes are malformed or `take` returns false.
template <typename Take>
std::optional<Tally> read_runs(std::string_view bytes, const Take& take) {
  Tally total;
  while (!bytes.empty()) {
    const std::optional<FingerprintRun> run = shard::read_run(bytes);
    if (!run) return std::nullopt;
    for (size_t first = 0; first < run->count; first += kFingerprintsPerStretch) {
      const FingerprintRun stretch = {run->progress, std::min(kFingerprintsPerStretch, run->count - first),
                                      run->bytes.substr(first * shard::kFingerprintBytes)};
      Tally tally;
      for (size_t index = 0; index < stretch.count; ++index) tally += stretch[index].tally(run->progress);
      if (!take(stretch, tally)) return std::nullopt;
      total += tally;
    }
  }
  return total;
}

// False as soon as `change` is, which is given null if there is no memory for a slice.
template <typename Change>
bool change_each(shard::VisitedSet& visited, const FingerprintRun& run, const Change& change) {
  for (size_t index = 0; index < run.count + kPrefetchDistance; ++index) {
    if (const shard::Slice* later =
            index < run.count ? visited.slice_for(run.progress, run[index]) : nullptr) {
      later->table.prefetch(run[index]);
    }
    if (index < kPrefetchDistance) continue;
    const Fingerprint fingerprint = run[index - kPrefetchDistance];
    if (!change(visited.slice_for(run.progress, fingerprint), fingerprint)) return false;
  }
  return true;
}

}  // namespace

bool Shard::encode_frontier(uint32_t partition, Cursor& at, std::string& out) const {
  const LevelStates& frontier = impl_->partitions.at(partition).frontier;
  if (at.part < frontier.pieces()) frontier.encode(at.part, out);
  return ++at.part < frontier.pieces();
}

void Shard::keep_fingerprints() {
  impl_->ensure_between_levels();
  for (Partition* partition : impl_->partitions.all()) partition->found.keep_fingerprints();
}

bool Shard::encode_fingerprints(uint32_t partition, Cursor& at, std::string& out) const {
  const LevelStates& frontier = impl_->partitions.at(partition).frontier;
  shard::FingerprintListWriter writer(out);
  if (at.part < frontier.pieces() && frontier.has_fingerprints()) {
    frontier.write_fingerprints(at.part, writer);
  } else if (at.part < frontier.pieces()) {
    shard::LevelReader reader;
    reader.open(frontier, at.part);
    impl_->partitions.for_each_fingerprint(
        reader, [&](Progress progress, Fingerprint fingerprint) { writer.add(progress, fingerprint); });
  }
  writer.finish();
  return ++at.part < frontier.pieces();
}

bool Shard::encode_visited(uint32_t partition, Cursor& at, std::string& out) const {
  impl_->ensure_between_levels();
  const shard::VisitedSet& visited = impl_->partitions.at(partition).visited;
  shard::write_list_header(at == Cursor{} ? visited.retired() : Tally{}, out);
  return visited.visit_piece(at, [&](Progress progress, std::span<const Fingerprint> some) {
    char* next = shard::start_run(progress, some.size(), out);
    for (const Fingerprint fingerprint : some) next = shard::write_fingerprint(fingerprint, next);
  });
}

std::optional<Tally> Shard::import_fingerprints(uint32_t partition, std::string_view bytes) {
  impl_->ensure_between_levels();
  Partitions& partitions = impl_->partitions;
  shard::VisitedSet& visited = partitions.at(partition).visited;
  const std::optional<Tally> retired = shard::read_list_header(bytes);
  if (!retired) return std::nullopt;
  visited.add_retired(*retired);
  const auto insert = [&](shard::Slice* slice, Fingerprint fingerprint) {
    const shard::Insertion insertion =
        slice != nullptr ? slice->table.insert(fingerprint) : shard::Insertion::kNoRoom;
    partitions.out_of_memory |= insertion == shard::Insertion::kNoRoom;
    return insertion == shard::Insertion::kNew;
  };
  const std::optional<Tally> listed = read_runs(bytes, [&](const FingerprintRun& run, const Tally& tally) {
    if (run.progress < partitions.retired_below()) {
      visited.add_retired(tally);
      return true;
    }
    partitions.make_room();
    return change_each(visited, run, insert);
  });
  return listed ? std::optional(*retired + *listed) : std::nullopt;
}

std::optional<Tally> Shard::forget(uint32_t partition, std::string_view bytes) {
  impl_->ensure_between_levels();
  Partitions& partitions = impl_->partitions;
  if (shard::read_list_header(bytes) != Tally{}) return std::nullopt;
  const auto erase = [&](shard::Slice* slice, Fingerprint fingerprint) {
    return slice != nullptr && slice->erase(fingerprint);
  };
  return read_runs(bytes, [&](const FingerprintRun& run, const Tally& /*tally*/) {
    return run.progress >= partitions.retired_below() &&
           change_each(partitions.at(partition).visited, run, erase);
  });
}

std::optional<Tally> Shard::import_frontier(uint32_t partition, std::string_view bytes) {
  impl_->ensure_between_levels();
  Partitions& partitions = impl_->partitions;
  const shard::Fingerprinter& fingerprinter = partitions.fingerprinter();
  LevelStates& frontier = partitions.at(partition).frontier;
  const Tally before = frontier.tally();
  const auto add = [&](std::span<const uint64_t> records) {
    partitions.make_room();
    for (size_t at = 0; at < records.size() && !partitions.out_of_memory; at += partitions.record_words()) {
      const shard::WordSums sums = fingerprinter.sums_of(&records[at]);
      const Progress progress = fingerprinter.progress(&records[at]);
      if (fingerprinter.partition(sums) != partition || progress < partitions.retired_below()) return false;
      partitions.out_of_memory =
          frontier.add(&records[at], shard::Fingerprinter::fingerprint(sums), progress) == nullptr;
    }
    return !partitions.out_of_memory;
  };
  const bool taken = RecordReader(bytes, partitions.state_words(), partitions.record_words()).read(add);
  const Tally added = frontier.tally() - before;
  impl_->frontier_states += added.count;
  return taken ? std::optional(added) : std::nullopt;
}

void Shard::clear_frontier(uint32_t partition) {
  impl_->ensure_between_levels();
  impl_->frontier_states -= frontier_tally(partition).count;
  impl_->partitions.at(partition).frontier.clear();
}

void Shard::import_retired(uint32_t partition, const Tally& retired) {
  impl_->ensure_between_levels();
  impl_->partitions.at(partition).visited.add_retired(retired);
}

void Shard::clear(uint32_t partition) {
  clear_frontier(partition);
  impl_->partitions.clear(partition);
  impl_->partitions.out_of_memory = false;
}

}  // namespace ringcheck

// A Shard's partitions as bytes, for checkpoints and moves.
#include "shard/encoding/fingerprint_list.h"
#include "shard/encoding/record_stream.h"
#include "shard/shard_impl.h"

namespace ringcheck {

using shard::Fingerprint;
using shard::FingerprintRun;
using shard::LevelStates;
using shard::Partitions;
using shard::Progress;
using shard::RecordReader;

namespace {

constexpr size_t kFingerprintsPerStretch = 1024;
constexpr size_t kPrefetchDistance = 24;

// False if one is there already, or there is no memory.
bool insert_all(Partitions& partitions, shard::VisitedSet& visited, const FingerprintRun& run, size_t first,
                size_t end) {
  for (size_t index = first; index < end + kPrefetchDistance; ++index) {
    if (const shard::Slice* later = index < end ? visited.slice_for(run.progress, run[index]) : nullptr) {
      later->table.prefetch(run[index]);
    }
    if (index < first + kPrefetchDistance) continue;
    const Fingerprint fingerprint = run[index - kPrefetchDistance];
    shard::Slice* slice = visited.slice_for(run.progress, fingerprint);
    const shard::Insertion insertion =
        slice != nullptr ? slice->table.insert(fingerprint) : shard::Insertion::kNoRoom;
    partitions.out_of_memory |= insertion == shard::Insertion::kNoRoom;
    if (insertion != shard::Insertion::kNew) return false;
  }
  return true;
}

}  // namespace

bool Shard::encode_frontier(uint32_t partition, Cursor& at, std::string& out) const {
  const LevelStates& frontier = impl_->partitions.at(partition).frontier;
  if (at.part < frontier.pieces()) frontier.encode(at.part, out);
  return ++at.part < frontier.pieces();
}

bool Shard::encode_visited(uint32_t partition, Cursor& at, std::string& out, bool only_unsaved) const {
  const shard::VisitedSet& visited = impl_->partitions.at(partition).visited;
  if (!visited.saving()) impl_->ensure_between_levels();
  const auto write = [&](Progress progress, std::span<const Fingerprint> some) {
    char* next = shard::start_run(progress, some.size(), out);
    for (const Fingerprint fingerprint : some) next = shard::write_fingerprint(fingerprint, next);
  };
  return visited.visit_piece(at, write, shard::kLate | (only_unsaved ? shard::kSaved : 0));
}

uint64_t Shard::greatest_progress(std::string_view visited) {
  Progress progress = 0;
  while (const std::optional<FingerprintRun> run = shard::read_run(visited)) progress = run->progress;
  return progress;
}

uint64_t Shard::count_states(std::string_view visited) {
  uint64_t count = 0;
  while (const std::optional<FingerprintRun> run = shard::read_run(visited)) count += run->count;
  return count;
}

void Shard::begin_saving(uint32_t partition) {
  impl_->ensure_between_levels();
  cancel_saving(partition);
  impl_->partitions.at(partition).visited.begin_saving();
}

void Shard::mark_saved(uint32_t partition) { impl_->partitions.at(partition).visited.end_saving(true); }

void Shard::cancel_saving(uint32_t partition) { impl_->partitions.at(partition).visited.end_saving(false); }

std::optional<uint64_t> Shard::unsaved_states(uint32_t partition) const {
  return impl_->partitions.at(partition).visited.unsaved();
}

std::optional<Tally> Shard::import_visited(uint32_t partition, std::string_view bytes) {
  impl_->ensure_between_levels();
  Partitions& partitions = impl_->partitions;
  Tally added;
  while (!bytes.empty()) {
    const std::optional<FingerprintRun> run = shard::read_run(bytes);
    if (!run) return std::nullopt;
    if (run->progress < partitions.retired_below()) continue;
    for (size_t first = 0; first < run->count; first += kFingerprintsPerStretch) {
      const size_t end = std::min(first + kFingerprintsPerStretch, run->count);
      partitions.make_room();
      if (!insert_all(partitions, partitions.at(partition).visited, *run, first, end)) return std::nullopt;
      for (size_t index = first; index < end; ++index) added += (*run)[index].tally(run->progress);
    }
  }
  return added;
}

std::optional<Tally> Shard::import_frontier(uint32_t partition, std::string_view bytes) {
  impl_->ensure_between_levels();
  Partitions& partitions = impl_->partitions;
  const shard::Fingerprinter& fingerprinter = partitions.fingerprinter();
  LevelStates& frontier = partitions.at(partition).frontier;
  const Tally before = frontier.tally();
  const auto add = [&](std::span<const uint64_t> records) {
    partitions.make_room();
    for (size_t at = 0; at < records.size() && !partitions.out_of_memory; at += partitions.state_words()) {
      const Progress progress = fingerprinter.progress(&records[at]);
      if (progress < partitions.retired_below()) return false;
      partitions.out_of_memory =
          !frontier.add(&records[at], fingerprinter.fingerprint(&records[at]), progress);
    }
    return !partitions.out_of_memory;
  };
  const bool taken = RecordReader(bytes, partitions.state_words()).read(add);
  const Tally added = frontier.tally() - before;
  impl_->unexpanded = impl_->frontier_states += added.count;
  return taken ? std::optional(added) : std::nullopt;
}

void Shard::import_retired(uint32_t partition, const Tally& retired) {
  impl_->ensure_between_levels();
  impl_->partitions.at(partition).visited.add_retired(retired);
}

void Shard::clear(uint32_t partition) {
  impl_->ensure_between_levels();
  impl_->unexpanded = impl_->frontier_states -= frontier_tally(partition).count;
  impl_->partitions.clear(partition);
  impl_->partitions.out_of_memory = false;
}

}  // namespace ringcheck

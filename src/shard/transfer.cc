// A Shard's partitions as bytes, for logs, moves and recovery.
#include "shard/fingerprint_list.h"
#include "shard/record_stream.h"
#include "shard/shard_impl.h"

namespace ringcheck {

using shard::Partition;
using shard::Partitions;
using shard::RecordReader;

namespace {

// Passes each encoded state to `take` as a record with no skip mask, and returns their tally. Nothing if the
// bytes are malformed, a state does not belong in the partition, or `take` returns false.
template <typename Take>
std::optional<Tally> read_partition_states(const Partitions& partitions, uint32_t partition,
                                           std::string_view bytes, Take take) {
  const size_t stride = partitions.record_words();
  Tally tally;
  const auto take_each = [&](std::span<const uint64_t> records) {
    for (size_t at = 0; at < records.size(); at += stride) {
      const uint64_t* record = &records[at];
      const shard::WordSums sums = partitions.fingerprinter().sums_of(record);
      const shard::Fingerprint fingerprint = shard::Fingerprinter::fingerprint(sums);
      if (partitions.fingerprinter().partition(sums) != partition || !take(record, fingerprint)) return false;
      tally += fingerprint.tally(partitions.fingerprinter().progress(record));
    }
    return true;
  };
  if (!RecordReader(bytes, partitions.state_words(), stride).read(take_each)) return std::nullopt;
  return tally;
}

}  // namespace

std::optional<std::vector<uint64_t>> decode_states(std::string_view bytes, size_t state_words) {
  std::vector<uint64_t> states;
  const auto keep = [&](std::span<const uint64_t> more) {
    states.insert(states.end(), more.begin(), more.end());
    return true;
  };
  if (!RecordReader(bytes, state_words, state_words).read(keep)) return std::nullopt;
  return states;
}

std::optional<Tally> Shard::expand_encoded(std::string_view bytes) {
  const Partitions& partitions = impl_->partitions;
  const size_t stride = partitions.record_words();
  Tally tally;
  const auto expand = [&](std::span<const uint64_t> records) {
    for (size_t at = 0; at < records.size(); at += stride) {
      if (partitions.fingerprinter().progress(&records[at]) < partitions.retired_below()) return false;
      tally += partitions.fingerprinter().tally(&records[at]);
    }
    impl_->expand_records(records);
    return true;
  };
  if (!RecordReader(bytes, partitions.state_words(), stride).read(expand)) return std::nullopt;
  return tally;
}

void Shard::encode_frontier(uint32_t partition, std::string& out) const {
  shard::RecordWriter writer(impl_->partitions.state_words());
  impl_->partitions.at(partition).frontier.records().for_each(
      [&](const uint64_t* state) { writer.add(state); });
  out += writer.bytes();
}

void Shard::encode_fingerprints(uint32_t partition, std::string& out) const {
  shard::FingerprintListWriter writer(out);
  impl_->partitions.at(partition).frontier.for_each_fingerprint(
      [&](shard::Progress progress, shard::Fingerprint fingerprint) { writer.add(progress, fingerprint); });
  writer.finish();
}

void Shard::encode_visited(uint32_t partition, std::string& out) const {
  impl_->ensure_between_levels();
  impl_->partitions.at(partition).visited.encode(out);
}

std::optional<Tally> Shard::import_fingerprints(uint32_t partition, std::string_view bytes) {
  impl_->ensure_between_levels();
  Partitions& partitions = impl_->partitions;
  return partitions.at(partition).visited.import(bytes, partitions.retired_below(), partitions.out_of_memory);
}

std::optional<Tally> Shard::import_frontier(uint32_t partition, std::string_view bytes) {
  impl_->ensure_between_levels();
  Partitions& partitions = impl_->partitions;
  Partition& here = partitions.at(partition);
  impl_->frontier_states -= here.frontier.tally().count;
  here.frontier.clear();
  const auto add = [&](const uint64_t* record, shard::Fingerprint fingerprint) {
    const shard::Progress progress = partitions.fingerprinter().progress(record);
    if (progress < partitions.retired_below()) return false;
    partitions.out_of_memory |= here.frontier.add(record, fingerprint, progress) == nullptr;
    return !partitions.out_of_memory;
  };
  const std::optional<Tally> tally = read_partition_states(partitions, partition, bytes, add);
  if (!tally) here.frontier.clear();
  impl_->frontier_states += here.frontier.tally().count;
  return tally;
}

void Shard::import_retired(uint32_t partition, const Tally& retired) {
  impl_->ensure_between_levels();
  impl_->partitions.at(partition).visited.add_retired(retired);
}

void Shard::clear(uint32_t partition) {
  impl_->ensure_between_levels();
  impl_->frontier_states -= frontier_tally(partition).count;
  impl_->partitions.clear(partition);
  impl_->partitions.out_of_memory = false;
}

}  // namespace ringcheck

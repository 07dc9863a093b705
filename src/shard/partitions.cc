#include "shard/partitions.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace ringcheck::shard {
Partitions::Partitions(const Model& model, const PartitionLayout& layout, const ShardOptions& options)
    : arena(options.memory_budget_bytes, options.table_bytes),
      file(options.scratch),
      outbox(model.state_words(), options),
      claims(model.state_words(), options.open_claims),
      state_words_(model.state_words()),
      overflow_(arena, file),
      candidates_(file, state_words_, options.candidate_bytes),
      fingerprinter_(model.state_words(), model.progress_fields(), layout),
      least_stretch_(options.batch_bytes / kClaimBytes + 1),
      routes_(layout.partitions, kRouteNowhere),
      by_number_(layout.partitions) {}

void Partitions::set_routes(std::span<const Route> routes) {
  ensure(routes.size() == routes_.size(), "there must be one route for each partition");
  routes_.assign(routes.begin(), routes.end());
  outbox.connect(routes);
  claims.forget();
  overflow_.forget_slices();
  for (uint32_t number = 0; number < routes.size(); ++number) {
    if (routes[number] != kRouteHere) {
      by_number_[number].reset();
    } else if (!by_number_[number]) {
      by_number_[number] = std::make_unique<Partition>(number, arena, file, state_words());
    }
  }
  list_owned();
}

void Partitions::list_owned() {
  owned_.clear();
  for (const auto& partition : by_number_) {
    if (partition) owned_.push_back(partition.get());
  }
  filing_ = first_filed_ = stretch_left_ = 0;
}

Partition& Partitions::at(uint32_t partition) const {
  ensure(partition < by_number_.size() && by_number_[partition], "the partition is not here");
  return *by_number_[partition];
}

void Partitions::clear(uint32_t partition) {
  overflow_.forget_slices();
  const auto place = std::ranges::find(owned_, &at(partition));
  by_number_[partition] = std::make_unique<Partition>(partition, arena, file, state_words());
  *place = by_number_[partition].get();
}

// Works in rounds, so that one round's buckets are fetched from memory while the next round is hashed.
bool Partitions::absorb(std::span<const uint64_t> records, Source source) {
  make_room();

  while (candidates_.due()) settle();
  std::array<std::array<Probe, kRecordsPerRound>, 2> rounds;
  std::array<WordSums, kRecordsPerRound> all_sums;
  std::span<Probe> fetching;
  const uint64_t* next = records.data();
  for (size_t round = 0, left = records.size() / state_words_; left > 0 || !fetching.empty(); round ^= 1) {
    const std::span<WordSums> round_sums = std::span(all_sums).first(std::min(left, kRecordsPerRound));
    fingerprinter_.sum(next, state_words_, round_sums);
    left -= round_sums.size();
    size_t count = 0;
    for (const WordSums& sums : round_sums) {
      const uint64_t* record = std::exchange(next, next + state_words_);
      const Fingerprint fingerprint = Fingerprinter::fingerprint(sums);
      const uint32_t number = fingerprinter_.partition(fingerprint);
      Partition* partition = by_number_[number].get();
      in_transit_ -= is_peer(source) ? digest_of(sums) : 0;
      if (partition == nullptr) {
        if (!may_stray(source)) return false;
        in_transit_ += digest_of(sums);
        if (routes_[number] != kRouteNowhere) outbox.add(routes_[number], record);
        continue;
      }
      const Progress progress = fingerprinter_.progress(record);
      if (progress < retired_below_) return false;
      recent_.prefetch(fingerprint);
      ++probes_;
      rounds[round][count++] = {fingerprint, progress, nullptr, partition, record};
    }
    run(fetching);
    fetching = prefetch(without_repeats({rounds[round].data(), count}));
  }
  return true;
}

// Sorts them out without a branch, since none could be predicted.
std::span<Probe> Partitions::without_repeats(std::span<Probe> probes) {
  size_t kept = 0;
  for (const Probe probe : probes) {
    probes[kept] = probe;
    kept += static_cast<size_t>(!recent_.holds(probe.fingerprint));
  }
  return probes.first(kept);
}

std::span<Probe> Partitions::prefetch(std::span<Probe> probes) {
  for (const Probe& probe : probes) probe.partition->visited.prefetch(probe.progress);
  for (Probe& probe : probes) {
    if (!probe.aim()) [[unlikely]] {
      out_of_memory = true;
      return {};
    }
  }
  return probes;
}

[[gnu::always_inline]] inline void Partitions::insert(const Probe& probe) {
  const Insertion insertion = probe.slice->table.insert(probe.fingerprint);
  if (insertion == Insertion::kPresent) return;
  if (insertion == Insertion::kNew) [[likely]] {
    if (file_state(probe.record, probe.fingerprint, probe.progress)) return recent_.add(probe.fingerprint);
    probe.slice->table.erase(probe.fingerprint);
  }
  out_of_memory = true;
}

void Partitions::run(std::span<const Probe> probes) {
  for (const Probe& probe : probes) {
    if (probe.may_be_on_disk()) {
      candidates_.add(probe);
    } else if (!out_of_memory) {
      insert(probe);
    }
  }
}

bool Partitions::settle() {
  if (settled()) return false;
  make_room();
  for (const Probe& probe : candidates_.decide()) insert(probe);
  return true;
}

bool Partitions::make_room() { return overflow_.make_room(owned_); }

bool Partitions::erase_found(size_t states) {
  ensure(!decided_claims_, "a level with claims cannot be taken back");
  std::vector<uint64_t> room(kRecordsPerRound * state_words_);
  for (size_t erased = 0; erased_partitions_ < owned_.size();) {
    if (erased >= states) return true;
    LevelStates& found = owned_[erased_partitions_]->found;
    if (!erasing_) erasing_.emplace().open(found);
    std::span<const uint64_t> records = erasing_->read(room);
    if (records.empty()) {
      erasing_.reset();
      found.clear();
      ++erased_partitions_;
    }
    for (; !records.empty(); records = records.subspan(state_words_), ++erased) {
      const Fingerprint fingerprint = fingerprinter_.fingerprint(records.data());
      Partition* partition = by_number_[fingerprinter_.partition(fingerprint)].get();
      check_own_work(partition != nullptr, kChangedState);
      Slice* slice = partition->visited.slice_for(fingerprinter_.progress(records.data()), fingerprint);
      check_own_work(slice != nullptr && slice->erase(fingerprint), kChangedState);
    }
  }
  erased_partitions_ = 0;
  return false;
}

// Each level begins under the partition after the last that the one before used, so that all get their share
// of waypoints.
void Partitions::advance() {
  for (Partition* partition : owned_) partition->frontier.take(partition->found);
  if (!owned_.empty()) std::ranges::rotate(owned_, owned_.begin() + static_cast<ptrdiff_t>(first_filed_));
  filing_ = owned_.empty() ? 0 : (filing_ + owned_.size() - first_filed_) % owned_.size();
  decided_claims_ = false;
}

void Partitions::start_level(size_t frontier_states) {
  for (Partition* partition : owned_) partition->expanded = 0;
  probes_ = in_transit_ = 0;

  candidates_.clear();
  recent_.start_level(frontier_states);
  // There is room for a level to be an eighth wider, before any partition has two stretches of it.
  stretch_ =
      std::max(least_stretch_, (frontier_states + frontier_states / 8) / std::max<size_t>(owned_.size(), 1));
  stretch_left_ = 0;
  first_filed_ = owned_.empty() ? 0 : (filing_ + 1) % owned_.size();
}

void Partitions::retire(Progress below) {
  if (below <= retired_below_) return;
  retired_below_ = below;
  overflow_.forget_slices();
  for (Partition* partition : owned_) partition->visited.retire(below);
}

}  // namespace ringcheck::shard

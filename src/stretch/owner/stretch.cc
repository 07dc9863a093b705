#include "stretch/owner/stretch.h"

#include <algorithm>
#include <new>

#include "base/failed_check.h"

namespace ringcheck::stretch {
namespace {

constexpr size_t kProbesAtOnce = 64;  // Their buckets are fetched together.

}  // namespace

Stretch::~Stretch() {
  store_.remove(static_cast<uint32_t>(values.low));
  store_.arena.refund(by_progress_.size() * sizeof(Value) + lots_ * sizeof(Lot));
}

inline Stretch::Value& Stretch::value_at(shard::Progress progress) {
  Entry*& entry = recent_[progress % recent_.size()];
  if (entry == nullptr || entry->first != progress) [[unlikely]] {
    if (!store_.arena.reserve(sizeof(Value))) throw std::bad_alloc();
    const auto [place, is_new] = by_progress_.try_emplace(progress, static_cast<uint32_t>(values.low),
                                                          store_.arena, store_.file, steps_.words);
    if (is_new) {
      store_.arena.charge(sizeof(Value));
      store_.add(place->second);
    }
    entry = &*place;
  }
  return entry->second;
}

[[gnu::always_inline]] inline void Stretch::insert(const shard::Probe& probe) {
  const shard::Insertion insertion = probe.slice->table.insert(probe.fingerprint);
  if (insertion == shard::Insertion::kPresent) return;
  if (insertion == shard::Insertion::kNoRoom) throw std::bad_alloc();
  const Tally tally = probe.fingerprint.tally(probe.progress);
  if (probe.progress >= values.high) return outlet_.add(probe.record, tally);
  auto& value = static_cast<Value&>(*probe.partition);
  if (!value.found.add(probe.record, probe.fingerprint, probe.progress)) throw std::bad_alloc();
  if (value.lots.empty() || value.lots.back().states == lot_states_) {
    value.lots.emplace_back();
    ++lots_;
    store_.arena.charge(sizeof(Lot));
  }
  ++value.lots.back().states;
  value.lots.back().stamp += static_cast<Stamp>(tally.digest);
  found_ += tally;
  least_waiting_ = std::min(least_waiting_, probe.progress);
}

void Stretch::file(std::span<const uint64_t> records, uint64_t least_progress) {
  const size_t words = steps_.words;
  std::array<shard::WordSums, kProbesAtOnce> sums;
  std::array<shard::Probe, kProbesAtOnce> probes;
  while (!records.empty()) {
    const size_t count = std::min(kProbesAtOnce, records.size() / words);
    steps_.fingerprinter.sum(records.data(), words, std::span(sums).first(count));
    for (size_t index = 0; index < count; ++index) {
      const uint64_t* record = &records[index * words];
      const shard::Progress progress = steps_.fingerprinter.progress(record);
      check_own_work(progress >= least_progress, "a successor has less progress than the state before it");
      probes[index] = {shard::Fingerprinter::fingerprint(sums[index]), progress, nullptr, &value_at(progress),
                       record};
      if (!probes[index].aim()) throw std::bad_alloc();
    }
    for (const shard::Probe& probe : std::span(probes).first(count))
      probe.may_be_on_disk() ? candidates_.add(probe) : insert(probe);
    records = records.subspan(count * words);
  }
}

bool Stretch::settle() {
  if (candidates_.empty() || (has_queue() && !is_backed_up())) return false;
  for (const shard::Probe& probe : candidates_.decide()) insert(probe);
  return true;
}

bool Stretch::enter(const ExitBatch& batch) {
  Tally states;
  const bool is_whole =
      shard::RecordReader(batch.records, steps_.words).read([&](std::span<const uint64_t> some) {
        for (size_t at = 0; at < some.size(); at += steps_.words) {
          if (steps_.fingerprinter.progress(&some[at]) < values.low) return false;
        }
        file(some, values.low);
        states += steps_.fingerprinter.tally(some);
        return true;
      });
  if (!batch.records.empty()) in_.add(batch.records, states);
  return is_whole && in_ == batch.flow;
}

void Stretch::gather_batch() {
  const auto least = std::find_if(by_progress_.lower_bound(least_waiting_), by_progress_.end(),
                                  [](const Entry& entry) { return !entry.second.lots.empty(); });
  check_own_work(least != by_progress_.end(), shard::kChangedState);
  batch_progress_ = least_waiting_ = least->first;
  Value& value = least->second;
  batch_.resize(value.lots.front().states * steps_.words);
  batch_stamp_ = value.lots.front().stamp;
  value.lots.pop_front();
  --lots_;
  store_.arena.refund(sizeof(Lot));
  for (std::span<uint64_t> room = batch_; !room.empty();) {
    if (value.unread() == 0) {
      value.frontier.take(value.found);
      value.expanded = 0;
      value.reader.open(value.frontier);
    }
    const size_t words = value.reader.read(room).size();
    check_own_work(words > 0, shard::kChangedState);
    room = room.subspan(words);
    value.expanded += words / steps_.words;
  }
  if (value.unread() > 0) return;
  value.frontier.clear();
  value.expanded = 0;
}

void Stretch::expand() {
  if (!steps_.is_midway()) gather_batch();
  const std::span<const uint64_t> successors = steps_.successors_of(batch_);
  file(successors, batch_progress_);
  steps_.check_successors();
  transitions_ += successors.size() / steps_.words;
  const Tally batch = steps_.fingerprinter.tally(batch_);
  check_own_work(static_cast<Stamp>(batch.digest) == batch_stamp_, shard::kChangedState);
  if (!steps_.is_midway()) expanded_ += batch;
}

Account Stretch::account() const {
  return {values.low, !has_work() && !outlet_.has_unsealed(), found_, in_, outlet_.flow(), transitions_};
}

Account Stretch::audit() {
  Tally inside;
  Tally beyond;
  for (auto& [progress, value] : by_progress_) {
    value.visited.for_each_slice([](const shard::Slice& slice) {
      check_own_work(slice.table.is_intact(), "a table's entries do not add up");
    });
    (progress < values.high ? inside : beyond) += value.visited.live();
  }
  check_own_work(inside == found_ && inside == expanded_,
                 "a stretch has not expanded the states that it found");
  check_own_work(beyond == outlet_.flow().states, "a stretch has not passed on the exits that it found");
  return account();
}

}  // namespace ringcheck::stretch

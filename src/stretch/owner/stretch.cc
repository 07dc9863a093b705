#include "stretch/owner/stretch.h"

#include <algorithm>
#include <new>
#include <numeric>

#include "base/failed_check.h"

namespace ringcheck::stretch {
namespace {

constexpr size_t kProbesAtOnce = 64;  // Their buckets are fetched together.

}  // namespace

inline Stretch::Value& Stretch::value_at(shard::Progress progress) {
  Entry*& entry = recent_[progress % recent_.size()];
  if (entry == nullptr || entry->first != progress) [[unlikely]] {
    if (!arena_.reserve(sizeof(Value))) throw std::bad_alloc();
    const auto [place, is_new] = by_progress_.try_emplace(progress, arena_, no_file_, steps_.words);
    if (is_new) arena_.charge(sizeof(Value));
    entry = &*place;
  }
  return entry->second;
}

void Stretch::file(std::span<const uint64_t> records, uint64_t least_progress) {
  struct Probe {
    shard::Fingerprint fingerprint;
    shard::Progress progress;
    Value* value;
  };
  const size_t words = steps_.words;
  std::array<shard::WordSums, kProbesAtOnce> sums;
  std::array<Probe, kProbesAtOnce> probes;
  while (!records.empty()) {
    const size_t count = std::min(kProbesAtOnce, records.size() / words);
    steps_.fingerprinter.sum(records.data(), words, std::span(sums).first(count));
    for (size_t index = 0; index < count; ++index) {
      const shard::Progress progress = steps_.fingerprinter.progress(&records[index * words]);
      check_own_work(progress >= least_progress, "a successor has less progress than the state before it");
      probes[index] = {shard::Fingerprinter::fingerprint(sums[index]), progress, &value_at(progress)};
      probes[index].value->table.prefetch(probes[index].fingerprint);
    }
    for (size_t index = 0; index < count; ++index) {
      const auto [fingerprint, progress, value] = probes[index];
      const shard::Insertion insertion = value->table.insert(fingerprint);
      if (insertion == shard::Insertion::kPresent) continue;
      if (insertion == shard::Insertion::kNoRoom) throw std::bad_alloc();
      if (progress >= values.high) {
        outlet_.add(&records[index * words], fingerprint.tally(progress));
        continue;
      }
      if (!value->filling.add(&records[index * words], fingerprint, progress)) throw std::bad_alloc();
      value->stamps.push_back(static_cast<Stamp>(fingerprint.tally(progress).digest));
      arena_.charge(sizeof(Stamp));
      found_ += fingerprint.tally(progress);
      least_waiting_ = std::min(least_waiting_, progress);
    }
    records = records.subspan(count * words);
  }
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
  const auto least = std::find_if(
      by_progress_.lower_bound(least_waiting_), by_progress_.end(),
      [](const Entry& entry) { return entry.second.unread + entry.second.filling.tally().count > 0; });
  check_own_work(least != by_progress_.end(), shard::kChangedState);
  batch_progress_ = least_waiting_ = least->first;
  Value& value = least->second;
  batch_.resize(std::min(steps_.batch_words, (value.unread + value.filling.tally().count) * steps_.words));
  for (std::span<uint64_t> room = batch_; !room.empty();) {
    if (value.unread == 0) {
      value.draining.take(value.filling);
      value.reader.open(value.draining);
      value.unread = value.draining.tally().count;
    }
    const size_t words = value.reader.read(room).size();
    check_own_work(words > 0, shard::kChangedState);
    room = room.subspan(words);
    value.unread -= words / steps_.words;
  }
  if (value.unread == 0) value.draining.clear();
  const auto count = static_cast<ptrdiff_t>(batch_.size() / steps_.words);
  check_own_work(count <= std::ssize(value.stamps), shard::kChangedState);
  batch_stamp_ = std::accumulate(value.stamps.begin(), value.stamps.begin() + count, Stamp{0});
  value.stamps.erase(value.stamps.begin(), value.stamps.begin() + count);
}

void Stretch::expand() {
  if (!steps_.is_midway()) gather_batch();
  const std::span<const uint64_t> successors = steps_.successors_of(batch_);
  file(successors, batch_progress_);
  steps_.check_successors();
  transitions_ += successors.size() / steps_.words;
  const Tally batch = steps_.fingerprinter.tally(batch_);
  check_own_work(static_cast<Stamp>(batch.digest) == batch_stamp_, shard::kChangedState);
  if (steps_.is_midway()) return;
  expanded_ += batch;
  arena_.refund(batch.count * sizeof(Stamp));
}

Account Stretch::account() const {
  return {values.low, !has_work() && !outlet_.has_unsealed(), found_, in_, outlet_.flow(), transitions_};
}

Account Stretch::audit() const {
  Tally inside;
  Tally beyond;
  for (const auto& [progress, value] : by_progress_) {
    check_own_work(value.table.is_intact(), "a table's entries do not add up");
    (progress < values.high ? inside : beyond) += value.table.tally(progress);
  }
  check_own_work(inside == found_ && inside == expanded_,
                 "a stretch has not expanded the states that it found");
  check_own_work(beyond == outlet_.flow().states, "a stretch has not passed on the exits that it found");
  return account();
}

}  // namespace ringcheck::stretch

#include "shard/visited_set.h"

#include "shard/fingerprint_list.h"

namespace ringcheck::shard {
namespace {

constexpr size_t kTableOverheadBytes = 192;  // The map's node, and the heap's own records.
constexpr size_t kImportLookahead = 24;

}  // namespace

VisitedSet::~VisitedSet() { arena_.refund(tables_.size() * kTableOverheadBytes); }

Table* VisitedSet::find_or_add(Progress progress) {
  auto found = tables_.find(progress);
  if (found == tables_.end()) {
    if (!arena_.has_room(kTableOverheadBytes + kCacheLineBytes)) return nullptr;
    arena_.charge(kTableOverheadBytes);
    found = tables_.try_emplace(progress, arena_).first;
  }
  recent_[progress % recent_.size()] = &*found;
  return &found->second;
}

void VisitedSet::retire(Progress below) {
  while (!tables_.empty() && tables_.begin()->first < below) {
    const auto& [progress, table] = *tables_.begin();
    recent_[progress % recent_.size()] = nullptr;
    retired_ += table.tally(progress);
    arena_.refund(kTableOverheadBytes);
    tables_.erase(tables_.begin());
  }
}

void VisitedSet::encode(std::string& out) const {
  write_list_header(retired_, out);
  for (const auto& [progress, table] : tables_) {
    if (table.size() == 0) continue;
    char* next = start_run(progress, table.size(), out);
    table.for_each([&](Fingerprint fingerprint) { next = write_fingerprint(fingerprint, next); });
  }
}

std::optional<Tally> VisitedSet::import(std::string_view bytes, Progress retired_below, bool& out_of_memory) {
  std::optional<Tally> total = read_list_header(bytes);
  if (!total) return std::nullopt;
  retired_ += *total;
  while (!bytes.empty()) {
    const std::optional<FingerprintRun> run = read_run(bytes);
    if (!run) return std::nullopt;
    Tally tally;
    for (size_t index = 0; index < run->count; ++index) tally += (*run)[index].tally(run->progress);
    *total += tally;
    if (run->progress < retired_below) {
      retired_ += tally;
      continue;
    }
    // A whole table comes in bucket order, which would pile up at the start of one that is still growing.
    Table* table = table_for(run->progress);
    if (table == nullptr || !table->reserve(run->count)) {
      out_of_memory = true;
      return std::nullopt;
    }
    for (size_t index = 0; index < run->count; ++index) {
      if (index + kImportLookahead < run->count) table->prefetch((*run)[index + kImportLookahead]);
      if (table->insert((*run)[index]) != Insertion::kNew) return std::nullopt;
    }
  }
  return total;
}

Tally VisitedSet::live() const {
  Tally total;
  for (const auto& [progress, table] : tables_) total += table.tally(progress);
  return total;
}

Tally VisitedSet::audit() const {
  Tally total = retired_;
  for (const Entry& entry : tables_) {
    entry.second.for_each([&](Fingerprint fingerprint) { total += fingerprint.tally(entry.first); });
  }
  return total;
}

size_t VisitedSet::bytes() const {
  size_t total = 0;
  for (const auto& [progress, table] : tables_) total += kTableOverheadBytes + table.bytes();
  return total;
}

}  // namespace ringcheck::shard

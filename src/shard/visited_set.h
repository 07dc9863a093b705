// One partition's visited states, as a table for each value of progress.
//
// No step lowers progress, so once the whole frontier has passed a value, its table can never be probed
// again. retire() frees it, and keeps only its tally.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "shard/arena.h"
#include "shard/fingerprint.h"
#include "shard/table.h"

namespace ringcheck::shard {

// One thread at a time. The arena must outlive it.
class VisitedSet {
 public:
  explicit VisitedSet(Arena& arena) : arena_(arena) {}
  ~VisitedSet();
  VisitedSet(const VisitedSet&) = delete;
  VisitedSet& operator=(const VisitedSet&) = delete;

  // Null if a new table is needed and the budget forbids it. The table lasts until it is retired.
  Table* table_for(Progress progress) {
    Entry* entry = recent_[progress % recent_.size()];
    return entry != nullptr && entry->first == progress ? &entry->second : find_or_add(progress);
  }

  void retire(Progress below);
  void add_retired(const Tally& tally) { retired_ += tally; }

  void encode(std::string& out) const;
  // Takes in a fingerprint list, and returns its tally. Fingerprints under `retired_below` are only tallied.
  // Nothing if it is malformed or repeats an entry, or, setting `out_of_memory`, if it does not fit.
  std::optional<Tally> import(std::string_view bytes, Progress retired_below, bool& out_of_memory);

  Tally live() const;
  const Tally& retired() const { return retired_; }
  Tally audit() const;
  size_t bytes() const;

 private:
  using Entry = std::pair<const Progress, Table>;

  Table* find_or_add(Progress progress);

  std::array<Entry*, 32> recent_{};
  std::map<Progress, Table> tables_;
  Tally retired_;
  Arena& arena_;
};

}  // namespace ringcheck::shard

// The partitions that are here, and the hot loop that takes records to them or on towards their owners.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "shard/candidates.h"
#include "shard/claims.h"
#include "shard/encoding/fingerprint.h"
#include "shard/layout.h"
#include "shard/outbox.h"
#include "shard/overflow.h"
#include "shard/recent_states.h"
#include "shard/store/arena.h"
#include "shard/store/page_file.h"

namespace ringcheck::shard {

// Where records or claims come from.
enum class Source : uint8_t { kSeed, kHere, kFeeder, kLastHop };

// Whether those of other members' partitions follow their routes. Otherwise they are refused.
constexpr bool may_stray(Source source) { return source == Source::kHere || source == Source::kFeeder; }
constexpr bool is_peer(Source source) { return source == Source::kFeeder || source == Source::kLastHop; }

// One thread at a time.
class Partitions {
 public:
  Partitions(const Model& model, const PartitionLayout& layout, const ShardOptions& options);

  void set_routes(std::span<const Route> routes);
  Partition& at(uint32_t partition) const;
  // Replaces the partition with an empty one.
  void clear(uint32_t partition);
  std::span<Partition* const> all() const { return owned_; }  // In the order of the frontier.

  // Adds the new states among the records to the open level. False if a record is refused as a stray, or its
  // progress has been retired.
  bool absorb(std::span<const uint64_t> records, Source source);

  // Likewise for this shard's own successors, which it keeps and claims. It sends those of other members'
  // partitions whole if it is not to `keep` them, or has too many open claims. It must have a partition.
  bool claim(std::span<const uint64_t> records, bool keep);
  // These are as in Shard.
  std::optional<uint32_t> take_claims(Route from, std::string_view bytes, Source source);
  std::optional<std::string> next_answer(Route to);
  bool take_answer(Route from, std::string_view bits);
  bool all_answered() const;

  uint64_t probes() const { return probes_; }
  uint64_t in_transit() const { return in_transit_; }  // As in LevelSummary.

  // Does a few milliseconds of splitting tables or of moving states to disk, if any is due. True if it did.
  bool make_room();

  // Decides some of the candidates. False if there are none.
  bool settle();
  bool settled() const { return candidates_.empty(); }

  // Takes about so many of the open level's states out of the visited sets. False once it has cleared them
  // all.
  bool erase_found(size_t states);

  // Makes the open level the frontier.
  void advance();
  // Clears the counters of the open level.
  void start_level(size_t frontier_states);

  void retire(Progress below);
  Progress retired_below() const { return retired_below_; }

  size_t state_words() const { return state_words_; }
  const Fingerprinter& fingerprinter() const { return fingerprinter_; }

  Arena arena;
  PageFile file;
  Outbox outbox;
  Claims claims;
  bool out_of_memory = false;

 private:
  static constexpr size_t kRecordsPerRound = 64;

  void list_owned();
  std::span<Probe> without_repeats(std::span<Probe> probes);
  std::span<Probe> prefetch(std::span<Probe> probes);
  void run(std::span<const Probe> probes);
  void insert(const Probe& probe);
  bool decide(std::span<const Claim> list, Answer& answer, Source source);
  void file_granted();

  [[gnu::always_inline]] bool file_state(const uint64_t* record, Fingerprint fingerprint, Progress progress) {
    if (stretch_left_ == 0) [[unlikely]] {
      filing_ = (filing_ + 1) % owned_.size();
      stretch_left_ = stretch_;
    }
    --stretch_left_;
    return owned_[filing_]->found.add(record, fingerprint, progress);
  }

  size_t state_words_;
  Overflow overflow_;
  Candidates candidates_;
  Fingerprinter fingerprinter_;
  RecentStates recent_;
  Progress retired_below_ = 0;
  bool decided_claims_ = false;  // In the open level. The tables then have states that `found` lacks.
  std::map<Route, std::deque<Answer>> answers_;  // To the claims of other members, oldest first.
  uint64_t probes_ = 0;
  uint64_t in_transit_ = 0;
  size_t erased_partitions_ = 0;  // These two are where erase_found() goes on.
  std::optional<LevelReader> erasing_;
  // New states are filed in the order of their finding, which keeps relatives together: a stretch under one
  // partition, and then under the next.
  size_t least_stretch_;
  size_t stretch_ = 1;
  size_t stretch_left_ = 0;
  size_t first_filed_ = 0;  // These two are places in owned_.
  size_t filing_ = 0;
  std::vector<Route> routes_;
  std::vector<std::unique_ptr<Partition>> by_number_;
  std::vector<Partition*> owned_;
};

}  // namespace ringcheck::shard

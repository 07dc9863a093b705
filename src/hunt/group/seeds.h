// The leader's account of a hunt's seeds. Not thread-safe.
//
// What a seed gives depends on the model and its number alone. Seeds are closed in order, up to the first
// that fails or until their work has passed the allowance, and nothing is read of later ones. So the outcome
// depends on neither who ran a seed, nor when, nor how often.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "search/environment.h"

namespace ringcheck::hunt {

// Of the seeds from `first` up to `end`.
struct Tally {
  uint64_t first = 0;
  uint64_t end = 0;
  uint64_t work = 0;  // As Expansion::work.
  uint64_t runs = 0;
  std::vector<uint8_t> coverage;
  bool fails = false;
  bool ends_hunt = false;  // A search will tell more than further runs.
};

class Seeds {
 public:
  // `work_of_a_seed` is a guess, until some have been closed.
  Seeds(uint64_t allowance, uint64_t work_of_a_seed) : allowance_(allowance), guess_(work_of_a_seed) {}

  // Of one seed, or of all that a leader has closed. It replaces what was known of them.
  void take(const Tally& tally);
  // The seed that the member is to run, if any. It stays the same until its tally has come. Once no new one
  // is wanted, those that others hold are dealt again, so nobody waits for a member that is slow or cut off.
  std::optional<uint64_t> deal(MemberId member);
  void keep_only(const std::vector<MemberId>& members);

  const Tally& closed() const { return closed_; }
  bool has_ended() const { return closed_.ends_hunt || closed_.work >= allowance_; }
  std::optional<uint64_t> lowest_failing() const;
  uint64_t work_left() const { return has_ended() || lowest_failing() ? 0 : allowance_ - closed_.work; }

 private:
  const uint64_t allowance_;
  const uint64_t guess_;
  Tally closed_;
  std::map<uint64_t, Tally> waiting_;  // For lower seeds, or they fail.
  std::map<MemberId, uint64_t> held_;
};

}  // namespace ringcheck::hunt

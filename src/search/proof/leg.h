// One leg of a scout's run: the way from a state to the next delivery on one stream.
//
// It takes the shortest way among those with the fewest faults. That has no step which the delivery does not
// need, so whatever could be put off is still to come. If that way is dear to find, it takes a random one.
// Not thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <random>
#include <span>
#include <unordered_set>
#include <vector>

#include "search/proof/milestone.h"
#include "search/proof/steps.h"

namespace ringcheck::search {

class Leg {
 public:
  explicit Leg(Steps& steps) : steps_(steps) {}

  void begin(const States& start, const BitField& stream, bool is_random);
  void abandon() { waiting_.clear(); }
  bool is_under_way() const { return !waiting_.empty(); }
  // Takes one batch of steps.
  void advance();

  // Once it is no longer under way: where it has come to, if it has found a way, and in how many steps.
  const std::optional<States>& end() const { return end_; }
  uint64_t length() const { return length_; }

 private:
  struct Node {
    uint64_t faults = 0;  // As Steps::faults_of().
    bool delivers = false;
    uint64_t depth = 0;
    uint64_t rank = 0;
    size_t at = 0;  // In `records_`.
    Tally tally;
  };

  auto order() const;
  void meet(std::span<const uint64_t> state, uint64_t depth);
  void queue_met();
  std::span<const uint64_t> state_of(const Node& node) const { return {&records_[node.at], steps_.words}; }

  Steps& steps_;
  std::mt19937_64 dice_;
  BitField stream_;
  uint64_t delivered_ = 0;  // On it, at the start.
  bool is_random_ = false;
  uint64_t expanded_ = 0;
  std::vector<uint64_t> records_;
  std::unordered_set<uint64_t> seen_;
  std::vector<Node> waiting_;    // A heap, whose top is being expanded,
  std::vector<uint64_t> batch_;  // from this copy.
  std::vector<Node> met_;        // Its successors so far.
  std::optional<States> end_;
  uint64_t length_ = 0;
};

}  // namespace ringcheck::search

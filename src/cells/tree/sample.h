// Some states of a region, with the bits that their steps flip, and the tree that suits them. Each fork asks
// what cuts the fewest steps for how much it tells, so that most successors stay in their cell. Only the
// speed of a search rests on this. Not thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "cells/tree/tree.h"
#include "search/proof/steps.h"

namespace ringcheck::cells {

struct Plot {
  Path path;  // From the region's own node.
  uint64_t states = 0;
};

using StepVisit = std::function<void(const uint64_t* successor, shard::Fingerprint, Tag)>;

// Visits the successors of a state, or only the first of them if it is very dear. No batch may be midway.
void try_steps(search::Steps& steps, const uint64_t* state, const StepVisit& visit);

// The limit of each table that only helps to choose cells. They are outside the arena, and cannot go to disk.
size_t sample_bytes(const MemberConfig& config);

class Sample {
 public:
  // It takes no more steps once they fill `most_bytes`.
  Sample(const search::Steps& steps, Region region, size_t most_bytes)
      : steps_(steps), region_(std::move(region)), most_bytes_(most_bytes) {}

  // False, and nothing is added, if it is outside the region.
  bool add_state(const uint64_t* state);
  // Of the state that was added last.
  void add_step(const uint64_t* successor, Tag tag);

  size_t size() const { return tags_.size(); }
  const std::vector<uint64_t>& states() const { return states_; }
  const Tally& tally() const { return tally_; }

  // The leaves, from left to right, of a tree in which none has over `most` of the states, if that can be.
  std::vector<Plot> divide(size_t most) const;

 private:
  struct Step {
    uint32_t from = 0;
    uint32_t first_flip = 0;
    uint32_t end_flip = 0;
    Tag to = 0;
  };
  struct Part {
    Path path;
    uint32_t fingerprint_bits = 0;
    std::vector<uint32_t> states;
    std::vector<uint32_t> steps;  // Those that stay inside.
  };

  const uint64_t* state(uint32_t index) const { return &states_[index * steps_.words]; }
  std::span<const uint32_t> flips(const Step& step) const;
  bool cuts(const Test& test, const Step& step) const;
  std::optional<Test> best_test(const Part& part) const;

  const search::Steps& steps_;
  const Region region_;
  const size_t most_bytes_;
  std::vector<uint64_t> states_;
  Tally tally_;
  std::vector<Tag> tags_;
  std::vector<Step> taken_;
  std::vector<uint32_t> flips_;
};

}  // namespace ringcheck::cells

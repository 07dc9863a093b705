// A beam search on one member, for a hop: a run from a state of a known level to a target of a later one.
//
// It goes level by level. At each it adds that level's seeds, keeps the states that differ from the target in
// the fewest bits, and takes all their steps. The target cannot be reached sooner than its level says, so a
// run that arrives exactly then is part of a shortest trace. All ties are broken by the states' own words and
// the steps' ids, so the hop depends on nothing but the arguments.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "compiler/model.h"

namespace ringcheck::search {

struct Candidate {
  uint32_t distance = 0;  // The bits in which it differs from the target.
  std::vector<uint64_t> state;

  auto operator<=>(const Candidate&) const = default;
};

uint32_t differing_bits(std::span<const uint64_t> left, std::span<const uint64_t> right);

// The least few states of each level. Merging them in any order gives the same.
struct Seeds {
  uint32_t most = 0;                                  // Of one level.
  std::map<uint32_t, std::vector<Candidate>> levels;  // Each ascending.

  void add(uint32_t level, uint32_t distance, std::span<const uint64_t> state);
  void merge(const Seeds& other);
};

struct Hop {
  Candidate from;
  std::vector<StepId> steps;  // Last first.

  auto operator<=>(const Hop&) const = default;
};

class Beam {
 public:
  // The seeds are of levels before `level`, which is the target's. Holds twice `width` states, and 16 bytes
  // for each of `width` on every level.
  Beam(Expander& expander, Seeds seeds, std::vector<uint64_t> target, uint32_t level, uint32_t width);

  // Works for about a millisecond. Returns false once it has ended.
  bool work();
  // Once it has ended. Of several hops, it is the longest.
  std::optional<Hop> hop() const;

 private:
  // How a state was reached.
  struct Link {
    uint32_t seed_level = 0;
    uint32_t parent = 0;  // In the beam of the level before or, on `seed_level` itself, among the seeds.
    StepId step = 0;

    auto operator<=>(const Link&) const = default;
  };

  void offer(uint32_t distance, std::span<const uint64_t> state, Link link);
  void open_level();
  void take(const Expansion& part);

  Expander& expander_;
  Seeds seeds_;
  std::vector<uint64_t> target_;
  uint32_t target_level_;
  uint32_t width_;

  uint32_t next_level_;
  std::map<Candidate, Link> next_;
  std::vector<std::vector<Link>> links_;  // Of each level's beam so far.
  std::vector<uint64_t> records_;         // The last level's beam.
  bool unfinished_ = false;               // The expander has more of their steps.
};

}  // namespace ringcheck::search

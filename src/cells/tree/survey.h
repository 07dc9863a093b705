// A sample of one band of progress, taken by a beam search before the search begins. Members survey different
// bands at the same time.
//
// A narrow beam goes from the initial state through the band, which shows how many rounds that takes. A beam
// as wide as the budget allows then starts again from a little before the band. In later laps, a scout's runs
// go most of the way.
//
// One state can have any number of successors, and the group waits for the last survey. So a survey looks at
// only so many, and then ends with what it has. Cells are still divided as they grow. Not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <unordered_set>
#include <vector>

#include "cells/tree/bands.h"
#include "cells/tree/sample.h"
#include "search/proof/runs.h"

namespace ringcheck::cells {

class Survey {
 public:
  // With `is_horizon`, only the band's first value is surveyed. No table takes much over `most_bytes`.
  Survey(const Model& model, search::Steps& steps, const Bands& bands, uint32_t band, bool is_horizon,
         size_t states, size_t most_bytes, const std::optional<search::Milestone>& milestone);

  // Takes the steps of one state. False once it has ended.
  bool step();
  // Its states are reachable.
  const Sample& sample() const { return sample_; }
  // Where the narrow beam began, if runs led it there.
  const std::optional<search::Milestone>& milestone() const { return milestone_; }

 private:
  using Ranked = std::vector<std::pair<uint64_t, size_t>>;  // A hash, and a place in `found_`.

  uint64_t hash_of(const uint64_t* state) const { return steps_.fingerprinter.fingerprint(state).high; }
  void check_seen(const uint64_t* state) const;
  void run();
  void end_round();
  void forget_all_but_beams();
  void choose_front();

  search::Steps& steps_;
  const uint64_t near_;  // The wide beam starts where the narrow one first had this progress.
  const uint64_t high_;
  const size_t budget_;
  const size_t most_seen_;
  const size_t most_found_words_;
  int64_t successors_left_;
  Sample sample_;

  std::optional<search::Runs> runs_;  // While they are under way.
  std::optional<search::Milestone> milestone_;
  bool is_wide_ = false;
  size_t width_;
  size_t rounds_ = 0;
  std::vector<uint64_t> restart_;  // Empty until the narrow beam is near.
  std::vector<uint64_t> front_;
  size_t next_ = 0;  // In `front_`.
  std::vector<uint64_t> found_;
  std::map<uint64_t, Ranked> by_faults_left_;
  std::unordered_set<uint64_t> seen_;
};

}  // namespace ringcheck::cells

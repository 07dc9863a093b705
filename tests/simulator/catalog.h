// The variants that nights are drawn from, with their right answers. Thread-safe.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "compiler/model.h"
#include "job/plan.h"
#include "scheduler/job.h"
#include "search/outcome.h"

namespace ringcheck::simulator {

struct Search {
  std::shared_ptr<const Model> model;
  SearchLimits limits;
  SearchOutcome outcome;  // Of a calm run on one worker.
  bool hunts = false;     // It has random runs beside it.
  uint64_t final_progress = 0;
  std::optional<JobPlan> plan;
};

struct Specimen {
  std::string name;
  JobSpec spec;  // The variant and its limits.
  Program program;
  // With merged steps there is one, whose verdict, states, depth and level widths equal the reference
  // checker's.
  std::vector<Search> searches;
  JobResult result;
  uint64_t peak_memory_bytes = 0;

  // The last is repeated for as long as the job has stages.
  const Search& search_at(size_t stage) const { return searches.at(std::min(stage, searches.size() - 1)); }
  const SearchOutcome& outcome() const { return searches.back().outcome; }
};

enum class Shelf : uint8_t {
  kUsual,    // Some hundreds or thousands of states.
  kShallow,  // Few levels, for large groups, in which a level takes many messages.
  kWide,     // Wide enough for a job to grow for speed.
  kDefault,  // Searched as users' jobs are by default: with pulled steps, and by parts.
  kProofs,   // The same, but with a proof after a few states.
  kHunts,    // Likewise, with smaller sizes and a hunt before that.
};

inline constexpr uint64_t kLongProgress = 4;  // As in SearchTuning.

// Compiles and checks each specimen once, at its first use. Throws if the calm run and the reference checker
// disagree.
const Specimen& specimen(Shelf shelf, uint32_t any_number);

// How the answer of `outcome` differs from the right one; empty if it does not.
std::string difference(const SearchOutcome& right_outcome, const SearchOutcome& outcome);

}  // namespace ringcheck::simulator

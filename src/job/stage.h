// One search of a job, from its variant to its result. `check` and workers run a job as a chain of these: a
// Round of searches at the variant's own bounds, and another at larger ones for as long as a default bound
// makes a step wait. A hasty search that could not judge a hang is repeated with every step. Thread-safe.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "job/default_bounds.h"
#include "job/round.h"
#include "job/variant_job.h"

namespace ringcheck {

// All that a stage knows of the earlier ones. It is empty for the first.
using StageNote = std::vector<uint8_t>;

class Stage {
 public:
  // A note of another build counts as empty.
  Stage(Program job, const ChainOptions& options, const StageNote& note = {});

  const std::shared_ptr<const Program>& program() const { return round_->due().program; }
  const SearchLimits& limits() const { return limits_; }
  // Whether a violation that it finds is the job's, so that random runs apply.
  bool gives_traces() const { return limits_.traces; }
  // As "MESSAGES=5", for a line of progress. It is empty for the variant as written.
  std::string name() const;

  // As compile_job().
  std::shared_ptr<const Model> compile(CompileOptions options, const ChildControl& control) const;

  struct Ending {
    Result result;
    StageNote next;  // Unless this is empty, there is no result yet.
    StageNote
        next_if_too_large;  // For a scheduler that finds no room for `next`. If it is empty, the job ends.
    Reach whole;            // As in Round::Ending.
  };
  // Throws as finish_job() does.
  Ending finish(const SearchOutcome& outcome, double seconds, const ChildControl& control) const;

  // Turns a result for program() that is not `safe` into one for the job.
  Result for_job(Result result) const { return with_raised(round_->for_round(std::move(result))); }

  struct Progress {
    std::string build;
    uint32_t raises = 0;       // The rounds before this one.
    Bounds raised;             // The defaults that this round has larger values for.
    Bounds waiting;            // Those that made a step wait in the round before.
    uint64_t most_states = 0;  // Of a search in the first round.
    bool is_broken = false;    // This round has met a violation, so no budget cuts it short.
    std::string round;         // The round's note.
    bool every_step = false;   // A hasty search has been undecided.
  };

 private:
  bool needs_every_step(const SearchOutcome& outcome) const;
  Ending conclude(Round::Ending ending, const Progress& progress, const ChildControl& control) const;
  Ending with_more_room(const Result& result, const Needs& needs, Progress next) const;
  Bounds raised() const;
  Result with_raised(Result result) const;
  Result undecided(const Result& result, const Bounds& waiting) const;

  std::shared_ptr<const Program> job_;
  ChainOptions options_;
  Progress progress_;
  std::shared_ptr<const Program> roomy_;  // The job with the raised bounds.
  std::shared_ptr<const Round> round_;
  SearchLimits limits_;
};

}  // namespace ringcheck

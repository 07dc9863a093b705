// A job at one of its searches: what is known so far, the search that follows from that, and the verdicts
// that can be given there. Immutable, and so thread-safe.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "job/facts.h"
#include "job/parts/parts_round.h"
#include "job/round.h"
#include "job/shortest.h"

namespace ringcheck {

// Steps that the user chose, to compare counts. They search only the variant as written, and where a default
// bound would decide that, the usual searches follow.
struct ChosenSteps {
  Engine engine = Engine::kFast;
  CompileOptions compile;
  bool every_step = false;  // The search is not hasty.
  // All are, from the start, for a search that does not end at the first violation.
  bool late_receives = false;
};

// Whether RINGCHECK_INDUCTION is 1. It gains proofs at sizes that no search reaches. It is off, since the
// prover is a third copy of the fabric in which readers keep finding false proofs. Turn it on for `check`, or
// for every worker, to try a size that no search ends. See journal/induction-is-off-again.md.
bool is_induction_switched_on();

struct PlanOptions {
  SearchLimits limits;
  bool exhaustive = false;      // It has no parts, proofs or random runs, and no `states_to_shorten`.
  bool shortest_trace = false;  // It has no `states_to_shorten`.
  bool second_search = true;    // A `safe` must survive search_literally().
  std::optional<ChosenSteps> chosen;
  uint64_t states_before_parts = kStatesBeforeParts;
  ProofOptions proofs;
  // For all searches from the one that gives the first trace. The work is as Expansion::work.
  uint64_t states_to_shorten = 100'000'000;
  uint64_t work_to_shorten = 100'000'000'000;
  uint64_t unpriced_states = 250'000;  // A search with no more is not worth the pricing of its states.
  bool tries_wraps = true;             // A copy of a job does not.
  bool hunts = true;                   // Only tests of other rules do without job/rules/hunting.cc.
  uint64_t work_of_a_hunt = 0;         // Only tests set it, so that a small job hunts.
  bool induces = is_induction_switched_on();
};

class Stage {
 public:
  Stage(std::shared_ptr<const Program> job, const PlanOptions& options, Facts facts);
  Stage with(Facts other) const { return {submitted, submitted_options_, std::move(other), this}; }

  const std::shared_ptr<const Program> submitted;
  const std::shared_ptr<const Program>
      job;  // These two differ from what was submitted only with Facts::any or Facts::fixed.
  const PlanOptions options;
  const Facts facts;

  const Round& round() const { return *round_; }
  const Search& due() const { return due_; }
  std::string purpose() const;
  const char* name() const;

  bool may_prove() const;
  bool searches_whole() const;  // Not one part or one of many lengths.
  bool needs_price() const;
  uint64_t states_to_shorten() const;  // That are left.
  bool is_hopeful() const;
  bool lists_kinds() const { return options.chosen && options.chosen->late_receives; }

  // The rest are in job/endings.cc. Each outcome is one of the search that is due.
  Needs needs_after(const SearchOutcome& outcome) const;
  JobVerdict for_job(JobVerdict verdict) const;
  // The levels of a proof rule out no violation of their depth, so one that fails has the opening's.
  JobVerdict without_depth_of_proof(JobVerdict verdict) const;
  JobVerdict cut_short(SearchOutcome outcome, bool is_tallied = true) const;
  JobVerdict violated(SearchOutcome outcome, Replayed replayed) const;
  JobVerdict without_trace(SearchOutcome outcome, Cause cause, const std::string& obstacle) const;
  JobVerdict undecided(JobVerdict verdict, const Needs& needs) const;
  JobVerdict replay_kept(const Kept& kept, const Errands& errands) const;
  // Every verdict of a plan passes here last.
  JobVerdict concluded(JobVerdict verdict) const;

 private:
  Stage(std::shared_ptr<const Program> job, const PlanOptions& options, Facts facts, const Stage* before);
  Search whole_search(const Stage* before) const;
  std::shared_ptr<const Round> make_round(const Stage* before) const;
  bool may_pass_limit() const;
  void set_stop_points();
  void set_limits();
  void doubt_other_kinds(JobVerdict& verdict) const;

  const PlanOptions submitted_options_;
  const Search whole_;
  const std::shared_ptr<const Round> round_;
  Search due_;
};

// By the search that found a violation. What its bounds have held back is not known yet.
LeftOpen left_open_by(const SearchOutcome& outcome);

}  // namespace ringcheck

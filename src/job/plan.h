// Which search of a job comes next, and at last its verdict. Both depend on the variant, the options and the
// outcomes so far, and on nothing else, so `check` and the workers agree. A JobPlan stands at one search, and
// all that it knows of the earlier ones is its note. docs/design/methods.md has the rules. Immutable, and so
// thread-safe.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "job/parts/parts_round.h"
#include "job/proofs.h"
#include "job/room.h"
#include "job/round.h"
#include "job/widths.h"

namespace ringcheck {

struct ReferenceResult;  // reference/checker/checker.h

// Steps that the user chose, to compare counts. They search only the variant as written, and where a default
// bound would decide that, the usual searches follow.
struct ChosenSteps {
  Engine engine = Engine::kFast;
  CompileOptions compile;
  bool every_step = false;  // The search is not hasty.
  bool late_receives =
      false;  // All are, from the start, for a search that does not end at the first violation.
};

struct PlanOptions {
  SearchLimits limits;
  bool exhaustive = false;      // It has no parts, proofs or random runs.
  bool shortest_trace = false;  // Likewise `states_to_shorten` does not apply.
  bool second_search = true;    // A `safe` must survive search_literally().
  std::optional<ChosenSteps> chosen;
  uint64_t states_before_parts = kStatesBeforeParts;
  ProofOptions proofs;
  uint64_t states_to_shorten = 100'000'000;  // For all searches from the one that gives the first trace.
};

using PlanNote = std::vector<uint8_t>;  // It is empty for the first search.

struct NextSearch {
  PlanNote note;
  Reach whole;                      // As in Round::GoesOn.
  std::optional<JobVerdict> early;  // A violation that stands, to be shown while the job goes on.
  // The verdict of chosen steps. A `safe` stands if the usual ones agree, and a violation if none is shorter.
  std::optional<JobVerdict> chosen;
};

class JobPlan {
 public:
  // A note of another build counts as empty.
  JobPlan(std::shared_ptr<const Program> job, const PlanOptions& options, const PlanNote& note = {});
  JobPlan after(const NextSearch& next) const;

  const Search& due() const { return due_; }
  // Which search that is and why, as "part 2 of 3, since independent parts are proved one by one".
  std::string purpose() const;
  bool has_random_runs() const {
    return round_->due().aim == Search::Aim::kDecide && due_.aim != Search::Aim::kShorten &&
           !options_.exhaustive && !defers();
  }
  // Whether the search that is due is empty, and next() then searches on the reference checker.
  bool defers() const { return progress_.defers; }

  // Each takes the outcome of the search that is due, and throws as the errands do.
  using Step = std::variant<NextSearch, JobVerdict>;
  Step next(SearchOutcome outcome, const Errands& errands) const;
  Step next(const ReferenceResult& found, const Errands& errands) const;

  // For a violation that random runs have met while that search goes on. Nothing, unless it stands.
  std::optional<JobVerdict> early(const FoundViolation& found, const Errands& errands) const;
  // For one who makes no further search.
  JobVerdict only(SearchOutcome outcome, const Errands& errands) const;
  // For a job that is ended at that search, which is not safe.
  JobVerdict cut_short(SearchOutcome outcome, bool is_tallied = true) const;
  // Likewise, for one who has nowhere to replay the outcome's violation.
  JobVerdict without_trace(SearchOutcome outcome, Cause cause, const std::string& obstacle) const;

 private:
  enum class Phase : uint8_t {
    kChosen,
    kUsual,       // Each default bound is raised at its first wait.
    kShorten,     // A search has ended at a violation, but more room or smaller steps may give a shorter one.
    kLastResort,  // With more room it was too large, so only a violation at the defaults can still be found.
  };

  // The shortest violation so far, and the search that it is of.
  struct Kept {
    SearchOutcome outcome;
    Bounds raised;
    bool every_step = false;
    bool pauses = false;
    bool numbered = false;
    uint64_t states_for_hangs = 0;
    Widths widths;
  };

  struct Progress {
    std::string build;
    Phase phase = Phase::kUsual;
    Room room;
    Proofs proofs;
    Widths widths;
    uint64_t lost_states = 0;  // The cost of the searches that were given up before the pilot.
    bool pauses = false;       // A hopeful search has been undecided.
    bool every_step = false;   // A hasty search has been undecided.
    bool numbered = false;     // A search has ended at a violation that no sequence numbers allow.
    // So has one in the steps of the reference checker, which is due to search in its place. The search that
    // others are given is then empty, and so they hold no finding while that goes on.
    bool defers = false;
    std::string round;  // The round's note.
    Needs open;         // What the round's safe searches have left open.
    Bounds waiting;     // What the last round that was safe left open. It is empty if there was none.
    SearchOutcome
        too_large;  // In the last resort: how far the search with more room got, and why no further.
    std::optional<Kept> kept;
    uint64_t shortening_states = 0;
    // If it is not 0, the search takes every step, to look for a hang that merged steps show late or leave
    // undecided. It may have so many states.
    uint64_t states_for_hangs = 0;

    void take_numbers() { numbered = every_step = pauses = true; }  // The reference checker has no haste.
  };

  JobPlan(std::shared_ptr<const Program> job, const PlanOptions& options, Progress progress);
  static Progress progress_in(const PlanNote& note, const PlanOptions& options);
  std::shared_ptr<const Round> make_round() const;
  bool may_prove() const;
  bool is_hopeful() const;

  // The one way out of the plan for a `safe`, by whatever method it was proved. All that next() gives has
  // passed here.
  Step concluded(Step step, const Errands& errands) const;
  void weigh_marks_of(NextSearch& search, const Errands& errands) const;
  void add_reach_of_whole(NextSearch& search) const;
  Step after_search(SearchOutcome outcome, const Errands& errands) const;
  Step after_search(const ReferenceResult& found, const Errands& errands) const;
  bool lists_kinds() const { return options_.chosen && options_.chosen->late_receives; }
  void doubt_other_kinds(JobVerdict& verdict) const;

  NextSearch go_on(const Progress& next, std::optional<JobVerdict> early = {}) const;
  void heed_pilot(Progress& next, const SearchOutcome& given_up, const Errands& errands) const;
  NextSearch after_lost_hope(Progress next) const;
  Step after_violation(const SearchOutcome& outcome, Progress next, const Errands& errands) const;
  NextSearch after_misnumbered(Progress next) const;
  Step search_with_numbers(const Errands& errands) const;
  Step with_kept(const SearchOutcome& outcome, Progress next, std::optional<JobVerdict> kept,
                 const Errands& errands) const;
  Step in_round(const SearchOutcome& outcome, Progress next, const Errands& errands) const;
  Step after_round(Round::Ends ends, Progress next, const Errands& errands) const;
  Step after_chosen(JobVerdict verdict, bool may_be_false) const;
  std::optional<Progress> last_resort(const Progress& now, const SearchOutcome& too_large) const;

  Needs needs_after(const SearchOutcome& outcome) const;
  JobVerdict for_job(JobVerdict verdict) const;
  JobVerdict violated(SearchOutcome outcome, Replayed replayed) const;
  JobVerdict replay_kept(const Kept& kept, const Errands& errands) const;
  JobVerdict undecided(JobVerdict verdict, const Needs& needs) const;

  std::shared_ptr<const Program> job_;
  PlanOptions options_;
  Progress progress_;
  std::shared_ptr<const Round> round_;
  Search due_;
  std::optional<JobVerdict> chosen_;
};

}  // namespace ringcheck

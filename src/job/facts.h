// All that a job's plan knows of its earlier searches. Every field is counted and, unless it has `tries`,
// depends on the variant and the options alone. It travels as the plan's note, so it holds no program and no
// trace. Not thread-safe.
#pragma once

#include <optional>
#include <string>

#include "job/proofs.h"
#include "job/room.h"
#include "job/sizes/wraps.h"
#include "job/widths.h"

namespace ringcheck {

// How small the steps of a search are. Each starts off, since it multiplies the states.
struct Caution {
  bool pauses = false;      // A hopeful search has been undecided.
  bool every_step = false;  // A hasty search has been undecided.
  bool numbered = false;    // A search has ended at a violation that no sequence numbers allow.
  // If it is not 0, the search merges no steps, to look for a hang that merged ones show late or leave
  // undecided. It may have so many states.
  uint64_t states_for_hangs = 0;

  void take_numbers() { numbered = every_step = pauses = true; }  // The reference checker has no haste.
};

// The shortest violation so far, and the search that it is of. Its trace has replayed.
struct Kept {
  SearchOutcome outcome;
  Bounds raised;
  Caution caution;
  Reductions reductions;

  FoundViolation& found() { return outcome.violation.value(); }
  const FoundViolation& found() const { return outcome.violation.value(); }
};

// Random runs that are due in place of a search.
struct DueHunt {
  uint64_t work = 0;   // As Expansion::work.
  uint32_t steps = 0;  // Of one run, at most.
  uint32_t tries = 0;  // That have met a violation which does not stand.
  Bounds raised_before;
};

// The tries of one proof in no order, each with more room than the last. See job/rules/alarms.cc.
struct Tries {
  Bounds raised;  // These two are as before the first.
  uint32_t doublings = 0;
  std::map<std::string, uint32_t> steps;  // By ladder.
  bool shuns_runs = false;                // Random runs have ended one with a violation that does not stand.
};

// The job is searched with `any` in place of one parameter.
struct AnyLength {
  std::string parameter;
  uint64_t max_states = 0;
  bool has_quick_proof = false;  // At its own length.
  std::string before;            // The Facts that it goes back to.
};

// A job whose length is `any` is hunted with a number in its place.
struct FixedLength {
  int64_t length = 0;
  std::string before;  // The Facts that it goes back to.
};

struct Wrap {
  bool is_owed = false;  // It has yet to try its counters at their wrap.
  WrapTry tried;
};

struct Facts {
  // Whether the search that is due belongs to a try, which the job can do without.
  bool is_in_try() const { return !kept && (hunt || any || fixed); }

  enum class Phase : uint8_t {
    kChosen,
    kUsual,       // Each default bound is raised at its first wait.
    kShorten,     // A search has ended at a violation, but more room or smaller steps may give a shorter one.
    kLastResort,  // With more room it was too large, so only a violation at the defaults can still be found.
  };

  std::string build;
  Phase phase = Phase::kUsual;
  Caution caution;
  Room room;
  Proofs proofs;
  Widths widths;
  std::optional<Tries> tries;

  uint64_t lost_states = 0;  // The cost of the searches that were given up since the last pilot,
  Reach given_up;            // and how far the last of them got.
  bool is_piloted = false;

  Wrap wrap;  // Of the job as it was submitted, whatever is searched in its place.
  std::optional<Survey> survey;
  uint32_t hunts = 0;  // That have begun.
  std::optional<DueHunt> hunt;
  bool has_tried_any = false;
  std::optional<AnyLength> any;
  std::optional<FixedLength> fixed;
  std::optional<Survey> survey_of_fixed;  // Once that has found nothing.
  std::vector<std::string> untried;       // A sentence for each try that has failed.
  bool has_sized_forms = false;
  std::optional<Induction> induction;  // An attempt that has failed.

  std::string round;  // The round's note.
  Needs open;         // What the round's safe searches have left open.
  Bounds waiting;     // What the last round that was safe left open. It is empty if there was none.
  // In the last resort: how far the search with more room got, and why no further.
  SearchOutcome too_large;
  Reductions reductions_of_too_large;

  std::optional<Kept> kept;
  uint64_t shortening_states = 0;  // Of the searches from the one that gave the first trace.
  uint64_t work_per_state = 0;     // In those, once one has been large enough to find that out.
  std::string lead;                // A find that has no trace yet, as a clause. An `incomplete` names it.

  // Unless it is empty, the search that is due is made by one process alone, and is the rule or the
  // preparation of this name. The outcome that called for it then goes through the rules again.
  std::string alone;
  std::optional<SearchOutcome> parked;
};

}  // namespace ringcheck

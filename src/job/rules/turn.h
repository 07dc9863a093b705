// One outcome on its way through the rules of job/rules/table.cc. Not thread-safe.
#pragma once

#include <optional>
#include <variant>

#include "job/stage.h"

namespace ringcheck {

struct ReferenceResult;  // reference/checker/checker.h

namespace rules {

// What a rule does with an outcome.
enum class Move : uint8_t {
  kPass,   // It left nothing open that this rule closes.
  kGoOn,   // The search that follows from Turn::next is due.
  kAlone,  // The rule would search for long, and so is a step of the job by itself.
  kAgain,  // It has made that search, whose outcome now goes through the rules in place of the last.
  kEnd,    // No search can add to Turn::verdict.
  kDone,   // That is the job's, and is concluded.
};

struct Turn {
  Turn(const Stage& stage, SearchOutcome outcome, const Errands& errands)
      : stage(stage), due(stage.due()), errands(errands), outcome(std::move(outcome)), next(stage.facts) {}

  const Stage& stage;
  const Search& due;  // That the outcome is of.
  const Errands& errands;
  SearchOutcome outcome;
  const ReferenceResult* reference = nullptr;  // It stands for the outcome, if the user chose that checker.
  bool is_stopped = false;                     // From outside, so no further search may follow.
  bool has_failed = false;                     // The try that was due has, so there is no outcome.
  bool is_alone = false;                       // A rule may search for long.
  bool has_numbers = false;                    // The outcome is that of the search with sequence numbers,
  bool was_brief = false;                      // and that was cut short to show a violation soon.

  Facts next;
  // The verdict of chosen steps. A `safe` stands if the usual ones agree, and a violation if none is shorter.
  std::optional<JobVerdict> chosen;
  std::optional<JobVerdict> shown;  // A violation that has replayed in this turn.
  Reach whole;                      // As in Round::GoesOn.

  // Earlier rules leave these for later ones.
  std::optional<Replayed> unsettled;  // Why the outcome's violation does not stand.
  Needs needs;
  std::optional<JobVerdict> verdict;  // Of the round, and at last of the job.
  bool maybe_stuck = false;           // These two are as in Round::Ends.
  bool speaks_for_larger = false;

  Move end(JobVerdict last) {
    verdict = std::move(last);
    return Move::kEnd;
  }
  // For the outcome's cause, but as it stood with those facts. Nothing else is read of the outcome.
  Move end_before(Facts facts);
  bool shortens() const { return next.phase == Facts::Phase::kShorten; }
  // Leaves it as before any rule, for a search that is made alone.
  void forget_outcome();
  // Counts the search as lost, and goes on.
  Move give_up();
  // Replays the violation of an outcome of that search, and keeps it if it stands. Otherwise says why not.
  std::optional<Replayed> keep(const Search& searched, SearchOutcome found);
};

// The rules, by the file that has them. The table gives their order.

// searches.cc
Move end_if_stopped(Turn& turn);
Move end_if_unsound(Turn& turn);
bool keep_find_of_proof(Turn& turn);  // False unless it stands.
Move keep_find_beside_proof(Turn& turn);
Move widen_queues(Turn& turn);
Move trace_by_proof(Turn& turn);
Move try_another_proof(Turn& turn);
Move take_counts(Turn& turn);
Move pause_after_lost_hope(Turn& turn);
Move take_every_step(Turn& turn);
Move raise_at_wait(Turn& turn);
Move leave_opening(Turn& turn);

// alarms.cc
Move answer_alarm_in_no_order(Turn& turn);

// finds.cc
Move keep_violation(Turn& turn);
Move search_with_numbers(Turn& turn);
Move raise_for_trace(Turn& turn);

// shortening.cc
Move settle_for_kept(Turn& turn);
Move repeat_beside_kept(Turn& turn);
Move shorten_with_room(Turn& turn);
Move shorten_by_hang(Turn& turn);
Move shorten_by_strays(Turn& turn);
Move end_with_kept(Turn& turn);

// rounds.cc
Move go_on_in_round(Turn& turn);
Move repeat_round_with_every_step(Turn& turn);
Move follow_strays(Turn& turn);
Move take_last_resort(Turn& turn);
Move raise_after_round(Turn& turn);
Move confirm_what_it_covered(Turn& turn);
Move search_fair_cycles(Turn& turn);
Move search_second_time(Turn& turn);
Move look_past_stated_bounds(Turn& turn);

// chosen.cc
Move judge_reference(Turn& turn);
Move go_on_with_usual_steps(Turn& turn, std::optional<JobVerdict> verdict);

// tries.cc
void note_untried(Facts& facts, std::string_view what, std::string_view why);
Facts without_try(Facts facts, std::string_view why);  // They must be in one.
Move leave_failed_try(Turn& turn);

// wraps.cc
bool needs_near_wrap(const Stage& stage);
void try_near_wrap(Turn& turn);
Move decide_wraps(Turn& turn);

// hunting.cc
bool begins_with_survey(const Program& job, const PlanOptions& options);
bool needs_survey(const Stage& stage);
void survey_smaller_sizes(Turn& turn);
bool needs_hunt(const Stage& stage);
void begin_hunt(Turn& turn);
bool needs_long_hunt(const Stage& stage);
void begin_long_hunt(Turn& turn);
Move end_hunt(Turn& turn);
bool needs_fixed_length(const Stage& stage);
void begin_fixed_length(Turn& turn);
bool has_hunted_fixed_length(const Stage& stage);
void leave_fixed_length(Turn& turn);

// inducing.cc
bool needs_induction(const Stage& stage);
void try_induction(Turn& turn);
Move induce_after_forms(Turn& turn);

// any_length.cc
bool needs_any_length(const Stage& stage);
void begin_any_length(Turn& turn);
Move leave_any_length(Turn& turn);
Move end_any_length(Turn& turn);

// preparations.cc
bool needs_pilot(const Stage& stage);
void fly_pilot(Turn& turn);
bool needs_weighing(const Stage& stage);
void weigh_marks(Turn& turn);
bool needs_widths(const Stage& stage);
void measure_widths(Turn& turn);
bool needs_price(const Stage& stage);
void price_states(Turn& turn);

}  // namespace rules
}  // namespace ringcheck

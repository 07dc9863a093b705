// The plan of a job. Each outcome goes down kRules until one of them names the next search or ends the job.
// So a `safe` is an outcome that has passed every rule: it left nothing open. The search that a rule has
// named then gets the first of kPreparations that is due, until none is.
//
// To add a search, give Facts what it must remember, let Stage shape the search from that, and add a row.
// A row may read only the stage, the outcome and errands, never a clock. An `unordered` outcome that is no
// proof depends on timing, and is for alarms.cc alone.
#include "job/rules/table.h"

#include <array>

namespace ringcheck::rules {
namespace {

// What a turn must have, for a rule to see it.
enum Subject : uint8_t {
  kOutcome,  // No verdict yet,
  kKept,     // and a violation.
  kRound,    // The verdict of a round,
  kSafe,     // which is still `safe`.
  kEnding,   // A verdict that has passed all those rules, or that one has ended with.
};

struct Rule {
  Subject subject;
  Move (*apply)(Turn&);
  // Only for a rule that can give Move::kAlone: one word for its search, and why that is made.
  std::string_view name = {};
  std::string_view purpose = {};
};

// clang-format off
constexpr auto kRules = std::to_array<Rule>({
    //                                     What the outcome left open -> the search that closes it.
    {kOutcome, leave_failed_try},       // A try lacked room, or passed a limit -> the job without it.
    {kOutcome, end_hunt},               // Random runs have ended -> the search that they came before.
    {kOutcome, leave_any_length},       // Some other length has a violation -> the job's own.
    {kOutcome, end_if_stopped},         // A limit on time, a cancel -> none, but a find is replayed.
    {kOutcome, end_if_unsound},         // A check of its own failed -> none.
    {kOutcome, judge_reference},        // What the chosen checker lacks -> it again, or the usual steps.
    {kOutcome, answer_alarm_in_no_order},  // A wait -> the same with more room. Other alarms -> it in order.
    {kOutcome, keep_find_beside_proof}, // Random runs met a violation -> levels, for a shorter one.
    {kOutcome, widen_queues},           // A queue outgrew its bits -> the same search with more.
    {kOutcome, trace_by_proof},         // A large proof met a violation -> a careful one, for its trace.
    {kOutcome, try_another_proof},      // An alarm in order -> a careful proof, or levels.
    {kOutcome, take_counts},
    {kOutcome, pause_after_lost_hope},  // A hopeful search is undecided -> the same with pauses.
    {kOutcome, keep_violation},         // A violation has no trace -> its replay.
    {kOutcome, search_with_numbers,     // No sequence numbers allow that trace -> small steps, then numbers.
     "numbers", "to follow only the runs that sequence numbers allow"},
    {kOutcome, raise_for_trace},        // A default bound may have caused it -> the same with more room.
    {kOutcome, take_every_step},        // A hasty search is undecided -> the same with every step.

    {kKept, settle_for_kept},           // Its states are spent -> the same, with what its work buys, or none.
    {kKept, repeat_beside_kept},        // Levels ended at a wait or as an opening -> levels again.
    {kKept, shorten_with_room},         // A bound made a step wait -> more room, to the trace's depth.
    {kKept, shorten_by_hang},           // Merged steps can show a hang late -> smaller ones, to that depth.
    {kKept, shorten_by_strays},         // A stray met a reset -> strays, to that depth.
    {kKept, end_with_kept},

    {kOutcome, raise_at_wait},          // A bound made a step wait -> the same with more room.
    {kOutcome, leave_opening},          // The job is large -> a proof.
    {kOutcome, go_on_in_round,          // Other parts or lengths -> the next of them.
     kCyclesName, "to look for fair cycles"},

    {kRound, repeat_round_with_every_step},  // A form may be stuck -> the round with every step.
    {kRound, follow_strays},            // A stray met a reset -> the round with strays.
    {kRound, take_last_resort},         // Raised bounds made it too large -> the defaults, for a violation.
    {kRound, raise_after_round},        // Waits, or late receives -> the round with more room, or with those.
    {kRound, induce_after_forms,        // The forms gave no proof -> induction.
     "induction", "to try a proof by induction"},

    {kSafe, confirm_what_it_covered,    // Only false runs, or crashes, may reach a goal -> real ones without.
     "coverage", "to look for progress in a run without a crash"},
    {kSafe, search_fair_cycles,         // A fair goal may starve -> the search for fair cycles.
     kCyclesName, "to look for fair cycles"},
    {kSafe, search_second_time},        // A bug in a reduction -> a short search of literal steps.
    {kSafe, look_past_stated_bounds},   // A stated bound made a step wait -> a short search with more room.

    {kEnding, end_any_length},          // `any` in place of the job's length gave no proof -> the job's own.
    {kEnding, decide_wraps,             // The try of its counters lacked states -> it again, with more.
     kWrapName, "to try its counters near their wrap"},
});
// clang-format on

// Work that the search that is due needs first. It changes Turn::next so that it is due no more, or ends the
// job. One that may take long has a name and a purpose, and is then a step of the job by itself.
struct Preparation {
  bool (*is_due)(const Stage&);
  void (*make)(Turn&);
  std::string_view name = {};
  std::string_view purpose = {};
};

constexpr auto kPreparations = std::to_array<Preparation>({
    {needs_pilot, fly_pilot},  // Sizes the default bounds.
    {needs_near_wrap, try_near_wrap, kWrapName, "to try its counters near their wrap"},
    {needs_survey, survey_smaller_sizes, kSurveyName, "to try smaller sizes first"},
    {needs_hunt, begin_hunt},
    {needs_fixed_length, begin_fixed_length},
    {needs_induction, try_induction, "induction", "to try a proof by induction"},
    {needs_any_length, begin_any_length},
    {needs_long_hunt, begin_long_hunt},
    {has_hunted_fixed_length, leave_fixed_length},
    {needs_weighing, weigh_marks},  // Chooses the reductions of a proof.
    {needs_widths, measure_widths},
    {needs_price, price_states},
});

bool has_subject(const Turn& turn, Subject subject, bool has_ended) {
  if (has_ended || subject == kEnding) return subject == kEnding;
  if (subject == kOutcome || subject == kKept)
    return !turn.verdict && (subject == kOutcome || turn.next.kept);
  return turn.verdict && (subject == kRound ? turn.reference == nullptr : turn.verdict->is(Verdict::kSafe));
}

std::shared_ptr<const Stage> stage_with(const Stage& before, Facts facts) {
  return std::make_shared<const Stage>(before.with(std::move(facts)));
}

// Only the preparation named `alone` may take long.
std::shared_ptr<const Stage> prepared(std::shared_ptr<const Stage> stage, Turn& turn,
                                      std::string_view alone = {}) {
  while (stage->facts.alone.empty() && !stage->facts.hunt) {
    const auto* const due =
        std::ranges::find_if(kPreparations, [&](const Preparation& each) { return each.is_due(*stage); });
    if (due == kPreparations.end()) break;
    Turn own(*stage, {}, turn.errands);
    if (!due->name.empty() && due->name != alone) {
      own.next.alone = due->name;
    } else if (!stage->facts.is_in_try()) {
      due->make(own);
    } else if (const auto failure = turn.errands.failure_of([&] { due->make(own); })) {
      own.next = without_try(stage->facts, *failure);
    }
    if (own.verdict) {
      turn.verdict = stage->concluded(*std::move(own.verdict));
      return nullptr;
    }
    if (own.shown) turn.shown = std::move(own.shown);
    stage = stage_with(*stage, std::move(own.next));
  }
  return stage;
}

}  // namespace

std::shared_ptr<const Stage> follow(Turn& turn) {
  bool has_ended = false;
  for (const Rule& rule : kRules) {
    const Move move = has_subject(turn, rule.subject, has_ended) ? rule.apply(turn) : Move::kPass;
    has_ended |= move == Move::kEnd;
    if (move == Move::kDone) return nullptr;
    if (move == Move::kAgain) return follow(turn);
    if (move == Move::kGoOn) return prepared(stage_with(turn.stage, std::move(turn.next)), turn);
    if (move == Move::kAlone) {
      Facts same = turn.stage.facts;
      same.alone = rule.name;
      same.parked = std::move(turn.outcome);
      return stage_with(turn.stage, std::move(same));
    }
  }
  turn.verdict = turn.stage.concluded(std::move(turn.verdict.value()));
  return nullptr;
}

std::shared_ptr<const Stage> search_alone(Turn& turn) {
  const Facts& facts = turn.stage.facts;
  turn.forget_outcome();
  if (!facts.parked) return prepared(stage_with(turn.stage, std::move(turn.next)), turn, facts.alone);
  turn.outcome = *facts.parked;
  turn.is_alone = true;
  return follow(turn);
}

std::string_view purpose_of_alone(std::string_view name) {
  const auto* const rule = std::ranges::find(kRules, name, &Rule::name);
  return rule != kRules.end() ? rule->purpose
                              : std::ranges::find(kPreparations, name, &Preparation::name)->purpose;
}

}  // namespace ringcheck::rules

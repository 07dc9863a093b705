#include "job/stage.h"

#include <algorithm>
#include <cstdlib>

#include "job/length/length_round.h"
#include "language/length/length.h"
#include "merge/plan.h"
#include "report/result.h"
#include "report/words.h"

namespace ringcheck {
namespace {

using Phase = Facts::Phase;

// In place of the usual limit, once a job has had its opening: 30 steps for each value of a 16-bit counter.
constexpr uint32_t kDepthOfALargeJob = 2'000'000;
// A job that has passed its limit of states pays little more for a last resort.
constexpr uint64_t kLastResortShare = 16;
constexpr uint64_t kLeastStatesOfLastResort = 100'000;

std::shared_ptr<const Program> program_searched(const std::shared_ptr<const Program>& job, const Facts& facts,
                                                const Stage* before) {
  if (facts.fixed && before != nullptr && before->facts.fixed) return before->job;
  if (facts.fixed)
    return std::make_shared<const Program>(program_at_length(*job, facts.fixed->length).value());
  if (!facts.any) return job;
  if (before != nullptr && before->facts.any && before->facts.any->parameter == facts.any->parameter)
    return before->job;
  return std::make_shared<const Program>(program_at_any_length(*job, facts.any->parameter).value());
}

PlanOptions options_searched(PlanOptions options, const Facts& facts) {
  if (facts.any) options.limits.max_states = facts.any->max_states;
  options.induces &= !facts.any && !facts.fixed;
  return options;
}

// Only such a stage has programs that the next can use again.
const Stage* of_same_job(const Stage* before, const Stage& next) {
  const auto job_of = [](const Facts& facts) {
    return std::pair(facts.any.has_value(), facts.fixed.has_value());
  };
  return before != nullptr && job_of(before->facts) == job_of(next.facts) ? before : nullptr;
}

}  // namespace

bool is_induction_switched_on() {
  const char* const value = std::getenv("RINGCHECK_INDUCTION");  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr && std::string_view(value) == "1";
}

Stage::Stage(std::shared_ptr<const Program> job, const PlanOptions& options, Facts facts)
    : Stage(std::move(job), options, std::move(facts), nullptr) {}

Stage::Stage(std::shared_ptr<const Program> job, const PlanOptions& options, Facts facts, const Stage* before)
    : submitted(std::move(job)),
      job(program_searched(submitted, facts, before)),
      options(options_searched(options, facts)),
      facts(std::move(facts)),
      submitted_options_(options),
      whole_(whole_search(of_same_job(before, *this))),
      round_(make_round(of_same_job(before, *this))),
      due_(round_->due()) {
  due_.name = with_values_of(due_.name, this->facts.room.raised);
  if (const std::optional<DueHunt>& hunt = this->facts.hunt) {
    due_.limits = {.usual_depth = hunt->steps, .work_of_runs = hunt->work};
    return;
  }
  due_.numbered = this->facts.caution.numbered;
  if (may_prove()) this->facts.proofs.shape(due_, this->facts.widths, options.proofs);
  due_.limits.any_order &= !may_pass_limit();
  set_stop_points();
  set_limits();
  this->facts.widths.shape(due_);
}

Search Stage::whole_search(const Stage* before) const {
  const ChosenSteps steps = facts.phase == Phase::kChosen ? options.chosen.value() : ChosenSteps();
  Search whole{.written = job,
               .raised = facts.room.raised,
               .engine = steps.engine,
               .compile = steps.compile,
               .limits = options.limits};
  if (steps.late_receives) whole.raised.merge(all_late_receives(*job));
  whole.program = whole.raised.empty() ? job
                  : before != nullptr && before->whole_.raised == whole.raised
                      ? before->whole_.program
                      : std::make_shared<const Program>(with_bounds(*job, whole.raised));
  const Caution& caution = facts.caution;
  Reductions& reductions = whole.compile.reductions;
  if (caution.states_for_hangs != 0) reductions = reductions.without(Reduction::kEagerSteps);
  if (caution.numbered) reductions = reductions.without(Reduction::kPulledSteps);
  if (!caution.every_step && !reductions.is_off(Reduction::kEagerSteps))
    reductions.waived |= Preserved::kFairRuns;
  if (!caution.pauses && facts.phase != Phase::kChosen && may_hide_hangs(*job, reductions))
    reductions.waived |= Preserved::kCutRuns;
  return whole;
}

std::shared_ptr<const Round> Stage::make_round(const Stage* before) const {
  const bool has_parts = !options.exhaustive && facts.phase != Phase::kChosen;
  if (has_any_length(*job) && whole_.engine == Engine::kFast)
    return length_round(whole_, facts.round, has_parts);
  // Only the search of the whole can give the shortest violation.
  const bool may_be_safe = !facts.kept && facts.phase != Phase::kLastResort;
  return parts_round(whole_, facts.round, has_parts && may_be_safe ? options.states_before_parts : UINT64_MAX,
                     before != nullptr ? &before->round() : nullptr);
}

// Only a proof in order can tell that the limit came before any violation, so one that is sure to pass the
// limit is made in order at once. Order takes three times as long, which matters little below a low limit.
bool Stage::may_pass_limit() const {
  constexpr uint64_t kWorstErrorOfEstimates = 64;
  const uint64_t limit = options.limits.max_states;
  return limit < options.proofs.least_limit_for_any_order ||
         (facts.survey && facts.survey->states / kWorstErrorOfEstimates > limit);
}

void Stage::set_stop_points() {
  SearchLimits& limits = due_.limits;
  const bool shortens = facts.phase == Phase::kShorten;
  limits.stops_at_doubt = is_hopeful() && !shortens;
  if (facts.caution.states_for_hangs != 0 || (facts.phase != Phase::kUsual && !shortens)) return;
  // A small search goes on past a queue of unknown size, since it may meet a violation at no further cost.
  limits.stop_points =
      facts.room.stop_points(due_, shortens, may_prove() && facts.proofs.opening.states != 0);
  if (shortens) return;
  for (const Thread& thread : due_.program->threads) {
    for (const BufferedCall& call : thread.prompt_receives)
      limits.stop_points.push_back(due_.program->points.full(call.end / 2, Points::kNoticeQueue));
  }
}

void Stage::set_limits() {
  SearchLimits& limits = due_.limits;
  const auto allow = [&](uint64_t states) { limits.max_states = std::min(limits.max_states, states); };
  const bool shortens = facts.phase == Phase::kShorten;
  limits.traces = due_.aim != Search::Aim::kProve ||
                  (facts.proofs.due == Proofs::kCareful && !limits.any_order && searches_whole());
  limits.traces &= !facts.any;
  if (facts.proofs.opening.states != 0 && facts.room.may_suffice(due_) && !options.exhaustive)
    limits.usual_depth = kDepthOfALargeJob;
  if (shortens) {
    due_.aim = Search::Aim::kShorten;
    limits.max_depth = std::min(limits.depth_limit(), facts.kept.value().found().depth);
  }
  if (facts.caution.states_for_hangs != 0) {
    allow(facts.caution.states_for_hangs);
  } else if (shortens ||
             !facts.kept) {  // The budgets for more room keep no search from a first shortest trace.
    allow(facts.room.budget(shortens));
  }
  if (facts.too_large.cause == Cause::kStateLimit)
    allow(std::max(kLeastStatesOfLastResort, options.limits.max_states / kLastResortShare));
  if (facts.kept) {
    allow(states_to_shorten());
  } else {
    limits.states_to_shorten = due_.is_proof() ? 0 : states_to_shorten();
  }
}

bool Stage::needs_price() const {
  return facts.work_per_state == 0 && facts.phase != Phase::kChosen && !facts.caution.numbered;
}

uint64_t Stage::states_to_shorten() const {
  if (options.shortest_trace || options.exhaustive) return UINT64_MAX;
  if (needs_price()) return std::min(options.unpriced_states, options.states_to_shorten);
  const uint64_t all = std::min(options.states_to_shorten,
                                options.work_to_shorten / std::max<uint64_t>(facts.work_per_state, 1));
  return all - std::min(all, facts.shortening_states);
}

// A proof knows no depth, and is of no use to a job that cannot be safe.
bool Stage::may_prove() const {
  return !options.exhaustive && !options.limits.max_depth && facts.phase == Phase::kUsual && !facts.kept &&
         facts.room.may_suffice(due_);
}

bool Stage::searches_whole() const { return due_.part == kNone && !has_any_length(*job); }

bool Stage::is_hopeful() const {
  return (due_.compile.reductions.waived & Preserved::kCutRuns) != 0 && !has_any_length(*due_.program);
}

const char* Stage::name() const {
  if (facts.hunt) return "runs";
  if (facts.kept) return "shortening";
  if (has_any_length(*job)) return has_any_length(*due_.program) ? "forms" : "lengths";
  if (due_.part != kNone) return "parts";
  if (due_.is_proof()) return "proof";
  return may_prove() && facts.proofs.opening.states == 0 ? "opening" : "levels";
}

std::string Stage::purpose() const {
  const Caution& caution = facts.caution;
  std::vector<std::string> whys;
  if (facts.hunt) return "the whole variant, to look for a violation with random runs";
  if (caution.states_for_hangs != 0) {
    whys.emplace_back("to look in smaller steps for a hang that is shorter than its violation");
  } else if (facts.kept) {
    whys.emplace_back("to look for a shorter violation");
  } else if (facts.phase == Phase::kLastResort) {
    whys.emplace_back("only to look for a violation, since it was too large with more room");
  } else {
    if (has_any_length(*job)) {
      whys.emplace_back(due_.aim == Search::Aim::kProve ? "to try a proof for all lengths"
                                                        : "to check one length by itself");
    } else if (due_.part != kNone) {
      whys.emplace_back("since independent parts are proved one by one");
    }
    if (whys.empty() && due_.is_proof()) whys.emplace_back("to try a proof");
    if (facts.proofs.due != Proofs::kBold || facts.proofs.in_order)
      whys.emplace_back("since a quicker search gave no proof");
    if (!due_.raised.empty()) whys.emplace_back("since the defaults left out some runs");
    if (caution.numbered) {
      whys.emplace_back("since no sequence numbers allow the trace of a quicker search");
    } else if (caution.every_step || caution.pauses) {
      whys.emplace_back("since a quicker search could not rule out a hang");
    }
    if (whys.empty() && !facts.round.empty()) whys.emplace_back("since its parts gave no proof");
  }
  std::string text = due_.name.empty() ? "the whole variant" : due_.name;
  if (!whys.empty()) text += ", " + listed(whys);
  if (due_.limits.max_states < options.limits.max_states / 2)
    text += ", for up to " + counted(due_.limits.max_states, "state");
  return text;
}

}  // namespace ringcheck

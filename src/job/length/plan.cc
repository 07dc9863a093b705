#include "job/length/plan.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "job/length/points.h"
#include "job/parts/sum.h"
#include "language/length/length.h"
#include "language/sequences.h"
#include "report/claims.h"
#include "report/model_limits.h"

namespace ringcheck {
namespace {

constexpr uint32_t kRefinements = 3;
constexpr uint64_t kFormsPerLength =
    10'000;  // The more a proof costs, the more lengths come before the next.
// After an alarm, every length is searched in turn for one allowance of states, and then only some.
constexpr int64_t kMostLengthsInTurn = 160;
constexpr uint64_t kAllowedStates = 2'000'000;
constexpr uint64_t kAllowedStatesPerForm = 4;
constexpr uint64_t kAllowancesToSkip = 4;

}  // namespace

// An `abort` can be a violation of a part alone, which no search of the whole would explain.
Parts parts_to_prove(const Program& program) {
  return has_step(program, Code::kAbort) ? Parts() : independent_parts(program);
}

bool is_alarm(const SearchOutcome& outcome) {
  return outcome.violation || outcome.cause == Cause::kMaybeStuck;
}

LengthPlan::LengthPlan(const Program& written, const Program& program, uint32_t parts,
                       std::optional<LengthProgress> progress)
    : written_(written), program_(program), parts_(parts) {
  if (progress) {
    progress_ = *std::move(progress);
    return;
  }
  progress_.last_length = least_length(program) - 1;
  progress_.witnessed.resize(program.points.count);
  progress_.unknown.resize(program.points.count);
  choose_search();
}

bool LengthPlan::is_last_refinement() const { return progress_.refinement > kRefinements; }

// Each class of counts has a length of its own, which is far cheaper where streams are independent. But if
// one answers another, either can then end first, and no refinement helps. So the last try is with one class,
// as if a thread had compared their counts.
bool LengthPlan::can_join_classes() const {
  int64_t period = 1;
  for (const Sequence& sequence : program_.sequences) {
    period = std::lcm(period, sequence.period);
    if (period > kMostPeriod) return false;
  }
  return program_.sequences.size() > 1;
}

bool LengthPlan::has_spent(uint64_t allowances) const {
  return progress_.alarm &&
         progress_.fixed_states >=
             allowances * std::max(kAllowedStates, kAllowedStatesPerForm * progress_.alarm->states);
}

void LengthPlan::choose_search() {
  LengthProgress& now = progress_;
  now.length.reset();
  // Long lengths can cost more than another try at a proof, and then they wait for the last one.
  while (now.next_length <= now.last_length && (!has_spent(kAllowancesToSkip) || is_last_refinement())) {
    const bool skips = has_spent(1) || now.next_length > least_length(program_) + kMostLengthsInTurn;
    const int64_t length = skips ? std::min(now.next_length * 3 / 2, now.last_length) : now.next_length;
    now.skipped_lengths |= length > now.next_length;
    now.next_length = length + 1;
    if (program_at_length(written_, length)) {
      now.length = length;
      now.first_length = now.first_length.value_or(length);
      return;
    }
  }
  if (is_last_refinement()) standing_ = Standing::kUndecided;
}

void LengthPlan::take_safe_length(const Program& fixed, const SearchOutcome& outcome) {
  progress_.longest_safe = *progress_.length;
  progress_.fixed_states += outcome.states;
  add_points(fixed, outcome.coverage, program_, progress_.witnessed);
  if (*progress_.length < least_length(program_)) {
    for (const std::string& phrase : model_limits(fixed)) {
      if (std::ranges::count(progress_.assumed, phrase) == 0) progress_.assumed.push_back(phrase);
    }
    const std::vector<std::string> general = claims_of(program_, nullptr);
    for (const std::string& claim : claims_of(fixed, nullptr)) {
      const std::string own =
          fmt::format("For some {} below {}: {}", length_name(program_), least_length(program_), claim);
      if (std::ranges::count(general, claim) == 0 && std::ranges::count(progress_.claims, own) == 0)
        progress_.claims.push_back(own);
    }
    add_short_points(fixed, outcome.coverage, program_, progress_.short_points);
    std::vector<uint8_t> unknown(fixed.points.count);
    for (const uint32_t point : outcome.unknown_points) unknown[point] = 1;
    add_points(fixed, unknown, program_, progress_.unknown);
  }
  choose_search();
}

void LengthPlan::take_proof(const SearchOutcome& outcome) {
  add_part(progress_.proof, outcome);
  progress_.alarm.reset();
  progress_.last_length = 0;
  if (++progress_.part == parts_) standing_ = Standing::kProved;
}

// The way to an alarm takes a step for each message, but for those that a form can be ahead of its run.
void LengthPlan::take_alarm(const SearchOutcome& outcome) {
  progress_.alarm = outcome;
  if (outcome.violation && outcome.violation->kind == ViolationKind::kStuck)
    progress_.alarm->cause = Cause::kMaybeStuck;
  progress_.alarm->violation.reset();
  const int64_t longest = telling_length(program_) + outcome.depth;
  const int64_t likely = (telling_length(program_) << progress_.refinement++) +
                         static_cast<int64_t>(outcome.states / kFormsPerLength);
  if (is_last_refinement() && can_join_classes()) {
    progress_.has_one_class = true;
    progress_.refinement = progress_.part = 0;
    progress_.proof.reset();
  }
  progress_.last_length = is_last_refinement() ? longest : std::min(likely, longest);
  choose_search();
}

}  // namespace ringcheck

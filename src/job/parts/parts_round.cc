#include "job/parts/parts_round.h"

#include <fmt/core.h>

#include <numeric>

#include "base/wire.h"
#include "job/parts/sum.h"

namespace ringcheck {
namespace {

// Parts take turns, so that a large one hides no violation in another. A search that has used up its turn
// begins again in the next, which is so many times longer.
constexpr uint64_t kTurnGrowth = 32;

struct PartsProgress {
  enum Phase : uint8_t { kShort, kParts, kWhole };
  Phase phase = kShort;
  Reach whole;  // Of the short search.
  std::vector<uint32_t>
      due;  // As for Parts::at(), those that have yet to have this turn, the next one first,
  std::vector<uint32_t> cut;  // and those that have used it up.
  uint64_t turn_states = 0;
  std::optional<SearchOutcome> proof;  // Of all other parts.
  std::vector<uint32_t> aborting;      // Those of them that can abort.
};

class PartsRound final : public Round {
 public:
  PartsRound(Search whole, const std::string& note, uint64_t states_before_parts, const PartsRound* before)
      : program_(whole.program),
        states_of_job_(whole.limits.max_states),
        max_states_(whole.limits.max_states),
        progress_(wire::decode<PartsProgress>(note).value_or(PartsProgress())) {
    const bool splits = max_states_ > states_before_parts && progress_.phase != PartsProgress::kWhole;
    if (before != nullptr && before->program_ == program_) parts_ = before->parts_;
    if (splits && parts_ == nullptr) parts_ = std::make_shared<const Parts>(independent_parts(*program_));
    due_ = std::move(whole);
    if (!splits || parts_->programs.empty()) {
      progress_.phase = PartsProgress::kWhole;
    } else if (progress_.phase == PartsProgress::kShort) {
      due_.limits.max_states = states_before_parts;
    } else {
      due_.part = progress_.due.at(0);
      due_.program = std::make_shared<const Program>(parts_->at(due_.part));
      max_states_ -= progress_.proof ? progress_.proof->states : 0;
      const bool is_last = progress_.due.size() + progress_.cut.size() == 1;
      due_.limits.max_states = is_last ? max_states_ : std::min(max_states_, progress_.turn_states);
      due_.aim = Search::Aim::kProve;
      due_.name =
          fmt::format("part {} of {}", due_.part % parts_->programs.size() + 1, parts_->programs.size());
    }
  }

  Step next(const SearchOutcome& outcome, const Errands& /*errands*/) const override {
    if (progress_.phase == PartsProgress::kParts) return after_part(outcome);
    if (progress_.phase == PartsProgress::kWhole || !was_cut(outcome))
      return Ends{verdict_of(program_, outcome)};
    PartsProgress next{.phase = PartsProgress::kParts,
                       .whole = {outcome.states, outcome.depth},
                       .cut = std::vector<uint32_t>(parts_->programs.size()),
                       .turn_states = std::max<uint64_t>(due_.limits.max_states, 1)};
    std::iota(next.cut.begin(), next.cut.end(), 0);
    return go_on_with_part(std::move(next));
  }

  // Another part may have a violation at a lesser depth than this one has reached.
  JobVerdict for_round(JobVerdict verdict) const override {
    if (progress_.phase != PartsProgress::kParts) return verdict;
    verdict.outcome.states = progress_.whole.states;
    verdict.outcome.depth = progress_.whole.depth;
    verdict.is_tallied = false;
    return verdict;
  }

 private:
  static GoesOn go_on_with_whole(bool explains_alarm = false) {
    return {.note = wire::encode(PartsProgress{PartsProgress::kWhole}), .explains_alarm = explains_alarm};
  }

  static GoesOn go_on_with_part(PartsProgress progress) {
    if (progress.due.empty()) {
      std::swap(progress.due, progress.cut);
      progress.turn_states = std::min(progress.turn_states, UINT64_MAX / kTurnGrowth) * kTurnGrowth;
    }
    return {wire::encode(progress), progress.whole};
  }

  static bool was_cut(const SearchOutcome& outcome) { return outcome.cause == Cause::kStateLimit; }

  // Its `abort` may be all that is left to it once another has failed its path, and yet be put off for ever.
  void take_aborting_part(PartsProgress& next) const {
    next.aborting.push_back(due_.part);
    if (!parts_->exposed.empty() && has_avoidable(*due_.program, Code::kAbort))
      next.due.push_back(due_.part + parts_->programs.size());
  }

  // The whole has at least the states of its parts.
  JobVerdict too_large(const SearchOutcome& part) const {
    JobVerdict verdict =
        for_round(verdict_of(program_, {.recoveries = part.recoveries, .workers = part.workers}));
    verdict.outcome.states = part.states + (progress_.proof ? progress_.proof->states : 0);
    verdict.withhold(Cause::kStateLimit,
                     fmt::format("the search passed its limit of {} states", states_of_job_));
    return verdict;
  }

  Step after_part(const SearchOutcome& outcome) const {
    const bool is_safe = outcome.verdict == Verdict::kSafe;
    if (!is_safe && !was_cut(outcome)) return go_on_with_whole(true);
    if (outcome.states > max_states_) return Ends{too_large(outcome)};
    PartsProgress next = progress_;
    next.due.erase(next.due.begin());
    if (!is_safe) {
      next.cut.push_back(due_.part);
    } else if (due_.part >= parts_->programs.size()) {
      add_counts(next.proof.value(), outcome);  // The sends that expose a part are not the variant's.
    } else {
      add_part(next.proof, outcome);
      if (outcome.coverage[Points::kAborted] != 0) take_aborting_part(next);
    }
    if (!next.due.empty() || !next.cut.empty()) return go_on_with_part(std::move(next));
    SearchOutcome& proof = next.proof.value();
    if (proof.coverage[Points::kDone] != 0 && !finish_together(*parts_, next.aborting))
      return go_on_with_whole();
    settle_unknown_points(*parts_, proof);
    return Ends{verdict_of(program_, proof)};
  }

  std::shared_ptr<const Program> program_;
  uint64_t states_of_job_;
  uint64_t max_states_;  // What the proven parts have left of those.
  PartsProgress progress_;
  std::shared_ptr<const Parts> parts_;  // Once a round of this program has needed them.
};

}  // namespace

std::unique_ptr<Round> parts_round(Search whole, const std::string& note, uint64_t states_before_parts,
                                   const Round* before) {
  return std::make_unique<PartsRound>(std::move(whole), note, states_before_parts,
                                      dynamic_cast<const PartsRound*>(before));
}

}  // namespace ringcheck

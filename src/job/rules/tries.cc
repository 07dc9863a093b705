// A try that fails has decided nothing. The job goes on as if there had been none, and its result says so.
#include <fmt/core.h>

#include "base/wire.h"
#include "job/rules/turn.h"

namespace ringcheck::rules {

void note_untried(Facts& facts, std::string_view what, std::string_view why) {
  facts.untried.push_back(fmt::format("It did without {}: {}.", what, why));
}

Facts without_try(Facts facts, std::string_view why) {
  const std::string_view what = facts.any ? "a proof for every length" : "a hunt with random runs";
  if (facts.any || facts.fixed) {
    facts = wire::decode<Facts>(facts.any ? facts.any->before : facts.fixed.value().before).value();
  } else {
    facts.room.raised = std::exchange(facts.hunt, {}).value().raised_before;
    ++facts.hunts;  // A longer one would fail too.
  }
  note_untried(facts, what, why);
  return facts;
}

Move leave_failed_try(Turn& turn) {
  const SearchOutcome& outcome = turn.outcome;
  const bool has_failed = outcome.cause == Cause::kNoRoom || outcome.cause == Cause::kBadVariant;
  if (!turn.next.is_in_try() || turn.is_stopped || !has_failed || outcome.violation) return Move::kPass;
  turn.next = without_try(std::move(turn.next), outcome.reason);
  return Move::kGoOn;
}

}  // namespace ringcheck::rules

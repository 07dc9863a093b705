#include "induction/translation/quiet.h"

namespace ringcheck::induction {
namespace {

Formula is_all_placed(const Log& log) {
  Formula is = true;
  for (const auto& [sum, placed] : log.placed) is = is && equal(placed, log.posted.at(sum));
  return is;
}

// Every request of an end in error that was not acknowledged has its completion, and a time-out leaves one.
Formula surely_has_completion(const Counters& counters, EndId end) {
  const Errors& errors = counters.errors;
  const Formula has_failed_request =
      (errors.is_hidden(end) && !errors.may_be_denied(peer_of(end))) ||
      (equal(errors.health(end), Errors::kInError) && !errors.can_stop_itself(end)) ||
      (equal(errors.health(end), Errors::kErrorPolled) && errors.held(end) > 0);
  return has_failed_request ||
         (awaits_signaled(counters, end) && (errors.is_down(end) || !counters.receives.is_stalled(end)));
}

Formula may_lack_completions(const Counters& counters, const Action& action) {
  Formula may_lack = true;
  for (const EndId end : polled_ends(action)) may_lack = may_lack && !surely_has_completion(counters, end);
  return may_lack;
}

Alternatives either_answer(const Counters& counters, Formula may_be_true, Formula may_be_false) {
  return {{answer(counters, true, may_be_true)}, {answer(counters, false, may_be_false)}};
}

}  // namespace

// A request that its peer does not serve times out, and so does one on a failed path.
Formula quiet_formula(const Counters& counters) {
  Formula quiet = true;
  for (uint32_t thread = 0; thread < counters.program.threads.size(); ++thread) {
    quiet = quiet && is_all_placed(counters.logs[counters.sites.store_log(thread)]);
  }
  for (EndId end = 0; end < counters.program.ends(); ++end) {
    const Log& log = counters.logs[end];
    const Formula is_served =
        is_all_placed(log) && counters.replies.have_all_run(end) && counters.replies.have_all_landed(end);
    quiet = quiet && counters.errors.hidden_error_has_cause(end) && counters.replies.has_no_update(end) &&
            counters.logs.count(log.polled) <= counters.logs.count(log.placed) &&
            (is_served || counters.errors.is_down(end) || counters.receives.is_stalled(end));
  }
  return quiet;
}

std::vector<Term> frozen_terms(const Counters& counters) {
  std::vector<Term> terms;
  terms.reserve(counters.program.ends());
  for (EndId end = 0; end < counters.program.ends(); ++end)
    terms.push_back(
        ite(equal(counters.errors.hidden(end), 1), counters.logs.count(counters.logs[end].placed), 0));
  return terms;
}

std::optional<Alternatives> quiet_rule_of(const Counters& counters, const Action& action) {
  const EndId end = action.picked;
  const Errors& errors = counters.errors;
  switch (action.at->code) {
    case Code::kHasCompletion: {
      Formula may_have = false;
      for (const EndId each : polled_ends(action)) {
        may_have =
            may_have || awaits_signaled(counters, each) || (errors.is_down(each) && errors.held(each) > 0);
      }
      return either_answer(counters, may_have, may_lack_completions(counters, action));
    }
    case Code::kHasNotice:
      return either_answer(counters, has_placed_notice(counters, peer_of(end)),
                           !has_placed_notice(counters, peer_of(end)));
    case Code::kHasRoom: {
      const Formula may_be_full = may_stay_full(counters, end, errors.is_down(end));
      return either_answer(counters, !counters.program.queue_pair_of(end).holds_places() || !may_be_full,
                           may_be_full);
    }
    case Code::kFailed:
    case Code::kDrained:
      return either_answer(counters, errors.is_down(end), !errors.is_down(end));
    default:
      return std::nullopt;
  }
}

Formula may_wait_when_quiet(const Counters& counters, const Action& action) {
  return action.at->code == Code::kPoll ? may_lack_completions(counters, action)
                                        : !has_placed_notice(counters, peer_of(action.picked));
}

Formula awaits_signaled(const Counters& counters, EndId end) {
  const Log& log = counters.logs[end];
  return counters.errors.health(end) < Errors::kErrorPolled &&
         counters.logs.signaled(log.polled) < counters.logs.signaled(log.posted);
}

Formula has_placed_notice(const Counters& counters, EndId sender) {
  const Log& log = counters.logs[sender];
  return counters.logs.count(log.received) < counters.logs.notices(log.placed);
}

// Under `frees = ack`, only a request that is signaled, or is not acknowledged, keeps its place.
Formula may_stay_full(const Counters& counters, EndId end, Formula may_be_down) {
  const QueuePair& pair = counters.program.queue_pair_of(end);
  const Log& log = counters.logs[end];
  return counters.errors.held(end) >= pair.depth &&
         (pair.holds_places() || may_be_down || counters.receives.may_stall(end) ||
          counters.logs.signaled(log.posted) - counters.logs.signaled(log.polled) >= pair.depth);
}

}  // namespace ringcheck::induction

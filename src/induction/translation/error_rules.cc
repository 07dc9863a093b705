// docs/fabric.md: the rows of "Threads" for `failed`, `close`, `drained` and `settle`. That the last three
// wait for buffered posts is left out, which only adds runs.
#include "induction/translation/rule.h"

namespace ringcheck::induction {

Alternatives failed_rule(const Counters& counters, const Action& action) {
  const Errors& errors = counters.errors;
  Alternatives ways = {{answer(counters, false, !errors.in_error(action.picked)),
                        errors.can_fail(action.picked) ? Mover::kNeither : Mover::kBoth}};
  for (const Command& finding : errors.find(action.picked))
    ways.push_back({answer(counters, true).then(finding)});
  return ways;
}

Alternatives close_rule(const Counters& counters, const Action& action) {
  Alternatives ways;
  for (const Command& closing : counters.errors.close(action.picked)) ways.push_back({closing});
  return ways;
}

// All that was accepted is visible by then, and the rest has vanished.
Alternatives drained_rule(const Counters& counters, const Action& action) {
  const EndId end = action.picked;
  const Log& log = counters.logs[end];
  Alternatives ways = {{answer(counters, false), Mover::kBoth}};
  for (const Command& finding : counters.errors.find(end)) {
    Command command = answer(counters, true).then(finding);
    if (counters.errors.can_be_sealed(end)) {
      command.assume(counters.logs.count(log.polled) <= counters.logs.count(log.placed) &&
                     counters.replies.has_no_update(end));
      command.then(counters.errors.seal(end));
    }
    ways.push_back({command});
  }
  return ways;
}

// An end in error accepts nothing more, so the step notes the same whenever it comes. Otherwise it notes at
// least what its peer has seen acknowledged.
Alternatives begin_settle_rule(const Counters& counters, const Action& action) {
  const EndId sender = peer_of(action.picked);
  const Counters::Settling& settling = counters.settling.at(action.thread);
  const Formula seals = counters.errors.can_be_sealed(sender) && counters.errors.in_error(action.picked);
  return {{Command().assume(seals).set(settling.seals, 1), Mover::kLater},
          {Command().assume(!seals).set(settling.acknowledged,
                                        counters.logs.count(counters.logs[sender].polled))}};
}

// The atomics that it noted have run or are dropped, and one that was acknowledged has run.
Alternatives finish_settle_rule(const Counters& counters, const Action& action) {
  const EndId sender = peer_of(action.picked);
  const Counters::Settling& settling = counters.settling.at(action.thread);
  const Term placed = counters.logs.count(counters.logs[sender].placed);
  Alternatives ways = {{Command()
                            .assume(equal(settling.seals, 0) && settling.acknowledged <= placed)
                            .set(settling.acknowledged, 0)}};
  if (counters.errors.can_be_sealed(sender)) {
    Command command =
        Command().assume(equal(settling.seals, 1) && counters.errors.accepted_limit(sender) <= placed &&
                         counters.replies.has_no_update(sender));
    ways.push_back({command.then(counters.errors.seal(sender)).set(settling.seals, 0)});
  }
  return ways;
}

}  // namespace ringcheck::induction

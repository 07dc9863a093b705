// docs/fabric.md: "Time-outs" and "An end in error".
//
// Errors are *lazy*. There is no move for an accept, an acknowledgement or a time-out. An end counts as
// healthy until one of its threads finds or causes its error, so an end that is in error here is in error in
// the program's state. Until then its requests may still be placed, which only adds runs. When the error is
// found, one number is chosen: how many of its peer's requests the end had accepted. No later one is ever
// placed.
//
// A fault is charged when its error is found, and not if the peer or the path is known to have failed. So no
// more are charged than the run has had. The budgets are added up, and if paths can fail, every fault is
// taken to strike a whole path. Both only add runs. Once a key may be denied or a notice refused, both ends
// can fail at no cost.
#pragma once

#include <vector>

#include "induction/translation/logs.h"

namespace ringcheck::induction {

class Errors {
 public:
  enum Health : uint8_t { kHealthy, kInError, kErrorPolled };

  Errors(const Program& program, const Survey& survey, const Logs& logs, System& system);

  bool can_fail(EndId end) const { return !ends_[end].health.constant(); }
  // Its error may come from a `close` or from a key that it denies, and so need no request of its own.
  bool can_stop_itself(EndId end) const {
    return !survey_.takers(Code::kClose, end).empty() || survey_.can_be_denied(peer_of(end));
  }
  // After a `close` or a denied key, a result can land until its own completion, and otherwise until the
  // first.
  Formula results_can_land(EndId end) const { return can_stop_itself(end) || health(end) < kErrorPolled; }
  Term health(EndId end) const { return ends_[end].health; }
  Formula in_error(EndId end) const { return health(end) >= kInError; }

  // Whether the request at this position of the end's log may have been accepted whole, or may yet be.
  Formula may_be_accepted(EndId end, Term position) const;
  Term accepted_limit(EndId end) const { return ends_[end].limit; }

  // Nothing more of the end's log will ever show at its peer, and no notice of it is delayed.
  bool can_be_sealed(EndId end) const { return !ends_[end].sealed.constant(); }
  Formula is_sealed(EndId end) const { return equal(ends_[end].sealed, 1); }
  Command seal(EndId end) const;

  // How many of the end's requests have left its send queue, by an `OK` or by an error completion.
  Term released(EndId end) const { return logs_.count(logs_[end].polled) + ends_[end].flushed; }
  Term held(EndId end) const { return logs_.count(logs_[end].posted) - released(end); }
  // Polls the error completion of the request at this position.
  Command release(EndId end, Term position) const;

  // From here on, if the condition holds, a request of the end may be denied.
  Command allow_denial(EndId end, Formula condition) const;
  Formula may_be_denied(EndId end) const { return equal(ends_[end].deniable, 1); }

  // Likewise, a notice of the end may be refused, under `rnr = fail`.
  Command allow_refusal(EndId end, Formula condition) const;
  Formula may_be_refused(EndId end) const { return equal(ends_[end].refusable, 1); }

  // The ways in which a thread can find that the end is in error.
  std::vector<Command> find(EndId end) const;
  std::vector<Command> close(EndId end) const;

  // In a quiet state: the end is in error, though no thread has found that.
  Term hidden(EndId end) const { return ends_[end].hidden; }
  Formula is_hidden(EndId end) const { return equal(hidden(end), 1) && !in_error(end); }
  Formula is_down(EndId end) const { return in_error(end) || is_hidden(end); }
  Formula hidden_error_has_cause(EndId end) const;

  Term faults() const { return faults_; }

 private:
  // Each is 0 if the end has no use for it.
  struct End {
    Term health;
    Term struck;   // 1 once a fault is charged to its path.
    Term limit;    // How many of its requests can be accepted. It counts once either end is in error.
    Term flushed;  // How many requests past `polled` have had an error completion polled, or lie before one.
    Term sealed;
    Term deniable;
    Term refusable;
    Term hidden;
  };

  Formula times_out_freely(EndId end) const;
  Formula can_be_struck(EndId end) const;
  Command enter_error(EndId end) const;

  const Program& program_;
  const Survey& survey_;
  const Logs& logs_;
  std::vector<End> ends_;
  Term faults_;
};

}  // namespace ringcheck::induction

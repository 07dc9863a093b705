// docs/fabric.md: "Receives".
//
// No move here waits for a receive. So they matter only to `overflow`, to what a quiet state is like, and
// under `rnr = fail`, to whether a notice can be refused. That is so from the first post after which the
// notices that are posted outnumber the receives that the adapter can see. Under `tso` it sees one only
// behind its thread's stores, so there each is an entry of the store buffer. That covers a search with late
// receives.
#pragma once

#include "induction/translation/errors.h"

namespace ringcheck::induction {

class Receives {
 public:
  Receives(const Values& values, const Sites& sites, const Logs& logs, const Errors& errors, System& system);

  // For a `post_recv`, or for a `recv` once it has taken its notice.
  Command give(const Action& action) const;
  // After the end has posted a notice.
  Command note_post(EndId sender) const;

  // Whether a notice of the sender may come to lack a receive, if no thread does more.
  Formula may_stall(EndId sender) const;
  // It holds in a quiet state in which one does.
  Formula is_stalled(EndId sender) const;
  // The ends whose notices draw on the same receives, the sender too.
  std::vector<EndId> rivals_of(EndId sender) const;

 private:
  Term pooled_notices(EndId sender, bool only_placed) const;
  Term seen(uint32_t source, Term given) const;

  const Values& values_;
  const Program& program_;
  const Sites& sites_;
  const Logs& logs_;
  const Errors& errors_;
  std::vector<Term> given_;  // By pool.
};

}  // namespace ringcheck::induction

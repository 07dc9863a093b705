// One worker's part in one search, of either kind: a deterministic state machine with no threads, sockets or
// files of its own.
//
// The host makes one when it first gets an assignment for the job, and then loops: deliver what has
// arrived, and call work(). It destroys the member once the result is saved, or the worker has left the
// group. Not thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/activity.h"
#include "search/assignment.h"
#include "search/environment.h"
#include "search/outcome.h"

namespace ringcheck {

class SearchMember {
 public:
  SearchMember() = default;
  virtual ~SearchMember() = default;
  SearchMember(const SearchMember&) = delete;
  SearchMember& operator=(const SearchMember&) = delete;

  virtual void assign(const Assignment& assignment) = 0;

  // Quick: it only checks and queues the message. Damaged, stale and foreign messages are dropped.
  virtual void receive(MemberId from, const Message& message) = 0;

  // A hint that messages to or from `peer` may have been lost, so that they are sent again sooner.
  virtual void link_reset(MemberId peer) = 0;

  // Works for a few milliseconds at most, or one step of a thread. Returns true if there is more to
  // do at once. Otherwise call it after the next input, and at least every 20 ms.
  virtual bool work() = 0;

  // For the operator's log, if the last work() planned an epoch or had trouble with the log; otherwise
  // empty. It reads on from "job 7 ".
  virtual std::string take_note() = 0;

  // Where its time on the clock has gone so far.
  virtual ActivityTimes time_spent() const = 0;

  // Empty unless this member's own memory or code has failed a check, and then which. It would search again
  // in place, but a machine that has shown one fault may have others that no check sees. So a host with other
  // machines to go to should stop it.
  virtual const std::string& failed_own_check() const = 0;

  virtual MemberStatus status() const = 0;

  // Set on the leader once the search has ended and passed its audit, and unchanged from then on.
  virtual const std::optional<SearchOutcome>& outcome() const = 0;

  // An `incomplete` outcome over what is searched so far, for a job that is cancelled or given up.
  SearchOutcome partial_outcome(std::string reason, Cause cause = Cause::kStopped) const {
    return outcome_so_far(std::move(reason), cause);
  }

 private:
  virtual SearchOutcome outcome_so_far(std::string reason, Cause cause) const = 0;
};

}  // namespace ringcheck

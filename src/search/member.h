// One worker's part in one job: a deterministic state machine with no threads, sockets or files of its own.
// docs/design/search.md describes the protocol.
//
// The host makes a Member when it first gets an assignment for the job, and then loops: deliver what has
// arrived, and call work(). It destroys the member once the result is saved, or the worker has left the
// group. Not thread-safe.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "compiler/model.h"
#include "search/assignment.h"
#include "search/environment.h"
#include "search/outcome.h"

namespace ringcheck {

// As in MemberStatus::finding.
std::string finding_text(ViolationKind kind, uint32_t depth);

class Member {
 public:
  // Reads the index of whatever log the disk holds.
  Member(std::shared_ptr<const Model> model, MemberConfig config, MemberEnvironment environment);
  ~Member();
  Member(const Member&) = delete;
  Member& operator=(const Member&) = delete;

  void assign(const Assignment& assignment);

  // Quick: it only checks and queues the message. Damaged, stale and foreign messages are dropped.
  void receive(MemberId from, const Message& message);

  // A hint that messages to or from `peer` may have been lost, so that they are sent again sooner.
  void link_reset(MemberId peer);

  // Works for a few milliseconds at most, or one step of a thread. Returns true if there is more to
  // do at once. Otherwise call it after the next input, and at least every 20 ms.
  bool work();

  // For the operator's log, if the last work() planned an epoch or had trouble with the log; otherwise
  // empty. It reads on from "job 7 ".
  std::string take_note();

  // Likewise: where its time has gone so far.
  std::string time_summary() const;

  // Empty unless this member's own memory or code has failed a check, and then which. It would search again
  // in place, but a machine that has shown one fault may have others that no check sees. So a host with other
  // machines to go to should stop it.
  const std::string& failed_own_check() const;

  MemberStatus status() const;
  std::vector<uint64_t> level_widths_from(uint32_t level) const;  // Of those that were ever closed.

  // Set on the leader once the search has ended and passed its audit, and unchanged from then on.
  const std::optional<SearchOutcome>& outcome() const;

  // An `incomplete` outcome over the levels closed so far, for a job that is cancelled or given up.
  SearchOutcome partial_outcome(std::string reason, Cause cause = Cause::kStopped) const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace ringcheck

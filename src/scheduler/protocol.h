// What a worker and the scheduler say to each other, over a link that keeps order until it closes.
//
// A worker keeps a link to every coordinator, and each sends it a Beat every second. It answers the highest
// token with a Hello, and from then on obeys only that link. Every Report tells all about the worker's
// members. The other messages are facts about a job, which count whoever tells them, and follow every Hello.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/activity.h"
#include "scheduler/job.h"
#include "scheduler/testimony.h"
#include "search/assignment.h"
#include "search/outcome.h"

namespace ringcheck::fleet {

using WorkerId = uint64_t;  // Random for each start of a worker process, and never 0.
using LinkId = uint64_t;    // Never 0.

inline constexpr int64_t kBeatMs = 1000;
inline constexpr int64_t kLeaderBeatMs = 250;

// A hash of a job's variant, limits, stage and attempt, and this build. A wiped cluster uses job ids again,
// so a search or a result belongs to a job only if this matches too.
std::string identity_of(const JobSpec& job);

// A member cannot go on, for a reason that may be its machine's.
struct Failed {
  enum Cause : uint8_t {
    kSickWorker,   // The worker then failed a test of its own.
    kSmallWorker,  // A child needs more memory than it may have there.
    kMachine,      // No job can do that: its children were killed, or its disk keeps damaging states.
    kUnsound,      // The search failed its own checks, or its trace does not replay. Bad RAM does that.
    kUnknown,
  };
  Cause cause = kUnknown;
  std::string why;
  JobResult result;  // For kUnsound: the incomplete result, which stands if other workers do no better.
};

// One member of one job, as its worker sees it.
struct TaskReport {
  JobId job = 0;
  std::string identity;
  MemberId member = 0;
  uint64_t term = 0;        // Of the latest Assign received. These repeat what it said.
  uint32_t group_size = 0;  // With those that are leaving.
  bool leader = false;
  bool trial = false;
  bool guest = false;
  uint32_t recoveries = 0;
  int64_t elapsed_ms = 0;
  int64_t idle_ms = 0;     // Since its member last had anything to do.
  int64_t spent_ms = 0;    // Its WorkTime so far.
  bool compiled = false;   // Until then, `status` is blank.
  bool outgrown = false;   // A trial that has proved to be a large job.
  bool describes = false;  // It was started with an outcome, and does not search.
  bool searched = false;   // It has the search's outcome, and is making the result.
  MemberStatus status;
  std::optional<Failed> failure;
  uint64_t names_digest = 0;  // As in Group.
  ActivityTimes activities{};
  uint64_t cycle_states = 0;  // What its search for fair cycles has met so far.
  std::string sources{};      // Where the job's states come from, if this member has sampled them.
};

struct Report {
  uint64_t orders_seen = 0;  // Start, Assign, Stop and Forget, since the Hello.
  std::vector<TaskReport> tasks;
  std::vector<JobId> logs;          // Jobs that it does not run, but of which it holds logs or a result.
  uint64_t disk_bytes = 0;          // For all jobs together.
  double core_share = 0;            // What it got of a core in its last seconds of work; 0 if it is idle.
  bool disk_failing = false;        // It has lately refused overflow that was within the worker's limit.
  std::string sickness;             // Why it can take no work; empty if it can.
  std::vector<WorkerId> unreached;  // Peers that it has dialed in vain since its last report.
};

struct Hello {
  WorkerId id = 0;
  std::string name;
  std::string address;
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
  std::vector<JobId> crashed_in;  // The job, if any, whose code ended this worker's previous process.
  Report report;
  bool overflows = true;  // Its searches can move states to its disk.
  // What it would take if no other program held any; 0 if its limit is fixed.
  uint64_t most_memory_bytes = 0;
  std::string secret;        // Its own, which only coordinators see.
  std::string domain;        // As in MemberConfig.
  std::string key{};         // By which other workers know that it holds that secret.
  bool is_spot = false;      // It was given a --lifetime.
  bool was_revoked = false;  // Its folder has had a Refusal for good, perhaps under another id or key.
  std::vector<std::string> former_secrets{};  // As in worker/own_secret.h.
  std::map<JobId, uint64_t> names_digests{};  // Of the last group in which it wrote each job's logs.
};

std::string id_of_secret(const std::string& secret);
WorkerIdentity identity_of(const Hello& hello);

// Sent again after each Hello, until a Forget.
struct Finished {
  JobId job = 0;
  std::string identity;
  JobResult result;
  uint64_t names_digest = 0;  // As in Group.
};

// A search has ended, and what is left is to make its result. Sent again after each Hello, unless it has
// proved unsound.
struct Searched {
  JobId job = 0;
  std::string identity;
  SearchOutcome outcome;
  std::string finding;  // As in MemberStatus.
};

// A violation that random runs have found, while the search goes on. Sent again after each Hello.
struct Sighted {
  JobId job = 0;
  std::string identity;
  JobResult result;
  // Only while there is no trace: what has yet to be replayed, if anything.
  std::optional<FoundViolation> unreplayed{};
};

// The process is alive, but its search has been in one step for a while.
struct Pulse {
  uint32_t stalled_s = 0;  // For so long it has done nothing but wait for its disk or the like.
};

// The process has been told to stop, so no job is the cause of its end. It hands over its work until the
// scheduler closes the link, or its notice is up.
struct Goodbye {};

// The worker's limits have risen while it ran nothing. These replace what its Hello said.
struct Grown {
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
  bool overflows = true;
};

// What is free wavers, and each rise earns the jobs that ran out of room more tries.
inline bool is_worth_raising(uint64_t limit_bytes, uint64_t new_bytes) {
  return new_bytes / 9 * 8 > limit_bytes;
}

// Its list of revoked workers, if the bookmark names another (base/bookmark_file.h).
struct BarList {
  std::string text;
};

using FromWorker =
    std::variant<Hello, Report, Finished, Searched, Sighted, Pulse, Goodbye, Grown, BarList, Testimony>;

struct Beat {
  uint32_t token = 0;      // 0 from a coordinator that does not schedule.
  std::string bookmark{};  // If not empty, it replaces the worker's (base/bookmark_file.h).
  // In answer to a BarList. It replaces the worker's if that still has this seal.
  std::optional<std::string> bar_list{};
  std::string replaced_seal{};
  std::optional<TetherEnds> ended{};  // Asks for a Testimony.
};

struct Peer {
  MemberId member = 0;
  WorkerId worker = 0;
  std::string address;
  std::string key{};  // As in Hello.

  bool operator==(const Peer&) const = default;
};

// Makes the worker a new member of the job, in place of any that it was. An Assign follows.
struct Start {
  std::shared_ptr<const JobSpec> job;
  MemberId member = 0;
  std::optional<SearchOutcome> found;  // From a Searched. The worker only makes the result.
  bool recruit = false;  // The Assign waits until it reports that it has compiled, and so it optimises first.
  std::vector<uint8_t> walk{};  // As in MemberStatus, if `found` says that no group had room to finish it.
};

struct Group {
  Assignment assignment;
  std::vector<Peer> peers;
  bool trial = false;  // The job is not known to be large.
  uint32_t recoveries = 0;
  int64_t elapsed_ms = 0;  // How long the job has run so far.
  // Of the workers that the job's saved note names, or 0. A scheduler that does not know it has lost the
  // note.
  uint64_t names_digest = 0;
};

struct Assign {
  JobId job = 0;
  std::shared_ptr<const Group> group;
  bool guest = false;  // It is on this worker for a moment, perhaps beside another job, and goes first there.
};

// An Assign on its way: see group_changes.h. Its group lists no members, and only the new peers.
struct Reassign {
  Assign assign;
  std::vector<MemberId> gone;
};

// Ends the worker's member. Its logs and any result stay.
struct Stop {
  JobId job = 0;
};

// Ends the member, and deletes the logs and the result.
struct Forget {
  JobId job = 0;
};

// Why the scheduler turns this worker away. It may say Hello again later.
struct Refusal {
  std::string reason;
  bool revoked = false;   // Nothing that it holds will be wanted again.
  bool for_good = false;  // Its id or a former one is revoked, and not just its name.
};

using ToWorker = std::variant<Beat, Start, Assign, Stop, Forget, Refusal, Reassign>;

// Only programs of one build exchange these bytes. Decoding throws InputError.
std::vector<uint8_t> encode(const FromWorker& message);
std::vector<uint8_t> encode(const ToWorker& message);
FromWorker decode_from_worker(std::span<const uint8_t> bytes);
ToWorker decode_to_worker(std::span<const uint8_t> bytes);

}  // namespace ringcheck::fleet

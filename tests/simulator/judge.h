// Watches a night, fails it when a promise is broken, and tells of its bad moments as they come.
#pragma once

#include <array>
#include <set>

#include "scheduler/protocol.h"
#include "simulator/scenario.h"
#include "simulator/world.h"

namespace ringcheck::simulator {

enum class Moment : uint8_t {
  kStart,
  kRecovery,    // An assignment has left a member out.
  kRegrouping,  // An assignment has changed the group in another way.
  kSurvey,      // The members are agreeing on a new epoch.
  kMove,        // A piece is on its way to its new owner.
  kCopy,
  kCheckpoint,
  kNoRoom,
  kLastLevels,
  kTraceWalk,
  kResult,     // A worker has it, and the store does not.
  kCells,      // A member reports from amid its cells. Only the nights of cells wait for it.
  kSecondTry,  // For room. No ambush waits for it.
};
inline constexpr std::array<std::string_view, 12> kMomentNames = {
    "ambush: a job's start",   "ambush: a recovery",     "ambush: a change of group", "ambush: a survey",
    "ambush: a move",          "ambush: a copy",         "ambush: a checkpoint",      "ambush: full memory",
    "ambush: the last levels", "ambush: the trace walk", "ambush: an unsaved result", "ambush: busy cells"};

// A job's machines as of its latest assignment, the leader first.
using Roster = std::vector<Node>;

// A worker's address is the number of its machine.
inline Node node_of(const fleet::Peer& peer) { return std::stoul(peer.address); }

class Judge {
 public:
  Judge(World& world, const Scenario& scenario) : world_(world), scenario_(scenario) {}

  void see(Node node, const fleet::Assign& assign);
  void see(Node node, const fleet::Report& report);
  void see_outcome(Node node, JobId job);
  void see_frame(Node from, JobId job, std::string_view frame);
  void see_sync(Node node, JobId job) const { on_moment(Moment::kCheckpoint, node, job); }
  void see_worker_log(Node node, const std::string& line);
  void see_scheduler_log(const std::string& line);
  // Every outcome must be right, even that of a worker that nobody listens to.
  JobResult describe(Node node, JobId job, size_t stage, const SearchOutcome& outcome);
  JobResult describe_early(JobId job, size_t stage, const FoundViolation& found);
  void see_saved(JobId job, const JobResult& result);
  void see_voided(JobId job) { saved_.erase(job); }

  // What may excuse an `incomplete`, or a rewind.
  void note_fault() { faults_ = true; }
  void note_cancel(JobId job) { cancelled_.insert(job); }
  void note_disk_fault() { disk_faults_ = true; }
  void note_full_disk() { full_disks_ = true; }
  void note_flip(Node node, JobId job);

  bool all_saved() const { return saved_.size() == scenario_.jobs.size(); }
  std::string unsaved() const;
  bool some_job_lacks_room() const;  // It has run out, and has no saved result.

  std::map<JobId, Roster> rosters;  // Of the jobs that have started and have no saved result.
  std::function<void(Moment, Node, JobId)> on_moment;

 private:
  const Specimen& specimen_of(JobId job) const { return *scenario_.jobs.at(job - 1).specimen; }
  const char* explained_event_of_cells(const std::string& line) const;
  const char* explained_setback_of_cells(JobId job, const std::string& line);  // Or null.
  void see_line(const fleet::TaskReport& run);
  void see_plan(const std::string& line);
  void see_second_try(JobId job);
  void note_shortage(JobId job);
  Cause limit_that_ended(JobId job, const JobResult& result) const;
  void fail_unless_lenient(const std::string& why);

  World& world_;
  const Scenario& scenario_;
  std::map<JobId, Assignment> assignments_;
  std::set<JobId> saved_;
  std::set<JobId> cancelled_;
  std::set<JobId> traced_;             // A worker has made an early trace.
  std::map<JobId, uint32_t> flipped_;  // How many bits. Each excuses one failed check.
  std::map<std::pair<Node, std::string>, uint32_t> flips_found_;  // By the first words of the line.
  std::set<JobId> set_aside_;
  std::set<JobId> tried_again_;           // For room.
  std::map<JobId, uint64_t> partitions_;  // Of the latest plan.
  std::set<JobId> coarsened_;             // A second try has given it fewer.
  std::set<JobId> short_of_room_;
  std::map<JobId, uint32_t> reached_;  // The highest level reported since the job last had cause to go back.
  // Their identities. A member that is slow to stop may still report on one.
  std::set<std::pair<JobId, std::string>> ended_searches_;
  bool faults_ = false;
  bool disk_faults_ = false;
  bool full_disks_ = false;
};

inline constexpr const char* kCancelReason = "Its owner cancelled it.";

}  // namespace ringcheck::simulator

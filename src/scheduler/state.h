// All that a scheduler knows, and the few operations that keep its workers and jobs in step. The rules that
// act on it are in the files beside this one.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "scheduler/phase.h"
#include "scheduler/protocol.h"
#include "scheduler/status.h"
#include "scheduler/strikes.h"

namespace ringcheck::fleet {

// None of these may call back into the scheduler.
class SchedulerHost {
 public:
  virtual ~SchedulerHost() = default;
  virtual int64_t now_ms() = 0;
  virtual int64_t unix_ms() { return now_ms(); }  // Only for `finish_by`.
  virtual void send(LinkId link, const ToWorker& message) = 0;
  virtual void close(LinkId link) = 0;
  virtual void log(const std::string& line) = 0;
};

struct SchedulerOptions {
  int64_t silence_ms = 8000;             // A silent worker is lost after this long,
  int64_t reconnect_ms = 1500;           // and one whose link has closed after this long.
  int64_t gather_ms = 4000;              // How long a job waits for more of the workers that hold its logs.
  int64_t regroup_ms = 50;               // How long a change of a group stops its search, at least.
  uint64_t moved_bytes_per_ms = 50'000;  // Of the memory of one member that sends or receives.
  // A worker that is away for this long is no longer registered, and a job no longer waits for a fault's end.
  int64_t roster_expiry_ms = 86'400'000;
  // So many of each end a job, if no new level closes meanwhile. See failures.h and repair.h.
  uint32_t crash_limit = 3;
  uint32_t death_limit = 13;
};

struct JobEntry;

// A worker that compiles a job before it joins the group, which meanwhile goes on searching.
struct Recruit {
  JobEntry* job = nullptr;
  MemberId member = 0;
  int64_t ready_ms = 0;  // When it was first seen to be; 0 until then.
};

// A registered worker. The entry outlives the worker's processes.
struct WorkerEntry {
  std::string name;
  std::string lasting_id;  // As in WorkerIdentity, of its latest process. Empty in a roster of 0.4.0.
  std::vector<std::string> former_ids;  // Of Hello::former_secrets, oldest first.
  std::string address;
  std::string domain;  // These two are as in Hello.
  std::string key;
  uint64_t memory_limit_bytes = 0;
  uint64_t disk_limit_bytes = 0;
  uint64_t room_bytes = 0;          // For states, in memory and on disk. 0 if its size is unknown.
  uint64_t usual_memory_bytes = 0;  // What it had before its last starts, as far as it may get that back,
  int64_t shrunk_ms = 0;            // and since when it has had much less.
  bool draining = false;
  uint64_t number = 0;              // Those that were registered later have higher ones.
  bool replaced = false;            // One as large has been registered in its place. See roster.h.
  int64_t grace_ms = INT64_MAX;     // For so long an absence, jobs wait for it all the same.
  std::optional<int64_t> extra_ms;  // When it was registered, if that was in nobody's place.
  JobId last_job = 0;  // The newest when it was last present. Later ones do not await it if it is drained.
  uint64_t drain_change = 0;  // The number of the last change to `draining`.

  WorkerId id = 0;
  bool present = false;   // It has said hello, and has not been declared lost since.
  bool stopping = false;  // It is present, and has said goodbye.
  LinkId link = 0;        // 0 once closed, which a present worker has a moment to mend.
  int64_t heard_ms = 0;
  int64_t reported_ms = 0;            // Older than heard_ms while its search is stuck in one step.
  std::optional<int64_t> arrived_ms;  // When it last became present.
  int64_t back_ms = 0;                // When it last reported after having been quiet.
  int64_t closed_ms = 0;
  std::optional<int64_t> unreached_ms;  // When a peer last said that it had dialed this process in vain.
  int64_t slow_until_ms = 0;
  uint32_t times_slow = 0;
  double core_share = 0;   // As in Report.
  int64_t cleared_ms = 0;  // When it was last told to delete logs to make room.
  uint64_t orders_sent = 0;
  uint64_t last_stop = 0;  // The number of the latest order that started or ended a member.

  JobEntry* resident = nullptr;   // The one large job that it serves.
  std::vector<JobEntry*> guests;  // Trials, jobs that borrow its core, and jobs that are moving off it.
  std::set<JobId> holds;          // The jobs that list it among their holders.
  Recruit recruit;
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
  bool disk_failing = false;

  // See failures.h.
  std::string sickness;     // Why it is out of service, which is one of the next two; empty if it is not.
  std::string complaint;    // What it says itself.
  std::string rest_reason;  // What its jobs have shown.
  int64_t rest_until_ms = 0;
  uint32_t failed_jobs = 0;  // Those that failed here and not elsewhere, since it last gave a result.
  int64_t served_ms = 0;     // When it was last in service.

  WorkerIdentity identity() const { return {name, lasting_id, former_ids}; }
  // Whether its jobs are to move off it, by an order or because it is about to stop.
  bool drains() const { return draining || stopping; }
  bool in_service() const { return present && !drains() && sickness.empty(); }
  double disk_fill() const {
    return static_cast<double>(disk_bytes) / static_cast<double>(disk_limit_bytes + 1);
  }
  // Its guests and its resident.
  std::vector<JobEntry*> jobs() const;
};

// A worker's place in a group. A worker that leaves a group and comes back is a new member.
struct MemberEntry {
  WorkerEntry* worker = nullptr;
  MemberId id = 0;
  bool guest = true;
  bool started = false;  // It has been sent the job.
  bool leaving = false;
  int64_t compiled_ms = 0;  // When it was first seen to run.
  TaskReport report;        // The latest.
  int64_t stayed_ms = 0;    // When it was last seen not to be leaving.

  Peer peer() const { return {id, worker->id, worker->address, worker->key}; }
  bool drains() const { return worker->drains(); }
  bool stays() const { return !guest && !leaving && !drains(); }
};

// A worker outside the group that has logs of the job, and perhaps a member that still searches.
struct Holder {
  WorkerEntry* worker = nullptr;
  std::optional<TaskReport> running;
  // Its logs had to go. But it drains, so the job can come back to it only as a holder.
  bool cleared = false;
};

// Another job on one of a job's workers.
struct Neighbour {
  JobId job = 0;
  std::string worker;
};

// A group that was too small for a job. See fit.h.
struct Shortage {
  uint64_t room_bytes = 0;
  uint64_t least_memory_bytes = 0;    // Of its smallest member.
  uint64_t held_bytes = 0;            // By the job, at most; 0 if another group may need less.
  uint64_t last_worker = UINT64_MAX;  // The highest WorkerEntry::number at the time.
};

// What is saved about a job for the next scheduler.
struct JobNote {
  bool large = false;     // One of its searches has outgrown a trial.
  uint64_t admitted = 0;  // Its place in the line, where lower is sooner; 0 if it has none yet.
  int64_t turn_ms = 0;    // That place is safe until it has run this long in all. See shares.h.
  uint32_t group_size = 0;
  uint32_t peak_need = 1;  // The most workers that it has asked for.
  uint32_t recoveries = 0;
  int64_t served_ms = 0;   // The time that it has run, times its members.
  int64_t elapsed_ms = 0;  // Before its present group formed.
  int64_t spent_ms = 0;    // Of its `max_time`. See deadlines.h.
  bool has_group = false;
  uint64_t earlier_bytes = 0;            // The peak of its earlier searches.
  uint32_t attempt = 0;                  // As in JobSpec.
  std::set<WorkerIdentity> searched_by;  // In this attempt. See State::publish().
  std::vector<uint64_t> names_digests;   // Of `searched_by` after each addition, in all attempts.
  Strikes strikes;
  std::vector<uint8_t> stage;  // As in JobSpec.
  uint32_t searches = 1;       // How many it has begun.
  WorkerTime cost;             // Without `held_s`. See costs.h.

  std::string identity;  // Of its present search, of which the rest speaks.
  Reach whole;           // These two are as in JobResult.
  bool of_part = false;
  std::string purpose;           // Empty for the first search.
  std::string name = "opening";  // These two are as in JobResult.
  uint64_t expected_states = 0;
  std::vector<std::string> news;  // Likewise.
  double held_s = 0;              // Workers times seconds,
  ActivityTimes activities;       // and what its members have reported of them.
  double lost_work_s = 0;         // Of its searching: what went with states that it no longer has.
  bool had_cells = false;         // It may have gone on by levels since.
  uint32_t too_few = 0;           // The most workers on which it has run out of room.
  uint32_t best_levels = 0;       // The most that it has ever closed.
  uint32_t best_traced = 0;
  uint64_t best_states = 0;     // These two are by cells. The most that it has ever had,
  uint64_t headway_states = 0;  // and when it last got on.
  uint32_t crashes = 0;         // Since it last got on. See headway.h.
  uint64_t peak_bytes = 0;
  uint64_t cramped_bytes = 0;  // The most room that it has run out of, even once.
  std::vector<Shortage> shortages;
  int64_t troubled_ms = 0;     // Since the first fault after it last closed a new level; 0 if there was none.
  int64_t next_try_ms = 0;     // It pauses until `troubled_ms` is that. See failures.h.
  std::string finding;         // As in MemberStatus. It outlasts the group that reported it.
  Fit fit;                     // Likewise.
  std::vector<uint8_t> walk;   // Likewise.
  std::vector<uint8_t> found;  // SearchEntry::found, unless that is too long.
};

// What a group has yet to be told.
enum class GroupChange : uint8_t {
  kNone,
  kPlanned,
  kLoss,  // Its search has to stop for this one.
};

// What is known of a job's present search, and not saved.
struct SearchEntry {
  uint64_t earlier_states = 0;  // Of the search before it.
  MemberStatus progress;        // The leader's latest,
  uint64_t progress_term = 0;   // and the latest term that it had been told of then.
  std::vector<LevelSample> levels;
  std::optional<SearchOutcome> found;        // It is over, and only its result is left to make.
  std::optional<FoundViolation> unreplayed;  // As in Sighted.
  int64_t open_level_ms = 0;                 // What it has spent since a new level last closed.
  int64_t redo_ms = 0;  // How long it may yet take, at no cost, to get back to that level after a loss.

  std::optional<int64_t> suspicion_ms;
  uint32_t evictions = 0;  // Of suspects or of all, since a new level last closed.
  uint32_t setbacks = 0;   // The same: its recoveries,
  int64_t setback_ms = 0;  // and when the last was.
  JobResult unsound;       // The same: the Failed::result of its last charge.
  std::string last_straw;  // The same: how a machine failed it after its time to wait for a repair was over.
  // The same: the most room on which it ran out, with all workers, and was given another try.
  uint64_t retried_room_bytes = 0;
  uint32_t retries = 0;          // On that room.
  int64_t crowded_until_ms = 0;  // Other jobs have lately run beside a member.
  // They have in this try, while it went by cells. So they may be why it went on by levels.
  bool crowded_cells = false;
  // Since when its workers have taken no guests, as it ran out of room beside some.
  std::optional<int64_t> exclusive_ms;
  std::vector<Neighbour> in_the_way;  // It ran out of room beside these, and has no group until they leave.
};

// Of a SharedLimit.
struct TimeAccount {
  std::map<JobId, int64_t> spent_ms;
  int64_t total_ms = 0;
};

struct JobEntry : SearchEntry {
  std::shared_ptr<const JobSpec> spec;
  JobNote note;
  size_t saved_names = 0;         // How many of the note's `searched_by` the store is known to have,
  uint32_t saved_recoveries = 0;  // and of its `recoveries`.
  Phase phase = Phase::kQueued;
  int64_t entered_ms = 0;
  std::optional<JobResult> result;  // Set while it is being saved.
  std::optional<JobSpec> again;     // That result is void already, and this is the next attempt.
  JobResult early_trace;            // The latest.
  std::string waiting;
  std::string cancel_reason;  // Set once it is cancelled. It goes on while it has a trace to finish.

  std::vector<MemberEntry> members;  // Empty while it is queued, gathering or saving.
  std::vector<WorkerEntry*> recruits;
  std::map<std::string, Holder> holders;
  MemberId leader = 0;
  uint64_t term = 0;
  GroupChange change = GroupChange::kNone;
  std::shared_ptr<Group> unsent;  // That of `term`, while it waits for the note to be saved.
  double told_losses = 0;         // See Assignment::losses_per_worker_s.
  uint32_t peak_workers = 0;

  // These are found anew for each plan: see candidates.h and failures.h.
  std::set<const WorkerEntry*> passed_over;
  uint32_t usable = 0;       // The workers in service that it may be given.
  std::string stalled;       // What it waits for, if they will not do and it has no group.
  bool has_untried = false;  // There are workers that have not charged it, so it keeps off those that have.

  int64_t arrived_ms = 0;
  int64_t waits_since_ms = 0;            // When it arrived, or last had workers of its own.
  int64_t noted_spent_ms = 0;            // What it had spent when `max_time` last had its note saved.
  std::shared_ptr<TimeAccount> account;  // Null unless it shares its `max_time`.
  std::optional<int64_t> time_up_ms;     // Since when it has been past a limit on time.
  std::optional<int64_t> blocked_ms;  // Since when its trial has lacked room on as many workers as it wants.
  std::optional<int64_t> lacking_ms;  // Since when it has been admitted, and short of its need.
  std::optional<int64_t> owed_ms;     // Since when it has been far below its share. See resizing.cc.
  int64_t formed_ms = 0;
  int64_t recruited_ms = 0;
  int64_t assigned_ms = 0;
  std::optional<int64_t> gathering_ms;  // When it was first seen with holders, since it last had a group.

  JobId id() const { return spec->id; }
  // Whether its group may not be told of a change until the note is saved. See State::publish().
  bool awaits_note() const;
  bool has_trace() const { return spec->has_trace || !early_trace.trace.empty(); }
  // Whether random runs have found what a stop of its search would lose.
  bool has_unreplayed() const { return unreplayed && !found && !has_trace(); }
  // How far its present search has got, and how far the job has.
  Reach search_reach() const;
  Reach reach() const;
  MemberEntry* member_on(const WorkerEntry& worker);
  MemberEntry* member(MemberId id);
  void mark_changed(GroupChange kind = GroupChange::kPlanned) { change = std::max(change, kind); }
  bool changed() const { return change != GroupChange::kNone; }
  // Whether all that it has or needs is one guest, to make the result of its search.
  bool only_describes() const { return phase == Phase::kDescribing || (found && members.empty()); }
  // Whether it is placed as a large job, and not as a trial.
  bool is_large() const { return note.large && !only_describes(); }
  // The workers to hold it in memory, or the size that its user fixed.
  uint32_t wish() const;
  // The same, from 1 up to `usable`.
  uint32_t need() const;
  // The members that stay.
  uint32_t size() const;
  bool goes_by_cells() const { return progress.by == SearchBy::kCells; }
  bool keeps_falling_back() const { return setbacks >= 3; }
  bool has_own_workers() const { return !std::ranges::all_of(members, &MemberEntry::guest); }
  // The same, and it is not giving them up.
  bool runs() const { return phase != Phase::kSuspending && has_own_workers(); }
  // Whether it is searching, with no change under way.
  bool is_steady() const;
  // Whether the leader has reported this since the group last changed.
  bool is_in(MemberPhase reported) const;
};

// Something that the store keeps, in the order of urgency.
struct Record {
  enum Kind : uint8_t { kResult, kEarlyTrace, kRoster, kNote };
  Kind kind = kResult;
  JobId job = 0;
  uint32_t turn = 0;  // For a result, how many of its user's were unsaved before it. So users take turns.

  // Early traces and the roster go with each user's first result.
  auto place() const { return std::tuple(kind == kNote, turn, kind, job); }
  bool operator<(const Record& other) const { return place() < other.place(); }
};

struct PastRecovery {
  Recovery recovery;
  int64_t at_ms = 0;
};

struct PastLoss {
  WorkerId worker = 0;
  int64_t at_ms = 0;
};

struct TrialTurn {
  uint64_t last = 0;  // As State::trials.
  bool newest_next = false;
};

struct Headcount {
  int64_t until_ms = 0;  // It is then taken again.
  int64_t whole = 0;     // The workers that are meant to serve, whether or not they are here.
  int64_t ready = 0;
};

struct State {
  State(SchedulerHost& host, const SchedulerOptions& options, uint32_t token);

  SchedulerHost& host;
  const SchedulerOptions options;
  const uint32_t token;
  int64_t now_ms;
  int64_t unix_ms = 0;  // When this plan began.

  std::map<std::string, WorkerEntry> workers;
  std::map<std::string, int64_t> other_builds;  // When each such worker last knocked.
  RevokedWorkers revoked;
  std::map<WorkerIdentity, int64_t> turned_away;  // The same, for those that are revoked.
  std::map<JobId, JobEntry> jobs;
  uint32_t present = 0;       // Workers.
  uint32_t in_service = 0;    // Those of them that were neither draining nor sick when this plan began.
  uint64_t memory_bytes = 0;  // The mean of theirs.
  bool unequal = false;       // Some that are present have over twice the memory of others.
  int64_t line_moved_ms = 0;  // When a job was last admitted.
  JobId foremost = 0;         // The first in the line.
  JobId last_job = 0;         // The newest that it knows to be saved.
  const int64_t started_ms;
  int64_t regrouping_since_ms;
  int64_t registered_ms;          // When a new name last joined the roster, in nobody's place.
  int64_t regrouping_until_ms;    // Until then, many workers may be about to come back.
  bool notes_are_urgent = false;  // One has a violation that nothing else keeps.
  bool urgent = true;             // Something has happened that the next tick should plan for.
  uint64_t drain_changes = 0;
  uint64_t saved_drain_changes = 0;
  std::set<Record> unsaved;
  std::set<JobId> awaited_notes;                    // A group waits for each.
  std::map<std::string, uint32_t> unsaved_results;  // By user.
  // By user, while some job waits: the last trial, and the last JobNote::admitted.
  std::map<std::string, TrialTurn> trial_turns;
  uint64_t trials = 0;
  std::map<std::string, uint64_t, std::less<>> admissions;
  std::deque<PastRecovery> recoveries;
  uint64_t recoveries_total = 0;
  std::deque<PastRecovery> failed_checks;
  std::deque<PastLoss> losses;  // The processes that were lately lost and have not come back, oldest first.
  std::deque<int64_t> small_ends_ms;  // When the last few jobs ended that never were large.
  Headcount headcount;                // These two are for deadlines.h.
  std::map<JobId, std::weak_ptr<TimeAccount>> accounts;

  JobEntry* find(JobId job);
  // Whether its reports are overdue.
  bool quiet(const WorkerEntry& worker) const;
  // Whether not even its pulse is heard.
  bool silent(const WorkerEntry& worker) const;
  bool slow(const WorkerEntry& worker) const { return now_ms < worker.slow_until_ms; }
  // A new try gains a group one member's work, and may hold up all `held_up` again. So it comes that much
  // later.
  void mark_slow(WorkerEntry& worker, uint32_t held_up = 0);
  // Whether it can be given work now.
  bool ready(const WorkerEntry& worker) const;
  // Whether it lately came back with much less memory, because other programs held the rest.
  bool shrunk(const WorkerEntry& worker) const;
  // Whether the job's strikes put the worker out of its reckoning.
  bool bars(const JobEntry& job, const WorkerEntry& worker) const;
  // The same, or it is sick, or is to sit out a while for its links.
  bool excludes(const JobEntry& job, const WorkerEntry& worker) const;
  // Whether the job may be given this worker. One that it passes over may still hand over its logs.
  bool suits(const JobEntry& job, const WorkerEntry& worker) const;
  // Whether it has not been heard yet, and may be running jobs for an earlier scheduler.
  bool unheard(const WorkerEntry& worker) const;
  // The registered workers that are not present, without those that were drained.
  size_t missing() const;
  bool regrouping() const { return now_ms < regrouping_until_ms && missing() > 0; }
  // Orders workers that are otherwise as good. After a loss it is not by name, since an operator goes by
  // name, and a job would follow a rolling reboot from one worker to the next.
  uint64_t lot_of(const WorkerEntry& worker) const;
  int64_t elapsed_ms(const JobEntry& job) const;
  // Under a new scheduler, the workers first get a moment to tell of a violation.
  bool has_heard_of(const JobEntry& job) const {
    return job.phase != Phase::kGathering || now_ms - started_ms >= kBeatMs;
  }
  // How long the search would stop while its group changed to this size. One in no order does not stop,
  // and for it this is the least gap between small changes, since each goes to every member.
  int64_t move_ms(const JobEntry& job, uint32_t size) const;
  // Whether the group has been left alone for long enough to afford a move that only helps other jobs.
  bool may_shrink(const JobEntry& job) const;
  // The fleet's rate, or the job's own from its second loss on, which outlasts schedulers and disks.
  double losses_per_worker_s(const JobEntry& job) const;
  // How many spare workers are kept from large jobs, so that trials have whole cores.
  uint32_t reserve() const;

  void order(WorkerEntry& worker, const ToWorker& message);

  void add_job(JobSpec spec);
  // The only way to change a job's phase.
  void enter(JobEntry& job, Phase phase) const;

  // Adds a guest. With `running`, the worker's live member keeps its place in the search.
  MemberEntry& add_member(JobEntry& job, WorkerEntry& worker, const std::optional<TaskReport>& running = {});
  // Makes the job its worker's resident, with a new member unless it is a guest there.
  void settle(JobEntry& job, WorkerEntry& worker);
  void recruit(JobEntry& job, WorkerEntry& worker);
  void dismiss_recruit(WorkerEntry& worker);
  void dismiss_recruits(JobEntry& job);
  // Gives the job the last place in the line, unless it has one.
  void admit(JobEntry& job);
  // Ends the member. Its logs stay, so a worker that is present becomes a holder.
  void remove_member(JobEntry& job, WorkerEntry& worker);
  void remove_members(JobEntry& job);
  // Leaves a job whose search is over only its leader, as a guest.
  void keep_only_leader(JobEntry& job);
  // Puts a new member in the place of each, for the job's next search.
  void restart_members(JobEntry& job);
  void add_holder(JobEntry& job, WorkerEntry& worker, std::optional<TaskReport> running = {});
  void remove_holder(JobEntry& job, WorkerEntry& worker);
  // Has the holder, or all of them, delete the job's logs.
  void forget(JobEntry& job, WorkerEntry& worker);
  void clear_logs(JobEntry& job, WorkerEntry& worker);  // The job may still return to a worker that drains.
  void forget_holders(JobEntry& job);

  // Tells a group that has changed what it is now. No worker gets another's work before the store has the
  // names of both, so a result names all that had a part in it, whichever scheduler saves it. Nor does a
  // recovery begin before the store has counted it.
  void publish(JobEntry& job);

  // Keeps what a worker has found, for whoever goes on with the job. An empty `finding` says nothing.
  void note_finding(JobEntry& job, const std::string& finding, Fit fit = {});
  void note_walk(JobEntry& job, const MemberStatus& status);
  void note_outcome(JobEntry& job, std::optional<SearchOutcome> outcome);

  // Ends the search and queues the result to be saved. The logs stay until it is.
  void end(JobEntry& job, JobResult result);
  void give_up(JobEntry& job, const std::string& reason, Cause cause = Cause::kStopped);

 private:
  // Higher than any that this scheduler or an earlier one has given: for terms and members.
  uint64_t next_number();
  std::shared_ptr<Group> next_group(JobEntry& job, double losses);

  uint32_t counter_ = 0;
};

}  // namespace ringcheck::fleet

// A worker: it hosts a Member for each job that the scheduler gives it, reports on them, and holds each
// result until it is saved. Its searches go on while no coordinator answers.
//
// A deterministic state machine with no threads, sockets or files of its own. Not thread-safe.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <stdexcept>
#include <stop_token>
#include <string>
#include <utility>
#include <vector>

#include "base/scratch.h"
#include "compiler/model.h"
#include "scheduler/protocol.h"
#include "search/environment.h"
#include "search/outcome.h"
#include "worker/health.h"

namespace ringcheck::fleet {

// Says whom a message between two members is for.
struct Envelope {
  JobId job = 0;
  MemberId from = 0;
  MemberId to = 0;
};

// A job's variant, ready to search.
struct Compiled {
  std::shared_ptr<const Model> model;
  std::function<void()> optimise;
  std::function<JobResult(const SearchOutcome& outcome, double seconds)> describe;
  bool hunts = false;                  // Its leader makes random runs beside the search.
  uint64_t final_progress = 0;         // As in MemberConfig.
  std::optional<SearchLimits> limits;  // Of this search, if they are not the job's.
  // For a violation that those runs meet while the search goes on. It has no trace unless that stands.
  std::function<JobResult(const FoundViolation& found)> describe_early;
  std::function<std::string()> sample_sources;  // As largest_sources(). It takes some seconds.
};

// What Compiled::describe throws if the search failed its own checks, or its trace does not replay.
struct Unsound : std::runtime_error {
  Unsound(const std::string& why, JobResult result) : std::runtime_error(why), result(std::move(result)) {}
  JobResult result;
};

// A search that the job can do without cannot be compiled. The result names the next.
struct FailedTry : std::runtime_error {
  explicit FailedTry(JobResult result) : std::runtime_error("a try has failed"), result(std::move(result)) {}
  JobResult result;
};

struct WorkerLimits {
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
};

// None of these may call back into the worker.
class WorkerHost : public MemberClock {
 public:
  virtual void send(LinkId link, FromWorker message) = 0;
  // It may be lost, as in MemberNetwork.
  virtual void send(const Peer& peer, const Envelope& envelope, Message message) = 0;

  // Each job has a folder of logs, which outlives the process. It is listed once it has been opened, even
  // if it is empty: that is how a job finds its way back to a draining worker that has restarted.
  virtual std::vector<JobId> list_logs() = 0;
  virtual std::unique_ptr<MemberDisk> open_logs(JobId job) = 0;
  virtual void delete_logs(JobId job) = 0;
  // Keeps Group::names_digest with a job's logs, as safely as what is written to them afterwards.
  virtual void label_logs(JobId, uint64_t) {}
  virtual std::map<JobId, uint64_t> labels_of_logs() { return {}; }
  virtual uint64_t used_disk_bytes() { return 0; }
  // Whether a search that went on for long would be refused memory.
  virtual bool memory_is_short() { return false; }
  // Called while no job runs. If the machine now has more room than at the start, and nobody has fixed the
  // limits, it raises them and gives the new ones.
  virtual std::optional<WorkerLimits> raise_limits() { return {}; }
  // The processor time of this process, without its children.
  virtual uint64_t cpu_us() { return now_us(); }
  // The clock by which a slice of a search spends its job's `max_time`.
  virtual uint64_t work_us() { return thread_us().value_or(0); }
  // As search::leap(), on any thread. Nothing if it lacks the memory.
  virtual std::optional<SearchOutcome> leap(const JobSpec& job, std::span<const uint8_t> walk,
                                            uint64_t table_bytes, const std::stop_token& stop);
  // Where all jobs overflow to, if anywhere.
  virtual Scratch* scratch() { return nullptr; }

  // Runs `work` on any thread, and later `then` on the worker's own, unless the worker is gone.
  virtual void offload(JobId job, std::function<void()> work, std::function<void()> then) = 0;
  // Called from offloaded work. Throws InputError if the variant does not compile. It, and the functions
  // that it gives, throw anything else if this machine fails them, and end early once `stop` is requested.
  virtual Compiled compile(const JobSpec& job, std::stop_token stop) = 0;
  // As Compiled::describe, for a job that does not search here.
  virtual JobResult replay(const JobSpec& job, const SearchOutcome& found, double seconds,
                           std::stop_token stop) {
    return compile(job, std::move(stop)).describe(found, seconds);
  }
  // How far the job's search for fair cycles has got, if one of those two is making it.
  virtual uint64_t cycle_states(JobId /*job*/) { return 0; }
  // Called from offloaded work. Tries what every job needs, and says what is wrong, if anything.
  virtual std::string test_machine() { return ""; }
  // What the disk has lost or damaged since the last call, if anything.
  virtual std::string take_disk_fault() { return ""; }

  // For the Hello of each later process.
  virtual void note_revoked() {}

  // Names the job whose code this thread runs from now on, if any, so that a crash can be blamed on it.
  virtual void entering(std::optional<JobId> job) = 0;
  virtual void log(const std::string& line) = 0;
};

struct WorkerConfig {
  WorkerId id = 0;
  std::string name;
  std::string address;
  uint64_t memory_bytes = uint64_t{3} << 30;  // For all of its searches together.
  uint64_t disk_bytes = uint64_t{7} << 30;
  std::vector<JobId> crashed_in;  // See Hello.
  // A trial is outgrown at this many states, or once it has worked for this long, or lasted five times as
  // long.
  uint64_t trial_states = 1'000'000;
  uint64_t trial_us = 1'000'000;
  SearchTuning tuning;
  uint64_t program_bytes = 0;      // As in MemberConfig.
  uint64_t most_memory_bytes = 0;  // These seven are as in Hello.
  std::string secret;
  std::string domain;
  std::string key;
  bool is_spot = false;
  bool was_revoked = false;
  std::vector<std::string> former_secrets{};
};

class Task;

class Worker {
 public:
  Worker(WorkerConfig config, WorkerHost& host);
  ~Worker();

  // From the links to the coordinators.
  void receive(LinkId link, const ToWorker& message);
  void closed(LinkId link);

  // From the links to other workers. The sender must have proved that this key is its own.
  void receive(const std::string& sender_key, const Envelope& envelope, Message message);
  void link_reset(WorkerId peer);
  // A new link to it could not be made.
  void unreached(WorkerId peer);

  // Works for a few milliseconds. Returns true if there is more to do at once. Otherwise call it after the
  // next input, and at least every 20 ms.
  bool work();

  // Whether it runs nothing, so that work() is needed only a few times a second.
  bool idle() const { return tasks_.empty(); }
  // Whether any search holds memory.
  bool searching() const;

 private:
  void obey(const Start& start);
  void obey(const Assign& assign);
  void obey(const Stop& stop);
  void obey(const Forget& forget);
  void hear(LinkId link, const Beat& beat);
  void hear(LinkId link, const Refusal& refusal);
  void grow();
  bool search();
  bool search_in_turn();
  Task* first_to_memory() const;
  void hold(Finished finished);
  void fail(JobId job, const Failed& failed);
  void measure_core(uint64_t passed_us);
  void report_if_due();
  Report report() const;

  WorkerConfig config_;
  WorkerHost& host_;
  Health health_{host_};
  std::map<JobId, std::unique_ptr<Task>> tasks_;
  std::map<JobId, Finished> results_;
  std::vector<JobId> logs_;  // Of the jobs that it runs, too.

  std::set<WorkerId> unreached_;  // Since the last report.

  LinkId link_ = 0;  // To the scheduler; 0 if there is none.
  uint32_t token_ = 0;
  std::string refusal_;  // The last, until it gets an order.
  uint64_t detached_us_ = 0;
  uint64_t orders_seen_ = 0;
  uint64_t checked_us_ = 0;
  uint64_t measured_us_ = 0;  // When it last tried to grow.
  uint64_t disk_failing_until_us_ = 0;
  uint64_t reported_us_ = 0;
  Report reported_;
  bool waited_ = false;  // It has run out of work since the last review.
  uint64_t cpu_us_ = 0;
  uint64_t busy_us_ = 0;      // Between reviews in which it never waited: the time on the clock,
  uint64_t busy_cpu_us_ = 0;  // and on the processor.
  bool was_gap_ = false;
  double core_share_ = 0;
  uint64_t roomy_us_ = 0;   // When no job was last short of memory because of another.
  uint64_t served_us_ = 0;  // When the one that the others waited for last worked.
  uint64_t turn_ = 0;       // Of the task that worked last.
};

}  // namespace ringcheck::fleet

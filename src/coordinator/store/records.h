// What the job log holds. docs/design/coordinators.md gives the stored form.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/rung.h"
#include "coordinator/common/release.h"
#include "coordinator/common/zone.h"
#include "scheduler/job.h"

namespace ringcheck::coordinator {

// A job may have 100,000 defines, and each reader copies its record. The copies share these.
class SharedPairs {
 public:
  using Pairs = std::map<std::string, std::string>;

  SharedPairs() = default;
  explicit SharedPairs(Pairs pairs);

  const Pairs& pairs() const;
  uint64_t memory_bytes() const { return memory_bytes_; }

  friend void fields(const SharedPairs& it, auto& io) { io(it.pairs()); }
  friend void fields(SharedPairs& it, auto& io) {
    Pairs pairs;
    io(pairs);
    it = SharedPairs(std::move(pairs));
  }

 private:
  uint64_t memory_bytes_ = 0;
  std::shared_ptr<const Pairs> pairs_;
};

// A job as it was submitted.
struct Submission {
  JobId job = 0;
  std::string user;
  std::string key;
  std::string file;
  std::string text;  // The blob that holds its files.
  uint64_t text_bytes = 0;
  SharedPairs defines;
  std::string params;  // JSON: the value of every parameter.
  std::map<std::string, std::string> tags;
  uint64_t max_states = 0;
  uint32_t max_depth = 0;
  bool states_usual_depth = false;  // Without this, a `max_depth` of kUsualMaxDepth was not stated.
  uint32_t workers = 0;
  bool exhaustive = false;
  bool reuse = true;
  std::string identity;  // A hash of its files, defines, limits and `exhaustive`.
  std::string meaning;   // The same without comments and spacing. Empty before 0.3.0.
  int64_t submitted_ms = 0;
  std::string night;
  bool assumptions = false;  // If it ends `safe`, each of `weakenings` is added to the defines of a new job.
  std::map<std::string, std::string> weakenings;
  JobId weakens = 0;  // The job from which this one came in that way.
  std::string build;  // That accepted it, and so listed `weakenings`. Empty before 0.4.0.
  TimeLimits time{.shortest_trace = true};  // So it was for every job before 0.7.0.
  Rung rung{};
};

// The bytes that they take, roughly. A job's include its ending, and its places in the index.
uint64_t memory_of(const std::map<std::string, std::string>& pairs);
uint64_t memory_of(const Submission& job);

// 0 if it states none.
uint32_t stated_depth(const Submission& job);

// How a job ended.
struct SavedResult {
  JobId job = 0;
  std::string verdict;
  uint64_t states = 0;
  std::string result;  // Blobs. `trace` is empty if there is none.
  std::string trace;
  std::string build;
  JobId reused_from = 0;
  int64_t finished_ms = 0;
  std::vector<JobId> weakened;  // The new job for each of the submission's `weakenings`.
  bool cut_short = false;       // The violation is from an EarlyTrace, since the search met none as short.
  bool other_text = false;      // `reused_from` has other comments or spacing, and the result has its lines.
  // If not empty, these stand for the submission's, which another build listed.
  std::map<std::string, std::string> weakenings;
  std::vector<WorkerIdentity> searched_by;  // Empty if it is reused. The index moves it to Job.
  uint32_t attempt = 0;                     // As in JobSpec.
  int64_t elapsed_ms = 0;                   // In which it had workers.
  bool not_reached = false;                 // It is `incomplete`, for Cause::kNotReached.
};

// The same result, as the ending of another job.
SavedResult reused_by(JobId job, SavedResult ending);

// A violation of a job that goes on, to find a shorter one.
struct EarlyTrace {
  JobId job = 0;
  uint32_t depth = 0;
  std::string violation;  // Blobs. This is the value of that key in a result.
  std::string trace;
};

struct Cancellation {
  JobId job = 0;
  std::string user;
};

// Who may schedule. `process` is drawn anew each time that a coordinator starts.
struct Tenure {
  uint32_t token = 0;
  int coordinator = 0;
  uint64_t process = 0;
  std::string list_key{};  // That coordinator's (bar_lists.h). Empty before 0.6.0, and for a restore.
};

// The user of the token that is made together with a cluster's keys.
inline constexpr const char* kAdministrator = "admin";

// Voids the user's tokens that were issued before that time.
struct Revocation {
  std::string user;
  int64_t before_ms = 0;
};

// Bars a name, unless it is empty, and some ids. Each `safe` that one of them has searched is void, and its
// job is unfinished again. With `undo`, it only lets the name in again.
struct WorkerRevocation {
  std::string name;
  std::vector<std::string> ids;
  bool undo = false;
  int64_t at_ms = 0;

  auto operator<=>(const WorkerRevocation&) const = default;
};

// The log may have lost its end. Job ids go on from the greatest `at_ms`, which is above any that the lost
// entries held. Tokens from before the last `at_ms` are void, since those entries may have revoked some. So
// an entry that only moves the ids repeats the last restore after its own.
struct Restore {
  int64_t at_ms = 0;
  int64_t asked_ms = 0;  // If not 0, the administrator's own token is void only if it is older than this.
  std::vector<uint64_t> gives_up{};  // The numbers of the lost entries that called for it, if any.
};

// What `nightly` is about to submit, or finds saved.
struct RunRecord {
  uint64_t id = 0;  // Random.
  std::string user;
  std::string run;                          // NAME/NIGHT, as in its jobs' kRunTag.
  std::string origin;                       // What its manifest is known by.
  std::map<std::string, std::string> keys;  // For each kEntryTag, the key of its job.
  int64_t at_ms = 0;
  std::string night;  // Of at_ms.
};

// One entry of the log. It takes effect as a whole.
struct Change {
  std::vector<Submission> submissions;
  std::vector<SavedResult> endings;
  std::vector<Cancellation> cancellations;
  std::vector<Tenure> tenures;
  std::vector<Revocation> revocations;
  std::vector<Restore> restores;
  std::vector<EarlyTrace> early_traces;
  std::vector<RunRecord> runs;
  std::vector<WorkerRevocation> revoked_workers;
  int utc_offset_s = kNoUtcOffset;  // Of the zone in which nights are counted.

  // Whether it holds nothing but what the coordinators note of themselves.
  bool is_routine() const {
    return submissions.empty() && endings.empty() && cancellations.empty() && revocations.empty() &&
           early_traces.empty() && runs.empty() && revoked_workers.empty();
  }
  bool empty() const { return is_routine() && tenures.empty() && restores.empty(); }

  // An older coordinator skips the lists and fields that it does not know. This says whether it would
  // then do wrong, and so must stop at this entry. It would end a job that only a later release understands,
  // report on a night without its records, or show a `safe` that is void.
  bool stops_older_releases() const {
    return !submissions.empty() || !runs.empty() || !revoked_workers.empty();
  }
};

// In the order of first use, some perhaps twice.
std::vector<std::string> blobs_named_by(const Change& change);

struct LogEntry {
  uint64_t id = 0;        // Random.
  uint64_t previous = 0;  // The id of the entry before it.
  Change change;
  Release release = kUnnamedRelease;  // An older program stops at this entry.
  bool lost = false;                  // It only marks the place of an entry that no disk has (gaps.h).
};

// Nothing, if it is too large to be saved, or to be read back in good time.
std::optional<std::string> encode_entry(const LogEntry& entry);

// What places an entry in the log, in any format.
struct EntryHead {
  uint64_t id = 0;
  uint64_t previous = 0;
  size_t expanded_bytes = 0;
};

// Nothing, if the bytes are damaged or are not an entry. Far cheaper than decoding them.
std::optional<EntryHead> head_of_entry(const std::string& bytes);

// Whether the bytes are sound, and the entry of that id.
bool is_entry(const std::string& bytes, uint64_t id);

// The bytes have a head. Ends the process if the entry is of a later format or release.
LogEntry decode_entry(const std::string& bytes);

// For bytes that anyone may have made. Nothing, if they are no entry, or expand to more than that.
std::optional<Change> change_of_strange_entry(const std::string& bytes, uint64_t most_bytes);

// The night that a moment belongs to, as the local date on which it began at noon.
std::string night_of(int64_t time_ms);

}  // namespace ringcheck::coordinator

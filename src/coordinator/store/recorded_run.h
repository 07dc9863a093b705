// The records of one user's run of a manifest in one night, folded. Not thread-safe.
//
// A record names a job's key for each variant. It takes the place of what earlier records *of its origin*
// named for those variants, and of nothing else, so no manifest can take another's job out of a report. A job
// counts until the one that takes its place is saved.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/store/records.h"
#include "report/run_state.h"

namespace ringcheck::coordinator {

// The job that counts, by origin and then by kEntryTag.
using StandingJobs = std::map<std::string, std::map<std::string, JobId>>;

class RecordedRun {
 public:
  using JobOfKey = std::function<JobId(const std::string& key)>;  // 0 if it has none.

  // Gives the bytes that it has grown by, roughly. A variant that the record lacks keeps its last job.
  uint64_t add(const RunRecord& record, const JobOfKey& job_of);

  const std::vector<uint64_t>& record_ids() const { return record_ids_; }
  // Those in which a record changed what counts, or had a job yet to submit.
  const std::set<std::string>& nights() const { return nights_; }

  // Every key that a record has named, and none has withdrawn.
  std::set<std::string_view> keys() const;

  // Adds to `state` what the records up to that night say; all of them if it is empty.
  StandingJobs describe(RunState& state, const std::string& night, const JobOfKey& job_of) const;

 private:
  struct Naming {
    std::string key;
    std::string night;
  };
  using Variants = std::map<std::string, std::vector<Naming>>;  // By kEntryTag, each with the oldest first.

  std::map<std::string, Variants> by_origin_;
  std::set<std::string> nights_;
  std::vector<uint64_t> record_ids_;
  int64_t last_ms_ = 0;
};

}  // namespace ringcheck::coordinator

#include "coordinator/store/recorded_run.h"

#include "coordinator/common/clock.h"

namespace ringcheck::coordinator {

uint64_t RecordedRun::add(const RunRecord& record, const JobOfKey& job_of) {
  constexpr uint64_t kOriginBytes = 512;
  constexpr uint64_t kNamingBytes = 224;
  record_ids_.push_back(record.id);
  last_ms_ = record.at_ms;
  uint64_t bytes = by_origin_.contains(record.origin) ? 0 : kOriginBytes + record.origin.size();
  Variants& variants = by_origin_[record.origin];
  for (auto& [entry, namings] : variants) {
    if (!record.keys.contains(entry))
      std::erase_if(namings, [&](const Naming& naming) { return job_of(naming.key) == 0; });
  }
  for (const auto& [entry, key] : record.keys) {
    std::vector<Naming>& namings = variants[entry];
    const bool is_new = namings.empty() || namings.back().key != key;
    if (is_new || job_of(key) == 0) nights_.insert(record.night);
    if (!is_new) continue;
    namings.push_back({key, record.night});
    bytes += kNamingBytes + entry.size() + key.size();
  }
  return bytes;
}

std::set<std::string_view> RecordedRun::keys() const {
  std::set<std::string_view> keys;
  for (const auto& [origin, variants] : by_origin_) {
    for (const auto& [entry, namings] : variants) {
      for (const Naming& naming : namings) keys.insert(naming.key);
    }
  }
  return keys;
}

StandingJobs RecordedRun::describe(RunState& state, const std::string& night, const JobOfKey& job_of) const {
  state.records = record_ids_.size();
  state.started_at = api_time(last_ms_);
  StandingJobs standing_jobs;
  std::set<JobId> counting;
  std::set<std::string_view> missing;
  for (const auto& [origin, variants] : by_origin_) {
    state.origins.insert(origin);
    for (const auto& [entry, namings] : variants) {
      const Naming* newest = nullptr;
      JobId standing = 0;
      for (const Naming& naming : namings) {
        if (!night.empty() && naming.night > night) continue;
        newest = &naming;
        if (const JobId job = job_of(naming.key); job != 0) state.replaced.insert(standing = job);
      }
      counting.insert(standing_jobs[origin][entry] = standing);
      if (newest != nullptr && job_of(newest->key) == 0) missing.insert(newest->key);
    }
  }
  for (const JobId job : counting) state.replaced.erase(job);
  state.missing += missing.size();
  return standing_jobs;
}

}  // namespace ringcheck::coordinator

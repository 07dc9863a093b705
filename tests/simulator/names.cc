#include "simulator/names.h"

#include <fmt/core.h>

#include <algorithm>

namespace ringcheck::simulator {

void Names::see(const fleet::Start& start) { attempts_[start.member] = start.job->attempt; }

void Names::see_search(const JobSpec& job, const WorkerIdentity& searcher) {
  searchers_[{job.id, fleet::identity_of(job)}].insert(searcher);
}

void Names::see_sharing(JobId job, MemberId from, const WorkerIdentity& sender) {
  sharers_[{job, attempts_.at(from)}].insert(sender);
}

std::string Names::fault_of(JobSpec job, size_t searches, const JobResult& result) {
  const auto is_named = [&](const WorkerIdentity& worker) {
    return std::ranges::count(result.searched_by, worker) > 0;
  };
  for (const WorkerIdentity& worker : sharers_[{job.id, result.attempt}]) {
    if (!is_named(worker)) return fmt::format("job {} does not name worker {}", job.id, worker.name);
  }
  job.attempt = result.attempt;
  for (size_t stage = 0; stage < searches; ++stage) {
    job.stage.resize(stage);
    if (std::ranges::none_of(searchers_[{job.id, fleet::identity_of(job)}], is_named))
      return fmt::format("job {} names no worker that made its search {}", job.id, stage);
  }
  return "";
}

}  // namespace ringcheck::simulator

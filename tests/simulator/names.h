// Follows whose work goes into each job, and checks that its result names them.
#pragma once

#include <map>
#include <set>

#include "scheduler/protocol.h"

namespace ringcheck::simulator {

class Names {
 public:
  void see(const fleet::Start& start);
  void see_search(const JobSpec& job, const WorkerIdentity& searcher);
  void see_sharing(JobId job, MemberId from, const WorkerIdentity& sender);

  // What is wrong with the workers that it names; empty if nothing is. It must name each that has sent
  // another member anything in its attempt, and for each of `searches`, one that took part in it.
  std::string fault_of(JobSpec job, size_t searches, const JobResult& result);

 private:
  std::map<MemberId, uint32_t> attempts_;
  std::map<std::pair<JobId, uint32_t>, std::set<WorkerIdentity>> sharers_;       // By job and attempt.
  std::map<std::pair<JobId, std::string>, std::set<WorkerIdentity>> searchers_;  // By job and identity.
};

}  // namespace ringcheck::simulator

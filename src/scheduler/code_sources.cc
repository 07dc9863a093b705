#include "scheduler/code_sources.h"

namespace ringcheck::fleet {
namespace {

constexpr uint32_t kCodeTakersPerSource = 8;

}  // namespace

// Members fill up in the order of their joining, which makes a shallow tree.
std::optional<Peer> take_code_source(JobEntry& job, const WorkerEntry& newcomer) {
  // The failure may have come from code that a bad machine made.
  if (job.note.crashes > 0) return {};
  MemberEntry* best = nullptr;
  for (MemberEntry& member : job.members) {
    if (!member.started || member.leaving || member.worker->link == 0 ||
        member.worker->processor != newcomer.processor)
      continue;
    if (best == nullptr || member.code_takers < best->code_takers) best = &member;
    if (best->code_takers < kCodeTakersPerSource) break;
  }
  if (best == nullptr) return {};
  ++best->code_takers;
  job.has_shared_code = true;
  return best->peer();
}

}  // namespace ringcheck::fleet

#include "coordinator/store/queue.h"

#include <fmt/core.h>

#include "coordinator/common/refusal.h"

namespace ringcheck::coordinator {

QueueLoad load_of(const Submission& job) {
  if (job.weakens != 0) return {.bytes = job.defines.memory_bytes(), .weakened = 1};
  const uint64_t weakened = job.weakenings.size();
  // Each copies the record without its tags and its list, and sets its own item of that.
  const uint64_t copied_bytes = memory_of(job) - memory_of(job.tags) - memory_of(job.weakenings);
  return {1, job.text_bytes + (1 + weakened) * job.defines.memory_bytes(), weakened,
          weakened * copied_bytes + memory_of(job.weakenings)};
}

void check_queue_holds(const QueueLoad& of_all, const QueueLoad& of_user) {
  if (of_all.fits(of_user.fits(kAssuredQueueOfUser) ? kLargestQueue : kFullQueue)) return;
  throw Refusal(kBusy,
                fmt::format("the queue is full: it holds up to {} unfinished jobs, with {} MiB of text, "
                            "and {} more that `assumptions` has added or may add",
                            kFullQueue.jobs, kFullQueue.bytes >> 20, kFullQueue.weakened));
}

}  // namespace ringcheck::coordinator

#include "coordinator/store/queue.h"

#include <fmt/core.h>

#include "coordinator/common/refusal.h"

namespace ringcheck::coordinator {

QueueLoad load_of(const Submission& job) {
  const uint64_t jobs = 1 + job.weakenings.size();
  return {jobs, jobs * (job.text_bytes + memory_of(job.defines))};
}

void check_queue_holds(const QueueLoad& of_all, const QueueLoad& of_user) {
  if (of_all.fits(of_user.fits(kAssuredQueueOfUser) ? kLargestQueue : kFullQueue)) return;
  throw Refusal(kBusy,
                fmt::format("the queue is full: it holds up to {} unfinished jobs, with {} MiB of text, "
                            "counting those that `assumptions` may add",
                            kFullQueue.jobs, kFullQueue.bytes >> 20));
}

}  // namespace ringcheck::coordinator

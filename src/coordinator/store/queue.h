// The limits on unfinished jobs. The scheduler holds the text and the parameters of each that was submitted,
// and of only some that weaken another (leader/job_feed.h). The rest of those wait as records.
#pragma once

#include "base/service_limits.h"
#include "coordinator/store/records.h"

namespace ringcheck::coordinator {

struct QueueLoad {
  uint64_t jobs = 0;
  uint64_t bytes = 0;
  uint64_t weakened = 0;    // These are not among `jobs`.
  uint64_t owed_bytes = 0;  // Of the records that their weakenings would add. The store's quota limits those.

  void operator+=(const QueueLoad& more) {
    *this = {jobs + more.jobs, bytes + more.bytes, weakened + more.weakened, owed_bytes + more.owed_bytes};
  }
  void operator-=(const QueueLoad& less) {
    *this = {jobs - less.jobs, bytes - less.bytes, weakened - less.weakened, owed_bytes - less.owed_bytes};
  }
  bool fits(const QueueLoad& limit) const {
    return jobs <= limit.jobs && bytes <= limit.bytes && weakened <= limit.weakened;
  }
};

inline constexpr QueueLoad kFullQueue = {20'000, 512 << 20, 400'000};
inline constexpr QueueLoad kAssuredQueueOfUser = {1000, 16 << 20, 20'000};  // Though others have filled it.
inline constexpr QueueLoad kLargestQueue = {30'000, kQueuedTextBytes, 500'000};  // With all that is assured.

// It includes the jobs that would weaken this one, since a `safe` must be saved however full the queue is.
QueueLoad load_of(const Submission& job);

// Throws Refusal (kBusy) unless the queue may hold `of_all`, of which `of_user` is the submitting user's.
void check_queue_holds(const QueueLoad& of_all, const QueueLoad& of_user);

}  // namespace ringcheck::coordinator

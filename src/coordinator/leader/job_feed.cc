#include "coordinator/leader/job_feed.h"

#include <algorithm>
#include <cstdlib>

namespace ringcheck::coordinator {
namespace {

constexpr int64_t kFollowersGapMs = 1000;

QueueLoad load_in_scheduler(const Submission& job) {
  return {1, job.text_bytes + job.defines.memory_bytes()};
}

}  // namespace

std::vector<JobId> JobFeed::next(const JobIndex& index, int64_t now_ms) {
  std::vector<JobId> jobs;
  take_late_followers(index, now_ms);
  for (; reopened_seen_ < index.reopened().size(); ++reopened_seen_) {
    const JobId id = index.reopened()[reopened_seen_];
    if (id <= seen_up_to_ && index.unfinished().contains(id)) hold_back(index.find(id)->submission);
  }
  for (auto id = index.unfinished().upper_bound(seen_up_to_); id != index.unfinished().end(); ++id) {
    const Job& job = *index.find(*id);
    if (job.submission.weakens == 0 && !job.voided) {
      rungs_.emplace(*id, job.below);
    } else if (!index.follows_another(*id)) {
      hold_back(job.submission);
    }
  }
  for (auto& [id, awaited] : rungs_) {
    while (awaited != 0 && (index.find(awaited)->ending || index.find(awaited)->was_safe()))
      awaited = index.find(awaited)->below;
  }
  std::erase_if(rungs_, [&](const auto& rung) {
    const bool is_due = rung.second == 0 || index.cancelled().contains(rung.first);
    if (is_due && index.unfinished().contains(rung.first)) jobs.push_back(rung.first);
    return is_due;
  });
  seen_up_to_ = index.last_id();
  const std::array<uint64_t, 3> state = {index.last_id(), index.unfinished().size(),
                                         index.cancelled().size()};
  if (waiting_ == 0 || state == stalled_at_) return jobs;

  const size_t waited = waiting_;
  forget_finished(index);
  for (const auto& [id, user] : index.cancelled()) {
    const Submission& job = index.find(id)->submission;
    if (!users_[job.user].waiting.contains(id)) continue;
    if (!release(job, true)) break;
    jobs.push_back(id);
  }
  for (size_t before = 0; before != waiting_;) {
    before = waiting_;
    for (auto& [name, user] : users_) {
      if (user.waiting.empty()) continue;
      const JobId id = *user.waiting.begin();
      if (release(index.find(id)->submission, false) && index.unfinished().contains(id)) jobs.push_back(id);
    }
  }
  if (waiting_ == waited) stalled_at_ = state;
  std::ranges::sort(jobs);
  return jobs;
}

void JobFeed::take_late_followers(const JobIndex& index, int64_t now_ms) {
  if (std::abs(now_ms - followers_seen_ms_) < kFollowersGapMs) return;
  followers_seen_ms_ = now_ms;
  std::erase_if(late_followers_, [&](JobId id) { return !index.unfinished().contains(id); });
  for (const JobId id : index.following()) {
    if (!index.unfinished().contains(id)) continue;
    const Job& job = *index.find(id);
    const bool is_late = job.time().reached(0, now_ms, false) == Cause::kFinishBy;
    if (is_late && late_followers_.insert(id).second) hold_back(job.submission);
  }
}

void JobFeed::hold_back(const Submission& job) {
  forget(job);
  waiting_ += users_[job.user].waiting.insert(job.job).second ? 1 : 0;
  stalled_at_ = {};
}

void JobFeed::forget(const Submission& job) {
  if (fed_.erase(job.job) == 0) return;
  fed_load_ -= load_in_scheduler(job);
  users_.at(job.user).fed -= load_in_scheduler(job);
}

void JobFeed::forget_finished(const JobIndex& index) {
  for (auto next = fed_.begin(); next != fed_.end();) {
    if (const JobId id = *next++; !index.unfinished().contains(id)) forget(index.find(id)->submission);
  }
}

// The load is tested before the job is added, so that none is too large for ever.
bool JobFeed::release(const Submission& job, bool cancelled) {
  User& user = users_.at(job.user);
  if (!fed_load_.fits(cancelled || user.fed.fits(kAssuredFeedOfUser) ? kLargestFeed : kFullFeed))
    return false;
  waiting_ -= user.waiting.erase(job.job);
  fed_.insert(job.job);
  fed_load_ += load_in_scheduler(job);
  user.fed += load_in_scheduler(job);
  return true;
}

}  // namespace ringcheck::coordinator

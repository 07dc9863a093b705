#include "coordinator/store/job_index.h"

#include <algorithm>

#include "base/error.h"

namespace ringcheck::coordinator {
namespace {

// Neither a user's name nor an identity has a line break.
std::string paired(const std::string& first, std::string_view second) {
  return (first + '\n').append(second);
}

}  // namespace

void JobIndex::apply(Change change) {
  for (Submission& submission : change.submissions) add(std::move(submission));
  for (EarlyTrace& early : change.early_traces) {
    blobs_.insert(early.trace);
    if (unfinished_.contains(early.job)) jobs_[place_of(early.job)].early = std::move(early);
  }
  for (SavedResult& ending : change.endings) end(std::move(ending));
  for (const Cancellation& cancellation : change.cancellations) {
    if (unfinished_.contains(cancellation.job)) cancelled_.emplace(cancellation.job, cancellation.user);
  }
  for (const RunRecord& record : change.runs)
    memory_bytes_ += add_record(runs_[{record.user, record.run}], record);
  for (const Tenure& tenure : change.tenures) {
    ensure(tenure.token > tenure_.token, "scheduler tokens rise");
    tenure_ = tenure;
  }
  revocation_count_ += change.revocations.size() + change.restores.size();
  for (const Revocation& revocation : change.revocations) {
    revoked_[revocation.user] = std::max(revoked_[revocation.user], revocation.before_ms);
  }
  for (const Restore& restore : change.restores) {
    last_restore_ = restore;
    last_id_ = std::max<JobId>(last_id_, restore.at_ms);
  }
}

uint64_t JobIndex::add_record(RecordedRun& run, const RunRecord& record) const {
  return run.add(record, [&](const std::string& key) {
    const Job* job = find_by_key(record.user, key);
    return job == nullptr ? 0 : job->submission.job;
  });
}

void JobIndex::add(Submission submission) {
  ensure(submission.job == ++last_id_, "job ids rise by one");
  by_key_.emplace(paired(submission.user, submission.key), submission.job);
  blobs_.insert(submission.text);
  unfinished_.insert(submission.job);
  queue_ += load_of(submission);
  queue_of_user_[submission.user] += load_of(submission);
  memory_bytes_ += memory_of(submission);
  jobs_.push_back({std::move(submission)});
}

void JobIndex::end(SavedResult ending) {
  if (unfinished_.erase(ending.job) == 0) return;
  cancelled_.erase(ending.job);
  Job& job = jobs_[place_of(ending.job)];
  queue_ -= load_of(job.submission);
  queue_of_user_[job.submission.user] -= load_of(job.submission);
  if (job.early && ending.verdict != "violation") {
    ending.verdict = "violation";
    ending.trace = job.early->trace;
    ending.cut_short = true;
  }
  const bool decided = ending.verdict == "safe" || (ending.verdict == "violation" && !ending.cut_short);
  if (decided && !ending.other_text) {
    for (const std::string& hash : {job.submission.identity, job.submission.meaning}) {
      if (!hash.empty()) by_identity_.emplace(paired(hash, ending.build), ending.job);
    }
  }
  if (!ending.trace.empty()) blobs_.insert(ending.trace);
  if (!ending.cut_short) job.early.reset();
  job.ending = std::move(ending);
}

size_t JobIndex::place_of(JobId job) const {
  return std::ranges::lower_bound(jobs_, job, {}, [](const Job& one) { return one.submission.job; }) -
         jobs_.begin();
}

const Job* JobIndex::find(JobId job) const {
  const size_t place = place_of(job);
  return place < jobs_.size() && jobs_[place].submission.job == job ? &jobs_[place] : nullptr;
}

const Job* JobIndex::find_by_key(const std::string& user, const std::string& key) const {
  const auto found = by_key_.find(paired(user, key));
  return found == by_key_.end() ? nullptr : find(found->second);
}

QueueLoad JobIndex::queue_of(const std::string& user) const {
  const auto found = queue_of_user_.find(user);
  return found == queue_of_user_.end() ? QueueLoad() : found->second;
}

const SavedResult* JobIndex::reusable(const std::string& identity, std::string_view build) const {
  const auto found = by_identity_.find(paired(identity, build));
  return found == by_identity_.end() ? nullptr : &*find(found->second)->ending;
}

Change JobIndex::revocations() const {
  Change change{.restores = {last_restore_}};
  for (const auto& [user, before_ms] : revoked_) change.revocations.push_back({user, before_ms});
  return change;
}

int64_t JobIndex::revoked_before_ms(const std::string& user) const {
  const auto found = revoked_.find(user);
  const bool spared = user == kAdministrator && last_restore_.asked_ms != 0;
  return std::max(spared ? last_restore_.asked_ms : last_restore_.at_ms,
                  found == revoked_.end() ? 0 : found->second);
}

}  // namespace ringcheck::coordinator

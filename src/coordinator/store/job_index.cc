#include "coordinator/store/job_index.h"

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
  for (Ending& ending : change.endings) end(std::move(ending));
  for (const Cancellation& cancellation : change.cancellations) {
    if (unfinished_.contains(cancellation.job)) cancelled_.emplace(cancellation.job, cancellation.user);
  }
  for (const Tenure& tenure : change.tenures) {
    ensure(tenure.token > tenure_.token, "scheduler tokens rise");
    tenure_ = tenure;
  }
  for (const Revocation& revocation : change.revocations) {
    revoked_[revocation.user] = std::max(revoked_[revocation.user], revocation.before_ms);
  }
}

void JobIndex::add(Submission submission) {
  ensure(submission.job == jobs_.size() + 1, "job ids have no gaps");
  by_key_.emplace(paired(submission.user, submission.key), submission.job);
  blobs_.insert(submission.text);
  unfinished_.insert(submission.job);
  unfinished_text_bytes_ += submission.text_bytes;
  jobs_.push_back({std::move(submission)});
}

void JobIndex::end(Ending ending) {
  if (unfinished_.erase(ending.job) == 0) return;
  cancelled_.erase(ending.job);
  Job& job = jobs_[ending.job - 1];
  unfinished_text_bytes_ -= job.submission.text_bytes;
  if (ending.verdict == "safe" || ending.verdict == "violation") {
    by_identity_.emplace(paired(job.submission.identity, ending.build), ending.job);
  }
  if (!ending.trace.empty()) blobs_.insert(ending.trace);
  job.ending = std::move(ending);
}

const Job* JobIndex::find_by_key(const std::string& user, const std::string& key) const {
  const auto found = by_key_.find(paired(user, key));
  return found == by_key_.end() ? nullptr : find(found->second);
}

const Ending* JobIndex::reusable(const std::string& identity, std::string_view build) const {
  const auto found = by_identity_.find(paired(identity, build));
  return found == by_identity_.end() ? nullptr : &*find(found->second)->ending;
}

int64_t JobIndex::revoked_before_ms(const std::string& user) const {
  const auto found = revoked_.find(user);
  return found == revoked_.end() ? 0 : found->second;
}

}  // namespace ringcheck::coordinator

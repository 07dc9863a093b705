#include "coordinator/store/job_index.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/error.h"

namespace ringcheck::coordinator {
namespace {

// Neither a user's name nor an identity has a line break.
std::string paired(const std::string& first, std::string_view second) {
  return (first + '\n').append(second);
}

bool is_decided(const SavedResult& ending) {
  return ending.verdict == "safe" || (ending.verdict == "violation" && !ending.cut_short);
}

// The greatest speaks for all identical jobs.
auto rank_for_reuse(const SavedResult& ending) {
  return std::tuple(ending.verdict == "violation", is_decided(ending), ending.reused_from == 0,
                    ending.finished_ms, ending.job);
}

}  // namespace

void JobIndex::apply(Change change) {
  for (Submission& submission : change.submissions) add(std::move(submission));
  for (EarlyTrace& early : change.early_traces) {
    void_if_run_again(early.job, std::nullopt);
    blobs_.insert(early.trace);
    if (unfinished_.contains(early.job)) jobs_[place_of(early.job)].early = std::move(early);
  }
  for (SavedResult& ending : change.endings) {
    void_if_run_again(ending.job, ending.attempt);
    end(std::move(ending));
  }
  for (const Cancellation& cancellation : change.cancellations) {
    if (unfinished_.contains(cancellation.job)) cancelled_.emplace(cancellation.job, cancellation.user);
    if (follows_.erase(cancellation.job) > 0) reopened_.push_back(cancellation.job);
  }
  for (const RunRecord& record : change.runs)
    memory_bytes_ += add_record(runs_[{record.user, record.run}], record);
  if (!change.revoked_workers.empty()) revoke(change.revoked_workers);
  for (const Tenure& tenure : change.tenures) {
    ensure(tenure.token > tenure_.token, "scheduler tokens rise");
    tenure_ = tenure;
    totals_.elections += change.restores.empty() ? 1 : 0;
    if (!tenure.list_key.empty()) list_keys_.insert(tenure.list_key);
  }
  revocation_count_ += change.revocations.size() + change.restores.size() + change.revoked_workers.size();
  for (const Revocation& revocation : change.revocations) {
    revoked_[revocation.user] = std::max(revoked_[revocation.user], revocation.before_ms);
  }
  if (!change.restores.empty() && change.restores.back().at_ms != last_restore_.at_ms) note_restore();
  for (const Restore& restore : change.restores) {
    last_restore_ = {restore.at_ms, restore.asked_ms};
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
  ensure(submission.job > last_id_, "job ids rise");
  last_id_ = submission.job;
  by_key_.emplace(paired(submission.user, submission.key), submission.job);
  blobs_.insert(submission.text);
  unfinished_.insert(submission.job);
  queue_ += load_of(submission);
  queue_of_user_[submission.user] += load_of(submission);
  memory_bytes_ += memory_of(submission);
  JobId below = 0;
  if (submission.rung && !submission.meaning.empty()) {
    auto& rungs = ladders_[paired(submission.user, submission.rung.ladder)];
    const auto rung = rungs.insert_or_assign(submission.rung.size, submission.job).first;
    if (rung != rungs.begin()) below = std::prev(rung)->second;
  }
  jobs_.push_back({.submission = std::move(submission), .below = below});
}

size_t JobIndex::rungs_of(const Submission& job) const {
  const auto ladder = ladders_.find(paired(job.user, job.rung.ladder));
  return ladder == ladders_.end() ? 1 : ladder->second.size();
}

void JobIndex::end(SavedResult ending) {
  if (unfinished_.erase(ending.job) == 0) return;
  Job& job = jobs_[place_of(ending.job)];
  // One that runs again takes no place in the queue, so that a revocation keeps no new job out.
  if (!job.voided) {
    queue_ -= load_of(job.submission);
    queue_of_user_[job.submission.user] -= load_of(job.submission);
  } else if (ending.verdict == "safe" && ending.weakened.empty()) {
    ending.weakened = job.voided->ending.weakened;
    ending.weakenings = job.voided->ending.weakenings;
  }
  if (job.early && ending.verdict != "violation") {
    ending.verdict = "violation";
    ending.trace = job.early->trace;
    ending.cut_short = true;
  }
  ++totals_.endings[std::string(counted_as(ending))];
  totals_.states += ending.states;
  if (!ending.trace.empty()) blobs_.insert(ending.trace);
  if (!ending.cut_short) job.early.reset();
  const Job* source = find(ending.reused_from);
  job.names_are_lost =
      ending.reused_from != 0 && (source == nullptr || !source->ending || source->names_are_lost);
  if (source != nullptr) {
    job.searched_by = source->searched_by;
  } else if (!ending.searched_by.empty()) {
    std::vector<const WorkerIdentity*> workers;
    workers.reserve(ending.searched_by.size());
    for (const WorkerIdentity& worker : std::exchange(ending.searched_by, {})) {
      workers.push_back(&*known_workers_.insert(worker).first);
      if (worker.former.size() > workers.back()->former.size()) workers.back()->former = worker.former;
    }
    memory_bytes_ += workers.size() * sizeof(void*);
    job.searched_by = std::make_shared<const std::vector<const WorkerIdentity*>>(std::move(workers));
  }
  job.ending = std::move(ending);
  job.may_be_void = source != nullptr && source->may_be_void;
  if (void_if_revoked(job)) return;
  cancelled_.erase(job.submission.job);
  offer_for_reuse(job);
  release_followers(job);
}

void JobIndex::offer_for_reuse(const Job& job) {
  if (!job.ending || job.ending->verdict == "incomplete" || job.ending->other_text || job.may_be_void) return;
  for (const std::string& hash : {job.submission.identity, job.submission.meaning}) {
    if (hash.empty()) continue;
    JobId& best = by_identity_.emplace(paired(hash, job.ending->build), job.submission.job).first->second;
    if (rank_for_reuse(*job.ending) > rank_for_reuse(*find(best)->ending)) best = job.submission.job;
  }
}

void JobIndex::note_restore() {
  list_keys_before_restore_ = list_keys_;
  by_identity_.clear();
  for (Job& job : jobs_) {
    job.may_be_void = job.ending && job.ending->verdict == "safe";
    if (!job.ending) job.least_attempt = tenure_.token;  // A restore sets that by the clock.
    offer_for_reuse(job);
  }
}

void JobIndex::revoke(const std::vector<WorkerRevocation>& revocations) {
  for (const auto& [name, ids, undo, at_ms] : revocations) {
    for (size_t first = 0; !undo && (first == 0 || first < ids.size()); first += kMostIdsInABar) {
      const auto some = std::span(ids).subspan(first, std::min(kMostIdsInABar, ids.size() - first));
      bars_.push_back({name, {some.begin(), some.end()}, false, at_ms});
    }
    revoked_workers_.ids.insert(ids.begin(), ids.end());
    if (!undo) last_bar_ms_ = std::max(last_bar_ms_, at_ms);
    if (!name.empty()) last_order_ms_[name] = std::max(last_order_ms(name), at_ms);
    if (undo) revoked_workers_.names.erase(name);
    if (!undo && !name.empty()) revoked_workers_.names.insert(name);
  }
  by_identity_.clear();
  for (Job& job : jobs_) {
    if (!void_if_revoked(job)) offer_for_reuse(job);
  }
}

// A violation stands, since anyone can replay its trace.
bool JobIndex::void_if_revoked(Job& job) {
  if (!job.ending || job.ending->verdict != "safe") return false;
  if (job.names_are_lost && revoked_workers_ != RevokedWorkers()) {
    void_ending(job, "");
    return true;
  }
  if (!job.searched_by) return false;
  const auto revoked = std::ranges::find_if(
      *job.searched_by, [&](const WorkerIdentity* worker) { return revoked_workers_.covers(*worker); });
  if (revoked == job.searched_by->end()) return false;
  void_ending(job, (*revoked)->name);
  return true;
}

// If a job that is `safe` has run again, the entry that voided that verdict is lost. It is still void, also
// for the jobs that reused it.
void JobIndex::void_if_run_again(JobId id, std::optional<uint32_t> attempt) {
  const Job* known = find(id);
  if (known == nullptr || !known->ending || known->ending->verdict != "safe" ||
      (attempt && *attempt <= known->ending->attempt))
    return;
  by_identity_.clear();
  for (Job& job : jobs_) {
    if (job.ending && (&job == known || job.ending->reused_from == id)) void_ending(job, "");
    offer_for_reuse(job);
  }
}

void JobIndex::void_ending(Job& job, const std::string& worker) {
  const JobId id = job.submission.job;
  if (const JobId source = job.ending->reused_from; unfinished_.contains(source)) {
    follows_.insert(id);
    followers_.emplace(source, id);
  } else {
    reopened_.push_back(id);
  }
  job.ending->attempt = std::max(job.ending->attempt, job.attempt());
  // A revocation that is saved again after a restore keeps its first time.
  const int64_t at_ms = std::max({last_bar_ms_, last_restore_.at_ms, job.ending->finished_ms});
  job.voided = std::make_shared<const VoidedResult>(VoidedResult{*std::move(job.ending), worker, at_ms});
  job.ending.reset();
  job.searched_by.reset();
  unfinished_.insert(id);
}

// If the job has no verdict to give them, each runs by itself.
void JobIndex::release_followers(const Job& job) {
  while (const auto entry = followers_.extract(job.submission.job)) {
    const JobId id = entry.mapped();
    if (follows_.erase(id) == 0) continue;
    if (!is_decided(*job.ending)) {
      reopened_.push_back(id);
      continue;
    }
    SavedResult ending = reused_by(id, *job.ending);
    ending.other_text = find(id)->voided->ending.other_text;
    end(std::move(ending));
  }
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
  if (found == by_identity_.end()) return nullptr;
  const SavedResult& best = *find(found->second)->ending;
  return is_decided(best) ? &best : nullptr;
}

bool JobIndex::has_violation(const std::string& identity, std::string_view build) const {
  const auto found = by_identity_.find(paired(identity, build));
  return found != by_identity_.end() && find(found->second)->ending->verdict == "violation";
}

int64_t JobIndex::last_order_ms(const std::string& name) const {
  const auto found = last_order_ms_.find(name);
  return found == last_order_ms_.end() ? 0 : found->second;
}

int64_t JobIndex::last_order_ms() const {
  int64_t latest_ms = 0;
  for (const auto& [name, at_ms] : last_order_ms_) latest_ms = std::max(latest_ms, at_ms);
  return latest_ms;
}

Change JobIndex::revocations() const {
  Change change{.restores = {last_restore_}, .revoked_workers = bars_};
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

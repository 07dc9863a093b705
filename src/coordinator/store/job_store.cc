#include "coordinator/store/job_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/build_id.h"
#include "base/error.h"
#include "coordinator/common/encoding.h"
#include "coordinator/common/refusal.h"
#include "coordinator/store/record_text.h"
#include "coordinator/store/results.h"
#include "language/frontend.h"
#include "net/secrets.h"
#include "report/night.h"
#include "report/result.h"
#include "report/weakenings.h"

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

constexpr size_t kBatchBytes = kMaxTransactionBytes / 2;
constexpr Duration kSyncLastsFor = 100ms;
constexpr Duration kMostAsOfAhead = 24h;

// A proposal made without a majority can commit much later, so a refusal is certain only if it comes first.
// Each request has just been through a sync, unless it was slow to check or has waited for another write.
void ensure_majority(JobLog& log) {
  if (!log.synced_within(kSyncLastsFor)) log.sync();
}

Submission add_job(const JobIndex& index, Submission job, Change& change) {
  job.job = index.last_id() + change.submissions.size() + 1;
  return change.submissions.emplace_back(std::move(job));
}

// What a job's result depends on, though its identity lacks it.
std::string finer_points(const Submission& job) {
  return std::string(job.states_usual_depth ? "/stated" : "") + (job.time.shortest_trace ? "/shortest" : "");
}

// A build has one fabric, so no result is reused from another fabric.
std::optional<SavedResult> reused_ending(const JobIndex& index, const Blobs& blobs, const Submission& job) {
  if (!job.reuse) return std::nullopt;
  const SavedResult* same = index.reusable(job.identity, build_id());
  if (same != nullptr && same->verdict == "safe" && index.has_violation(job.meaning, build_id()))
    same = nullptr;
  // Only their meanings tell such jobs apart.
  if (same != nullptr && finer_points(index.find(same->job)->submission) != finer_points(job)) same = nullptr;
  const SavedResult* known = same != nullptr ? same : index.reusable(job.meaning, build_id());
  if (known == nullptr || blobs.was_unreadable(known->result) || blobs.was_unreadable(known->trace))
    return std::nullopt;
  SavedResult ending = reused_by(job.job, *known);
  ending.other_text = index.find(known->job)->submission.identity != job.identity;
  ending.finished_ms = job.submitted_ms;
  return ending;
}

Submission weakened_job(const Submission& safe, const std::string& name, const std::string& value,
                        int64_t now_ms) {
  Submission job = safe;
  job.key = fmt::format("weakened/{}/{}", safe.job, name);
  json params = json::parse(safe.params);
  SharedPairs::Pairs defines = safe.defines.pairs();
  for (const auto& [setting, to] : defines_of_weakening(name, value)) {
    defines[setting] = to;
    params[setting] = param_json(to);
  }
  job.defines = SharedPairs(std::move(defines));
  job.params = params.dump();
  job.identity = content_hash(json{safe.identity, name, value}.dump());
  if (!safe.meaning.empty()) job.meaning = content_hash(json{safe.meaning, name, value}.dump());
  job.submitted_ms = now_ms;
  job.tags.clear();
  job.rung = {};
  job.assumptions = false;
  job.weakenings.clear();
  job.weakens = safe.job;
  job.build = build_id();
  return job;
}

// A `safe` and the jobs that weaken it are one entry of the log, so no fault can lose or repeat them.
void add_ending(const JobIndex& index, const Blobs& blobs, const Submission& job, SavedResult ending,
                Change& change) {
  if (ending.verdict == "safe" && !index.cancelled().contains(job.job)) {
    for (const auto& [name, value] : ending.weakenings.empty() ? job.weakenings : ending.weakenings) {
      Submission weakened = weakened_job(job, name, value, ending.finished_ms);
      if (ending.attempt > 0) weakened.key += fmt::format("/again-{}", ending.attempt);
      const Submission added = add_job(index, std::move(weakened), change);
      ending.weakened.push_back(added.job);
      if (const std::optional<SavedResult> known = reused_ending(index, blobs, added))
        change.endings.push_back(*known);
    }
  }
  change.endings.push_back(std::move(ending));
}

void add_lower_rungs(const JobIndex& index, JobSpec& spec) {
  for (const Job* lower = index.find(index.find(spec.id)->below); lower != nullptr;
       lower = index.find(lower->below)) {
    if (!lower->ending) continue;
    spec.not_reached |= !lower->was_safe();
    spec.time.spent_ms += lower->ending->elapsed_ms;
  }
}

// Of the jobs that weaken this one.
SharedLimit limit_of_weakenings(const JobIndex& index, const Job& safe) {
  const size_t rungs = index.rungs_of(safe.submission);
  SharedLimit shared{.sharers = rungs * safe.weakened().size(), .is_of_ladder = rungs > 1};
  for (const Job* rung = &safe; rung != nullptr; rung = index.find(rung->below)) {
    shared.owner = rung->submission.job;
    for (const JobId id : rung->weakened()) {
      if (const Job* other = index.find(id); other != nullptr && other->ending)
        shared.spent_ms.emplace_back(id, other->ending->elapsed_ms);
    }
  }
  return shared;
}

bool has_same_content(const Submission& earlier, const Submission& job) {
  // A retry may come from another folder, or through another client.
  const auto name_of_file = [](const Submission& one) { return one.file.substr(one.file.rfind('/') + 1); };
  // Only a job with an `error` has no meaning, unless it is of a release that names no build.
  const bool errs_alike = earlier.build.empty() || earlier.meaning.empty() == job.meaning.empty();
  // A retry may come after the hour of `finish_by`, which its client then takes for the next day's.
  const bool ends_alike = earlier.time.max_ms == job.time.max_ms &&
                          earlier.time.first_trace == job.time.first_trace &&
                          (earlier.time.finish_by_ms == 0) == (job.time.finish_by_ms == 0);
  // Another build may not have noted these, or may have had other defaults.
  const bool states_alike = earlier.build != job.build || finer_points(earlier) == finer_points(job);
  return earlier.identity == job.identity && states_alike && ends_alike && earlier.workers == job.workers &&
         earlier.reuse == job.reuse && earlier.assumptions == job.assumptions &&
         name_of_file(earlier) == name_of_file(job) && errs_alike && earlier.tags == job.tags &&
         earlier.rung.ladder == job.rung.ladder;
}

// Adds the jobs of a submission that the log does not hold yet, each finished at once if its result is known.
void plan_submission(const JobIndex& index, const Blobs& blobs, const std::vector<JobStore::NewJob>& jobs,
                     Change& change) {
  std::map<std::string_view, const Submission*> in_request;
  for (size_t i = 0; i < jobs.size(); ++i) {
    const Submission& job = jobs[i].submission;
    const Job* saved = index.find_by_key(job.user, job.key);
    const Submission* earlier =
        saved != nullptr ? &saved->submission : in_request.emplace(job.key, &job).first->second;
    if (!has_same_content(*earlier, job)) {
      throw Refusal(
          kKeyConflict,
          fmt::format("the key {} belongs to {}, which has another file, text, parameters, options or tags",
                      json(job.key).dump(),
                      saved != nullptr ? fmt::format("job {}", earlier->job) : "another job of this request"),
          i);
    }
    if (earlier != &job) continue;

    const Submission added = add_job(index, job, change);
    if (!jobs[i].result.empty()) {
      change.endings.push_back({.job = added.job,
                                .verdict = "incomplete",
                                .result = jobs[i].result,
                                .build = std::string(build_id()),
                                .finished_ms = job.submitted_ms});
    } else if (const std::optional<SavedResult> known = reused_ending(index, blobs, added)) {
      add_ending(index, blobs, added, *known, change);
    }
  }
}

// A stored job that is sent again under its key must keep its identity, so this text never changes.
std::string hash_of_question(const std::string& files, const Submission& job) {
  RecordWriter writer{"["};
  writer.write(files);
  writer.text += ',';
  writer.write(job.defines);
  return content_hash(writer.text += fmt::format(",{},{}{}]", job.max_states, job.max_depth,
                                                 job.exhaustive ? R"(,"exhaustive")" : ""));
}

// Before compression, with a reused result and the jobs that would weaken it.
size_t most_entry_bytes(const Submission& job) {
  constexpr size_t kFixedBytes = 1024;
  RecordWriter writer;
  writer.write(std::vector{job.key, job.file, job.params});
  writer.write(job.defines);
  writer.write(job.tags);
  writer.write(job.weakenings);
  return (kFixedBytes + writer.text.size()) * (1 + job.weakenings.size());
}

// They will share an entry with its result. Half of one is left for a later release's.
void check_weakened_jobs_fit(const Submission& job, size_t place) {
  if (job.weakenings.empty() || most_entry_bytes(job) < kBatchBytes) return;
  LogEntry entry;
  for (const auto& [name, value] : job.weakenings)
    entry.change.submissions.push_back(weakened_job(job, name, value, 0));
  const std::optional<std::string> bytes = encode_entry(entry);
  if (!bytes || bytes->size() > kBatchBytes)
    throw Refusal(kTooLarge, "this job's parameters are too large to save once for each weakening", place);
}

// A job that ends in the entry which adds it is never queued.
void check_queue(const JobIndex& index, const Change& change, const std::string& user) {
  std::set<JobId> ended;
  for (const SavedResult& ending : change.endings) ended.insert(ending.job);
  QueueLoad of_all = index.queue();
  QueueLoad of_user = index.queue_of(user);
  for (const Submission& job : change.submissions) {
    if (ended.contains(job.job)) continue;
    of_all += load_of(job);
    if (job.user == user) of_user += load_of(job);
  }
  check_queue_holds(of_all, of_user);
}

Refusal store_is_full(uint64_t used_bytes, uint64_t quota_bytes) {
  return {kStoreFull, fmt::format("the job store holds {} MiB of its {} MiB and takes no more jobs; restart "
                                  "the coordinators with a larger --store-quota",
                                  used_bytes >> 20, quota_bytes >> 20)};
}

// An entry is saved only right after the log that it was planned on, so no other writer can take this room.
// A `safe` and its weakenings must be saved however full the store is, so theirs is set aside beforehand.
void check_records(const JobIndex& index, uint64_t more_bytes, uint64_t quota_bytes) {
  if (index.taken_bytes() + more_bytes > most_record_bytes(quota_bytes))
    throw store_is_full(kRecordWeight * index.taken_bytes(), quota_bytes);
}

}  // namespace

struct JobStore::Pending {
  // Adds what the log still lacks, or sets `refusal` and adds nothing.
  void plan(const JobIndex& index, const JobStore& store, Change& change) {
    const size_t submissions = change.submissions.size();
    const size_t endings = change.endings.size();
    try {
      if (!refusal) plan_submission(index, store.blobs(), jobs, change);
      if (change.submissions.size() > submissions) {
        check_queue(index, change, change.submissions.back().user);
        uint64_t bytes = 0;
        for (const Submission& job : change.submissions) bytes += memory_of(job) + load_of(job).owed_bytes;
        check_records(index, bytes, store.quota_bytes());
      }
    } catch (const Refusal&) {
      refusal = std::current_exception();
      change.submissions.resize(submissions);
      change.endings.resize(endings);
    }
    missing = change.submissions.size() > submissions;
  }

  std::vector<NewJob> jobs;
  size_t entry_bytes = 0;
  bool missing = true;  // As of the last plan.
  std::exception_ptr refusal;
  bool answered = false;
};

std::vector<JobId> JobStore::submit(std::vector<NewJob> jobs) {
  BlobBatch texts;
  const int64_t now_ms = unix_time_ms();
  for (auto& [job, variant, result, tokens] : jobs) {
    if (!result.empty()) result = texts.add(without_params(result));  // From here on it is the blob's name.
    // The jobs of a sweep share one text.
    const std::string files = json(Variant{variant.files, {}}).dump();
    job.text = texts.add(files);
    job.text_bytes = files.size();
    job.defines = SharedPairs(std::move(variant.defines));
    job.identity = hash_of_question(files, job);
    if (!tokens.empty()) job.meaning = hash_of_question(tokens + finer_points(job), job);
    job.submitted_ms = now_ms;
    job.night = night_of(now_ms);
    job.build = build_id();
  }
  for (size_t place = 0; place < jobs.size(); ++place) check_weakened_jobs_fit(jobs[place].submission, place);
  Pending mine{.jobs = std::move(jobs)};
  for (const NewJob& job : mine.jobs) mine.entry_bytes += most_entry_bytes(job.submission);
  ensure_majority(log_);
  log_.read([&](const JobIndex& index) {
    Change change;
    mine.plan(index, *this, change);
  });
  if (mine.missing) {
    check_space(texts, quota_bytes_ / 4 * 3);
    blobs_.save(texts);
    read_reusable(mine.jobs);
    await_append(mine);
  } else if (!mine.refusal) {
    try {
      blobs_.save(texts);  // It mends a damaged text.
    } catch (const Refusal& refusal) {
      spdlog::debug("a text that was sent again is not checked: {}", refusal.what());
    }
  }
  if (mine.refusal) std::rethrow_exception(mine.refusal);
  return log_.read([&](const JobIndex& index) {
    std::vector<JobId> ids;
    ids.reserve(mine.jobs.size());
    for (const NewJob& job : mine.jobs) {
      ids.push_back(index.find_by_key(job.submission.user, job.submission.key)->submission.job);
    }
    return ids;
  });
}

// A night that was saved can be resumed on a full store, until half of the room for results is gone.
void JobStore::record_run(RunRecord record, uint64_t after) {
  record.id = net::random_id();
  record.at_ms = unix_time_ms();
  record.night = night_of(record.at_ms);
  ensure_majority(log_);
  check_space({}, quota_bytes_ / 8 * 7);
  log_.append([&](const JobIndex& index) {
    const auto found = index.runs().find({record.user, record.run});
    RecordedRun run = found == index.runs().end() ? RecordedRun() : found->second;
    if (after < run.record_ids().size() && run.record_ids()[after] == record.id) return Change();
    if (run.record_ids().size() != after)
      throw Refusal(kOvertaken, "this run has been recorded since this request was made");
    if (const uint64_t bytes = index.add_record(run, record); bytes > 0)
      check_records(index, bytes, quota_bytes_);
    return Change{.runs = {record}};
  });
}

// So that one which is unreadable is known, and not reused.
void JobStore::read_reusable(const std::vector<NewJob>& jobs) const {
  Change reused;
  log_.read([&](const JobIndex& index) {
    for (const NewJob& job : jobs) {
      if (auto known = reused_ending(index, blobs_, job.submission))
        reused.endings.push_back(std::move(*known));
    }
  });
  blobs_.check(blobs_named_by(reused));
}

// One waiting caller at a time writes for all.
void JobStore::await_append(Pending& mine) {
  std::unique_lock lock(pending_mutex_);
  pending_.push_back(&mine);
  for (;;) {
    appended_.wait(lock, [&] { return mine.answered || !appending_; });
    if (mine.answered) return;
    appending_ = true;
    lock.unlock();
    const std::vector<Pending*> batch = append_pending();
    lock.lock();
    for (Pending* request : batch) request->answered = true;
    appending_ = false;
    appended_.notify_all();
  }
}

// A request that is at fault is refused alone. A failure of the store refuses all that are not in the log.
std::vector<JobStore::Pending*> JobStore::append_pending() {
  std::vector<Pending*> batch;
  top_up(batch);
  try {
    ensure_majority(log_);
    log_.append([&](const JobIndex& index) {
      Change change;
      for (Pending* request : batch) request->plan(index, *this, change);
      // If another writer was first, those that have come since can join the next try.
      const size_t planned = batch.size();
      if (!change.empty()) top_up(batch);
      for (Pending* request : std::span(batch).subspan(planned)) request->plan(index, *this, change);
      return change;
    });
  } catch (...) {
    for (Pending* request : batch) {
      if (request->missing && !request->refusal) request->refusal = std::current_exception();
    }
  }
  return batch;
}

// Adds the oldest requests, while they fit one entry. One that repeats a key waits, and then finds it saved.
void JobStore::top_up(std::vector<Pending*>& batch) {
  std::set<std::pair<std::string_view, std::string_view>> keys;
  size_t bytes = 0;
  const auto count = [&](const Pending* request) {
    bytes += request->entry_bytes;
    for (const NewJob& job : request->jobs) keys.emplace(job.submission.user, job.submission.key);
  };
  const auto is_taken = [&](const NewJob& job) {
    return keys.contains({job.submission.user, job.submission.key});
  };
  std::ranges::for_each(batch, count);
  const std::lock_guard lock(pending_mutex_);
  for (; !pending_.empty(); pending_.pop_front()) {
    Pending* next = pending_.front();
    if (!batch.empty() &&
        (bytes + next->entry_bytes > kBatchBytes || std::ranges::any_of(next->jobs, is_taken)))
      return;
    count(batch.emplace_back(next));
  }
}

// The last quarter of the quota is kept for the results of jobs that were acknowledged.
void JobStore::check_space(const BlobBatch& texts, uint64_t most_bytes) const {
  uint64_t used_bytes = 0;
  log_.persist([&](Duration timeout) { used_bytes = log_.used_bytes(etcd_.status(timeout).used_bytes); });
  uint64_t new_bytes = 0;
  for (const auto& text : texts.frames()) new_bytes += text.second.size();
  if (used_bytes + new_bytes > most_bytes) throw store_is_full(used_bytes, quota_bytes_);
}

void JobStore::cancel(const std::vector<JobId>& jobs, const std::string& user,
                      const std::optional<std::string>& owner) {
  ensure_majority(log_);
  log_.append([&](const JobIndex& index) {
    Change change;
    for (const JobId id : jobs) {
      const Job* job = index.find(id);
      if (job == nullptr) throw Refusal(kNotFound, fmt::format("there is no job {}", id));
      if (owner && job->submission.user != *owner) {
        throw Refusal(kForbidden, fmt::format("job {} belongs to {}, so {} cannot cancel it", id,
                                              job->submission.user, *owner));
      }
      std::vector<JobId> family = job->weakened();
      family.push_back(id);
      for (const JobId each : family) {
        if (index.unfinished().contains(each) && !index.cancelled().contains(each)) {
          change.cancellations.push_back({each, user});
        }
      }
    }
    return change;
  });
}

void JobStore::revoke(const Revocation& revocation) {
  log_.append([&](const JobIndex& index) {
    const bool done = index.revoked_before_ms(revocation.user) >= revocation.before_ms;
    return done ? Change() : Change{.revocations = {revocation}};
  });
}

// The ids are written down, so that the log alone tells which results are void. So is an order that changes
// nothing, since it too overtakes a contrary one. The times of orders rise, whatever the clocks say.
void JobStore::revoke(const std::vector<WorkerRevocation>& revocations, std::optional<int64_t> given_ms) {
  const int64_t as_of_ms =
      given_ms.value_or(log_.read([&](const JobIndex& index) { return index.last_order_ms(); }));
  log_.append([&](const JobIndex& index) {
    const int64_t next_ms = std::max(unix_time_ms(), index.last_order_ms() + 1);
    if (as_of_ms > next_ms + kMostAsOfAhead.count())
      throw Refusal(kBadRequest, "`As-Of` is more than a day ahead; send the `last_order` of /workers");
    const int64_t at_ms = std::max(next_ms, as_of_ms + 1);  // So that a copy sees that it was saved.
    const RevokedWorkers& revoked = index.revoked_workers();
    Change change;
    for (WorkerRevocation order : revocations) {
      const int64_t last_ms = index.last_order_ms(order.name);
      if (last_ms > as_of_ms && revoked.names.contains(order.name) == order.undo) {
        throw Refusal(kOvertaken,
                      fmt::format("the worker {:.200} was {} after this order was given",
                                  json(order.name).dump(), order.undo ? "revoked" : "let in again"));
      }
      order.at_ms = at_ms;
      const std::set<WorkerIdentity>& known = index.known_workers();
      for (auto next = known.lower_bound({order.name}); next != known.end() && next->name == order.name;
           ++next)
        order.ids.push_back(next->id);
      std::erase_if(order.ids, [&](const std::string& id) { return order.undo || revoked.ids.contains(id); });
      if (!order.ids.empty() || (!order.name.empty() && last_ms <= as_of_ms))
        change.revoked_workers.push_back(std::move(order));
    }
    return change;
  });
}

bool JobStore::claim(const Tenure& tenure) {
  log_.append([&](const JobIndex& index) {
    return index.tenure().token + 1 == tenure.token ? Change{.tenures = {tenure}} : Change();
  });
  const Tenure now = log_.read([](const JobIndex& index) { return index.tenure(); });
  return now.token == tenure.token && now.process == tenure.process;
}

SavedResult JobStore::ending_of(JobId job, const JobResult& result, BlobBatch& batch) const {
  SavedResult ending{.job = job,
                     .verdict = verdict_name(result.gist.verdict),
                     .states = result.gist.states,
                     .trace = result.trace.empty() ? "" : batch.add(result.trace),
                     .build = std::string(build_id()),
                     .finished_ms = unix_time_ms(),
                     .searched_by = result.searched_by,
                     .attempt = result.attempt,
                     .elapsed_ms = result.elapsed_ms};
  const Job record = log_.read([&](const JobIndex& index) { return *index.find(job); });
  const bool is_behind = !record.ending && record.early && result.gist.is_behind(record.early->depth);
  ending.cut_short = is_behind || (result.gist.verdict == Verdict::kViolation && result.gist.was_cut_short);
  json object;
  if (is_behind) {
    object = parse_result(result.json);
    // If it cannot be read now, it is added when the result is.
    if (add_early_violation(blobs_, compiling_, *record.early, object))
      ending.build = object.value("build", ending.build);
    ending.verdict = "violation";
    ending.trace = record.early->trace;
  }
  if (ending.verdict == "safe" && record.submission.assumptions && record.submission.build != build_id()) {
    try {
      for (const JobSpec& spec : load_specs({job})) ending.weakenings = compiling_.weakenings(spec.variant);
    } catch (const InputError& error) {
      spdlog::warn("job {} keeps the weakenings that another build listed: {}", job, error.what());
    }
  }
  ending.result =
      batch.add(with_worker_time(without_params(is_behind ? json_line(object) : result.json), result.cost));
  ending.not_reached = !ending.cut_short && result.gist.not_reached;
  return ending;
}

void JobStore::save_results(const std::vector<std::pair<JobId, JobResult>>& results, uint32_t token) {
  BlobBatch batch;
  std::vector<SavedResult> endings;
  endings.reserve(results.size());
  for (const auto helper = compiling_.hold(); const auto& [job, result] : results)
    endings.push_back(ending_of(job, result, batch));
  blobs_.save(batch);
  bool weakens = true;
  const auto plan = [&](const JobIndex& index) {
    Change change;
    for (const SavedResult& ending : endings) {
      if (!index.unfinished().contains(ending.job)) continue;
      const Job& job = *index.find(ending.job);
      if (ending.attempt < job.attempt()) continue;  // It was saved, and is void.
      if (job.early && ending.verdict != "violation")
        throw Refusal(kUnavailable, fmt::format("a trace of job {} has just been saved", ending.job));
      // A job that runs again keeps its weakenings, unless they are those of another build's `safe`.
      if (weakens && (job.weakened().empty() || job.voided->ending.build != ending.build)) {
        add_ending(index, blobs_, job.submission, ending, change);
      } else {
        change.endings.push_back(ending);
      }
    }
    if (!change.empty() && index.tenure().token != token) throw Deposed();
    return change;
  };
  try {
    log_.append(plan);
  } catch (const Refusal& refusal) {
    if (refusal.kind != kTooLarge || results.size() > 1) throw;
    weakens = false;  // An older release accepted it. Its weakenings are shown as unknown.
    log_.append(plan);
  }
}

bool JobStore::end_unreadable(JobId job, uint32_t token) {
  std::string reason;
  const Job record = log_.read([&](const JobIndex& index) {
    if (index.cancelled().contains(job)) reason = "cancelled by " + index.cancelled().at(job);
    return *index.find(job);
  });
  if (record.ending) return true;
  if (reason.empty()) {
    if (!blobs_.is_lost(record.submission.text)) return false;
    reason = "its text is damaged on all three coordinators; submit it again";
  }
  save_results(
      {{job, {.json = json_line(bare_result(record.submission, reason)), .attempt = record.attempt()}}},
      token);
  return true;
}

void JobStore::save_early_trace(JobId job, const JobResult& result, uint32_t token) {
  const json violation = early_violation(parse_result(result.json));
  BlobBatch batch;
  const EarlyTrace early{job, static_cast<uint32_t>(result.gist.violation_depth),
                         batch.add(json_line(violation)), batch.add(result.trace)};
  const auto plan = [&](const JobIndex& index) {
    if (!index.unfinished().contains(job)) return Change();
    const std::optional<EarlyTrace>& saved = index.find(job)->early;
    if (saved && saved->depth <= early.depth) return Change();
    if (index.tenure().token != token) throw Deposed();
    return Change{.early_traces = {early}};
  };
  if (log_.read(plan).empty()) return;
  blobs_.save(batch);
  log_.append(plan);
}

// A try that got no answer can commit after a later write. The serial keeps it from bringing back an older
// value.
void JobStore::save_for_scheduler(const std::string& key, const std::string& value, uint32_t token) {
  const uint64_t serial = ++serial_;
  const Transaction transaction{.if_equal = {{kTokenKey, std::to_string(token)}},
                                .if_below = {{kSerialKey, serial_text(serial + 1)}},
                                .puts = {{key, value}, {kSerialKey, serial_text(serial)}}};
  log_.space_out(transaction);
  log_.persist([&](Duration timeout) {
    if (!etcd_.commit(transaction, timeout).succeeded) throw Deposed();
  });
}

void JobStore::save_note(JobId job, const std::string& note, uint32_t token) {
  if (!log_.read([&](const JobIndex& index) { return index.unfinished().contains(job); })) return;
  const std::string frame = compress(note);
  if (frame.size() > kMaxTransactionBytes)
    throw Refusal(kTooLarge, fmt::format("the note on job {} is too large to save", job));
  save_for_scheduler(note_key(job), frame, token);
}

void JobStore::save_roster(const std::string& roster, uint32_t token) {
  save_for_scheduler(kRosterKey, compress(roster), token);
}

StoredFleet JobStore::load_fleet(uint32_t token, const std::vector<JobId>& jobs) const {
  std::map<std::string, std::string> values;
  // The range holds the notes and the roster. One that is missing costs time only: the workers know the rest.
  for (KeyRange range = {std::string(kNotePrefix), "s"}; range.first != range.end;) {
    log_.persist([&](Duration timeout) {
      for (const auto& [key, value] : replicas_.agreed_values(range, timeout))
        values[key] = try_expand(value).value_or("");
    });
  }
  StoredFleet fleet{.token = token, .roster = values[kRosterKey]};
  fleet.revoked = log_.read([](const JobIndex& index) { return index.revoked_workers(); });
  for (JobSpec& spec : load_specs(jobs)) {
    std::string note = std::move(values[note_key(spec.id)]);
    fleet.jobs.push_back({std::move(spec), std::move(note)});
  }
  return fleet;
}

Variant JobStore::load_variant(JobId job) const {
  const Submission record = log_.read([&](const JobIndex& index) { return index.find(job)->submission; });
  return {json::parse(blobs_.load_one(record.text)).get<Variant>().files, record.defines.pairs()};
}

std::vector<JobSpec> JobStore::load_specs(const std::vector<JobId>& jobs) const {
  std::vector<JobSpec> specs;
  std::map<std::string, std::vector<size_t>> users_of_text;
  log_.read([&](const JobIndex& index) {
    for (const JobId id : jobs) {
      const Submission& job = index.find(id)->submission;
      users_of_text[job.text].push_back(specs.size());
      specs.push_back({id,
                       job.user,
                       {{}, job.defines.pairs()},
                       job.max_states,
                       stated_depth(job),
                       job.workers,
                       job.exhaustive});
      specs.back().attempt = index.find(id)->attempt();
      specs.back().time = index.find(id)->time();
      specs.back().has_trace = index.find(id)->early.has_value();
      specs.back().weakens = job.weakens;
      if (const Job* safe = index.find(job.weakens); safe != nullptr && job.time.max_ms > 0)
        specs.back().shared = limit_of_weakenings(index, *safe);
      add_lower_rungs(index, specs.back());
    }
  });
  std::vector<std::string> names;
  names.reserve(users_of_text.size());
  for (const auto& text : users_of_text) names.push_back(text.first);
  blobs_.load_each(names, [&](size_t place, const std::optional<std::string>& text) {
    if (!text) return;
    const auto files = json::parse(*text).get<Variant>().files;
    for (const size_t spec : users_of_text[names[place]]) specs[spec].variant.files = files;
  });
  std::erase_if(specs, [](const JobSpec& spec) { return spec.variant.files.empty(); });
  return specs;
}

}  // namespace ringcheck::coordinator

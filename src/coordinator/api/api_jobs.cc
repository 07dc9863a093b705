#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/printable.h"
#include "base/service_limits.h"
#include "coordinator/api/api.h"
#include "coordinator/api/fields.h"
#include "coordinator/api/helper_tasks.h"
#include "coordinator/api/job_lists.h"
#include "language/frontend.h"
#include "report/night.h"

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

constexpr double kMaxHoldSeconds = kLongestHold.count();
constexpr Duration kCancelHold = 2s;

void add_standing(json& job) {
  if (!job.at("weakens").is_null() || job.at("verdict").is_null()) return;
  const NightRow row = judge_job(job, false);
  job.update({{"standing", name_of(row.standing)}, {"expected", row.expected}});
}

void add_weakened_verdicts(json& job, const JobIndex& index) {
  if (!job.contains("weakenings")) return;
  for (json& item : job.at("weakenings")) {
    const Job* weakened = item.at("job").is_null() ? nullptr : index.find(parse_job_id(item.at("job")));
    item["verdict"] = weakened != nullptr && weakened->ending ? json(weakened->ending->verdict) : json();
    if (!item["verdict"].is_null() && job.value("build", json()) != weakened->ending->build)
      item["other_build"] = true;
  }
}

// As a submission would state them.
json options_of(const Submission& job) {
  json options = {{"reuse", job.reuse},
                  {"assumptions", job.assumptions},
                  {"exhaustive", job.exhaustive},
                  {"trace", job.time.trace_asked()}};
  const SearchLimits defaults;
  if (job.max_states != defaults.max_states) options["max_states"] = job.max_states;
  if (stated_depth(job) != 0) options["max_depth"] = job.max_depth;
  if (job.workers > 0) options["workers"] = job.workers;
  if (job.time.max_ms > 0) options["max_time"] = api_time(job.time.max_ms);
  if (job.time.finish_by_ms > 0) options["finish_by"] = api_time(job.time.finish_by_ms);
  return options;
}

}  // namespace

Response Api::submit(const Request& request) {
  const auto check = [this, &request, crew = helpers_.crew()]() mutable -> Response {
    const auto checked = std::make_shared<CheckedJobs>(check_in_helper(*crew, request));
    crew.reset();
    const auto save_them = [this, checked] { return save(std::move(checked->jobs), checked->skipped); };
    if (!is_large(*checked)) return {.later = save_them};
    // It keeps its turn, so that only a few large ones take memory, and time from the threads of the log.
    request.check_wanted();
    check_caller(request);
    return save_them();
  };
  return {.later = check, .work = Work::kChecking};
}

Response Api::save(std::vector<JobStore::NewJob> jobs, const std::vector<size_t>& skipped) {
  std::vector<std::string> keys;
  keys.reserve(jobs.size());
  for (const auto& job : jobs) keys.push_back(job.submission.key);
  try {
    const auto answer = [this, skipped, ids = store_.submit(std::move(jobs))] {
      return list_jobs(views_, {.other_keys = {{"skipped", skipped}}, .saved = true}, ids,
                       views_.first_known(ids), views_.last_live());
    };
    return {.later = answer, .work = Work::kReading, .saved = true, .keys = std::move(keys)};
  } catch (const Refusal& refusal) {
    if (refusal.kind != kFateUnknown) throw;
    Refusal unknown(
        kFateUnknown,
        fmt::format("fate unknown: the submission may yet be saved, so retry with the same key{} ({})",
                    keys.size() == 1 ? ", " + json(keys[0]).dump() : "s", refusal.what()));
    unknown.keys = std::move(keys);
    throw Refusal(unknown);
  }
}

Response Api::list(const Request& request) {
  const JobQuery query(request.query);
  const LiveJobs live = views_.live();
  const RunningJobs running = running_jobs(live);
  log_.sync();
  std::vector<Job> jobs;
  const JobQuery::Page page = log_.read([&](const JobIndex& index) {
    JobQuery::Page found = query.page(index, running);
    jobs = first_records(index, found.jobs);
    return found;
  });
  const auto judge = [this](json& job) {
    add_standing(job);
    log_.read([&](const JobIndex& index) { add_weakened_verdicts(job, index); });
  };
  const json next = page.more ? json(std::to_string(page.jobs.back())) : json();
  JobList list{.other_keys = {{"total", page.total}, {"next", next}},
               .detail = query.brief() ? Detail::kBrief : Detail::kListed};
  if (query.judged()) list.amend = judge;
  return list_jobs(views_, list, page.jobs, jobs, live);
}

Response Api::summary(const Request& request) {
  const JobQuery query(request.query);
  const RunningJobs running = running_jobs(views_.live());
  log_.sync();
  return json_response(log_.read([&](const JobIndex& index) { return query.summary(index, running); }));
}

Response Api::report(const Request& request) {
  return {.content_type = "application/json", .body = reports_.report(request.query, request.check_wanted)};
}

Response Api::once_finished(const std::vector<JobId>& jobs, size_t how_many, Duration hold,
                            bool finished_only, bool saved) {
  const auto later = [=, this] {
    const LiveJobs live = finished_only ? views_.last_live() : views_.live();
    views_.refresh(jobs);
    std::vector<JobId> shown = jobs;
    const std::vector<Job> records = log_.read([&](const JobIndex& index) {
      if (finished_only) std::erase_if(shown, [&](JobId id) { return index.unfinished().contains(id); });
      return first_records(index, shown);
    });
    return list_jobs(views_, {.saved = saved}, shown, records, live);
  };
  // A coordinator that has lost its majority ends the wait, so that the client turns to another.
  const auto due = [=, this, seen = uint64_t{0}]() mutable {
    if (!log_.ready()) return true;
    const uint64_t length = log_.length();
    if (std::exchange(seen, length) == length) return false;
    return log_.read([&](const JobIndex& index) {
      const auto finished =
          std::ranges::count_if(jobs, [&](JobId id) { return !index.unfinished().contains(id); });
      return static_cast<size_t>(finished) >= how_many;
    });
  };
  return {.later = later, .work = Work::kReading, .due = due, .hold = hold, .saved = saved};
}

Response Api::wait(const Request& request) {
  const json body = parse_body(request.body);
  const Fields fields(body, {"jobs", "timeout_s", "finished_only"});
  const std::vector<JobId> jobs = fields.job_ids("jobs", kMaxJobsInRequest);
  const Duration hold(
      std::llround(std::min(fields.seconds("timeout_s").value_or(0), kMaxHoldSeconds) * 1000));
  if (hold > 0ms) log_.read([&](const JobIndex& index) { require_known(index, jobs); });
  return once_finished(jobs, 1, hold, fields.flag("finished_only").value_or(false), false);
}

Response Api::cancel(const Request& request) {
  const json body = parse_body(request.body, kMaxSmallBodyBytes, kMaxCancelBodyValues);
  const Fields fields(body, {"user", "login", "jobs"});
  const std::vector<JobId> jobs = fields.job_ids("jobs", kMaxJobsInCancel);
  std::optional<std::string> owner = named_user(fields, request.caller);
  if (!request.caller.admin()) owner = request.caller.user;
  return {.later = [=, this, &request] {
    store_.cancel(jobs, owner.value_or(request.caller.user), owner);
    return once_finished(jobs, jobs.size(), kCancelHold, false, true);
  }};
}

Response Api::about_job(const Request& request, const std::string& rest_of_path) {
  const size_t slash = std::min(rest_of_path.find('/'), rest_of_path.size());
  const JobId id = parse_job_id(rest_of_path.substr(0, slash));
  const std::string part = rest_of_path.substr(slash);
  if (part == "/progress") return json_text_response(views_.progress(id));

  const LiveJobs live = part.empty() ? views_.live() : nullptr;
  const Job job = views_.fresh(id);
  if (part.empty()) {
    json object = views_.object(job, live);
    if (request.query.contains("judged") && JobQuery(request.query).judged()) add_standing(object);
    return json_text_response(job_text(std::move(object)));
  }
  if (part == "/options") return json_response(options_of(job.submission));
  if (part == "/variant") return json_response(store_.load_variant(id));
  if (part != "/trace" && part != "/trace.html") {
    throw Refusal(kNotFound, fmt::format("a job has no {}", printable(part.substr(0, 64))));
  }
  if (job.trace().empty()) {
    throw Refusal(kNotFound,
                  fmt::format("job {} has no trace: {}", id,
                              job.ending ? "its verdict is " + job.ending->verdict : "it has not finished"));
  }
  std::optional<Allowance::Share> share(std::in_place, allowance_, kMaxTraceBytes, request.check_wanted);
  std::string trace = store_.blobs().load_one(job.trace());
  share.reset();
  if (part == "/trace") return {.content_type = "application/json", .body = std::move(trace)};
  return {.content_type = "text/html; charset=utf-8",
          .body = page_from_helper(allowance_, trace, request),
          .sandboxed = true};
}

}  // namespace ringcheck::coordinator

#include "coordinator/api/job_views.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "base/service_limits.h"
#include "coordinator/api/http.h"
#include "coordinator/common/refusal.h"
#include "coordinator/store/record_text.h"
#include "coordinator/store/results.h"
#include "report/stored_result.h"
#include "report/weakenings.h"

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

constexpr Duration kLiveFor = 100ms;
constexpr size_t kBriefParamsBytes = 2048;
constexpr const char* kResultUnreadable =
    "its result is damaged here, and no other coordinator has given a sound copy yet";

json unfinished_object(const json& status) {
  json object = {{"state", "queued"},
                 {"verdict", nullptr},
                 {"reason", nullptr},
                 {"violation", nullptr},
                 {"digest", nullptr},
                 {"states", 0},
                 {"depth", 0},
                 {"seconds", 0},
                 {"workers", 0},
                 {"recoveries", 0},
                 {"states_per_second", 0},
                 {"waiting", nullptr},
                 {"search", nullptr},
                 {"purpose", nullptr},
                 {"outlook", nullptr},
                 {"expected_states", nullptr}};
  if (status.is_null()) return object;
  for (const char* key : {"states", "depth", "seconds", "workers", "recoveries"})
    object[key] = status.value(key, json(0));
  object["states_per_second"] = status.value("states_per_s", json(0));
  object["expected_states"] = status.value("expected_states", json());
  if (!status.value("news", json()).empty()) object["news"] = status.at("news");
  object["search"] = status.value("search", json());
  if (status.at("running") == true) object["state"] = "running";
  for (const char* key : {"waiting", "purpose", "outlook"}) {
    if (!status.value(key, "").empty()) object[key] = status.at(key);
  }
  return object;
}

// From "1,3" to "[0,1],[1,3]".
std::string with_depths(std::string_view widths) {
  std::string pairs;
  uint64_t depth = 0;
  for (const auto width : widths | std::views::split(',')) {
    fmt::format_to(std::back_inserter(pairs), "{}[{},{}]", depth == 0 ? "" : ",", depth,
                   std::string_view(width.begin(), width.end()));
    ++depth;
  }
  return pairs;
}

json id_or_null(JobId job) { return job == 0 ? json() : json(std::to_string(job)); }

// They have no jobs if the `safe` came after a cancel, or from a scheduler of 0.1.0.
json weakenings_json(const Job& job) {
  const std::vector<JobId>& ids = job.ending->weakened;
  json list = json::array();
  for (const auto& [name, value] : job.weakenings()) {
    list.push_back(weakening_json(name, value, id_or_null(ids.empty() ? 0 : ids.at(list.size()))));
  }
  return list;
}

json workers_json(const Job& job) {
  json list = json::array();
  if (!job.searched_by) return list;
  for (const WorkerIdentity* worker : *job.searched_by)
    list.push_back({{"name", worker->name}, {"id", worker->id}});
  return list;
}

void add_params(json& object, const std::string& params, Detail detail) {
  if (detail != Detail::kBrief || params.size() <= kBriefParamsBytes) {
    object["params"] = json::parse(params);
    return;
  }
  size_t kept = 1;
  RecordReader reader(params);
  for (reader.take('{');; reader.take(',')) {
    reader.skip_key();
    reader.skip();
    const size_t end = params.size() - reader.rest().size();
    if (end >= kBriefParamsBytes) break;
    kept = end;
  }
  object["params"] = json::parse(params.substr(0, kept) + '}');
  object["more_params"] = true;
}

void add_record(json& object, const Job& job, Detail detail) {
  const Submission& submission = job.submission;
  object["job"] = std::to_string(submission.job);
  object["user"] = submission.user;
  object["key"] = submission.key;
  object["file"] = submission.file;
  add_params(object, submission.params, detail);
  object["tags"] = submission.tags;
  object["night"] = submission.night;
  object["submitted_at"] = api_time(submission.submitted_ms);
  object["finished_at"] = job.ending ? json(api_time(job.ending->finished_ms)) : json();
  object["reused_from"] = id_or_null(job.ending ? job.ending->reused_from : 0);
  if (job.ending && job.ending->reused_from != 0) drop_worker_time(object);
  if (job.ending && job.ending->other_text) object["other_text"] = true;
  object["has_trace"] = !job.trace().empty();
  object["weakens"] = id_or_null(submission.weakens);
  if (submission.rung) object["rung"] = rung_json(submission.rung);
  if (job.voided) object["voided_by"] = job.voided->worker;
  if (!job.ending || object.at("verdict").is_null()) return;
  if (submission.assumptions && object.at("verdict") == "safe") object["weakenings"] = weakenings_json(job);
  object["state"] = "finished";
  if (!job.early || !object.contains("build")) object["build"] = job.ending->build;
  object.emplace("fabric_version", kFirstFabric);  // Results of 0.1.0 do not name it.
}

}  // namespace

RunningJobs running_jobs(const LiveJobs& live) {
  RunningJobs running;
  for (const auto& job : live->items()) {
    if (job.value().at("running") == true) running.insert(std::stoull(job.key()));
  }
  return running;
}

void require_known(const JobIndex& index, std::span<const JobId> jobs) {
  for (const JobId id : jobs) {
    if (index.find(id) == nullptr) throw Refusal(kNotFound, fmt::format("there is no job {}", id));
  }
}

std::string job_text(json job) {
  if (!job.contains("levels") || !job.at("levels").is_string()) return json_text(job);
  std::string text = std::move(job.at("levels").get_ref<std::string&>());
  job.erase("levels");
  std::string rest = json_text(job);
  rest.pop_back();
  text.insert(0, rest + R"(,"levels":[)");
  return std::move(text) + "]}";
}

std::vector<Job> first_records(const JobIndex& index, std::span<const JobId> jobs) {
  require_known(index, jobs);
  std::vector<Job> records;
  uint64_t bytes = 0;
  for (const JobId id : jobs) {
    if (bytes < kAnswerPieceBytes) bytes += memory_of(records.emplace_back(*index.find(id)).submission);
  }
  return records;
}

JobViews::JobViews(JobLog& log, const JobStore& store, Leadership& leadership)
    : log_(log), store_(store), leadership_(leadership), live_(std::make_shared<json>(json::object())) {}

LiveJobs JobViews::live() {
  const std::lock_guard asking(asking_mutex_);
  if (Clock::now() - live_at_ > kLiveFor) {
    std::optional<json> jobs = leadership_.ask({{"ask", "jobs"}, {"terse", true}});
    live_at_ = Clock::now();
    const std::lock_guard lock(mutex_);
    if (jobs) live_ = std::make_shared<json>(std::move(*jobs));
  }
  return last_live();
}

LiveJobs JobViews::last_live() const {
  const std::lock_guard lock(mutex_);
  return live_;
}

void JobViews::refresh(const std::vector<JobId>& jobs) const {
  const bool all_finished = log_.read([&](const JobIndex& index) {
    return std::ranges::all_of(jobs,
                               [&](JobId id) { return index.find(id) != nullptr && index.find(id)->ending; });
  });
  if (!all_finished) log_.sync();
}

Job JobViews::fresh(JobId job) const {
  refresh({job});
  return std::move(first_known({&job, 1})[0]);
}

std::vector<Job> JobViews::first_known(std::span<const JobId> jobs) const {
  return log_.read([&](const JobIndex& index) { return first_records(index, jobs); });
}

void JobViews::each(const std::vector<Job>& jobs, const LiveJobs& live, Detail detail,
                    const std::function<bool(json)>& visit) const {
  struct Enough : std::exception {};
  const bool listed = detail != Detail::kWhole;
  const auto show = [&](size_t place, json object) {
    const Job& job = jobs[place];
    if (job.ending && object.is_null() && !listed)
      throw Refusal(kUnavailable, fmt::format("job {}: {}", job.submission.job, kResultUnreadable));
    if (!job.ending || object.is_null()) {
      json violation = std::move(object);
      object = unfinished_object(live->value(std::to_string(job.submission.job), json()));
      object["violation"] = std::move(violation);
      if (job.below != 0 && !live->contains(std::to_string(job.submission.job)))
        object["waiting"] = fmt::format("job {}, the rung below it", job.below);
      if (job.ending) object["waiting"] = kResultUnreadable;
    }
    if (listed) object.erase("levels");
    if (!listed && job.ending) object["searched_by"] = workers_json(job);
    add_record(object, job, detail);
    if (!visit(std::move(object))) throw Enough();
  };
  try {
    read_results(store_.blobs(), store_.compiling(), jobs, show, !listed);
  } catch (const Enough&) {
    return;
  }
}

json JobViews::object(const Job& job, const LiveJobs& live) const {
  json only;
  each({job}, live, Detail::kWhole, [&](json shown) {
    only = std::move(shown);
    return true;
  });
  return only;
}

std::string JobViews::progress(JobId id) const {
  const json status = leadership_.ask({{"ask", "job"}, {"job", id}}).value_or(json());
  const Job job = fresh(id);
  json source = unfinished_object(status);
  json levels = status.is_null() ? json::array() : status.at("levels");
  if (job.ending) {
    source = object(job, last_live());
    const double seconds = source.at("seconds");
    source["states_per_second"] = seconds > 0 ? static_cast<uint64_t>(job.ending->states / seconds) : 0;
    source["state"] = "finished";
    levels = source.value("level_samples", json::array());
    if (const json& widths = source.at("levels"); widths.is_string())
      levels = with_depths(widths.get_ref<const std::string&>());
  }
  json progress = {{"job", std::to_string(id)}, {"levels", std::move(levels)}};
  for (const char* key :
       {"state", "states", "depth", "seconds", "states_per_second", "workers", "recoveries"}) {
    progress[key] = source.at(key);
  }
  return job_text(std::move(progress));
}

}  // namespace ringcheck::coordinator

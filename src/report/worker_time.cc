#include "report/worker_time.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "report/verdict_text.h"
#include "report/words.h"

namespace ringcheck {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NightTime::Job, job, user, variant, states, worker_seconds,
                                   idle_worker_seconds, finished_at)

namespace {

constexpr const char* kWorkerSecondsKey = "worker_seconds";
constexpr const char* kIdleSecondsKey = "idle_worker_seconds";
constexpr size_t kJobsRanked = 5;
constexpr size_t kSharesNamed = 10;

double to_milliseconds(double seconds) { return std::round(seconds * 1000) / 1000; }

void rank_job(std::vector<NightTime::Job>& jobs, const NightTime::Job& job, double NightTime::Job::* by) {
  jobs.insert(std::ranges::upper_bound(jobs, job.*by, std::greater(), by), job);
  if (jobs.size() > kJobsRanked) jobs.pop_back();
}

std::string percent_text(double part, double whole) { return fmt::format("{:.0f}%", 100 * part / whole); }

// The largest first, without those that would read as 0%.
std::string shares_text(const SecondsByName& seconds, double whole_s) {
  std::multimap<double, std::string, std::greater<>> ranked;
  for (const auto& [name, part_s] : seconds) ranked.emplace(part_s, name);
  std::vector<std::string> shares;
  for (const auto& [part_s, name] : ranked) {
    if (200 * part_s > whole_s) shares.push_back(fmt::format("{} {}", name, percent_text(part_s, whole_s)));
  }
  return listed(shares, kSharesNamed);
}

}  // namespace

double WorkerTime::total_s() const {
  double sum_s = 0;
  for (const auto& [search, activities] : seconds) {
    for (const auto& [activity, part_s] : activities) sum_s += part_s;
  }
  return sum_s;
}

// A result can be megabytes long, so it is not parsed.
std::string with_worker_time(std::string result, const WorkerTime& time) {
  nlohmann::json searches;
  for (const auto& [search, activities] : time.seconds) {
    for (const auto& [activity, part_s] : activities) {
      if (to_milliseconds(part_s) > 0) searches[search][activity] = to_milliseconds(part_s);
    }
  }
  if (searches.is_null()) return result;
  return result.insert(result.rfind('}'),
                       fmt::format(R"(,"{}":{},"{}":{})", kWorkerSecondsKey, searches.dump(), kIdleSecondsKey,
                                   to_milliseconds(time.idle_s)));
}

void drop_worker_time(nlohmann::json& result) {
  result.erase(kWorkerSecondsKey);
  result.erase(kIdleSecondsKey);
}

WorkerTime worker_time_in(const nlohmann::json& result) {
  return {result.value(kWorkerSecondsKey, decltype(WorkerTime::seconds)()),
          result.value(kIdleSecondsKey, 0.0)};
}

void NightTime::add(const nlohmann::json& job) {
  const WorkerTime time = worker_time_in(job);
  if (time.seconds.empty()) return;
  const std::string label = variant_label(job) + (job.contains("voided_by") ? ", run again" : "");
  const Job row{job.at("job"), job.at("user"),       label, job.at("states"), time.total_s(),
                time.idle_s,   job.at("finished_at")};
  const double submitted_at = job.at("submitted_at");
  started_at_ = last_.empty() ? submitted_at : std::min(started_at_, submitted_at);
  total_s_ += row.worker_seconds;
  idle_s_ += time.idle_s;
  states_ += row.states;
  by_user_[row.user] += row.worker_seconds;
  for (const auto& [search, activities] : time.seconds) {
    for (const auto& [activity, part_s] : activities) {
      by_search_[search] += part_s;
      by_activity_[activity] += part_s;
    }
  }
  rank_job(dearest_, row, &Job::worker_seconds);
  rank_job(last_, row, &Job::finished_at);
}

nlohmann::json NightTime::json() const {
  if (last_.empty()) return nullptr;
  return {{kWorkerSecondsKey, total_s_}, {kIdleSecondsKey, idle_s_},    {"states", states_},
          {"started_at", started_at_},   {"by_activity", by_activity_}, {"by_search", by_search_},
          {"by_user", by_user_},         {"dearest", dearest_},         {"last", last_}};
}

std::vector<NightTime::Part> NightTime::parts() const {
  if (last_.empty()) return {};
  const auto named = [](const Job& job) {
    return fmt::format("{} (job {}, {})", job.variant, job.job, job.user);
  };
  std::vector<Part> all = {
      {"Where the workers' time went",
       {fmt::format("{} of a worker for {}. Workers were idle for {} of the time in which these jobs ran.",
                    duration_text(total_s_), counted(states_, "state"),
                    percent_text(idle_s_, total_s_ + idle_s_)),
        fmt::format("By activity: {}.", shares_text(by_activity_, total_s_)),
        fmt::format("By search: {}.", shares_text(by_search_, total_s_)),
        fmt::format("By user: {}.", shares_text(by_user_, total_s_))}},
      {"The dearest jobs", {}},
      {"The last to end", {}}};
  for (const Job& job : dearest_) {
    all[1].lines.push_back(fmt::format("{}: {}, for {}", named(job),
                                       percent_text(job.worker_seconds, total_s_),
                                       counted(job.states, "state")));
  }
  for (const Job& job : last_)
    all[2].lines.push_back(
        fmt::format("{}: after {}", named(job), duration_text(job.finished_at - started_at_)));
  return all;
}

}  // namespace ringcheck

#include "cli/jobs.h"

#include <fmt/core.h>
#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <span>
#include <thread>
#include <utility>

#include "base/printable.h"
#include "cli/terminal.h"
#include "coordinator/common/clock.h"
#include "language/frontend.h"
#include "report/ladders.h"
#include "report/result.h"
#include "report/stored_result.h"
#include "report/verdict_text.h"
#include "report/weakenings.h"

namespace ringcheck::cli {
namespace {

using nlohmann::json;

constexpr double kWaitHoldS = 1;
// A wait is answered whenever one job ends, with all the jobs that it names. Several times what each costs.
constexpr auto kWaitGapAJob = std::chrono::microseconds(500);

bool has_finished(const json& job) { return job.at("state") == "finished"; }

// One unknown id fails a whole request, so this halves the request until that id stands alone.
void fetch_into(Jobs& jobs, Client& client, std::span<const std::string> ids, ExitStatus& status,
                bool outwait) {
  try {
    if (ids.size() <= kMostIdsARequest) {
      const json request = {{"jobs", std::vector(ids.begin(), ids.end())}};
      json answer = outwait ? client.long_poll("/wait", request, 0) : client.post("/wait", request);
      std::ranges::move(answer.at("jobs"), std::back_inserter(jobs));
      return;
    }
  } catch (const ApiError& error) {
    if (error.code != "not_found") throw;
    if (ids.size() == 1) {
      print_note(error.what());
      status = worse(status, ExitStatus::kBadInput);
      return;
    }
  }
  fetch_into(jobs, client, ids.first(ids.size() / 2), status, outwait);
  fetch_into(jobs, client, ids.subspan(ids.size() / 2), status, outwait);
}

std::string waiting_progress(const Jobs& jobs) {
  size_t finished = 0;
  size_t running = 0;
  uint64_t states = 0;
  for (const json& job : jobs) {
    finished += has_finished(job) ? 1 : 0;
    running += job.at("state") == "running" ? 1 : 0;
    states += job.at("states").get<uint64_t>();
  }
  if (jobs.size() > 1) {
    return fmt::format("{} of {} finished, {} running, {}", finished, counted(jobs.size(), "job"), running,
                       counted(states, "state"));
  }
  const std::string early =
      jobs[0].value("has_trace", false)
          ? fmt::format("; `ringcheck trace {}` shows a violation", jobs[0].at("job").get<std::string>())
      : jobs[0].contains("news")
          ? fmt::format("; `ringcheck status {}` has news", jobs[0].at("job").get<std::string>())
          : "";
  if (running == 0) return "queued" + early;
  const json purpose = jobs[0].value("purpose", json());
  const json& depth = jobs[0].at("depth");
  return fmt::format("{}{}, on {}{}{}", states_text(jobs[0]),
                     depth.is_null() ? "" : fmt::format(", depth {}", depth.dump()),
                     counted(jobs[0].at("workers"), "worker"), early,
                     purpose.is_null() ? "" : ". " + printable(purpose.get<std::string>()));
}

void bring_up_to_date(Jobs& jobs, const Jobs& newer) {
  std::map<json, const json*> news;
  for (const json& job : newer) news[job.at("job")] = &job;
  for (json& job : jobs) {
    if (const auto found = news.find(job.at("job")); found != news.end()) job = *found->second;
  }
}

void see_each_finish(Client& client, Jobs& jobs) {
  ProgressLine progress;
  std::chrono::steady_clock::time_point asked_at;
  while (!std::ranges::all_of(jobs, has_finished)) {
    progress.show(waiting_progress(jobs));
    std::set<std::string> ids;
    for (size_t i = 0; i < jobs.size() && ids.size() < kMostIdsARequest; ++i) {
      if (!has_finished(jobs[i])) ids.insert(jobs[i].at("job").get<std::string>());
    }
    std::this_thread::sleep_until(asked_at + kWaitGapAJob * ids.size());
    asked_at = std::chrono::steady_clock::now();
    const json answer = client.long_poll("/wait", {{"jobs", ids}, {"timeout_s", kWaitHoldS}}, kWaitHoldS);
    bring_up_to_date(jobs, answer.at("jobs").get_ref<const Jobs&>());
  }
}

std::vector<NightRow> ladders_among(const Jobs& jobs) {
  std::vector<NightRow> rungs = judge_rungs(jobs, false);
  fold_ladders(rungs);
  return rungs;
}

bool ends_too_low(const NightRow& ladder) {
  return ladder.finished && ladder.sizes.back().size < ladder.rung.asked;
}

// The ladder stands for the rungs that it did not reach.
std::string table_with_ladders(const Jobs& jobs) {
  Jobs reached = jobs;
  std::erase_if(reached, [](const json& job) { return StoredResult(job).cause == Cause::kNotReached; });
  return job_table(reached.empty() ? jobs : reached, output_style(), true) +
         ladders_text(ladders_among(jobs), output_style());
}

}  // namespace

json job_entry(const std::string& file, const Variant& variant, const JobLimits& limits, bool reuse) {
  json entry = {{"file", file}, {"variant", variant}, {"reuse", reuse}};
  if (limits.max_states > 0) entry["max_states"] = limits.max_states;
  if (limits.max_depth > 0) entry["max_depth"] = limits.max_depth;
  if (limits.workers > 0) entry["workers"] = limits.workers;
  if (limits.assumptions) entry["assumptions"] = true;
  if (limits.exhaustive) entry["exhaustive"] = true;
  if (limits.time.max_ms > 0) entry["max_time"] = coordinator::api_time(limits.time.max_ms);
  if (limits.time.finish_by_ms > 0) entry["finish_by"] = coordinator::api_time(limits.time.finish_by_ms);
  if (limits.time.first_trace || limits.time.shortest_trace) entry["trace"] = limits.time.trace_asked();
  return entry;
}

void print_not_submitted(const std::string& file, const Defines& defines, const std::string& why) {
  static std::string last_reason;
  if (std::exchange(last_reason, why) != why) print_note(why);
  print_note("Not submitted: " + variant_label(file, defines));
}

json identity_json(const std::string& user) {
  const char* login = std::getenv("USER");
  if (login == nullptr || *login == '\0') {
    const passwd* account = getpwuid(getuid());
    login = account == nullptr ? "anonymous" : account->pw_name;
  }
  json identity = {{"login", login}};
  if (!user.empty()) identity["user"] = user;
  return identity;
}

std::string owner_of_jobs(Client& client, const std::string& user) {
  if (!user.empty()) return user;
  const json caller = client.get("/cluster");
  return caller.at("admin") == true ? identity_json("").at("login") : caller.at("user");
}

Jobs fetch_jobs(Client& client, const std::vector<std::string>& ids, ExitStatus& status, bool outwait) {
  Jobs jobs;
  fetch_into(jobs, client, ids, status, outwait);
  return jobs;
}

JobList list_jobs(Client& client, const std::string& filters, uint64_t limit) {
  JobList list;
  std::string page;
  ProgressLine progress;
  while (list.jobs.size() < limit) {
    json answer = client.get(fmt::format(
        "/jobs?limit={}{}{}", std::min<uint64_t>(limit - list.jobs.size(), kMostIdsARequest), filters, page));
    if (page.empty()) list.total = answer.at("total");
    std::ranges::move(answer.at("jobs"), std::back_inserter(list.jobs));
    if (answer.at("next").is_null()) break;
    progress.show(fmt::format("read {} of {}", with_commas(list.jobs.size()), counted(list.total, "job")));
    page = "&before=" + url_encoded(answer.at("next").get<std::string>());
  }
  std::ranges::reverse(list.jobs);
  return list;
}

void wait_for(Client& client, Jobs& jobs) {
  Jobs weakened;
  do {
    see_each_finish(client, weakened);
    see_each_finish(client, jobs);
    std::vector<std::string> safe;
    for (const json& job : jobs) {
      if (job.at("verdict") == "safe") safe.push_back(job.at("job"));
    }
    ExitStatus status = ExitStatus::kOk;
    if (!safe.empty()) bring_up_to_date(jobs, fetch_jobs(client, safe, status, true));
    if (status != ExitStatus::kOk) throw CommandError(status, "The cluster no longer has all these jobs.");
    weakened = add_weakened_outcomes(client, jobs, true);
  } while (!std::ranges::all_of(jobs, has_finished) || !std::ranges::all_of(weakened, has_finished));
}

Jobs add_weakened_outcomes(Client& client, Jobs& jobs, bool outwait) {
  std::multimap<std::string, json*> weakenings;
  std::vector<std::string> ids;
  for (json& job : jobs) {
    if (!job.contains("weakenings")) continue;
    for (json& weakening : job.at("weakenings")) {
      if (weakening.at("job").is_null() || !weakening.value("verdict", json()).is_null()) continue;
      ids.push_back(weakening.at("job"));
      weakenings.emplace(ids.back(), &weakening);
    }
  }
  if (ids.empty()) return {};
  ExitStatus unused = ExitStatus::kOk;
  Jobs weakened = fetch_jobs(client, ids, unused, outwait);
  // A job that the cluster no longer knows is left out of the answer.
  for (const json& job : weakened) {
    const auto [first, last] = weakenings.equal_range(job.at("job").get<std::string>());
    for (auto entry = first; entry != last; ++entry) add_outcome(*entry->second, job);
  }
  return weakened;
}

ExitStatus show_jobs(Client& client, Jobs jobs, const ShowOptions& options) {
  add_weakened_outcomes(client, jobs, false);
  if (jobs.size() == 1 && !options.json) {
    const json& job = jobs[0];
    const bool has_trace = job.value("has_trace", false);
    return show_result(
        job,
        has_trace ? client.get_bytes(fmt::format("/jobs/{}/trace", job.at("job").get<std::string>())) : "",
        options);
  }
  if (!options.json && !jobs.empty()) print_output(table_with_ladders(jobs));
  const bool is_short = jobs.size() > 1 && std::ranges::any_of(ladders_among(jobs), ends_too_low);
  ExitStatus status = is_short ? ExitStatus::kIncomplete : ExitStatus::kOk;
  for (const json& job : jobs)
    status = worse(status, options.json ? show_result(job, "", options) : status_of(job, options));
  return status;
}

ExitStatus wait_and_show(Client& client, Jobs jobs, const ShowOptions& options) {
  wait_for(client, jobs);
  return show_jobs(client, std::move(jobs), options);
}

}  // namespace ringcheck::cli

#include "coordinator/api/job_query.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "base/printable.h"
#include "base/service_limits.h"
#include "coordinator/api/fields.h"
#include "coordinator/common/clock.h"
#include "coordinator/common/refusal.h"
#include "coordinator/store/tagged_run.h"
#include "report/night.h"

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

constexpr size_t kNightsListed = 400;

[[noreturn]] void refuse_parameter(const std::string& name, std::string_view wanted) {
  throw Refusal(kBadRequest, fmt::format("the parameter `{}` {}", printable(name.substr(0, 64)), wanted));
}

template <typename Number>
Number number_parameter(const std::string& name, const std::string& text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size()) refuse_parameter(name, "must be a number");
  return number;
}

std::string choice_parameter(const std::string& name, const std::string& text,
                             std::initializer_list<std::string_view> choices) {
  if (std::ranges::find(choices, text) == choices.end()) {
    refuse_parameter(name, fmt::format("must be one of {}", fmt::join(choices, ", ")));
  }
  return text;
}

std::string_view state_of(const Job& job, const RunningJobs& running) {
  if (job.ending) return "finished";
  return running.contains(job.submission.job) ? "running" : "queued";
}

using UsersRun = std::pair<std::string_view, std::string_view>;

UsersRun run_of(const Submission& job) {
  const auto run = job.tags.find(kRunTag);
  return {job.user, run == job.tags.end() ? std::string_view() : run->second};
}

struct JobCounts {
  uint64_t jobs = 0, queued = 0, running = 0, safe = 0, violation = 0, incomplete = 0, not_reached = 0,
           states = 0;

  void add(const Job& job, const RunningJobs& running_jobs) {
    ++jobs;
    if (!job.ending) {
      ++(running_jobs.contains(job.submission.job) ? running : queued);
      return;
    }
    const std::string_view verdict = counted_as(*job.ending);
    ++(verdict == "safe"         ? safe
       : verdict == "violation"  ? violation
       : verdict == "incomplete" ? incomplete
                                 : not_reached);
    states += job.ending->states;
  }
};

void to_json(json& object, const JobCounts& counts) {
  object = {{"jobs", counts.jobs},
            {"queued", counts.queued},
            {"running", counts.running},
            {"safe", counts.safe},
            {"violation", counts.violation},
            {"incomplete", counts.incomplete},
            {"not_reached", counts.not_reached},
            {"states", counts.states}};
}

}  // namespace

JobQuery::JobQuery(const std::map<std::string, std::string>& parameters) {
  for (const auto& [name, value] : parameters) {
    if (name == "user") {
      user_ = value;
    } else if (name == "file") {
      file_ = value;
    } else if (name == "state") {
      state_ = choice_parameter(name, value, {"queued", "running", "finished", "unfinished"});
    } else if (name == "verdict") {
      verdict_ = choice_parameter(name, value, {"safe", "violation", "incomplete", "not_reached"});
    } else if (name == "night") {
      if (value != "latest" && !is_date(value)) refuse_parameter(name, "must be YYYY-MM-DD or latest");
      night_ = value;
    } else if (name == "tag") {
      const size_t colon = value.find(':');
      if (colon == std::string::npos) refuse_parameter(name, "must be NAME:VALUE");
      tag_.emplace(value.substr(0, colon), value.substr(colon + 1));
    } else if (name == "weakened") {
      weakened_ = choice_parameter(name, value, {"true", "false"}) == "true";
    } else if (name == "judged") {
      judged_ = choice_parameter(name, value, {"true", "false"}) == "true";
    } else if (name == "brief") {
      brief_ = choice_parameter(name, value, {"true", "false"}) == "true";
    } else if (name == "by_tag") {
      by_tag_ = value;
    } else if (name == "since" || name == "until") {
      (name == "since" ? since_s_ : until_s_) = number_parameter<double>(name, value);
    } else if (name == "before") {
      before_ = number_parameter<JobId>(name, value);
    } else if (name == "limit") {
      limit_ = number_parameter<size_t>(name, value);
      if (limit_ < 1 || limit_ > kMaxJobsInRequest) refuse_parameter(name, "must be from 1 to 1000");
    } else {
      refuse_parameter(name, "is unknown");
    }
  }
}

bool JobQuery::matches_apart_from_time(const Job& job, const RunningJobs& running) const {
  const Submission& submission = job.submission;
  if (tag_) {
    const auto tag = submission.tags.find(tag_->first);
    if (tag == submission.tags.end() || tag->second != tag_->second) return false;
  }
  return (!weakened_ || *weakened_ == (submission.weakens != 0)) &&
         (user_.empty() || submission.user == user_) &&
         (file_.empty() || submission.file.find(file_) != std::string::npos) &&
         (verdict_.empty() || (job.ending && counted_as(*job.ending) == verdict_)) &&
         (state_.empty() || state_ == state_of(job, running) || (state_ == "unfinished" && !job.ending));
}

// A run of `nightly` keeps the jobs that it has, so a night in which it goes on has those too.
std::function<bool(const Job&)> JobQuery::test_of_time(const JobIndex& index) const {
  const std::string night = wanted_night(index);
  std::set<UsersRun> runs;
  for (const Job& job : index.jobs()) {
    if (job.submission.night == night) runs.insert(run_of(job.submission));
  }
  for (const auto& [name, run] : index.runs()) {
    if (run.nights().contains(night)) runs.emplace(name.user, name.run);
  }
  std::erase_if(runs, [](const UsersRun& run) { return run.second.empty(); });
  return [this, night, runs = std::move(runs)](const Job& job) {
    const Submission& submission = job.submission;
    const double time_s = api_time(submission.submitted_ms);
    return time_s >= since_s_ && time_s < until_s_ &&
           (night.empty() || submission.night == night ||
            (submission.night < night && runs.contains(run_of(submission))));
  };
}

// Ids do not order nights: a weakened job keeps the night of its parent, and clocks differ. But a night that
// is ahead of both this clock and the newest job comes from a wrong clock, and must not hide the real ones.
JobQuery::JobsByNight JobQuery::jobs_by_night(const JobIndex& index, const RunningJobs& running) const {
  std::string last = night_of(unix_time_ms());
  const auto newest_first = std::views::reverse(index.jobs());
  const auto newest =
      std::ranges::find_if(newest_first, [](const Job& job) { return job.submission.weakens == 0; });
  if (newest != newest_first.end()) last = std::max(last, newest->submission.night);
  JobsByNight nights;
  for (const Job& job : index.jobs()) {
    if (job.submission.night <= last && matches_apart_from_time(job, running)) ++nights[job.submission.night];
  }
  // A run that stopped before its first job must not hide behind the night before.
  for (const auto& [name, run] : index.runs()) {
    for (const std::string& night : run.nights()) {
      if (night <= last && matches_record(name, run, night)) nights.try_emplace(night, 0);
    }
  }
  return nights;
}

// The latest night is that of all jobs, so that a filter never shows an older night as if it were the last.
std::string JobQuery::wanted_night(const JobIndex& index) const {
  if (night_ != "latest") return night_;
  const JobsByNight all = JobQuery().jobs_by_night(index, {});
  return all.empty() ? night_ : all.begin()->first;
}

JobQuery::Page JobQuery::page(const JobIndex& index, const RunningJobs& running) const {
  const auto matches_time = test_of_time(index);
  Page page;
  for (const Job& job : std::views::reverse(index.jobs())) {
    if (!matches_time(job) || !matches_apart_from_time(job, running)) continue;
    ++page.total;
    if (job.submission.job >= before_) continue;
    page.more = page.jobs.size() == limit_;
    if (!page.more) page.jobs.push_back(job.submission.job);
  }
  return page;
}

JobQuery::Nights JobQuery::nights(const JobIndex& index, size_t most) const {
  JobQuery one = *this;
  one.weakened_ = false;
  one.limit_ = most;
  const JobsByNight all = one.jobs_by_night(index, {});
  if (night_.empty()) one.night_ = all.empty() ? "latest" : all.begin()->first;
  Nights nights{.date = one.wanted_night(index), .jobs = one.page(index, {}), .runs = one.runs(index)};
  const auto before = std::find_if(all.upper_bound(nights.date), all.end(),
                                   [](const auto& night) { return night.second > 0; });
  if (before != all.end()) nights.date_before = before->first;
  one.night_ = nights.date_before;
  if (one.night_.empty()) return nights;
  nights.before = one.page(index, {});
  nights.runs_before = one.runs(index);
  return nights;
}

// A record has no file, state or verdict.
bool JobQuery::matches_record(const RunName& name, const RecordedRun& run, const std::string& night) const {
  const Job like{{.user = name.user,
                  .tags = {{kManifestTag, name.run.substr(0, name.run.find('/'))}, {kRunTag, name.run}}}};
  return state_.empty() && matches_apart_from_time(like, {}) &&
         (night.empty() || run.nights().contains(night));
}

std::vector<RunState> JobQuery::runs(const JobIndex& index) const {
  const std::string night = wanted_night(index);
  const auto by_then = [&](const Job& job) { return night.empty() || job.submission.night <= night; };
  const auto matches_time = test_of_time(index);
  std::map<UsersRun, std::vector<const Submission*>> jobs_of_run;
  for (const auto& [name, run] : index.runs()) {
    if (matches_record(name, run, night)) jobs_of_run[{name.user, name.run}];
  }
  for (const Job& job : index.jobs()) {
    const bool is_of_a_run = job.submission.tags.contains(kRunTag) || job.submission.tags.contains(kEntryTag);
    if (is_of_a_run && matches_apart_from_time(job, {}) && matches_time(job))
      jobs_of_run[run_of(job.submission)];
  }
  for (const Job& job : index.jobs()) {
    const auto run = jobs_of_run.find(run_of(job.submission));
    if (run != jobs_of_run.end() && by_then(job)) run->second.push_back(&job.submission);
  }

  std::vector<RunState> states;
  for (auto& [name, jobs] : jobs_of_run) {
    RunState& state = states.emplace_back(RunState{std::string(name.first), std::string(name.second)});
    StandingJobs standing;
    if (const auto recorded = index.runs().find({state.user, state.run}); recorded != index.runs().end()) {
      standing = recorded->second.describe(state, night, [&](const std::string& key) {
        const Job* job = index.find_by_key(state.user, key);
        return job != nullptr && by_then(*job) ? job->submission.job : 0;
      });
      std::erase_if(jobs,
                    [keys = recorded->second.keys()](const auto* job) { return keys.contains(job->key); });
    }
    describe_by_tags(state, jobs, standing);
  }
  return states;
}

json JobQuery::summary(const JobIndex& index, const RunningJobs& running) const {
  const auto matches_time = test_of_time(index);
  JobQuery any_kind = *this;
  any_kind.weakened_.reset();
  JobCounts all;
  int64_t first_ms = INT64_MAX;
  int64_t last_ms = 0;
  JobCounts weakened;
  std::map<std::string, JobCounts> users;
  std::map<std::string, size_t> by_tag;
  constexpr size_t kMostTagBytes = 16 << 20;
  size_t tag_bytes = 0;
  for (const Job& job : index.jobs()) {
    if (job.submission.weakens != 0 && matches_time(job) && any_kind.matches_apart_from_time(job, running))
      weakened.add(job, running);
    if (!matches_time(job) || !matches_apart_from_time(job, running)) continue;
    all.add(job, running);
    first_ms = std::min(first_ms, job.submission.submitted_ms);
    if (job.ending) last_ms = std::max(last_ms, job.ending->finished_ms);
    users[job.submission.user].add(job, running);
    const auto tag = job.submission.tags.find(by_tag_);
    if (tag != job.submission.tags.end() && ++by_tag[tag->second] == 1)
      tag_bytes += tag->second.size() + kParsedValueBytes;
    if (tag_bytes > kMostTagBytes)
      throw Refusal(kTooLarge, fmt::format("the values of that tag take over {} MiB; add a filter",
                                           kMostTagBytes >> 20));
  }
  json summary = all;
  summary["first_submitted_at"] = all.jobs > 0 ? json(api_time(first_ms)) : json();
  summary["last_finished_at"] = last_ms > 0 ? json(api_time(last_ms)) : json();
  summary["users"] = users;
  summary["weakened"] = weakened;
  if (!by_tag_.empty()) summary["by_tag"] = by_tag;
  json& listed = summary["nights"] = json::array();
  for (const auto& [date, jobs] : jobs_by_night(index, running)) {
    if (listed.size() < kNightsListed) listed.push_back({{"night", date}, {"jobs", jobs}});
  }
  return summary;
}

}  // namespace ringcheck::coordinator

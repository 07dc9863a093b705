#include "coordinator/store/tagged_run.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "coordinator/common/clock.h"
#include "report/night.h"

namespace ringcheck::coordinator {
namespace {

constexpr const char* kToFollowTag = "to_follow";  // How many more jobs were yet to be submitted, if any.
constexpr const char* kEndsWithTag = "ends_with";  // The same for the jobs of one submission.
constexpr const char* kSeenTag = "seen";           // The newest job that the submission had seen.
constexpr std::string_view kReplacesInKey = "/after-";

std::string stored_tag(const Submission& job, const char* name) {
  const auto tag = job.tags.find(name);
  return tag == job.tags.end() ? "" : tag->second;
}

// Empty if the job does not tell it.
std::string stored_origin(const Submission& job) {
  return job.tags.contains("origin") ? origin_of(stored_tag(job, "origin"), stored_tag(job, "path")) : "";
}

bool is_replaced_by_record(const Submission& job, const StandingJobs& recorded) {
  const auto own = recorded.find(stored_origin(job));
  if (own == recorded.end()) return false;
  const auto standing = own->second.find(stored_tag(job, kEntryTag));
  return standing != own->second.end() && standing->second > job.job;
}

bool was_run_again(const Submission& job, const StandingJobs& recorded) {
  const auto own = recorded.find(stored_origin(job));
  return own != recorded.end() &&
         std::ranges::any_of(own->second, [&](const auto& standing) { return standing.second > job.job; });
}

uint64_t number_or(std::string_view text, uint64_t number) {
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

// A job replaces those of its variant up to this id.
JobId replaced_by(const Submission& job) {
  if (!job.key.starts_with(kNightlyKeyPrefix)) return job.job - 1;
  const size_t at = job.key.find(kReplacesInKey);
  return at == job.key.npos ? 0
                            : std::min(number_or(job.key.substr(at + kReplacesInKey.size()), 0), job.job - 1);
}

// A job with more to follow is settled by a later one with none, if that ends the same submission or had seen
// it. The newest settles all if it does not say what it had seen.
uint64_t left_to_follow(std::span<const Submission* const> jobs, const StandingJobs& recorded) {
  JobId seen = 0;
  std::set<std::string> ended;
  for (const Submission* job : jobs | std::views::reverse) {
    const std::string submission = stored_tag(*job, kEndsWithTag);
    if (!job->tags.contains(kToFollowTag)) {
      seen = std::max(seen, number_or(stored_tag(*job, kSeenTag), job->job));
      ended.insert(submission);
    } else if (job->job > seen && !ended.contains(submission) && !was_run_again(*job, recorded)) {
      return number_or(stored_tag(*job, kToFollowTag), 1);
    }
  }
  return 0;
}

}  // namespace

void describe_by_tags(RunState& state, std::span<const Submission* const> jobs,
                      const StandingJobs& recorded) {
  std::map<std::pair<std::string, std::string>, JobId> replaced_up_to;
  for (const Submission* job : jobs | std::views::reverse) {
    state.started_at = std::max(state.started_at, api_time(job->submitted_ms));
    if (std::string origin = stored_origin(*job); !origin.empty()) state.origins.insert(std::move(origin));
    if (!job->tags.contains(kEntryTag)) continue;
    JobId& up_to = replaced_up_to[{stored_tag(*job, kManifestTag), stored_tag(*job, kEntryTag)}];
    if (job->job <= up_to || is_replaced_by_record(*job, recorded)) state.replaced.insert(job->job);
    up_to = std::max(up_to, replaced_by(*job));
  }
  if (!state.run.empty()) state.missing += left_to_follow(jobs, recorded);
}

}  // namespace ringcheck::coordinator

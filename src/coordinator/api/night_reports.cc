#include "coordinator/api/night_reports.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/printable.h"
#include "base/service_limits.h"
#include "coordinator/common/refusal.h"
#include "report/night.h"
#include "report/result.h"

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

uint64_t count_values(const json& value) {
  uint64_t count = 1;
  if (!value.is_structured()) return count;
  for (const json& part : value) count += count_values(part);
  return count;
}

// These take most of its room. The judge reads them only of a `safe`, and the coverage of its night before.
void drop_grounds(json& job, bool is_of_night_before) {
  if (job.at("verdict") == "safe") return;
  job.erase("bounds");
  job.erase("assumptions");
  if (!is_of_night_before) job.erase("coverage");
}

// A job that goes on is news only if it has already met a violation that was not expected.
bool is_news(const NightRow& row, const json* unfinished) {
  if (unfinished != nullptr)
    return !unfinished->at("violation").is_null() && !row.expected.starts_with("violation");
  return row.standing != NightRow::kAsExpected || row.changed || !row.no_longer_reached.empty();
}

}  // namespace

std::string NightReports::report(const Parameters& parameters, const std::function<void()>& check_wanted) {
  for (const auto& [name, value] : parameters) {
    if (name != "night" && name != "user" && name != "file" && name != "tag")
      throw Refusal(kBadRequest, fmt::format("the parameter `{}` is unknown", printable(name.substr(0, 64))));
  }
  const JobQuery query(parameters);
  const uint64_t length = log_.length();
  std::unique_lock lock(mutex_);
  while (!made_.wait_for(lock, 100ms, [&] { return !under_way_.contains(parameters); })) check_wanted();
  if (kept_length_ >= length && kept_.contains(parameters)) return kept_.at(parameters);
  under_way_.insert(parameters);
  lock.unlock();
  const auto give_way = [&] {
    lock.lock();
    under_way_.erase(parameters);
    made_.notify_all();
  };
  std::string text;
  try {
    text = json_line(judge(query, check_wanted));
  } catch (...) {
    give_way();
    throw;
  }
  give_way();
  keep(parameters, length, text);
  return text;
}

void NightReports::keep(const Parameters& parameters, uint64_t log_length, const std::string& text) {
  const uint64_t bytes = memory_of(parameters) + text.size();
  if (log_length < kept_length_ || bytes > kKeptReportBytes) return;
  if (log_length > kept_length_ || kept_bytes_ + bytes > kKeptReportBytes) {
    kept_.clear();
    kept_bytes_ = 0;
  }
  kept_length_ = log_length;
  kept_bytes_ += bytes;
  kept_[parameters] = text;
}

// They are given newest first, and come back by ascending id.
std::vector<json> NightReports::newest_that_fit(std::span<const JobId> jobs, bool of_night_before) const {
  std::vector<json> objects;
  uint64_t bytes = 0;
  while (objects.size() < jobs.size() && bytes <= kReportedNightBytes) {
    const LiveJobs live = views_.last_live();
    views_.each(views_.first_known(jobs.subspan(objects.size())), live, true, [&](json job) {
      drop_grounds(job, of_night_before);
      pack_unreached(job);
      // Escapes count too, since the answer may hold these strings.
      bytes += json_line(job).size() + count_values(job) * kParsedValueBytes;
      if (bytes > kReportedNightBytes) return false;
      objects.push_back(std::move(job));
      return true;
    });
  }
  std::ranges::reverse(objects);
  return objects;
}

json NightReports::judge(const JobQuery& query, const std::function<void()>& check_wanted) const {
  const JobQuery::Nights nights =
      log_.read([&](const JobIndex& index) { return query.nights(index, kMostJobsWithoutManifest); });
  const std::vector<json> jobs = newest_that_fit(nights.jobs.jobs, false);
  std::vector<json> before = newest_that_fit(nights.before.jobs, true);
  Night night{.date = nights.date,
              .date_before = nights.date_before,
              .unread = nights.jobs.total - jobs.size(),
              .unread_before = nights.before.total - before.size()};
  judge_night(night, jobs, std::exchange(before, {}), false,
              [&, crew = texts_.crew()](const std::string& job) {
                check_wanted();
                std::vector<JobSpec> specs = store_.load_specs({std::stoull(job)});
                if (specs.empty()) throw InputError("its text is damaged");
                return texts_.statements(specs[0].variant, check_wanted);
              });
  add_unfinished_submissions(night, jobs, [&](const std::string& user, const std::string& run) {
    const JobQuery newest({{"user", user}, {"tag", fmt::format("{}:{}", kRunTag, run)}, {"limit", "1"}});
    return log_.read([&](const JobIndex& index) {
      return json(index.find(newest.page(index, {}).jobs.at(0))->submission.tags);
    });
  });

  std::map<std::string, const json*> unfinished;
  for (const json& job : jobs) {
    if (job.at("verdict").is_null()) unfinished[job.at("job")] = &job;
  }
  std::map<std::string_view, size_t> counts = {
      {"not_submitted", 0}, {"unexpected", 0}, {"undecided", 0}, {"as_expected", 0}, {"unfinished", 0}};
  json rows = json::array();
  for (NightRow& row : night.rows) {
    const json* going = unfinished.contains(row.job) ? unfinished.at(row.job) : nullptr;
    ++counts[going != nullptr ? "unfinished" : name_of(row.standing)];
    if (!is_news(row, going)) continue;
    if (going != nullptr) {
      row.verdict = fmt::format("violation ({})", going->at("violation").at("kind").get<std::string>());
      row.standing = NightRow::kUnexpected;
      row.problem = fmt::format("expected {}, but it has met a violation; the search goes on", row.expected);
    }
    rows.push_back(row_json(night, std::exchange(row, {})));
  }
  return {{"night", night.date.empty() || night.date == "latest" ? json() : json(night.date)},
          {"night_before", night.date_before.empty() ? json() : json(night.date_before)},
          {"counts", counts},
          {"unread", night.unread},
          {"unread_before", night.unread_before},
          {"rows", std::move(rows)}};
}

}  // namespace ringcheck::coordinator

#include "coordinator/api/night_reports.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/printable.h"
#include "coordinator/common/refusal.h"
#include "report/night.h"
#include "report/result.h"

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

constexpr size_t kMostKeptReports = 64;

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
  if (const auto kept = kept_.find(parameters); kept != kept_.end() && kept->second.log_length >= length)
    return kept->second.text;
  lock.unlock();
  const std::string text = json_line(judge(query, check_wanted));
  lock.lock();
  if (kept_.size() > kMostKeptReports) kept_.clear();
  return kept_.insert_or_assign(parameters, Kept{length, text}).first->second.text;
}

json NightReports::judge(const JobQuery& query, const std::function<void()>& check_wanted) const {
  const JobQuery::Nights nights =
      log_.read([&](const JobIndex& index) { return query.nights(index, kMostJobsWithoutManifest); });
  const auto objects = [&](const JobQuery::Page& page) {
    json all = views_.listed(views_.known({page.jobs.rbegin(), page.jobs.rend()}), views_.last_live());
    return std::move(all.get_ref<json::array_t&>());
  };
  const std::vector<json> jobs = objects(nights.jobs);
  Night night{.date = nights.date,
              .date_before = nights.date_before,
              .unread = nights.jobs.total - jobs.size(),
              .unread_before = nights.before.total - nights.before.jobs.size()};
  judge_night(night, jobs, objects(nights.before), false, [&](const std::string& job) {
    check_wanted();
    std::vector<JobSpec> specs = store_.load_specs({std::stoull(job)});
    if (specs.empty()) throw InputError("its text is damaged");
    return std::move(specs[0].variant);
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
    rows.push_back(row_json(night, row));
  }
  return {{"night", night.date.empty() || night.date == "latest" ? json() : json(night.date)},
          {"night_before", night.date_before.empty() ? json() : json(night.date_before)},
          {"counts", counts},
          {"unread", night.unread},
          {"unread_before", night.unread_before},
          {"rows", std::move(rows)}};
}

}  // namespace ringcheck::coordinator

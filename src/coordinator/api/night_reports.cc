#include "coordinator/api/night_reports.h"

#include <fmt/core.h>

#include <deque>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/error.h"
#include "base/printable.h"
#include "base/service_limits.h"
#include "coordinator/common/encoding.h"
#include "coordinator/common/refusal.h"
#include "report/ladders.h"
#include "report/night.h"
#include "report/result.h"
#include "report/verdict_text.h"
#include "report/weakenings.h"

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

uint64_t count_values(const json& value) {
  uint64_t count = 1;
  if (!value.is_structured()) return count;
  for (const json& part : value) count += count_values(part);
  return count;
}

// What pairs the jobs that count in two nights, by ascending id. The hash stands for the file and the
// parameters, which may be large.
std::vector<json> outlines(const JobLog& log, const std::vector<JobId>& newest_first,
                           const std::vector<RunState>& runs) {
  std::vector<json> jobs;
  for (const JobId id : newest_first | std::views::reverse) {
    const Submission job = log.read([&](const JobIndex& index) { return index.find(id)->submission; });
    jobs.push_back({{"job", std::to_string(id)},
                    {"user", job.user},
                    {"tags", job.tags},
                    {"is_rung", static_cast<bool>(job.rung)},
                    {"file", content_hash(job.file + job.params)},
                    {"params", json::object()}});
  }
  drop_replaced(jobs, runs);
  return jobs;
}

// Gives the objects of some jobs in turn, and holds only a few.
class JobReader {
 public:
  JobReader(const JobViews& views, std::vector<JobId> jobs) : views_(views), jobs_(std::move(jobs)) {}

  json next() {
    if (held_.empty()) {
      const LiveJobs live = views_.last_live();
      uint64_t bytes = 0;
      views_.each(views_.first_known(std::span(jobs_).subspan(given_)), live, Detail::kBrief, [&](json job) {
        bytes += json_line(job).size() + count_values(job) * kParsedValueBytes;
        held_.push_back(std::move(job));
        return bytes < kJudgedAtOnceBytes;
      });
    }
    json job = std::move(held_.front());
    held_.pop_front();
    ++given_;
    return job;
  }

 private:
  const JobViews& views_;
  const std::vector<JobId> jobs_;
  std::deque<json> held_;
  size_t given_ = 0;
};

// Unlike judge_rungs(), it never holds them all.
std::vector<NightRow> read_rungs(const JobViews& views, const std::vector<json>& outlined) {
  std::vector<JobId> ids;
  for (const json& job : outlined) {
    if (job.at("is_rung") == true) ids.push_back(id_of(job));
  }
  std::vector<NightRow> rungs(ids.size());
  JobReader reader(views, std::move(ids));
  std::ranges::generate(rungs, [&] { return judge_job(reader.next(), false); });
  return rungs;
}

// Only a ladder's row tells of its weakenings, since each is a job to read.
json with_weakenings_of_a_rung(const JobViews& views, json job) {
  if (!job.contains("rung")) job.erase("weakenings");
  if (!job.contains("weakenings")) return job;
  for (json& weakening : job.at("weakenings")) {
    if (!weakening.at("job").is_null()) add_outcome(weakening, JobReader(views, {id_of(weakening)}).next());
  }
  return job;
}

// It keeps the first of each list, and the start of each text.
void abridge(json& value) {
  constexpr size_t kKeptBytes = 200;
  if (value.is_array() && value.size() > 1) value = json::array({value[0]});
  if (value.is_string() && value.get_ref<std::string&>().size() > kKeptBytes)
    value = value.get_ref<std::string&>().substr(0, kKeptBytes) + "...";
  if (value.is_structured()) std::ranges::for_each(value, abridge);
}

// A job that goes on is news only if it has already met a violation that was not expected.
void judge_early_violation(NightRow& row, const json& violation) {
  if (row.finished || violation.is_null() || row.expected.starts_with("violation")) return;
  row.verdict = fmt::format("violation ({})", violation.at("kind").get<std::string>());
  row.standing = NightRow::kUnexpected;
  row.problem = fmt::format("expected {}, but it has met a violation; the search goes on", row.expected);
  for (SizeRow& size : row.sizes) size.outcome = SizeRow::kViolation;
}

// The answer so far.
struct Judged {
  void add(const Night& night, const NightRow& row) {
    json object = row_json(night, row);
    std::string text = json_line(object);
    if (rows.size() + text.size() > kWholeRowsBytes) {
      abridge(object);
      if (json_line(object) != text) object["abridged"] = true;
      text = json_line(object);
    }
    rows += (rows.empty() ? "" : ",") + text;
  }

  void count(const Night& night, const NightRow& row) {
    ++counts[row.finished ? name_of(row.standing) : "unfinished"];
    const bool is_news =
        row.finished ? row.standing != NightRow::kAsExpected || row.changed || !row.no_longer_reached.empty()
                     : row.standing == NightRow::kUnexpected;
    if (is_news || row.rung) add(night, row);
  }

  std::map<std::string_view, size_t> counts = {
      {"not_submitted", 0}, {"unexpected", 0}, {"undecided", 0}, {"as_expected", 0}, {"unfinished", 0}};
  std::string rows;
};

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
    text = judge(query, check_wanted);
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

std::string NightReports::judge(const JobQuery& query, const std::function<void()>& check_wanted) const {
  const JobQuery::Nights nights =
      log_.read([&](const JobIndex& index) { return query.nights(index, kMostJobsWithoutManifest); });
  const std::vector<json> jobs = outlines(log_, nights.jobs.jobs, nights.runs);
  const std::vector<json> before = outlines(log_, nights.before.jobs, nights.runs_before);
  const std::vector<JobPair> pairs = pair_with_earlier(jobs, before, false);
  std::vector<JobId> ids;
  std::vector<JobId> ids_before;
  for (const auto& [job, old] : pairs) {
    ids.push_back(id_of(*job));
    if (old != nullptr) ids_before.push_back(id_of(*old));
  }
  JobReader tonight(views_, std::move(ids));
  JobReader earlier(views_, std::move(ids_before));
  const StatementsOfJob statements_of = [&, crew = texts_.crew()](const std::string& job) {
    std::vector<JobSpec> specs = store_.load_specs({std::stoull(job)});
    if (specs.empty()) throw InputError("its text is damaged");
    return texts_.statements(specs[0].variant, check_wanted);
  };

  Night night{.date = nights.date};
  Judged judged;
  for (const JobPair& pair : pairs) {
    check_wanted();
    const json job = with_weakenings_of_a_rung(views_, tonight.next());
    const json old = pair.second == nullptr ? json() : earlier.next();
    NightRow row = judge_pair({&job, old.is_null() ? nullptr : &old}, false, statements_of);
    judge_early_violation(row, job.at("violation"));
    night.time.add(job);
    if (row.rung) {
      night.rows.push_back(std::move(row));
    } else {
      judged.count(night, row);
    }
  }
  fold_ladders(night.rows, read_rungs(views_, before));
  add_unfinished_runs(night, nights.runs);
  for (const NightRow& row : night.rows) judged.count(night, row);

  std::string head =
      json_line({{"night", nights.date.empty() || nights.date == "latest" ? json() : json(nights.date)},
                 {"night_before", nights.date_before.empty() ? json() : json(nights.date_before)},
                 {"counts", judged.counts},
                 {"time", night.time.json()},
                 {"unread", nights.jobs.total - nights.jobs.jobs.size()},
                 {"unread_before", nights.before.total - nights.before.jobs.size()}});
  head.pop_back();
  return std::move(judged.rows.insert(0, head + R"(,"rows":[)").append("]}"));
}

}  // namespace ringcheck::coordinator

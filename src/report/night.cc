#include "report/night.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <chrono>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "base/violation.h"
#include "report/caveats.h"
#include "report/induction.h"
#include "report/ladders.h"
#include "report/length_text.h"
#include "report/result.h"
#include "report/stored_result.h"
#include "report/verdict_text.h"
#include "report/weakenings.h"

namespace ringcheck {
namespace {

using nlohmann::json;

constexpr std::string_view kViolationOfKind = "violation ";

std::vector<std::string_view> expected_kinds(std::string_view expectation) {
  std::vector<std::string_view> kinds;
  if (!expectation.starts_with(kViolationOfKind)) return kinds;
  for (const auto kind : expectation.substr(kViolationOfKind.size()) | std::views::split('|')) {
    kinds.emplace_back(kind.begin(), kind.end());
  }
  return kinds;
}

std::string tag_of(const json& job, const char* name) {
  const auto tags = job.find("tags");
  return tags == job.end() || !tags->is_object() ? "" : tags->value(name, "");
}

uint64_t count_of_skipped(const json& job) {
  const std::string text = tag_of(job, kSkippedTag);
  uint32_t count = 0;
  std::from_chars(text.data(), text.data() + text.size(), count);
  return count;
}

// What stays the same from night to night while the file is edited.
std::string identity_of(const json& job) {
  const std::string entry = tag_of(job, kEntryTag);
  return entry.empty() ? fmt::format("{}\n{}", job.at("user").get<std::string>(), variant_label(job))
                       : fmt::format("{}/{}", tag_of(job, kManifestTag), entry);
}

std::string first_line(const std::string& text) { return text.substr(0, text.find('\n')); }

std::string outcome_of(const json& job) {
  return has_only_an_error(job) ? "not submitted" : verdict_label(job);
}

void judge_row(NightRow& row, const json& job, bool require_covers) {
  const StoredResult result(job);
  const std::optional<Verdict> verdict = result.verdict;
  const std::vector<std::string_view> kinds = expected_kinds(row.expected);
  const bool matches = kinds.empty() ? verdict && verdict_name(*verdict) == row.expected
                                     : std::ranges::count(kinds, result.kind) > 0;
  const std::vector<std::string>& missed = result.missed_covers;
  if (has_only_an_error(job)) {
    row.standing = NightRow::kNotSubmitted;
    row.problem = first_line(job.at("error"));
    row.findings.clear();
  } else if (!matches) {
    row.standing = !verdict || verdict == Verdict::kIncomplete ? NightRow::kUndecided : NightRow::kUnexpected;
    row.problem =
        fmt::format("expected {}, but it is {}{}", row.expected, verdict ? "" : "still ", row.verdict);
  } else if (verdict == Verdict::kIncomplete && !is_of_the_variant(result.cause)) {
    row.standing = NightRow::kUndecided;
    row.problem = "incomplete, but not at its limits";
  } else if (verdict == Verdict::kIncomplete && result.cause == Cause::kMaxTime) {
    row.standing = NightRow::kUndecided;
    row.problem = "incomplete, but how far it got depends on the machines; end it by `max_states`";
  } else if (!result.vacuity.empty()) {
    row.standing = NightRow::kUndecided;
    row.problem = fmt::format("safe, but {}", result.vacuity);
  } else if (!missed.empty() && (require_covers || tag_of(job, kCoversTag) == "required")) {
    row.standing = NightRow::kUndecided;
    row.problem = "safe, but a required cover was never reached: " + listed(missed);
  }
  row.finished = verdict.has_value();
  row.rung = result.rung;
  if (!row.rung) return;
  row.params = result.params;
  const bool is_proved = verdict == Verdict::kSafe && row.standing == NightRow::kAsExpected;
  row.sizes = {{.size = row.rung.size,
                .outcome = is_proved                        ? SizeRow::kProved
                           : verdict == Verdict::kViolation ? SizeRow::kViolation
                           : row.states > 0                 ? SizeRow::kUndecided
                                                            : SizeRow::kNotSearched,
                .states = row.states,
                .method = row.method,
                .job = row.job}};
}

// The last job of each variant: of any user, and of each.
struct LastJobs {
  LastJobs(const std::vector<json>& jobs, bool labelled_too) {
    for (const json& job : jobs) {
      if (!labelled_too && !run_of(job).empty() && !is_date(run_of(job))) continue;
      of_anyone[identity_of(job)] = of_user[{identity_of(job), job.at("user")}] = &job;
    }
  }

  // Of the same user if there is one. Null if there is none at all.
  const json* like(const json& job) const {
    const auto own = of_user.find({identity_of(job), job.at("user")});
    if (own != of_user.end()) return own->second;
    const auto other = of_anyone.find(identity_of(job));
    return other == of_anyone.end() ? nullptr : other->second;
  }

  std::map<std::string, const json*> of_anyone;
  std::map<std::pair<std::string, std::string>, const json*> of_user;
};

}  // namespace

std::string run_of(const json& job) {
  const std::string run = tag_of(job, kRunTag);
  return run.substr(run.find('/') + 1);
}

bool has_only_an_error(const json& job) {
  return job.contains("error") && verdict_in(job) != Verdict::kViolation;
}

uint64_t id_of(const json& job) { return std::stoull(job.at("job").get<std::string>()); }

void drop_replaced(std::vector<json>& jobs, const std::vector<RunState>& runs) {
  std::set<uint64_t> replaced;
  for (const RunState& run : runs) replaced.insert(run.replaced.begin(), run.replaced.end());
  std::erase_if(jobs, [&](const json& job) { return replaced.contains(id_of(job)); });
}

bool is_plain_name(std::string_view name) {
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '_' || c == '-';
  };
  return !name.empty() && name.size() <= 64 && std::ranges::all_of(name, allowed);
}

std::string origin_of(std::string_view machine, std::string_view path) {
  return fmt::format("{}:{}", machine.substr(0, 12), path);
}

bool is_date(const std::string& text) {
  std::string form = text;
  std::ranges::replace_if(form, [](char c) { return c >= '0' && c <= '9'; }, '0');
  const auto part = [&](size_t at) { return std::stoi(text.substr(at)); };
  return form == "0000-00-00" && (std::chrono::year(part(0)) / part(5) / part(8)).ok();
}

bool is_expectation(std::string_view text) {
  const std::vector<std::string_view> kinds = expected_kinds(text);
  if (kinds.empty()) return text == "safe" || text == "violation" || text == "incomplete";
  return std::ranges::all_of(
      kinds, [](std::string_view kind) { return std::ranges::count(kViolationNames, kind) > 0; });
}

size_t Night::count(NightRow::Standing standing) const {
  return std::ranges::count(rows, standing, &NightRow::standing);
}

std::string skipped_sentence(uint64_t count) {
  return count == 0 ? ""
                    : fmt::format("Skipped {} that a `require` excludes.", counted(count, "combination"));
}

std::string skipped_beside(const json& job) {
  const uint64_t count = count_of_skipped(job);
  if (count == 0) return "";
  return fmt::format("{} Nothing is known of {}", skipped_sentence(count), tag_of(job, kSkippedParamsTag));
}

std::string Night::not_submitted() const { return local ? "not checked" : "not submitted"; }

std::string Night::title() const {
  if (date.empty()) return "No report";
  return fmt::format("{}{} of {}", manifest, manifest.empty() ? "Night" : ", night", date);
}

std::string Night::tally() const {
  std::string text = fmt::format("{}: {} as expected", counted(rows.size(), "variant"),
                                 with_commas(count(NightRow::kAsExpected)));
  for (const auto& [standing, name] : {std::pair(NightRow::kUnexpected, std::string("unexpected")),
                                       std::pair(NightRow::kUndecided, std::string("undecided")),
                                       std::pair(NightRow::kNotSubmitted, not_submitted())}) {
    if (count(standing) > 0) text += fmt::format(", {} {}", with_commas(count(standing)), name);
  }
  return text + (skipped > 0 ? ". " + skipped_sentence(skipped) : ".");
}

std::string Night::omissions() const {
  std::string text;
  if (unread > 0) {
    text = fmt::format("These are only the newest {} of the night's {}. ", with_commas(read),
                       counted(read + unread, "job"));
  }
  if (unread_before > 0) {
    text += fmt::format("The comparison leaves out the oldest {} of the night of {}. ",
                        counted(unread_before, "job"), date_before);
  }
  return text.empty() ? text : text + "--all reads them all; a manifest or --user narrows the report.";
}

std::string Night::no_change() const {
  if (date_before.empty()) return "There is no earlier night to compare with.";
  return fmt::format(
      fmt::runtime(unread + unread_before == 0
                       ? "No verdict changed since the night of {}."
                       : "The comparison with the night of {} is partial, and finds no change."),
      date_before);
}

NightRow judge_job(const json& job, bool require_covers) {
  NightRow row{.job = job.at("job").is_null() ? "" : job.at("job").get<std::string>(),
               .user = job.at("user").is_null() ? "" : job.at("user").get<std::string>(),
               .file = job.at("file"),
               .label = variant_label(job),
               .verdict = outcome_of(job),
               .expected = is_expectation(tag_of(job, kExpectTag)) ? tag_of(job, kExpectTag) : "safe",
               .findings = job.at("verdict") == "violation"
                               ? job.at("violation").at("summary").get<std::vector<std::string>>()
                               : findings_of(job),
               .states = job.at("states"),
               .method = method_of(job),
               .seconds = job.value("seconds", json()).is_number() ? job.at("seconds").get<double>() : 0,
               .worker_seconds = worker_time_in(job).total_s()};
  if (const std::string length = length_phrase(job); job.at("verdict") == "violation" && !length.empty())
    row.findings.insert(row.findings.begin(), fmt::format("It fails {}.", length));
  if (const std::string note = older_fabric_note(fabric_version_of(job)); !note.empty())
    row.findings.push_back(note);
  if (const std::string note = other_text_note(job); !note.empty() && !row.findings.empty())
    row.findings.push_back(note);
  if (job.contains("error"))
    row.findings.push_back("Its text no longer compiles: " + first_line(job.at("error")));
  row.weakenings = weakening_findings(job);
  judge_row(row, job, require_covers);
  return row;
}

std::vector<JobPair> pair_with_earlier(const std::vector<json>& jobs, const std::vector<json>& before,
                                       bool labelled_runs_too) {
  const LastJobs earlier(before, labelled_runs_too);
  std::vector<JobPair> pairs;
  pairs.reserve(jobs.size());
  for (const json& job : jobs) pairs.emplace_back(&job, earlier.like(job));
  return pairs;
}

NightRow judge_pair(const JobPair& pair, bool require_covers, const StatementsOfJob& statements_of) {
  const json& job = *pair.first;
  const json* old = pair.second;
  NightRow row = judge_job(job, require_covers);
  if (row.standing == NightRow::kUnexpected && row.verdict == "safe" && !row.findings.empty())
    row.findings.insert(row.findings.begin(),
                        "No run has a violation. These caveats may have no part in that.");
  if (old == nullptr || old->at("verdict").is_null()) return row;
  row.job_before = old->at("job");
  row.verdict_before = outcome_of(*old);
  row.changed = !job.at("verdict").is_null() && row.verdict != row.verdict_before;
  if (row.changed && row.standing == NightRow::kUnexpected &&
      fabric_version_of(*old) != fabric_version_of(job)) {
    row.findings.push_back(
        fmt::format("Job {} was searched on version {} of the fabric, and this one on version {}.",
                    row.job_before, fabric_version_of(*old), fabric_version_of(job)));
  }
  row.no_longer_reached = lost_coverage(job, *old, statements_of);
  return row;
}

void judge_night(Night& night, const std::vector<json>& jobs, const std::vector<json>& before,
                 bool require_covers, const StatementsOfJob& statements_of) {
  std::set<std::string> present;
  const bool labelled_runs_too = !night.manifest.empty();
  for (const JobPair& pair : pair_with_earlier(jobs, before, labelled_runs_too)) {
    present.insert(identity_of(*pair.first));
    night.time.add(*pair.first);
    night.skipped += count_of_skipped(*pair.first);
    night.rows.push_back(judge_pair(pair, require_covers, statements_of));
  }
  fold_ladders(night.rows, judge_rungs(before, require_covers));
  const LastJobs earlier(before, labelled_runs_too);
  for (const auto& [identity, job] : earlier.of_anyone) {
    if (night.unread == 0 && !present.contains(identity)) night.gone.push_back(variant_label(*job));
  }
  std::ranges::sort(night.gone);
}

void add_unfinished_runs(Night& night, const std::vector<RunState>& runs) {
  for (const RunState& run : runs) {
    if (run.missing == 0) continue;
    night.rows.push_back(
        {.standing = NightRow::kNotSubmitted,
         .user = run.user,
         .label = fmt::format("the rest of {}, by {}", run.run, run.user),
         .verdict = "not submitted",
         .problem = fmt::format("`nightly` stopped with {} more to submit; run it again", run.missing)});
  }
}

std::string_view name_of(NightRow::Standing standing) {
  return std::array{"not_submitted", "unexpected", "undecided", "as_expected"}.at(standing);
}

json row_json(const Night& night, const NightRow& row) {
  const auto or_null = [](const std::string& text) { return text.empty() ? json() : json(text); };
  json object = {{"night", night.date},
                 {"job", or_null(row.job)},
                 {"user", or_null(row.user)},
                 {"file", row.file},
                 {"variant", row.label},
                 {"outcome", row.verdict},
                 {"expected", or_null(row.expected)},
                 {"standing", name_of(row.standing)},
                 {"problem", or_null(row.problem)},
                 {"findings", row.findings},
                 {"weakenings", row.weakenings},
                 {"job_before", or_null(row.job_before)},
                 {"outcome_before", or_null(row.verdict_before)},
                 {"changed", row.changed},
                 {"no_longer_reached", row.no_longer_reached}};
  if (row.worker_seconds > 0) object["worker_seconds"] = row.worker_seconds;
  if (row.rung) object["ladder"] = ladder_json(row);
  return object;
}

std::string night_json_lines(const Night& night) {
  std::string out;
  for (const NightRow& row : night.rows) out += json_line(row_json(night, row)) + '\n';
  return out;
}

}  // namespace ringcheck

// A night's jobs, each held against what was expected of it and against the night before. Thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/rung.h"
#include "report/lost_coverage.h"
#include "report/run_state.h"
#include "report/words.h"
#include "report/worker_time.h"

namespace ringcheck {

// The tags that a manifest's jobs carry. docs/nightly.md describes them.
inline constexpr const char* kManifestTag = "manifest";
inline constexpr const char* kRunTag = "run";
inline constexpr const char* kEntryTag = "entry";
inline constexpr const char* kExpectTag = "expect";
inline constexpr const char* kCoversTag = "covers";
inline constexpr const char* kSkippedTag = "skipped";
inline constexpr const char* kSkippedParamsTag = "skipped_params";

inline constexpr std::string_view kNightlyKeyPrefix = "nightly/";

// Several times a usual night. A manifest bounds its own nights, so it needs no limit.
inline constexpr uint64_t kMostJobsWithoutManifest = 1500;

// Whether this is "safe", "incomplete", "violation", or "violation KIND|KIND...".
bool is_expectation(std::string_view text);

// Whether this can name a manifest or a night: 1 to 64 letters, digits, `.`, `_` and `-`.
bool is_plain_name(std::string_view name);

// What a manifest is known by. `machine` is a hash.
std::string origin_of(std::string_view machine, std::string_view path);

// Whether this is a date of the form 2027-01-31. Any other name of a run is a label.
bool is_date(const std::string& text);

// The night, or the label, that a job of a manifest was submitted under. Empty for any other job.
std::string run_of(const nlohmann::json& job);

// Whether all that there is to tell of a job, or of an entry to submit, is its `error`. A violation that was
// found before an upgrade stands, even if the new release refuses its text.
bool has_only_an_error(const nlohmann::json& job);

uint64_t id_of(const nlohmann::json& job);

// Takes out the jobs that one of the runs has replaced.
void drop_replaced(std::vector<nlohmann::json>& jobs, const std::vector<RunState>& runs);

// What a night has shown of one size on a ladder.
struct SizeRow {
  enum Outcome : uint8_t { kProved, kViolation, kUndecided, kNotSearched };
  uint64_t size = 0;
  Outcome outcome = kNotSearched;
  uint64_t states = 0;
  std::string method;
  std::string job;
};

struct NightRow {
  // Most pressing first.
  enum Standing : uint8_t { kNotSubmitted, kUnexpected, kUndecided, kAsExpected };
  Standing standing = kAsExpected;
  std::string job;  // Empty if the cluster has no record of it.
  std::string user;
  std::string file;
  std::string label;
  std::string verdict;  // As verdict_label() gives it.
  std::string expected;
  std::string problem;                  // Why it is not as expected.
  std::vector<std::string> findings;    // What happened, or what a `safe` did not cover.
  std::vector<std::string> weakenings;  // What weaker fabrics do to a `safe`, if that was asked.
  uint64_t states = 0;
  std::string method;  // As method_of() gives it.
  double seconds = 0;
  double worker_seconds = 0;
  std::string job_before;  // Both empty if the night before has no verdict for it.
  std::string verdict_before;
  bool changed = false;
  std::vector<std::string> no_longer_reached;  // Covers and statements that the night before did reach.
  bool finished = true;
  Rung rung;
  std::map<std::string, std::string> params;  // Only if it has a rung.
  std::vector<SizeRow> sizes;  // If it has a rung: its own, or after fold_ladders() all, from the smallest.
};

std::string_view name_of(NightRow::Standing standing);

struct Night {
  std::string manifest;  // Empty for all the jobs of a night.
  std::string date;
  std::string date_before;        // Empty if there is no earlier night.
  std::vector<NightRow> rows;     // In the order of the jobs.
  std::vector<std::string> gone;  // The labels of variants that only the night before has.
  uint64_t unread = 0;            // The jobs that a limit left out, of this night and of the one before.
  uint64_t unread_before = 0;
  uint64_t read = 0;     // The jobs of this night that were not left out.
  uint64_t skipped = 0;  // The combinations of a sweep that a `require` excludes.
  bool local = false;    // It ran on this machine, so it has no date, no jobs and no night before.
  NightTime time{};

  size_t count(NightRow::Standing standing) const;
  std::string title() const;
  std::string not_submitted() const;  // That standing in words.
  std::string tally() const;          // "300 variants: 298 as expected, 2 unexpected."
  std::string omissions() const;      // Sentences on the unread jobs; empty if there are none.
  std::string no_change() const;      // What to say if no row has changed.
};

// "Skipped 2 combinations that a `require` excludes." Empty if there are none.
std::string skipped_sentence(uint64_t count);

// That sentence for the sweep that this job is the first of, with their parameters.
std::string skipped_beside(const nlohmann::json& job);

// One job against what was expected of it. A job without an expectation is expected to be safe.
NightRow judge_job(const nlohmann::json& job, bool require_covers);

// Each of `jobs`, with the one of `before` that it is compared with, or null. Both lists are by ascending id,
// and hold only jobs that count. Of a job it reads only `user`, `tags` and variant_label().
using JobPair = std::pair<const nlohmann::json*, const nlohmann::json*>;
std::vector<JobPair> pair_with_earlier(const std::vector<nlohmann::json>& jobs,
                                       const std::vector<nlohmann::json>& before, bool labelled_runs_too);

// As judge_job(), with what has changed since the earlier job.
NightRow judge_pair(const JobPair& pair, bool require_covers, const StatementsOfJob& statements_of);

// Fills `rows`, `time` and `gone` from such lists. A labelled run is no
// part of `before` unless the night is a manifest's. While jobs are unread, none is gone.
void judge_night(Night& night, const std::vector<nlohmann::json>& jobs,
                 const std::vector<nlohmann::json>& before, bool require_covers,
                 const StatementsOfJob& statements_of);

// Adds a row for each run that has variants yet to be submitted.
void add_unfinished_runs(Night& night, const std::vector<RunState>& runs);

// Unless `every_row`, it leaves out the rows that are as expected, have not changed and have no caveat.
std::string night_text(const Night& night, const TextStyle& style, bool every_row);
std::string night_junit(const Night& night);
std::string night_html(const Night& night);  // One page that needs nothing else.
nlohmann::json row_json(const Night& night, const NightRow& row);
std::string night_json_lines(const Night& night);

}  // namespace ringcheck

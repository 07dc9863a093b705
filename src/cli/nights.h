// Finds a night's jobs on the cluster, and writes its report. For one thread.
#pragma once

#include <string>

#include "cli/command.h"
#include "cli/jobs.h"
#include "report/night.h"

namespace ringcheck::cli {

// Which jobs make a night. A manifest's nights are told apart by a tag, and others by the time of submission.
struct NightScope {
  std::string manifest;  // Either may be empty, for all.
  std::string user;
  uint64_t most_jobs = UINT64_MAX;  // Of a larger night, only the newest are read.

  std::string filters() const;
  std::string filters(const std::string& date) const;
};

std::vector<RunState> list_runs(Client& client, const std::string& filters);

struct NightJobs {
  Jobs jobs;  // Those that count, by ascending id.
  std::vector<RunState> runs;
  uint64_t read = 0;  // With those that were replaced.
  uint64_t unread = 0;

  bool empty() const { return jobs.empty() && runs.empty(); }
};

// An empty date has no jobs.
NightJobs read_night(Client& client, const NightScope& scope, const std::string& date);

struct ReportOptions {
  std::string against;  // The night to compare with; empty for the one before.
  std::string junit;
  std::string html;
  std::string signoff;  // A folder.
  bool json = false;
  bool full = false;
  bool require_covers = false;
};

void add_report_options(CLI::App& app, ReportOptions& options);

// Throws InputError if the options clash, or a file could not be written.
void check_report_outputs(const ReportOptions& options);

// Puts a report that fails in the place of each that an earlier run left, in case this run writes none.
void void_old_reports(const ReportOptions& options);

// The night or label of the newest run of the scope's manifest. It is empty if there is none.
std::string newest_run(Client& client, const NightScope& scope);

// The last dated night before `date`, or the last of all if that is a label. Empty if there is none. A
// labelled run is somebody's trial of a commit, and so is never what another run is compared with. Nor is
// one that is more than `days_ahead` of this clock; another time zone can be one ahead.
std::string night_before(Client& client, const NightScope& scope, const std::string& date,
                         int days_ahead = 1);

// Judges `tonight` against the night before theirs.
Night compare_night(Client& client, const NightScope& scope, const std::string& date,
                    const NightJobs& tonight, const ReportOptions& options);

ExitStatus status_of(const Night& night);
ExitStatus write_report(Client& client, const Night& night, const Jobs& jobs, const ReportOptions& options);

}  // namespace ringcheck::cli

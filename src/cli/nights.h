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

struct ReportOptions {
  std::string against;  // The night to compare with; empty for the one before.
  std::string junit;
  std::string html;
  bool json = false;
  bool full = false;
  bool require_covers = false;
};

void add_report_options(CLI::App& app, ReportOptions& options);

// Throws InputError if the options clash, or a file could not be written.
void check_report_outputs(const ReportOptions& options);

// Puts a report that fails in the place of each that an earlier run left, in case this run writes none.
void void_old_reports(const ReportOptions& options);

// The night or label of the newest job of the scope's manifest. It is empty if there is no such job.
std::string newest_run(Client& client, const NightScope& scope);

// The last dated night before `date`, or the last of all if that is a label. Empty if there is none. A
// labelled run is somebody's trial of a commit, and so is never what another run is compared with. Nor is
// one that is more than `days_ahead` of this clock; another time zone can be one ahead.
std::string night_before(Client& client, const NightScope& scope, const std::string& date,
                         int days_ahead = 1);

// Judges `tonight` against the night before theirs.
Night compare_night(Client& client, const NightScope& scope, const std::string& date, const JobList& tonight,
                    const ReportOptions& options);

ExitStatus status_of(const Night& night);
ExitStatus write_report(const Night& night, const ReportOptions& options);

}  // namespace ringcheck::cli

// Options that several commands share. Each writes to a variable that must outlive the parse.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/time_limits.h"
#include "cli/client.h"
#include "cli/command.h"
#include "cli/growth.h"
#include "cli/show.h"

namespace ringcheck::hunt {
struct RunOptions;  // hunt/random_runs.h
}

namespace ringcheck::cli {

// For the commands that show the jobs that they are given.
struct JobOptions {
  ClientOptions client;
  std::vector<std::string> ids;
  ShowOptions show;
};

// --cluster, --patience and --plain-http.
void add_client_options(CLI::App& app, ClientOptions& options);

// -D NAME=VALUE, any number of times.
void add_define_option(CLI::App& app, std::vector<std::string>& defines, bool sweeps);

// A whole number from 1 to `most`, written as 5000000, 5,000,000 or 5e6.
CLI::Option* add_count_option(CLI::App& app, const std::string& name, uint64_t& count, uint64_t most,
                              const std::string& help);

void add_grow_option(CLI::App& app, std::optional<Growth>& growth);

// --max-time and --trace.
void add_time_options(CLI::App& app, TimeLimits& limits);

void add_assumptions_option(CLI::App& app, bool& assumptions);
void add_exhaustive_option(CLI::App& app, bool& exhaustive);

// --seed, --seconds and --max-steps.
void add_run_options(CLI::App& app, hunt::RunOptions& runs, double& seconds,
                     const std::string& help_of_seconds);

// --json and --require-covers.
void add_result_options(CLI::App& app, ShowOptions& options);

// --trace-out, --html and --full.
void add_trace_options(CLI::App& app, ShowOptions& options);

// One or more job ids.
CLI::Option* add_jobs_argument(CLI::App& app, std::vector<std::string>& ids);

}  // namespace ringcheck::cli

// Searches one variant on this machine. For one thread, except where it says otherwise.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "cli/command.h"
#include "cli/show.h"
#include "reference/trace/trace.h"
#include "report/result.h"
#include "search/outcome.h"

namespace ringcheck::cli {

uint64_t usable_cores();

struct CheckOptions {
  uint64_t workers = usable_cores();
  uint64_t max_states = SearchLimits().max_states;
  uint64_t max_depth = 0;  // 0 if it was not stated.
  TimeLimits time;
  uint64_t memory_bytes = 0;
  std::optional<uint64_t> disk_bytes;

  // These switches are off by default. options.cc explains `assumptions` and `exhaustive`.

  // Gains a second opinion, with no generated code and no fingerprints. Off, since it has one thread and
  // keeps whole states; how much slower it is was not measured. Turn it on if you doubt a small variant's
  // verdict. See journal/literal-fabric.md.
  bool reference = false;
  // Gains an opinion that rests on no reduction. Off, since even a ring of 2 slots and 3 messages has
  // 1,294,075 literal states. Turn it on to test a reduction. See journal/lazy-steps.md.
  bool literal = false;
  // Gains the losses that retransmission repairs. Off, since they add states, by a factor that was not
  // measured, and no behaviour. Turn it on to test that claim. See journal/literal-fabric.md.
  bool retransmit = false;
  // Gains a trace of each kind of violation. Off, since it searches on past the first, on the reference
  // checker; the cost was not measured. Turn it on if a shallow bug hides the one you want. See
  // journal/literal-fabric.md.
  bool all_kinds = false;
  bool assumptions = false;
  bool exhaustive = false;
  // Gains a search without pulling, whose counts equal the reference checker's. Off, since pulling left 4 to
  // 1,189 times fewer states of the coupled protocols than the steps of 0.2.0. Turn it on to test pulling.
  // See journal/pulled-steps.md.
  bool small_steps = false;
  // Gains a search without the reductions of these names, to measure one or to find which loses a run. Empty,
  // since each saves states. See journal/table-of-reductions.md.
  std::vector<std::string> without;
  bool no_second_search = false;  // add_search_options() explains it.
  ShowOptions show;

  bool chooses_steps() const;

  Engine engine() const {
    return literal || retransmit    ? Engine::kLiteral
           : reference || all_kinds ? Engine::kReference
                                    : Engine::kFast;
  }
};

// --workers, --max-states, --max-depth, --memory and --disk.
void add_search_options(CLI::App& app, CheckOptions& options);

// Call it once, before any variant is read.
void limit_memory_for(const CheckOptions& options);

// With the files of one of several traces: "bug.trace" becomes "bug.NAME.trace".
ShowOptions with_files_for(std::string_view name, const ShowOptions& options);

// Gets a result object, its trace file or nothing, and the trace of each kind that the reference checker
// found.
using ShowChecked = std::function<ExitStatus(const nlohmann::json& job, const std::string& trace,
                                             const std::vector<Trace>& kinds)>;

// What a job and the rungs below it have taken of their `max_time`, and their weakenings of theirs.
struct SpentTime {
  int64_t own_ms = 0;
  int64_t weakenings_ms = 0;
  uint64_t rungs = 1;       // Of its ladder,
  uint64_t rungs_left = 1;  // and those from this one up.
};

// Searches it, and its weakenings if they are asked for, and gives what `show` does. If an interrupt has to
// end the process, `show` is called on another thread, and the process exits with what it gives. It adds
// to `spent`.
ExitStatus check_variant(const Program& program, const std::string& file, const CheckOptions& options,
                         const ShowChecked& show, SpentTime* spent = nullptr);

// Only searches it.
JobVerdict verdict_of_check(const Program& program, const CheckOptions& options);

// Searches it with the fast engine on the calling thread, beside other searches, and shows nothing. Gives the
// result only if check_variant() would have no more to do, and `stop` was not requested. Thread-safe.
std::optional<Result> check_aside(const Program& program, CheckOptions options, const std::stop_token& stop);

// The result object as `check` shows it.
nlohmann::json job_of(const Result& result, const std::string& file);

}  // namespace ringcheck::cli

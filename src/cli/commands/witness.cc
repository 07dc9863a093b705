// `ringcheck witness`: one good run, which reaches a cover or finishes.
#include <fmt/core.h>

#include "cli/interrupt.h"
#include "cli/options.h"
#include "cli/terminal.h"
#include "cli/variants.h"
#include "job/errands.h"
#include "job/witness.h"
#include "language/length/length.h"
#include "report/trace_html.h"
#include "report/trace_text.h"

namespace ringcheck::cli {
namespace {

constexpr uint64_t kRunsWithoutFaults = 3;

struct WitnessOptions {
  std::string file;
  std::vector<std::string> defines;
  std::optional<std::string> cover;
  hunt::RunOptions runs;
  double seconds = 10;
  bool full = false;
  std::string html;
  std::string events;
};

Trace find_witness(const std::shared_ptr<const Program>& program, const Aim& aim,
                   const WitnessOptions& options) {
  const auto model =
      compile_search({.written = program, .program = program, .compile = {kSmallSteps}}, {.alone = true});
  if (model->initial_violation())
    throw CommandError(ExitStatus::kViolation,
                       "every run begins with a violation, which `ringcheck check` shows");
  const std::atomic<bool>& interrupted = catch_interrupts();
  const Stopwatch watch;
  ProgressLine progress;
  hunt::RunOptions runs = options.runs;
  runs.aim = aim.point;
  for (uint64_t started = 0;; ++runs.seed) {
    // The shrinker can seldom take out a fault with its whole recovery, so the first few runs have none.
    runs.takes_faults = started > 0;
    runs.runs = runs.takes_faults ? UINT64_MAX : kRunsWithoutFaults;
    const Simulation found = simulate(*model, runs, [&](const hunt::RunCounts& counts, bool shrinking) {
      progress.show(shrinking ? "found a run; shortening it"
                              : counted(started + counts.started, "random run"));
      return interrupted || (!shrinking && watch.seconds() >= options.seconds);
    });
    started += found.runs.started;
    if (!found.outcome.violation && !runs.takes_faults && started > 0) continue;
    if (!found.outcome.violation) {
      throw CommandError(
          ExitStatus::kIncomplete,
          fmt::format("none of {} {}. `--seconds` and `--max-steps` allow more, and `ringcheck "
                      "check` tells whether any run does",
                      counted(started, "random run"), aim.phrase));
    }
    if (std::optional<Trace> trace = witness_of(*program, aim, found.outcome.violation->path))
      return *std::move(trace);
  }
}

ExitStatus run_witness(const WitnessOptions& options) {
  if (options.html == "-" && options.events == "-")
    throw InputError("error: only one of --html and --events can go to standard output");
  check_writable(options.html);
  check_writable(options.events);
  const auto program =
      std::make_shared<const Program>(load_program(options.file, parse_defines(options.defines)));
  require_fixed_length(*program, "`witness`");
  const Aim aim = aim_at(*program, options.cover);
  const Trace trace = find_witness(program, aim, options);
  const Narration narration = narrate_witness(*program, trace, aim.phrase);
  if (options.html != "-" && options.events != "-") {
    const TextStyle style = output_style();
    print_output(trace_opening(*program, narration, style) + '\n' +
                 trace_text(*program, narration, style, options.full));
  }
  const auto save = [](const std::string& path, const char* what, const auto& make) {
    if (!path.empty()) write_output_file(path, make());
    if (!path.empty() && path != "-") print_note(fmt::format("Wrote {} to {}.", what, path));
  };
  save(options.html, "the page", [&] { return trace_html(*program, narration); });
  save(options.events, "the events", [&] { return logged_events(*program, trace); });
  return ExitStatus::kOk;
}

Action define_witness(CLI::App& app) {
  auto options = std::make_shared<WitnessOptions>();
  app.add_option("FILE", options->file, "The variant")->required()->type_name("");
  add_define_option(app, options->defines, false);
  app.add_option("--cover", options->cover, "The cover to reach (default: the run finishes)")
      ->type_name("NAME");
  add_run_options(app, options->runs, options->seconds, "Give up after this long (default: 10)");
  app.add_option("--html", options->html, "Draw the run on a self-contained page")->type_name("FILE");
  app.add_option("--events", options->events, "Save its posts, completions, notices and deliveries")
      ->type_name("FILE");
  app.add_flag("--full", options->full, "Show every event of a long run");
  return [options] { return run_witness(*options); };
}

const Command kWitness("witness", Section::kLocal, "Show a run that reaches a cover, or finishes",
                       define_witness);

}  // namespace
}  // namespace ringcheck::cli

// `ringcheck simulate`: seeded random runs, which can find a bug but never say `safe`.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/interrupt.h"
#include "cli/options.h"
#include "cli/terminal.h"
#include "cli/variants.h"
#include "hunt/simulate.h"
#include "job/plan.h"
#include "language/length/length.h"
#include "report/result.h"

namespace ringcheck::cli {
namespace {

struct SimulateOptions {
  std::string file;
  std::vector<std::string> defines;
  hunt::RunOptions runs;
  double seconds = 0;
  ShowOptions show;
};

constexpr double kDefaultSimulationS = 10;

ExitStatus show_simulation(const JobPlan& plan, const Simulation& simulation, const SimulateOptions& options,
                           const Stopwatch& watch) {
  const JobVerdict verdict = plan.only(simulation.outcome, Errands(ChildControl{.alone = true}));
  nlohmann::json job = result_json(verdict, watch.seconds());
  job["file"] = options.file;
  job["runs"] = {{"seed", options.runs.seed},
                 {"started", simulation.runs.started},
                 {"done", simulation.runs.done},
                 {"aborted", simulation.runs.aborted}};
  return show_result(job, verdict.trace, options.show);
}

ExitStatus run_simulate(const SimulateOptions& options) {
  check_outputs(options.show);
  const auto written =
      std::make_shared<const Program>(load_program(options.file, parse_defines(options.defines)));
  require_fixed_length(*written, "`simulate`");
  const JobPlan plan(written, {.chosen = {{.engine = Engine::kSimulate, .late_receives = true}}});
  const Stopwatch watch;
  const std::atomic<bool>& interrupted = catch_interrupts();
  const bool unbounded = options.seconds == 0 && options.runs.runs == UINT64_MAX;
  const double limit_s = unbounded ? kDefaultSimulationS : options.seconds;
  Simulation found;
  {
    const InterruptDeadline deadline([&] {
      return show_simulation(plan, {{.reason = kInterruptedReason, .workers = 1}}, options, watch);
    });
    const std::shared_ptr<const Model> model = compile_search(plan.due(), {.alone = true});
    const Stopwatch running;
    ProgressLine progress;
    found = simulate(*model, options.runs, [&](const hunt::RunCounts& counts, bool shrinking) {
      progress.show(shrinking ? "found a violation; shortening its trace"
                              : counted(counts.started, "random run"));
      return interrupted || (!shrinking && limit_s > 0 && running.seconds() >= limit_s);
    });
  }
  return show_simulation(plan, found, options, watch);
}

Action define_simulate(CLI::App& app) {
  auto options = std::make_shared<SimulateOptions>();
  app.add_option("FILE", options->file, "The variant")->required()->type_name("");
  add_define_option(app, options->defines, false);
  add_count_option(app, "--runs", options->runs.runs, UINT64_MAX - 1, "Stop after this many runs");
  add_run_options(app, options->runs, options->seconds,
                  "Stop after this long (default: 10, unless --runs is given)");
  app.add_flag("--json", options->show.json, "Print one JSON object, and nothing else");
  add_trace_options(app, options->show);
  return [options] { return run_simulate(*options); };
}

const Command kSimulate("simulate", Section::kLocal, "Look for a deep bug with random runs", define_simulate);

}  // namespace
}  // namespace ringcheck::cli

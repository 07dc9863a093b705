// `ringcheck simulate`: seeded random runs, which can find a bug but never say `safe`.
#include "reference/checker/simulate.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/interrupt.h"
#include "cli/options.h"
#include "cli/terminal.h"
#include "cli/variants.h"
#include "report/result.h"

namespace ringcheck::cli {
namespace {

struct SimulateOptions {
  std::string file;
  std::vector<std::string> defines;
  SimulationOptions simulation{.runs = UINT64_MAX};
  double seconds = 0;
  ShowOptions show;
};

constexpr double kDefaultSimulationS = 10;

ExitStatus run_simulate(const SimulateOptions& options) {
  check_outputs(options.show);
  const Program program = load_program(options.file, parse_defines(options.defines));
  const Stopwatch watch;
  const std::atomic<bool>& interrupted = catch_interrupts();
  const bool unbounded = options.seconds == 0 && options.simulation.runs == UINT64_MAX;
  const double limit_s = unbounded ? kDefaultSimulationS : options.seconds;
  ProgressLine progress;
  std::atomic<uint64_t> runs = 0;
  SimulationOptions simulation = options.simulation;
  simulation.should_stop = [&] {
    progress.show(counted(runs++, "random run"));
    return interrupted || (limit_s > 0 && watch.seconds() >= limit_s);
  };
  const auto show = [&](const Simulation& found) {
    const Result result = make_result(program, found, watch.seconds());
    nlohmann::json job = nlohmann::json::parse(result.json);
    job["file"] = options.file;
    job["runs"]["seed"] = simulation.seed;
    return show_result(job, result.trace, options.show);
  };
  std::optional<InterruptDeadline> deadline(std::in_place,
                                            [&] { return show({.runs = std::max<uint64_t>(runs, 1) - 1}); });
  const Simulation found = simulate(program, simulation);
  deadline.reset();
  return show(found);
}

Action define_simulate(CLI::App& app) {
  auto options = std::make_shared<SimulateOptions>();
  app.add_option("FILE", options->file, "The variant")->required()->type_name("");
  add_define_option(app, options->defines, false);
  app.add_option("--seed", options->simulation.seed, "The same seed gives the same runs (default: 1)")
      ->type_name("N");
  add_count_option(app, "--runs", options->simulation.runs, UINT64_MAX - 1, "Stop after this many runs");
  app.add_option("--seconds", options->seconds, "Stop after this long (default: 10, unless --runs is given)")
      ->check(CLI::Range(0.001, 1e7).description(""))
      ->type_name("SECONDS");
  add_count_option(app, "--max-steps", options->simulation.max_steps, UINT32_MAX,
                   "End a run after this many steps (default: 100,000)");
  app.add_flag("--json", options->show.json, "Print one JSON object, and nothing else");
  add_trace_options(app, options->show);
  return [options] { return run_simulate(*options); };
}

const Command kSimulate("simulate", Section::kLocal, "Look for a deep bug with random runs", define_simulate);

}  // namespace
}  // namespace ringcheck::cli

// `ringcheck witness`: one good run, which reaches a cover or finishes.
#include <fmt/core.h>

#include "cli/interrupt.h"
#include "cli/named_files.h"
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

// Looks for a good run. It raises each default bound that one rests on.
class WitnessSearch {
 public:
  WitnessSearch(std::shared_ptr<const Program> written, const WitnessOptions& options)
      : options_(options), written_(std::move(written)), runs_(options.runs) {
    compile_with({});
    watch_ = {};
  }

  const Program& program() const { return *searched_; }  // Of the run that was found.
  const Aim& aim() const { return aim_; }

  Trace find() {
    for (;; ++runs_.seed) {
      // The shrinker can seldom take out a fault with its whole recovery, so the first few runs have none.
      runs_.takes_faults = started_ > 0;
      runs_.runs = runs_.takes_faults ? UINT64_MAX : kRunsWithoutFaults;
      std::optional<Witnessed> found = next_run(true);
      if (found && found->violation) passed_over_ = found->violation;
      may_hang_ |= found && found->may_hang;
      // Shrinking may have spoilt a good run.
      if (found && !found->trace && !found->needs.wants_room()) found = next_run(false);
      if (!found && (runs_.takes_faults || started_ == 0))
        throw CommandError(ExitStatus::kIncomplete, why_none());
      if (found && found->trace) return *std::move(found->trace);
      if (!found || !found->needs.wants_room()) continue;
      if (const std::optional<Bounds> larger = raise_bounds(*written_, raised_, found->needs))
        compile_with(*larger);
    }
  }

 private:
  void compile_with(const Bounds& raised) {
    raised_ = raised;
    searched_ = raised.empty() ? written_ : std::make_shared<const Program>(with_bounds(*written_, raised));
    aim_ = aim_at(*searched_, options_.cover);
    runs_.aim = aim_.point;
    model_ = compile_search({.written = written_, .program = searched_, .compile = {kSmallSteps}},
                            {.alone = true});
    if (model_->initial_violation())
      throw CommandError(ExitStatus::kViolation,
                         "every run begins with a violation, which `ringcheck check` shows");
  }

  std::optional<Witnessed> next_run(bool shrinks) {
    const std::atomic<bool>& interrupted = catch_interrupts();
    const Simulation found = simulate(*model_, runs_, [&](const hunt::RunCounts& counts, bool shrinking) {
      progress_.show(shrinking ? "found a run; shortening it"
                               : counted(started_ + counts.started, "random run"));
      return interrupted || (shrinking ? !shrinks : watch_.seconds() >= options_.seconds);
    });
    started_ += shrinks ? found.runs.started : 0;
    if (!found.outcome.violation) return {};
    return witness_of(*written_, *searched_, aim_, found.outcome.violation->path);
  }

  std::string why_none() const {
    const std::string none = fmt::format("none of {} {}", counted(started_, "random run"), aim_.phrase);
    if (may_hang_) return none + " and is known not to hang. Some may, which `ringcheck check` tells";
    if (passed_over_) {
      return fmt::format("{} without a violation. Some meet one ({}), which `ringcheck check` shows", none,
                         name_of(*passed_over_));
    }
    return none +
           ". `--seconds` and `--max-steps` allow more, and `ringcheck check` tells whether any run does";
  }

  const WitnessOptions& options_;
  const std::shared_ptr<const Program> written_;
  hunt::RunOptions runs_;
  Bounds raised_;
  std::shared_ptr<const Program> searched_;
  std::shared_ptr<const Model> model_;
  Aim aim_;
  Stopwatch watch_;
  ProgressLine progress_;
  uint64_t started_ = 0;
  bool may_hang_ = false;
  std::optional<ViolationKind> passed_over_;
};

ExitStatus run_witness(const WitnessOptions& options) {
  check_writable(options.html);
  check_writable(options.events);
  const auto written =
      std::make_shared<const Program>(load_program(options.file, parse_defines(options.defines)));
  require_fixed_length(*written, "`witness`");
  WitnessSearch search(written, options);
  const Trace trace = search.find();
  const Program& program = search.program();
  const Narration narration = narrate_witness(program, trace, search.aim().phrase);
  if (options.html != "-" && options.events != "-") {
    const TextStyle style = output_style();
    print_output(trace_opening(program, narration, style) + '\n' +
                 trace_text(program, narration, style, options.full));
  }
  const auto save = [](const std::string& path, const char* what, const auto& make) {
    if (!path.empty()) write_output_file(path, make());
    if (!path.empty() && path != "-") print_note(fmt::format("Wrote {} to {}.", what, path));
  };
  save(options.html, "the page", [&] { return trace_html(program, narration); });
  save(options.events, "the events", [&] { return logged_events(program, trace); });
  return ExitStatus::kOk;
}

Action define_witness(CLI::App& app) {
  auto options = std::make_shared<WitnessOptions>();
  app.add_option("FILE", options->file, "The variant")->required()->type_name("");
  add_define_option(app, options->defines, false);
  app.add_option("--cover", options->cover, "The cover to reach (default: the run finishes)")
      ->type_name("NAME");
  add_run_options(app, options->runs, options->seconds, "Give up after this long (default: 10)");
  add_output_option(app, "--html", options->html, "Draw the run on a self-contained page");
  add_output_option(app, "--events", options->events, "Save its posts, completions, notices and deliveries");
  app.add_flag("--full", options->full, "Show every event of a long run");
  return [options] { return run_witness(*options); };
}

const Command kWitness("witness", Section::kLocal, "Show a run that reaches a cover, or finishes",
                       define_witness);

}  // namespace
}  // namespace ringcheck::cli

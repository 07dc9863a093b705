#include "cli/local_check.h"

#include <fmt/core.h>
#include <sched.h>

#include <cstdlib>
#include <future>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/machine_memory.h"
#include "base/memory_limit.h"
#include "cli/check_disk.h"
#include "cli/interrupt.h"
#include "cli/local_hunt.h"
#include "cli/named_files.h"
#include "cli/options.h"
#include "cli/terminal.h"
#include "job/final_progress.h"
#include "job/stage.h"
#include "job/threads.h"
#include "job/variant_job.h"
#include "language/frontend.h"
#include "reference/checker/checker.h"
#include "reference/merged/merged.h"
#include "report/result.h"
#include "report/weakenings.h"

namespace ringcheck::cli {
namespace {

constexpr uint64_t kMaxThreads = 1024;
constexpr auto kInterruptPollTime = std::chrono::milliseconds(50);

// How far the search has got: for the terminal, and for the result if it is cut short. Thread-safe.
class SearchProgress {
 public:
  explicit SearchProgress(bool is_shown = true) {
    if (is_shown) line_.emplace();
  }

  void show(uint64_t states, uint32_t depth, const std::string& finding, const std::string& line) {
    const std::lock_guard lock(mutex_);
    stopped_ = {finding.empty() ? "" : "; " + finding, states, depth};
    if (line_) line_->show(line);
  }

  Result cut_short(const Program& program, const std::string& engine, const std::string& reason) {
    const std::lock_guard lock(mutex_);
    line_.reset();
    const Stopped stopped{reason + stopped_.reason, stopped_.states, stopped_.depth, watch.seconds()};
    nlohmann::json result = nlohmann::json::parse(make_result(program.variant, stopped).json);
    result["engine"] = engine;
    return {json_line(result)};
  }

  const Stopwatch watch;

 private:
  std::mutex mutex_;
  Stopped stopped_;
  std::optional<ProgressLine> line_;
};

std::string search_progress(uint64_t states, uint64_t depth, uint64_t width, double states_per_s,
                            const std::optional<StateRange>& expected = {}) {
  return fmt::format("{}{}, depth {}, {} wide, {} states/s", counted(states, "state"),
                     expected ? of_expected(expected->least, expected->most) : "", depth, with_commas(width),
                     with_commas(static_cast<uint64_t>(states_per_s)));
}

// An option that chooses the steps is there to compare counts, so it searches only the variant as written.
ChainOptions chain_options(const CheckOptions& options) {
  return {.limits = {options.max_states, static_cast<uint32_t>(options.max_depth)},
          .exhaustive = options.exhaustive || options.chooses_steps(),
          .as_written = options.chooses_steps(),
          .every_step = options.small_steps,
          .second_search = !options.no_second_search};
}

Stage::Ending check_on_threads(const Stage& stage, const CheckOptions& options, SearchProgress& progress,
                               LocalHunt& hunt, const std::atomic<bool>& cancel,
                               const ChildControl& children) {
  const Program& program = *stage.program();
  const std::string name = stage.name().empty() ? "" : stage.name() + ": ";
  const CheckDisk disk(options.disk_bytes);
  ThreadOptions search;
  search.cancel = &cancel;
  search.threads = options.workers;
  search.limits = stage.limits();
  search.memory_bytes = memory_limit_bytes();
  search.scratch = disk.scratch();
  search.final_progress = final_progress(program);
  search.progress = [&](const MemberStatus& status) {
    progress.show(
        status.states, std::max(status.closed_levels, 1U) - 1, status.finding,
        status.traced_steps > 0
            ? fmt::format("found a violation; {} of its trace so far", counted(status.traced_steps, "step"))
            : fmt::format("{}{}, {} MiB", name,
                          search_progress(status.states, status.level, status.width, status.states_per_second,
                                          status.expected_states),
                          with_commas(status.group_memory_bytes >> 20)));
  };
  const std::shared_ptr<const Model> model = stage.compile({.pulls = !options.small_steps}, children);
  if (stage.gives_traces() && !options.exhaustive && children.alone) hunt.begin(model, search.limits);
  search.between_slices = [&](uint64_t states) { hunt.work(states); };
  SearchOutcome outcome = search_on_threads(model, search);
  if (outcome.verdict == Verdict::kIncomplete && cancel) {
    outcome.reason = kInterruptedReason;
    return {stage.for_job(make_result(program, outcome, progress.watch.seconds()))};
  }
  disk.explain(outcome.reason);
  hunt.finish(outcome, cancel);
  try {
    return stage.finish(outcome, progress.watch.seconds(), children);
  } catch (const ChildFailed& error) {
    if (!outcome.violation) throw;
    return {stage.for_job(unreplayed_result(program, std::move(outcome), progress.watch.seconds(), error))};
  }
}

ReferenceResult search_reference(const Semantics& semantics, const CheckOptions& options,
                                 SearchProgress& progress) {
  const std::atomic<bool>& interrupted = catch_interrupts();
  const auto why_stop = [&](const ReferenceResult& so_far) -> std::string {
    progress.show(so_far.states, so_far.depth, "",
                  search_progress(so_far.states, so_far.depth, so_far.levels.back(),
                                  so_far.states / progress.watch.seconds()));
    if (interrupted) return kInterruptedReason;
    if (so_far.depth <= options.max_depth) return "";
    return fmt::format("the search passed its limit of depth {}", options.max_depth);
  };
  const Refusable refusable;
  return check_reference(
      semantics, {.max_states = options.max_states, .all_kinds = options.all_kinds, .why_stop = why_stop});
}

struct Searched {
  Result result;
  std::vector<Trace> traces;  // Of the reference checker.
};

Searched check_on_reference(const Program& written, const CheckOptions& options, SearchProgress& progress) {
  // Late receives follow only a `safe`, and one kind may need them while another does not.
  const Program program = options.all_kinds ? with_bounds(written, all_late_receives(written)) : written;
  const bool literal = options.literal || options.retransmit;
  const auto semantics = literal ? literal_semantics(program, {.repaired_losses = options.retransmit})
                                 : merged_semantics(program, {.keep_all_kinds = options.all_kinds});
  const ReferenceResult found = search_reference(*semantics, options, progress);
  return {make_result(program, found, options.engine(), progress.watch.seconds()), found.traces};
}

// `last_words` gets the result if an interrupt has to end the process.
Searched search_stages(const Program& program, const CheckOptions& options,
                       const std::function<ExitStatus(const Result&)>& last_words) {
  SearchProgress progress;
  std::optional<Result> shown;
  for (StageNote note;;) {
    const Stage stage(program, chain_options(options), note);
    LocalHunt hunt(*stage.program(), options.show, progress.watch, shown);
    const auto cut_short = [&](const std::string& why) {
      return hunt.with_shown(stage.for_job(progress.cut_short(*stage.program(), options.engine(), why)));
    };
    const InterruptDeadline deadline([&] { return last_words(cut_short(kInterruptedReason)); });
    try {
      if (options.engine() != "fast") return check_on_reference(program, options, progress);
      Stage::Ending ending =
          check_on_threads(stage, options, progress, hunt, catch_interrupts(), {.alone = true});
      if (ending.next.empty()) return {hunt.with_shown(std::move(ending.result))};
      note = std::move(ending.next);
    } catch (const ChildFailed& error) {
      return {cut_short(error.what())};
    } catch (const std::bad_alloc&) {
      return {cut_short(no_room_reason(memory_limit_bytes(), nullptr))};
    }
  }
}

// Whether a search of the variant as written has left a default bound to decide its verdict.
bool rests_on_defaults(const Program& program, const CheckOptions& options, const Result& result) {
  const nlohmann::json job = parse_result(result.json);
  Needs needs;
  const bool is_safe = job.at("verdict") == "safe";
  if (is_safe) add_needs(needs, program, program, job.at("bounds"));
  // A `close` waits for late receives, so the first round has runs that `--all-kinds` lacks.
  if (is_safe && options.all_kinds) needs.late_receives = all_late_receives(program);
  return options.chooses_steps() && (result.lacks_room || !needs.empty());
}

// Such a `safe` stands only if the ordinary job, which raises those bounds, is safe too.
Searched search(const Program& program, const CheckOptions& options,
                const std::function<ExitStatus(const Result&)>& last_words) {
  Searched chosen = search_stages(program, options, last_words);
  if (!rests_on_defaults(program, options, chosen.result)) return chosen;
  Searched ordinary = search_stages(program, options.with_usual_steps(), last_words);
  const bool stands = !chosen.result.lacks_room && parse_result(ordinary.result.json).at("verdict") == "safe";
  return stands ? chosen : ordinary;
}

// An interrupt only ends the sampling.
void explain_limit_until_interrupt(Result& result, const Variant& variant) {
  std::stop_source stop;
  const std::future<void> explained = std::async(
      std::launch::async, [&] { explain_limit(result, variant, {.stop = stop.get_token(), .alone = true}); });
  while (explained.wait_for(kInterruptPollTime) != std::future_status::ready) {
    if (catch_interrupts()) stop.request_stop();
  }
}

// Shows `safe` with the outcome of each weakening. After an interrupt, the rest are not searched.
ExitStatus check_assumptions(const Program& program, nlohmann::json safe, const CheckOptions& options,
                             const ShowChecked& show_checked) {
  const std::map<std::string, std::string> weakenings = weakenings_of(program);
  nlohmann::json& items = safe["weakenings"] = nlohmann::json::array();
  for (const auto& [name, value] : weakenings) items.push_back(weakening_json(name, value, nullptr));
  const auto show = [&] { return show_checked(safe, "", {}); };
  auto item = items.begin();
  const auto record = [&](const Result& result) { add_outcome(*item, parse_result(result.json)); };
  for (const auto& [name, value] : weakenings) {
    if (catch_interrupts()) break;
    Variant weakened = program.variant;
    for (const auto& [setting, to] : defines_of_weakening(name, value)) weakened.defines[setting] = to;
    Result result;
    CheckOptions own = options;
    own.show = with_files_for(weakening_label(*item), options.show);
    own.show.json = true;  // Only its outcome is shown.
    try {
      result = search(build_program(weakened), own, [&](const Result& cut_short) {
                 record(cut_short);
                 return show();
               }).result;
    } catch (const InputError& error) {
      result = make_result(weakened, Stopped{.reason = error.what()});
    }
    record(result);
    if (!result.trace.empty()) save_trace(result.trace, own.show);
    ++item;
  }
  return show();
}

}  // namespace

uint64_t usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : kMaxThreads;
}

void add_search_options(CLI::App& app, CheckOptions& options) {
  add_count_option(app, "--workers", options.workers, kMaxThreads, "Threads (default: all cores)");
  add_count_option(app, "--max-states", options.max_states, UINT64_MAX,
                   "End as incomplete past this many states (default: 1.2e10)");
  add_count_option(app, "--max-depth", options.max_depth, UINT32_MAX,
                   "End as incomplete past this depth (default: 100,000)");
  app.add_option("--memory", options.memory_bytes,
                 "The most resident memory, as 8GiB (default: most of what is free)")
      ->transform(CLI::AsSizeValue(false).description(""))
      ->type_name("SIZE");
  app.add_option(
         "--disk", options.disk_bytes,
         "The most disk in $TMPDIR or /var/tmp, for what outgrows the memory (default: most of what is free)")
      ->transform(CLI::AsSizeValue(false).description(""))
      ->type_name("SIZE");
  // Off by default, since the second search guards every `safe`. It saves under a second of a safe variant.
  // Turn it on only to test the first search by itself. See journal/bugs/verdicts-second-search.md.
  app.add_flag("--no-second-search", options.no_second_search)
      ->envname("RINGCHECK_NO_SECOND_SEARCH")
      ->group("");
}

void limit_memory_for(const CheckOptions& options) {
  limit_memory(options.memory_bytes > 0
                   ? options.memory_bytes
                   : std::max(machine_memory().available_bytes / 5 * 4, kLeastMemoryLimitBytes));
}

ShowOptions with_files_for(std::string_view name, const ShowOptions& options) {
  for (size_t number = 1;; ++number) {
    const std::string own = number == 1 ? std::string(name) : fmt::format("{}~{}", name, number);
    const auto named = [&](std::filesystem::path path) -> std::string {
      return path.empty() ? path : path.replace_extension(own + path.extension().string());
    };
    ShowOptions files{
        .full = options.full, .trace_out = named(options.trace_out), .html = named(options.html)};
    if (claim_outputs({files.trace_out, files.html})) return files;
  }
}

nlohmann::json job_of(const Result& result, const std::string& file) {
  nlohmann::json job = parse_result(result.json);
  job["file"] = file;
  return job;
}

std::optional<Result> check_aside(const Program& program, CheckOptions options, const std::stop_token& stop) {
  options.workers = 1;
  options.disk_bytes = 0;
  std::atomic<bool> cancel = false;
  const std::stop_callback on_stop(stop, [&] { cancel = true; });
  SearchProgress progress(false);
  std::optional<Result> shown;
  Stage::Ending ending;
  do {
    const Stage stage(program, chain_options(options), ending.next);
    LocalHunt unused(*stage.program(), options.show, progress.watch, shown);
    ending = check_on_threads(stage, options, progress, unused, cancel, {.stop = stop});
  } while (!ending.next.empty() && !cancel);
  if (cancel || rests_on_defaults(program, options, ending.result)) return {};
  const nlohmann::json job = parse_result(ending.result.json);
  if (!job.at("reason").is_null() || (options.assumptions && job.at("verdict") == "safe")) return {};
  return std::move(ending.result);
}

ExitStatus check_variant(const Program& program, const std::string& file, const CheckOptions& options,
                         const ShowChecked& show) {
  Searched searched = search(program, options, [&](const Result& cut_short) {
    return show(job_of(cut_short, file), cut_short.trace, {});
  });
  if (options.engine() == "fast" && searched.result.trace.empty())
    explain_limit_until_interrupt(searched.result, program.variant);
  const nlohmann::json job = job_of(searched.result, file);
  if (options.assumptions && job.at("verdict") == "safe")
    return check_assumptions(program, job, options, show);
  return show(job, searched.result.trace, searched.traces);
}

}  // namespace ringcheck::cli

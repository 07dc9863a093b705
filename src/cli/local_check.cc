#include "cli/local_check.h"

#include <fmt/core.h>
#include <sched.h>

#include <cstdlib>
#include <future>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/machine_memory.h"
#include "base/memory_limit.h"
#include "base/work_time.h"
#include "cli/check_disk.h"
#include "cli/interrupt.h"
#include "cli/local_hunt.h"
#include "cli/named_files.h"
#include "cli/options.h"
#include "cli/search_alarm.h"
#include "cli/terminal.h"
#include "coordinator/common/clock.h"
#include "job/final_progress.h"
#include "job/plan.h"
#include "job/threads.h"
#include "language/frontend.h"
#include "language/held_clocks.h"
#include "reference/checker/checker.h"
#include "reference/merged/merged.h"
#include "report/result.h"
#include "report/weakenings.h"
#include "search/member.h"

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
    stopped_ = {.reason = finding.empty() ? "" : "; " + finding, .states = states, .depth = depth};
    has_finding = !finding.empty();
    if (line_) line_->show(line);
  }

  // Of a search whose states are not the result's.
  void show_line(const std::string& line) {
    const std::lock_guard lock(mutex_);
    if (line_) line_->show(line);
  }

  // A short search ends before it is ever shown.
  void count(const SearchOutcome& ended, bool has_path) {
    const std::lock_guard lock(mutex_);
    const std::optional<FoundViolation>& found = ended.violation;
    stopped_.reason = found && has_path ? "; " + finding_text(found->kind, found->depth) : "";
    stopped_.states = ended.states;
    stopped_.depth = ended.depth;
  }

  void forget_finding() {
    const std::lock_guard lock(mutex_);
    stopped_.reason.clear();
  }

  SearchOutcome cut_short(Cause cause, const std::string& reason) {
    const std::lock_guard lock(mutex_);
    line_.reset();
    return {.cause = cause,
            .reason = reason + stopped_.reason,
            .states = stopped_.states,
            .depth = stopped_.depth};
  }

  // A search that has found a violation goes on until it has a trace.
  Cause limit_reached(const TimeLimits& limits, bool has_trace) const {
    if (has_finding && !has_trace) return Cause::kNone;
    return limits.reached(spent.ms(), coordinator::unix_time_ms(), has_trace);
  }

  // With no limit, the threads are spared the counting.
  WorkTime* time_for(const TimeLimits& limits) { return limits.max_ms > 0 ? &spent : nullptr; }
  double seconds() const { return watch.seconds(); }

  const Stopwatch watch;
  WorkTime spent;
  std::atomic<bool> has_finding = false;

 private:
  std::mutex mutex_;
  SearchOutcome stopped_;
  std::optional<ProgressLine> line_;
};

std::string search_progress(uint64_t states, uint64_t depth, uint64_t width, double states_per_s,
                            const std::optional<StateRange>& expected = {}, bool is_unordered = false) {
  return fmt::format("{}{}, {} {}, {} wide, {} states/s", counted(states, "state"),
                     expected ? of_expected(expected->least, expected->most) : "",
                     is_unordered ? "message" : "depth", depth, with_commas(width),
                     with_commas(static_cast<uint64_t>(states_per_s)));
}

std::string reason_of_alarm(Cause cause, const CheckOptions& options) {
  return cause == Cause::kStopped ? kInterruptedReason : reason_at(cause, options.time);
}

Reductions reductions_of(const CheckOptions& options) {
  Reductions reductions = options.small_steps ? kSmallSteps : Reductions();
  for (const std::string& name : options.without)
    reductions = reductions.without(kReductions.find(name).value());
  // A thread's eager step can meet a violation before others have had the time to meet theirs.
  return options.all_kinds ? reductions.without(Reduction::kEagerSteps) : reductions;
}

JobPlan plan_of(const Program& program, const CheckOptions& options) {
  PlanOptions plan{.limits = limits_of(options.max_states, options.max_depth),
                   .exhaustive = options.exhaustive,
                   .shortest_trace = options.time.shortest_trace,
                   .second_search = !options.no_second_search};
  plan.induces &= options.without.empty();
  plan.proofs.switched_off = reductions_of(options).switched_off;
  if (options.chooses_steps()) {
    plan.chosen = {.engine = options.engine(),
                   .compile = {reductions_of(options)},
                   .every_step = options.small_steps,
                   .late_receives = options.all_kinds};
  }
  return {std::make_shared<const Program>(program), plan};
}

// A find is replayed whatever stops the job, for as long as its limits allow.
JobPlan::Step step_after(const JobPlan& plan, SearchOutcome outcome, const CheckOptions& options,
                         const SearchProgress& progress, const SearchAlarm& alarm, ChildControl children) {
  if (!outcome.violation && !plan.has_violation())
    return plan.next(std::move(outcome), Errands(ChildControl{alarm.token(), children.alone}));
  children.overtime = options.time.for_replay(progress.spent.ms(), coordinator::unix_time_ms());
  try {
    return plan.next(outcome, Errands(children));
  } catch (const ChildFailed& error) {
    if (!outcome.violation) throw;
    return plan.without_trace(std::move(outcome), Cause::kNoTrace, error.what());
  }
}

JobPlan::Step search_alone(const JobPlan& plan, const CheckOptions& options, SearchProgress& progress,
                           ChildControl child) {
  child.room = CheckDisk(options.disk_bytes).room_for_child();
  child.progress = [&, watch = Stopwatch()](uint64_t states) {
    progress.show_line(fmt::format("{}: {}, {} states/s", plan.name(), counted(states, "state"),
                                   with_commas(static_cast<uint64_t>(states / watch.seconds()))));
  };
  return plan.search_alone(Errands(child));
}

// `model` is that of the search before, which has the code for this one if that is the same.
JobPlan::Step check_on_threads(const JobPlan& plan, const CheckOptions& options, SearchProgress& progress,
                               LocalHunt& hunt, const SearchAlarm& alarm, const ChildControl& children,
                               std::shared_ptr<const Model>& model) {
  if (plan.is_alone()) return search_alone(plan, options, progress, {alarm.token(), children.alone});
  const std::atomic<bool>& cancel = alarm.flag();
  const Search& due = plan.due();
  const std::string name = due.name.empty() ? "" : due.name + ": ";
  const CheckDisk disk(options.disk_bytes);
  ThreadOptions search;
  search.cancel = &cancel;
  search.threads = options.workers;
  search.limits = due.limits;
  search.memory_bytes = memory_limit_bytes();
  search.scratch = disk.scratch();
  if (plan.is_hunt()) search.spread_after_states = 0;
  search.final_progress = final_progress(*due.program);
  search.progress = [&](const MemberStatus& status) {
    progress.show(
        status.states, std::max(status.closed_levels, 1U) - 1, status.finding,
        plan.is_hunt() ? (status.finding.empty() ? counted(status.runs, "random run") + " with no violation"
                                                 : status.finding)
        : status.traced_steps > 0
            ? fmt::format("found a violation; {} of its trace so far", counted(status.traced_steps, "step"))
            : fmt::format("{}{}, {} MiB", name,
                          search_progress(status.states, status.level, status.width, status.states_per_second,
                                          status.expected_states, status.is_unordered()),
                          with_commas(status.group_memory_bytes >> 20)));
  };
  const ChildControl compiling{alarm.token(), children.alone};
  const auto compile_due = [&] { model = compile_search(due, compiling); };
  if (!plan.is_try()) {
    compile_due();
  } else if (const std::optional<std::string> failure = Errands(compiling).failure_of(compile_due)) {
    return plan.without_try(*failure, Errands(compiling));
  }
  if (plan.has_random_runs() && children.alone) hunt.begin(model, search.limits);
  search.between_slices = [&](uint64_t states) {
    hunt.work(states);
    return hunt.ends_search(states);
  };
  SearchOutcome outcome = search_on_threads(model, search);
  progress.count(outcome, due.limits.traces);
  disk.explain(outcome);
  hunt.finish(outcome, cancel);
  if ((outcome.verdict == Verdict::kIncomplete || outcome.cause == Cause::kStopped) && cancel) {
    outcome.cause = alarm.cause();
    outcome.reason = reason_of_alarm(outcome.cause, options);
    if (!plan.is_hunt()) outcome.violation = hunt.unreplayed();
  }
  return step_after(plan, std::move(outcome), options, progress, alarm, children);
}

ReferenceResult search_reference(const Semantics& semantics, bool numbered, const CheckOptions& options,
                                 SearchProgress& progress, const SearchAlarm& alarm) {
  const uint32_t max_depth = limits_of(options.max_states, options.max_depth).depth_limit();
  Cause stopped_by = Cause::kNone;
  const auto why_stop = [&](const ReferenceResult& so_far) -> std::string {
    progress.show(so_far.states, so_far.depth, "",
                  search_progress(so_far.states, so_far.depth, so_far.levels.back(),
                                  so_far.states / progress.seconds()));
    stopped_by = alarm.cause();
    if (stopped_by != Cause::kNone) return reason_of_alarm(stopped_by, options);
    if (so_far.depth <= max_depth) return "";
    return fmt::format("the search passed its limit of depth {}", max_depth);
  };
  const Refusable refusable;
  ReferenceResult found = check_reference(semantics, {.max_states = options.max_states,
                                                      .all_kinds = options.all_kinds,
                                                      .why_stop = why_stop,
                                                      .numbered = numbered});
  if (found.cause == Cause::kStopped)
    found.cause = stopped_by == Cause::kNone ? Cause::kDepthLimit : stopped_by;
  return found;
}

struct Searched {
  JobVerdict verdict;
  double seconds = 0;
  int64_t spent_ms = 0;       // Of its `max_time`.
  std::vector<Trace> traces;  // Of the reference checker.

  Result result() const { return result_of(verdict, seconds); }
};

JobPlan::Step check_on_reference(const JobPlan& plan, const CheckOptions& options, SearchProgress& progress,
                                 const SearchAlarm& alarm, std::vector<Trace>& traces) {
  const Program& program = *plan.due().program;
  const auto semantics = plan.due().engine == Engine::kLiteral
                             ? literal_semantics(program, {.repaired_losses = options.retransmit})
                             : merged_semantics(program, plan.due().compile.reductions);
  const ReferenceResult found = search_reference(*semantics, plan.due().numbered, options, progress, alarm);
  JobPlan::Step step = plan.next(found, Errands(ChildControl{alarm.token(), true}));
  if (std::holds_alternative<JobVerdict>(step)) traces = found.traces;
  return step;
}

// `last_words` gets the result if an interrupt has to end the process.
Searched search(const Program& program, const CheckOptions& options,
                const std::function<ExitStatus(const Result&)>& last_words) {
  SearchProgress progress;
  const WorkTime::Scope scope(progress.time_for(options.time));
  std::optional<JobVerdict> shown;
  std::optional<NextSearch> next;
  std::shared_ptr<const Model> model;
  for (JobPlan plan = plan_of(program, options);; plan = plan.after(next.value())) {
    LocalHunt hunt(plan, options.show, progress.watch, shown, options.time.first_trace);
    const auto cut_short = [&](Cause cause, const std::string& why) {
      return Searched{hunt.with_shown(plan.stopped(progress.cut_short(cause, why))), progress.seconds(),
                      progress.spent.ms()};
    };
    const InterruptDeadline deadline(
        [&] { return last_words(cut_short(Cause::kStopped, kInterruptedReason).result()); });
    progress.has_finding = false;
    const SearchAlarm alarm([&, &interrupted = catch_interrupts()] {
      return interrupted ? Cause::kStopped : progress.limit_reached(options.time, hunt.has_shown());
    });
    try {
      std::vector<Trace> traces;
      JobPlan::Step step =
          plan.due().engine == Engine::kFast
              ? check_on_threads(plan, options, progress, hunt, alarm, {.alone = true}, model)
              : check_on_reference(plan, options, progress, alarm, traces);
      if (auto* verdict = std::get_if<JobVerdict>(&step))
        return {hunt.with_shown(std::move(*verdict)), progress.seconds(), progress.spent.ms(),
                std::move(traces)};
      next = std::get<NextSearch>(std::move(step));
      if (plan.due().is_proof() || plan.is_alone() || plan.is_hunt()) hunt.show(next->early);
      if (std::vector<std::string> news = plan.after(*next).news(); news != plan.news())
        hunt.tell(std::move(news));
      if (next->early) progress.forget_finding();
      if (next->early) hunt.keep(*std::move(next->early));
    } catch (const ChildFailed& error) {
      if (alarm.flag()) return cut_short(alarm.cause(), reason_of_alarm(alarm.cause(), options));
      const bool lacks_room = dynamic_cast<const ChildTooLarge*>(&error) != nullptr;
      return cut_short(lacks_room ? Cause::kNoRoom : Cause::kStopped, error.what());
    } catch (const std::bad_alloc&) {
      return cut_short(Cause::kNoRoom, no_room_reason(memory_limit_bytes(), nullptr));
    } catch (const InputError& error) {
      if (!shown) throw;
      return cut_short(Cause::kBadVariant, error.what());
    }
  }
}

// An interrupt only ends the sampling. So does the end of the time that is allowed for it past a limit.
void explain_cost_until_interrupt(JobVerdict& verdict, const TimeLimits& limits, int64_t spent_ms) {
  const auto is_late = [&, watch = Stopwatch()] {
    const int64_t elapsed_ms = spent_ms + static_cast<int64_t>(watch.seconds() * 1000);
    return limits.reached(elapsed_ms - kExplainingMs, coordinator::unix_time_ms() - kExplainingMs, false) !=
           Cause::kNone;
  };
  std::stop_source stop;
  const std::future<void> explained = std::async(std::launch::async, [&] {
    explain_cost(verdict, Errands(ChildControl{.stop = stop.get_token(), .alone = true}));
  });
  while (explained.wait_for(kInterruptPollTime) != std::future_status::ready) {
    if (catch_interrupts() || is_late()) stop.request_stop();
  }
}

// Shows `safe` with the outcome of each weakening. After an interrupt, the rest are not searched.
ExitStatus check_assumptions(const Program& program, nlohmann::json safe, const CheckOptions& options,
                             const ShowChecked& show_checked, SpentTime& spent) {
  const std::map<std::string, std::string> weakenings = weakenings_of(program);
  nlohmann::json& items = safe["weakenings"] = nlohmann::json::array();
  for (const auto& [name, value] : weakenings) items.push_back(weakening_json(name, value, nullptr));
  const auto show = [&] { return show_checked(safe, "", {}); };
  auto item = items.begin();
  const int64_t least_ms = assured_ms(options.time.max_ms, spent.rungs * weakenings.size());
  auto to_come = static_cast<int64_t>(spent.rungs_left * weakenings.size());
  const auto record = [&](const Result& result) { add_outcome(*item, parse_result(result.json)); };
  for (const auto& [name, value] : weakenings) {
    if (catch_interrupts()) break;
    Variant weakened = program.variant;
    for (const auto& [setting, to] : defines_of_weakening(name, value)) weakened.defines[setting] = to;
    Result result;
    CheckOptions own = options;
    own.show = with_files_for(weakening_label(*item), options.show);
    own.show.json = true;  // Only its outcome is shown.
    // They share one `max_time`, and a hopeless one must leave some to those after it.
    const int64_t free_ms =
        std::max<int64_t>(options.time.max_ms - spent.weakenings_ms - least_ms * to_come, 0);
    if (options.time.max_ms > 0) own.time.max_ms = least_ms + (--to_come == 0 ? free_ms : free_ms / 2);
    own.time.spent_ms = 0;
    try {
      const Searched searched = search(build_program(weakened), own, [&](const Result& cut_short) {
        record(cut_short);
        return show();
      });
      spent.weakenings_ms += searched.spent_ms;
      result = searched.result();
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

// The searches by levels are the usual ones if only proofs have what is switched off.
bool CheckOptions::chooses_steps() const {
  return engine() != Engine::kFast || small_steps ||
         std::ranges::any_of(without, [](const std::string& name) {
           return (kReductions[kReductions.find(name).value()].preserves & Preserved::kLeastDepth) != 0;
         });
}

uint64_t usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : kMaxThreads;
}

void add_search_options(CLI::App& app, CheckOptions& options) {
  add_count_option(app, "--workers", options.workers, kMaxThreads, "Threads (default: all cores)");
  add_count_option(app, "--max-states", options.max_states, UINT64_MAX,
                   "End as incomplete past this many states (default: 1.2e10)");
  add_count_option(app, "--max-depth", options.max_depth, UINT32_MAX,
                   "End as incomplete past this depth (default: 2,000,000, or 100,000 if no proof is tried)");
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
  SearchProgress progress(false);
  const WorkTime::Scope scope(progress.time_for(options.time));
  const SearchAlarm alarm(
      [&] { return stop.stop_requested() ? Cause::kStopped : progress.limit_reached(options.time, false); });
  const std::atomic<bool>& cancel = alarm.flag();
  std::optional<JobVerdict> shown;
  std::shared_ptr<const Model> model;
  for (JobPlan plan = plan_of(program, options); !cancel;) {
    LocalHunt unused(plan, options.show, progress.watch, shown);
    JobPlan::Step step = check_on_threads(plan, options, progress, unused, alarm, {.stop = stop}, model);
    if (const auto* next = std::get_if<NextSearch>(&step)) {
      plan = plan.after(*next);
      continue;
    }
    JobVerdict& verdict = std::get<JobVerdict>(step);
    // The alarm hears of a stop later than a child does, whose findings the verdict then lacks.
    if (cancel || stop.stop_requested() || verdict.outcome.cause != Cause::kNone ||
        (options.assumptions && verdict.is(Verdict::kSafe)))
      break;
    return result_of(std::move(verdict), progress.seconds());
  }
  return {};
}

JobVerdict verdict_of_check(const Program& program, const CheckOptions& options) {
  return search(program, options, [](const Result&) { return ExitStatus::kIncomplete; }).verdict;
}

ExitStatus check_variant(const Program& program, const std::string& file, const CheckOptions& options,
                         const ShowChecked& show, SpentTime* spent) {
  SpentTime alone;
  if (spent == nullptr) spent = &alone;
  const bool has_time = options.time.reached(0, coordinator::unix_time_ms(), false) == Cause::kNone;
  Searched searched = search(program, options, [&](const Result& cut_short) {
    return show(job_of(cut_short, file), cut_short.trace, {});
  });
  if (has_time) explain_cost_until_interrupt(searched.verdict, options.time, searched.spent_ms);
  spent->own_ms += searched.spent_ms;
  nlohmann::json job = result_json(searched.verdict, searched.seconds);
  job["file"] = file;
  if (options.assumptions && searched.verdict.is(Verdict::kSafe))
    return check_assumptions(program, job, options, show, *spent);
  return show(job, searched.verdict.trace, searched.traces);
}

}  // namespace ringcheck::cli

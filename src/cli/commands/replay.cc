// `ringcheck replay`: runs a saved trace on the reference checker, or tries it on a changed variant.
#include <fmt/core.h>

#include <array>
#include <nlohmann/json.hpp>

#include "base/printable.h"
#include "cli/local_check.h"
#include "cli/options.h"
#include "cli/terminal.h"
#include "cli/variants.h"
#include "job/replay.h"
#include "language/frontend.h"
#include "language/tables/settings.h"
#include "reference/checker/refusals.h"
#include "reference/checker/search_on.h"
#include "reference/trace/numbering.h"
#include "report/result.h"
#include "report/trace_text.h"
#include "report/verdict_text.h"

namespace ringcheck::cli {
namespace {

constexpr size_t kEventsBeforeBlock = 6;
constexpr int kMostRaises = 3;
constexpr uint64_t kStatesToCheck = 2'000'000;
constexpr std::array<const char*, 3> kTransplantOutcomes = {"blocked", "harmless", "violates"};

struct ReplayOptions {
  std::string trace;
  std::string on;
  std::vector<std::string> defines;
  ShowOptions show;
};

// The changed variant takes the trace's -D options for the parameters that it still has and for settings, and
// then the user's.
Program changed_program(const Trace& trace, const ReplayOptions& options) {
  Defines defines = parse_defines(options.defines);
  Defines inherited = trace.variant.defines;
  for (const auto& [name, value] : defines) {
    if (name.starts_with(kSettingPrefix))
      forget_bounds_of_pairs(inherited, name.substr(kSettingPrefix.size()));
  }
  if (options.on.empty()) {
    defines.merge(inherited);
    return build_program({trace.variant.files, defines});
  }
  const std::set<std::string> parameters = parameter_names(options.on);
  Defines of_pairs;  // Those of the form fabric.NAME.PAIR, which count only if it still has that queue pair.
  for (const auto& old : inherited) {
    if (old.first.starts_with(kSettingPrefix) || parameters.contains(old.first))
      (std::ranges::count(old.first, '.') > 1 ? of_pairs : defines).insert(old);
  }
  for (const QueuePair& pair : load_program(options.on, defines).queue_pairs) {
    std::ranges::copy_if(of_pairs, std::inserter(defines, defines.end()),
                         [&](const auto& old) { return old.first.ends_with('.' + pair.name); });
  }
  return load_program(options.on, defines);
}

struct TriedWithRoom {
  Program program;
  Transplant tried;
  bool decided = false;
};

// As in a check, a default bound that made a step wait must not decide, so the trace is tried again with more
// room.
TriedWithRoom try_with_room(const Program& program, const Trace& trace, const Program& changed) {
  Bounds raised;
  for (int raises = 0;; ++raises) {
    TriedWithRoom attempt{with_bounds(changed, raised)};
    const Program& other = attempt.program;
    attempt.tried = transplant(program, trace, other);
    SearchedOn found = search_on(other, attempt.tried);
    Needs needs;
    if (const std::optional<Trace>& broken = attempt.tried.trace) {
      needs = needs_of_trace(changed, other, *broken);
      attempt.decided = needs.empty() && why_misnumbered(other, *broken).empty() &&
                        why_abort_is_in_doubt(other, *broken).empty();
      if (attempt.decided) return attempt;
      attempt.tried = {.event = attempt.tried.event, .explanation = "No violation is sure to follow."};
    } else if (found.saw_all) {
      found.reached.resize(other.points.count);
      needs = needs_of(changed, other, found.reached, Claimed::kSafe);
      attempt.decided = needs.empty() && !has_left_out_runs(other, found.reached) && !has_fair_goal(other);
      needs.late_receives.clear();
    }
    if (needs.empty()) return attempt;
    const std::optional<Bounds> larger = raise_bounds(changed, raised, needs);
    if (!larger || raises == kMostRaises) {
      attempt.tried.explanation += " But a default bound made a step wait there.";
      return attempt;
    }
    raised = *larger;
  }
}

// The search on from the old execution has seen only a sample, so only a `safe` can vouch for the rest.
bool check_whole(const Program& other, Transplant& tried) {
  // One thread will do for so few states, and many would wait for each other at each level of a deep variant.
  const CheckOptions options{.workers = 1, .max_states = kStatesToCheck, .show = {.json = true}};
  limit_memory_for(options);
  const JobVerdict verdict = verdict_of_check(other, options);
  const bool safe = verdict.is(Verdict::kSafe);
  tried.explanation +=
      safe ? " A check of the whole variant finds it safe."
           : fmt::format(" So one may still follow: a check of the whole variant, up to {}, gives {}.",
                         counted(kStatesToCheck, "state"), verdict_label(result_json(verdict, 0)));
  return safe;
}

std::string transplant_text(const Program& program, const Narration& old, const Program& other,
                            const Transplant& tried, bool decided) {
  const TextStyle style = output_style();
  const bool violates = tried.result == Transplant::kViolates;
  std::string out = fmt::format("{}: {}\n",
                                style.paint(violates  ? TextStyle::kRed
                                            : decided ? TextStyle::kGreen
                                                      : TextStyle::kYellow,
                                            kTransplantOutcomes.at(tried.result)),
                                printable(variant_label(nlohmann::json{{"file", other.variant.files[0].name},
                                                                       {"params", params_json(other)}})));
  if (program.variant.fabric != other.variant.fabric) {
    out += style.paragraph("  ! ",
                           fmt::format("The trace was found on version {} of the fabric, and is tried on "
                                       "version {}. That alone may change the answer.",
                                       program.variant.fabric, other.variant.fabric),
                           TextStyle::kYellow);
  }
  out += style.paragraph("  ", tried.explanation);
  if (tried.where.line != 0 && !violates) {
    out += style.paragraph("    ", fmt::format("{}: {}", file_and_line(other.variant, tried.where),
                                               source_line(other.variant, tried.where)));
  }
  if (violates) return out + '\n';
  if (tried.result == Transplant::kBlocked && tried.event < old.events.size()) {
    out += "\nThe old trace, up to the event that cannot happen:\n";
    out += events_excerpt(program, old, tried.event - std::min<size_t>(tried.event, kEventsBeforeBlock),
                          tried.event + 1, style);
  }
  return out + "\nThat rules out this one execution. `ringcheck check` tries all the others.\n";
}

ExitStatus replay_changed(const Program& program, const Trace& trace, const ReplayOptions& options) {
  const Program changed = changed_program(trace, options);
  auto [other, tried, decided] = try_with_room(program, trace, changed);
  decided = decided || check_whole(changed, tried);
  const Narration old = narrate(program, trace);
  const std::string new_trace = tried.trace ? write_trace(*tried.trace) : "";
  if (options.show.json) {
    using nlohmann::json;
    print_output(
        json_line(
            {{"file", other.variant.files[0].name},
             {"params", params_json(other)},
             {"fabric_version", other.variant.fabric},
             {"outcome", kTransplantOutcomes.at(tried.result)},
             {"decided", decided},
             {"event", tried.event < old.events.size() ? json(tried.event + 1) : json()},
             {"events", old.events.size()},
             {"where", tried.where.line == 0 ? json() : json(file_and_line(other.variant, tried.where))},
             {"explanation", tried.explanation},
             {"violation", tried.trace
                               ? violation_json(violated_in(other, *tried.trace, Violated::kNotSearchedFor))
                               : json()}}) +
        '\n');
  }
  if (!options.show.output_is_taken()) print_output(transplant_text(program, old, other, tried, decided));
  if (tried.trace && !options.show.json) {
    show_trace(new_trace, options.show);
  } else {
    save_trace(new_trace, options.show);
  }
  return tried.result == Transplant::kViolates ? ExitStatus::kViolation
         : decided                             ? ExitStatus::kOk
                                               : ExitStatus::kIncomplete;
}

ExitStatus run_replay(const ReplayOptions& options) {
  check_outputs(options.show);
  const std::string text = read_input_file(options.trace, kMaxTraceBytes);
  try {
    if (options.on.empty() && options.defines.empty()) {
      show_trace(text, options.show);
      return ExitStatus::kViolation;
    }
    const Trace trace = read_trace(text);
    if (!trace.packed.empty()) {
      throw InputError(fmt::format("{}: error: a trace of over {} cannot be tried on another variant",
                                   options.trace, counted(kPackedSteps, "literal step")));
    }
    return replay_changed(build_program(trace.variant), trace, options);
  } catch (const ReplayError& error) {
    if (options.trace.ends_with(".ring")) {
      throw InputError(
          fmt::format("{0}: error: this is not a trace; `ringcheck check {0} --trace-out FILE` saves one",
                      options.trace));
    }
    throw InputError(fmt::format("{}: error: the trace does not replay: {}", options.trace, error.what()));
  }
}

Action define_replay(CLI::App& app) {
  auto options = std::make_shared<ReplayOptions>();
  app.add_option("TRACE", options->trace, "A file saved by --trace-out")->required()->type_name("");
  app.add_option("--on", options->on, "Say where the execution stops being possible on this variant")
      ->type_name("FILE");
  add_define_option(app, options->defines, false);
  app.add_flag("--json", options->show.json, "Print one JSON object, and nothing else");
  add_trace_options(app, options->show);
  return [options] { return run_replay(*options); };
}

const Command kReplay("replay", Section::kLocal, "Replay a trace on the reference checker", define_replay);

}  // namespace
}  // namespace ringcheck::cli

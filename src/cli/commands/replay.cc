// `ringcheck replay`: runs a saved trace on the reference checker, or tries it on a changed variant.
#include <fmt/core.h>

#include <array>
#include <nlohmann/json.hpp>

#include "base/printable.h"
#include "cli/local_check.h"
#include "cli/options.h"
#include "cli/terminal.h"
#include "cli/variants.h"
#include "job/retrial.h"
#include "language/frontend.h"
#include "language/setting_defines.h"
#include "language/tables/settings.h"
#include "report/result.h"
#include "report/trace_text.h"
#include "report/verdict_text.h"

namespace ringcheck::cli {
namespace {

constexpr size_t kEventsBeforeBlock = 6;
constexpr uint64_t kStatesToCheck = 2'000'000;
constexpr std::array<const char*, 3> kTransplantOutcomes = {"blocked", "harmless", "violates"};

struct ReplayOptions {
  std::string trace;
  std::string on;
  std::vector<std::string> defines;
  ShowOptions show;
};

// The changed variant takes the trace's -D options for the parameters and settings that it still has, and
// then the user's.
Program changed_program(const Variant& written, const ReplayOptions& options) {
  Defines defines = parse_defines(options.defines);
  Defines inherited = written.defines;
  std::erase_if(inherited, [](const auto& old) {
    return old.first.starts_with(kSettingPrefix) && !language::is_setting_define(old.first);
  });
  for (const auto& [name, value] : defines) {
    if (name.starts_with(kSettingPrefix))
      forget_bounds_of_pairs(inherited, name.substr(kSettingPrefix.size()));
  }
  if (options.on.empty()) {
    defines.merge(inherited);
    return build_program({written.files, defines});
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

struct Retried {
  Transplant tried;
  ExitStatus status = ExitStatus::kViolation;
  std::vector<std::string> caveats;  // Of a check that found it safe.
};

// Unless the old run still leads to a violation, the status is that of a check of the whole variant.
Retried retry_and_check(const Program& program, const Trace& trace, const Program& changed, Bounds room) {
  Transplant tried = retry_trace(program, trace, changed, room);
  if (tried.trace) return {std::move(tried)};

  // One thread will do for so few states, and many would wait for each other at each level of a deep variant.
  const CheckOptions options{.workers = 1, .max_states = kStatesToCheck, .show = {.json = true}};
  limit_memory_for(options);
  const JobVerdict verdict = verdict_of_check(changed, options);
  const Bounds first_room = room;
  for (const auto& [name, value] : verdict.raised) room[name] = std::max(room[name], value);
  if (room != first_room) tried = retry_trace(program, trace, changed, room);
  if (tried.trace) return {std::move(tried)};

  if (verdict.is(Verdict::kViolation)) {
    Trace found = read_confirmed_trace(verdict.trace);
    return {
        {.result = Transplant::kViolates,
         .event = tried.event,
         .where = found.violation.where,
         .explanation = fmt::format(
             "The old execution was followed for {}, and no violation was seen from there. But a check of "
             "the whole variant finds a violation ({}): {}.",
             counted(tried.event, "event"), name_of(found.violation.kind), found.violation.message),
         .trace = std::move(found)}};
  }
  const nlohmann::json result = result_json(verdict, 0);
  tried.explanation +=
      verdict.is(Verdict::kSafe)
          ? " A check of the whole variant finds it safe."
          : fmt::format(
                " That rules out nothing, and may rest on a default bound: a check of the whole variant, "
                "up to {}, gives {}.",
                counted(kStatesToCheck, "state"), verdict_label(result));
  return {std::move(tried), status_of(result, {}), result.at("caveats")};
}

std::string transplant_text(const Program& program, const Narration& old, const Program& other,
                            const Retried& retried) {
  const Transplant& tried = retried.tried;
  const bool decided = retried.status != ExitStatus::kIncomplete;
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
  for (const std::string& caveat : retried.caveats)
    out += style.paragraph("  ! ", caveat, TextStyle::kYellow);
  if (tried.result == Transplant::kBlocked && tried.event < old.events.size()) {
    out += "\nThe old trace, up to the event that cannot happen:\n";
    out += events_excerpt(program, old, tried.event - std::min<size_t>(tried.event, kEventsBeforeBlock),
                          tried.event + 1, style);
  }
  return out + "\n`ringcheck check` gives the whole result.\n";
}

ExitStatus replay_changed(const Program& program, const Trace& trace, const ReplayOptions& options) {
  Variant written = trace.variant;
  const Bounds raised = take_raised_bounds(written);
  const Program other = changed_program(written, options);
  const Retried retried = retry_and_check(program, trace, other, raised);
  const auto& [tried, status, caveats] = retried;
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
             {"decided", status != ExitStatus::kIncomplete},
             {"event", tried.event < old.events.size() ? json(tried.event + 1) : json()},
             {"events", old.events.size()},
             {"where", tried.where.line == 0 ? json() : json(file_and_line(other.variant, tried.where))},
             {"explanation", tried.explanation},
             {"caveats", caveats},
             {"violation",
              tried.trace ? violation_json(violated_in(build_program(tried.trace->variant), *tried.trace))
                          : json()}}) +
        '\n');
  }
  if (!options.show.output_is_taken()) print_output(transplant_text(program, old, other, retried));
  if (tried.trace && !options.show.json) {
    show_trace(new_trace, options.show);
  } else {
    save_trace(new_trace, options.show);
  }
  return status;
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

// `ringcheck check`: searches a variant, a sweep or a manifest on this machine.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/local_run.h"
#include "cli/nights.h"
#include "cli/options.h"
#include "cli/terminal.h"
#include "job/errands.h"
#include "language/length/length.h"
#include "report/profile.h"
#include "report/reductions.h"
#include "report/result.h"
#include "report/verdict_text.h"

namespace ringcheck::cli {
namespace {

struct CheckCommand {
  std::vector<std::string> files;
  std::vector<std::string> defines;
  std::optional<Growth> growth;
  std::string junit;
  bool profile = false;
  CheckOptions options;
};

// The result has shown the first trace.
void show_other_kinds(const std::vector<Trace>& traces, const ShowOptions& options) {
  std::vector<std::string> kinds;
  for (const Trace& trace : traces) {
    kinds.push_back(fmt::format("{} at depth {}", name_of(trace.violation.kind), trace.depth()));
    if (kinds.size() == 1) continue;
    const ShowOptions own = with_files_for(name_of(trace.violation.kind), options);
    if (options.json) {
      save_trace(write_trace(trace), own);
    } else {
      print_output("\n");
      show_trace(write_trace(trace), own);
    }
  }
  if (!options.json && !kinds.empty()) print_output(fmt::format("\nKinds found: {}.\n", listed(kinds)));
}

Manifest variants_to_check(const CheckCommand& command) {
  if (std::ranges::none_of(command.files, has_json_suffix))
    return sweep_manifest(command.files, command.defines, {}, command.growth);
  if (command.files.size() > 1 || !command.defines.empty() || command.growth)
    throw InputError(
        "error: a manifest lists its own files and parameters, so give it alone and without -D or --grow");
  return read_manifest(command.files[0]);
}

ExitStatus show_profile(const ManifestEntry& entry, const ShowOptions& options) {
  const Program program = load_program(entry.file, entry.defines);
  require_fixed_length(program, "--profile");
  nlohmann::json job = {{"file", entry.file}, {"params", params_json(program)}};
  try {
    const Errands errands(ChildControl{.alone = true});
    const Profile profile = errands.profile_or_fail(program.variant);
    job["profile"] = profile_json(profile);
    job["cheaper_settings"] = cheaper_settings_json(profile, errands.cheaper_settings(program, profile));
    add_reductions_off(job, Errands().reductions_off({&program, 1}, kHasty));
  } catch (const ChildFailed& error) {
    print_note(fmt::format("{}: error: {}", variant_label(job), error.what()));
    return ExitStatus::kIncomplete;
  }
  const TextStyle style = output_style();
  print_output(options.json ? json_line(job) + '\n'
                            : style.paint(TextStyle::kBold, "profile: " + variant_label(job)) + '\n' +
                                  profile_text(job, style) + reductions_text(job, style));
  return ExitStatus::kOk;
}

ExitStatus run_check(const CheckCommand& command) {
  const CheckOptions& options = command.options;
  void_old_reports({.junit = command.junit});
  check_outputs(options.show);
  if ((options.all_kinds || options.assumptions) &&
      (options.show.trace_out == "-" || options.show.html == "-")) {
    throw InputError(fmt::format("error: {} writes a file for each {}, so name a file for the trace",
                                 options.all_kinds ? "--all-kinds" : "--assumptions",
                                 options.all_kinds ? "kind" : "setting"));
  }
  limit_memory_for(options);
  const Manifest manifest = variants_to_check(command);
  if (command.profile) {
    if (manifest.entries.size() != 1) throw InputError("error: --profile takes one variant");
    return show_profile(manifest.entries[0], options.show);
  }
  if (manifest.entries.size() > 1 || has_json_suffix(command.files[0]) || !command.junit.empty() ||
      command.growth) {
    if (options.all_kinds) throw InputError("error: --all-kinds takes one variant, and no --junit");
    return check_manifest(manifest, options, command.junit);
  }
  const ManifestEntry& only = manifest.entries[0];
  const auto show = [&](const nlohmann::json& job, const std::string& trace,
                        const std::vector<Trace>& kinds) {
    if (job.contains("weakenings"))
      return show_result(job, "", {.json = options.show.json, .require_covers = options.show.require_covers});
    const ExitStatus status = show_result(job, trace, options.show);
    if (options.all_kinds) show_other_kinds(kinds, options.show);
    return status;
  };
  return check_variant(load_program(only.file, only.defines), only.file, options, show);
}

Action define_check(CLI::App& app) {
  auto command = std::make_shared<CheckCommand>();
  CheckOptions* options = &command->options;
  app.add_option("FILE", command->files, "The variants, or one manifest")->required()->type_name("");
  add_define_option(app, command->defines, true);
  add_grow_option(app, command->growth);
  add_search_options(app, *options);
  add_time_options(app, options->time);
  add_assumptions_option(app, options->assumptions);
  add_exhaustive_option(app, options->exhaustive);
  add_result_options(app, options->show);
  add_trace_options(app, options->show);
  add_junit_option(app, command->junit);
  const auto reference_flags = {
      app.add_flag("--all-kinds", options->all_kinds,
                   "Give the shortest trace of each kind of violation; implies --reference"),
      app.add_flag("--reference", options->reference, "Use the reference checker: one thread, whole states"),
      app.add_flag("--literal", options->literal, "Merge no steps; implies --reference"),
      app.add_flag("--retransmit", options->retransmit,
                   "Add the losses that retransmission repairs; implies --literal")};
  CLI::Option* small_steps =
      app.add_flag("--small-steps", options->small_steps,
                   "Pull no steps, and so search the states that the reference checker does");
  for (CLI::Option* flag : reference_flags) flag->excludes(small_steps);
  std::vector<std::string> reductions;
  for (const Reduction reduction : kReductions) reductions.emplace_back(kReductions[reduction].name);
  CLI::Option* without =
      app.add_option("--without", options->without, "Switch a reduction off, to measure or test it")
          ->type_name("NAME")
          ->allow_extra_args(false)
          ->check(CLI::IsMember(reductions));
  CLI::Option* profile = app.add_flag("--profile", command->profile,
                                      "Say where the states come from, by a sample, and give no verdict");
  for (CLI::Option* flag : reference_flags) profile->excludes(flag);
  profile->excludes(small_steps, without, "--assumptions", "--require-covers", "--junit", "--trace-out",
                    "--html");
  return [command] { return run_check(*command); };
}

const Command kCheck("check", Section::kLocal, "Search a variant, a sweep or a manifest on this machine",
                     define_check);

}  // namespace
}  // namespace ringcheck::cli

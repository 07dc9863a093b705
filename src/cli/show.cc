#include "cli/show.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/terminal.h"
#include "language/frontend.h"
#include "report/profile.h"
#include "report/reductions.h"
#include "report/result.h"
#include "report/stored_result.h"
#include "report/trace_html.h"
#include "report/trace_text.h"
#include "report/verdict_text.h"
#include "report/weakenings.h"

namespace ringcheck::cli {

void check_outputs(const ShowOptions& options) {
  if (options.json && (options.trace_out == "-" || options.html == "-")) {
    throw InputError("error: --json needs standard output to itself, so name a file for the trace");
  }
  check_writable(options.trace_out);
  check_writable(options.html);
}

ExitStatus status_of(const nlohmann::json& job, const ShowOptions& options) {
  const StoredResult result(job);
  if (result.verdict == Verdict::kViolation) return ExitStatus::kViolation;
  if (result.verdict == Verdict::kIncomplete) return ExitStatus::kIncomplete;
  if (!result.vacuity.empty()) {
    print_note(fmt::format("{}: error: it is safe, but {}", variant_label(job), result.vacuity));
    return ExitStatus::kIncomplete;
  }
  if (!options.require_covers) return ExitStatus::kOk;
  const std::vector<std::string>& missed = result.missed_covers;
  for (const std::string& name : missed) {
    print_note(fmt::format("{}: error: the cover \"{}\" is required, but was never reached",
                           variant_label(job), name));
  }
  return missed.empty() ? ExitStatus::kOk : ExitStatus::kIncomplete;
}

std::string events_text(const std::string& trace_file, const ShowOptions& options, const TextStyle& style) {
  const Trace trace = read_confirmed_trace(trace_file);
  const Program program = build_program(trace.variant);
  return trace_text(program, narrate(program, trace), style, options.full);
}

void save_trace(const std::string& trace_file, const ShowOptions& options) {
  const auto save = [&](const std::string& path, const char* what, const auto& make) {
    if (path.empty()) return;
    if (trace_file.empty()) return print_note(fmt::format("There is no trace, so {} was not written.", path));
    write_output_file(path, make());
    if (path != "-") print_note(fmt::format("Wrote {} to {}.", what, path));
  };
  save(options.trace_out, "the trace", [&] { return trace_file; });
  save(options.html, "the page", [&] { return trace_html(trace_file); });
}

ExitStatus show_result(const nlohmann::json& job, const std::string& trace_file, const ShowOptions& options) {
  if (options.json) print_output(json_line(job) + '\n');
  if (!options.output_is_taken()) {
    const TextStyle style = output_style();
    print_output(verdict_text(job, style) + grounds_text(job, style) + weakenings_text(job, style) +
                 profile_text(job, style) + reductions_text(job, style));
    if (!trace_file.empty()) print_output('\n' + events_text(trace_file, options, style));
  }
  save_trace(trace_file, options);
  return status_of(job, options);
}

void show_trace(const std::string& trace_file, const ShowOptions& options, bool confirmed) {
  const Trace trace = confirmed ? read_confirmed_trace(trace_file) : read_trace(trace_file);
  const Program program = build_program(trace.variant);
  if (options.json) print_output(make_result(program, trace).json + '\n');
  if (!options.output_is_taken()) {
    const Narration narration = narrate(program, trace);
    const TextStyle style = output_style();
    print_output(trace_opening(program, narration, style) + '\n' +
                 trace_text(program, narration, style, options.full));
  }
  save_trace(trace_file, options);
}

}  // namespace ringcheck::cli

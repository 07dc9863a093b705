// `ringcheck test`: holds variants to their `// expect` lines, on this machine.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "cli/local_run.h"
#include "cli/nights.h"
#include "cli/options.h"
#include "cli/terminal.h"
#include "language/expect_lines.h"
#include "language/limits.h"
#include "report/result.h"

namespace ringcheck::cli {
namespace {

struct TestCommand {
  std::vector<std::string> files;
  std::string junit;
  bool as_manifest = false;
  CheckOptions options;
};

// As a manifest's `expect`.
std::string expectation_text(const ExpectLine& line) {
  std::vector<std::string_view> kinds;
  kinds.reserve(line.kinds.size());
  for (const ViolationKind kind : line.kinds) kinds.push_back(name_of(kind));
  return line.safe       ? "safe"
         : kinds.empty() ? "violation"
                         : fmt::format("violation {}", fmt::join(kinds, "|"));
}

// A manifest may list a variant only once. So a line that overlaps an earlier one gives its other variants
// singly.
nlohmann::json jobs_of(const std::vector<std::pair<ManifestEntry, Sweep>>& lines) {
  nlohmann::json jobs;
  std::map<std::string, std::string> expected;  // By label.
  for (const auto& [entry, sweep] : lines) {
    const auto add_job = [&, &line = entry](const nlohmann::json& params) {
      jobs.push_back({{"file", line.file}, {"params", params}, {"expect", line.expect}});
    };
    Manifest one;
    add_sweep(one, entry, sweep);
    if (std::ranges::none_of(one.entries,
                             [&](const auto& each) { return expected.contains(each.label()); })) {
      add_job(std::map(sweep.begin(), sweep.end()));
    } else {
      for (const LoadedEntry& loaded : load_entries(one)) {
        const auto earlier = expected.find(loaded.listed->label());
        if (earlier == expected.end()) {
          add_job(loaded.listed->defines);
        } else if (earlier->second != entry.expect) {
          throw InputError(fmt::format("{}: error: a manifest cannot expect both `{}` and `{}`",
                                       earlier->first, earlier->second, entry.expect));
        }
      }
    }
    for (const ManifestEntry& each : one.entries) expected.emplace(each.label(), each.expect);
  }
  return jobs;
}

ExitStatus run_test(const TestCommand& command) {
  if (!command.as_manifest) void_old_reports({.junit = command.junit});
  check_outputs(command.options.show);
  Manifest manifest;
  std::vector<std::pair<ManifestEntry, Sweep>> lines;
  for (const std::string& file : command.files) {
    for (const ExpectLine& line : parse_expect_lines(file, read_input_file(file, limits::kSourceBytes))) {
      const auto& [entry, sweep] =
          lines.emplace_back(ManifestEntry{.file = file, .expect = expectation_text(line)}, line.sweep());
      add_sweep(manifest, entry, sweep);
    }
  }
  if (command.as_manifest) {
    const CheckOptions& options = command.options;
    nlohmann::json text = {{"jobs", jobs_of(lines)}};
    if (options.show.require_covers) text["require_covers"] = true;
    if (options.exhaustive) text["exhaustive"] = true;
    if (options.max_states != CheckOptions().max_states) text["max_states"] = options.max_states;
    if (options.max_depth > 0) text["max_depth"] = options.max_depth;
    print_output(json_line(text) + '\n');
    return ExitStatus::kOk;
  }
  limit_memory_for(command.options);
  return check_manifest(manifest, command.options, command.junit);
}

Action define_test(CLI::App& app) {
  auto command = std::make_shared<TestCommand>();
  app.add_option("FILE", command->files, "Variants with `// expect` lines")->required()->type_name("");
  add_search_options(app, command->options);
  add_exhaustive_option(app, command->options.exhaustive);
  add_result_options(app, command->options.show);
  add_trace_options(app, command->options.show);
  add_junit_option(app, command->junit);
  app.add_flag("--manifest", command->as_manifest, "Search nothing, and print the lines as a manifest")
      ->excludes("--junit", "--trace-out", "--html");
  return [command] { return run_test(*command); };
}

const Command kTest("test", Section::kLocal, "Check the `// expect` lines of variants on this machine",
                    define_test);

}  // namespace
}  // namespace ringcheck::cli

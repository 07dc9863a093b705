// Parses the command line, runs one command, and turns what it throws into an exit status.
#include <fmt/core.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <map>

#include "base/build_id.h"
#include "base/error.h"
#include "base/printable.h"
#include "base/restarted.h"
#include "cli/command.h"
#include "cli/missing_values.h"
#include "cli/named_files.h"
#include "cli/terminal.h"
#include "coordinator/helper_main.h"
#include "job/errands.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::cli {
namespace {

constexpr std::array<const char*, 3> kHeadings = {"On one machine", "On a cluster", "Running a cluster"};

// Leaves out which options exclude which: a clash gets its own message.
class BriefFormatter : public CLI::Formatter {
 public:
  std::string make_option_opts(const CLI::Option* option) const override {
    const std::string full = CLI::Formatter::make_option_opts(option);
    return full.substr(0, full.find(" Excludes:"));
  }
};

std::string usage_message(const CLI::App& app, const CLI::ParseError& error) {
  const std::vector<std::string> extra = app.remaining(true);
  const auto chosen = app.get_subcommands();
  if (chosen.empty() && !extra.empty() && !extra[0].starts_with('-')) {
    std::vector<std::string> names;
    for (const Command* command : commands()) names.emplace_back(command->name);
    return fmt::format("unknown command '{}'{}\nSee `ringcheck --help`.", extra[0],
                       language::suggestion(extra[0], names));
  }
  std::string hint;
  if (!chosen.empty() && !extra.empty() && !extra[0].starts_with('-')) {
    const auto has = [&](const char* option) { return chosen[0]->get_option_no_throw(option) != nullptr; };
    const char* option = extra[0].find('=') != std::string::npos ? "-D" : "--on";
    if (has(option)) hint = fmt::format("Did you mean `{} {}`? ", option, extra[0]);
  }
  return fmt::format("{}\n{}See `ringcheck {}--help`.", error.what(), hint,
                     chosen.empty() ? "" : chosen[0]->get_name() + " ");
}

ExitStatus run(int argc, char** argv) {
  CLI::App app("A model checker for RDMA ring protocols.", "ringcheck");
  app.set_version_flag("--version",
                       [] { return fmt::format("ringcheck {} (build {})", RINGCHECK_VERSION, build_id()); });
  app.footer(
      "Exit status: 0 safe or done, 1 violation, 2 bad input, 3 incomplete, 4 refused or unreachable.");
  app.formatter(std::make_shared<BriefFormatter>());
  app.require_subcommand(0, 1);
  std::map<const CLI::App*, Action> actions;
  for (const Command* command : commands()) {
    CLI::App* parser = app.add_subcommand(command->name, command->summary);
    parser->group(kHeadings.at(static_cast<size_t>(command->section)));
    actions[parser] = command->define(*parser);
  }
  const std::vector<std::string> words(argv + 1, argv + argc);
  try {
    refuse_empty_words(app, words);
    app.parse(argc, argv);
    for (const CLI::App* command : app.get_subcommands()) {
      require_values(*command, words);
      note_named_files(*command);
    }
  } catch (const CLI::Success& request) {  // --help or --version.
    app.exit(request);
    return ExitStatus::kOk;
  } catch (const CLI::ParseError& error) {
    void_reports_named_in(words);
    throw InputError(usage_message(app, error));
  } catch (const std::exception&) {
    void_reports_named_in(words);
    throw;
  }
  if (app.get_subcommands().empty()) throw InputError(app.help());
  const ExitStatus status = actions.at(app.get_subcommands()[0])();
  require_whole_output();
  return status;
}

int fail(const std::exception& error, ExitStatus status) {
  std::fflush(stdout);
  std::fputs((printable_lines(error.what()) + "\n").c_str(), stderr);
  return static_cast<int>(status);
}

}  // namespace
}  // namespace ringcheck::cli

int main(int argc, char** argv) {
  using ringcheck::cli::ExitStatus;
  ringcheck::close_files_of_last_process();
  std::signal(SIGCHLD, SIG_DFL);  // If it is ignored, the kernel discards how each child ended.
  if (argc == 2 && argv[1] == ringcheck::kChildArgument) ringcheck::serve_job_child();
  if (argc == 2 && argv[1] == ringcheck::coordinator::kHelperArgument)
    ringcheck::coordinator::serve_as_helper();
  ringcheck::cli::fill_closed_streams();
  try {
    return static_cast<int>(ringcheck::cli::run(argc, argv));
  } catch (const ringcheck::cli::CommandError& error) {
    return ringcheck::cli::fail(error, error.status);
  } catch (const ringcheck::InputError& error) {
    return ringcheck::cli::fail(error, ExitStatus::kBadInput);
  } catch (const std::exception& error) {
    return ringcheck::cli::fail(error, ExitStatus::kRefused);
  }
}

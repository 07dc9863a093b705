// The table of commands. A command is one file of commands/, which defines one Command at namespace scope:
//
//   Action define_down(CLI::App& app) {
//     auto options = std::make_shared<DownOptions>();
//     app.add_option("--dir", options->dir, "The cluster's folder")->required();
//     return [options] { return run_down(*options); };
//   }
//   const Command kDown("down", Section::kOperate, "Stop a local cluster", define_down);
//
// An action may throw: main prints what() and exits with a CommandError's own status, with kBadInput for an
// InputError, and with kRefused for anything else. The table is filled before main starts and only read
// afterwards.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <vector>

#include "cli/exit_status.h"

namespace ringcheck::cli {

using Action = std::function<ExitStatus()>;

// The heading under which --help lists a command.
enum class Section { kLocal, kCluster, kOperate };

struct Command {
  // Adds the command to the table. `define` declares its options, and returns what runs once they are parsed.
  Command(const char* name, Section section, const char* summary, Action (*define)(CLI::App&)) noexcept;

  const char* name;
  Section section;
  const char* summary;
  Action (*define)(CLI::App&);
};

// Every command, by section and then by name.
std::vector<const Command*> commands();

}  // namespace ringcheck::cli

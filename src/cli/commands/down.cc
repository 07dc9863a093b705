// `ringcheck down`: stops the nodes that `up` started. Their folders stay, for the next `up`.
#include <fmt/core.h>

#include "base/error.h"
#include "cli/command.h"
#include "cli/local_cluster.h"
#include "cli/terminal.h"

namespace ringcheck::cli {
namespace {

ExitStatus run_down(const std::filesystem::path& dir) {
  if (!std::filesystem::exists(dir / "cluster.json")) {
    throw InputError(fmt::format("There is no cluster in {}: it has no cluster.json.", dir.string()));
  }
  const LocalCluster cluster(dir);
  print_output(fmt::format("Stopped {} of {} nodes.\n", stop_nodes(cluster.nodes), cluster.nodes.size()));
  return ExitStatus::kOk;
}

Action define_down(CLI::App& app) {
  auto dir = std::make_shared<std::string>();
  app.add_option("--dir", *dir, "The folder that `up` was given")->type_name("DIR")->required();
  return [dir] { return run_down(*dir); };
}

const Command kDown("down", Section::kOperate, "Stop a cluster that `up` started; its jobs and results stay",
                    define_down);

}  // namespace
}  // namespace ringcheck::cli

// `ringcheck drain`: takes workers out of service without losing any work.
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/printable.h"
#include "cli/options.h"
#include "cli/terminal.h"

namespace ringcheck::cli {
namespace {

struct DrainOptions {
  ClientOptions client;
  std::vector<std::string> names;
  bool wait = false;
  bool undo = false;
};

// One that is not listed has been away for too long to hold anything.
std::vector<std::string> not_yet_drained(Client& client, const std::vector<std::string>& names) {
  const nlohmann::json fleet = client.get("/workers");
  std::vector<std::string> left;
  for (const nlohmann::json& worker : fleet.at("workers")) {
    const std::string name = worker.at("name");
    const bool holds_nothing = worker.at("state") == "drained" || worker.at("state") == "revoked";
    if (!holds_nothing && std::ranges::count(names, name) > 0) left.push_back(name);
  }
  return left;
}

// With the serial, a try that is held up on its way overturns no later order.
void give_order(Client& client, const nlohmann::json& order) {
  for (;;) {
    try {
      client.post("/drain", order, client.get("/workers").at("serial").get<std::string>());
      return;
    } catch (const ApiError& error) {
      if (error.code != "overtaken") throw;
    }
  }
}

ExitStatus run_drain(const DrainOptions& options) {
  Client client(options.client);
  give_order(client, {{"workers", options.names}, {"draining", !options.undo}});
  ProgressLine progress;
  while (options.wait) {
    const std::vector<std::string> left = not_yet_drained(client, options.names);
    if (left.empty()) break;
    progress.show(printable(fmt::format("waiting for {} to hand over", fmt::join(left, ", "))));
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
  const char* state = options.undo ? "back in service" : options.wait ? "drained" : "draining";
  for (const std::string& name : options.names)
    print_output(fmt::format("{} is {}\n", printable(name), state));
  return ExitStatus::kOk;
}

Action define_drain(CLI::App& app) {
  auto options = std::make_shared<DrainOptions>();
  app.add_option("WORKER", options->names, "The workers' names")->required();
  CLI::Option* wait =
      app.add_flag("--wait", options->wait, "Return once they hold nothing and can be stopped");
  app.add_flag("--undo", options->undo, "Give them work again")->excludes(wait);
  add_client_options(app, options->client);
  return [options] { return run_drain(*options); };
}

const Command kDrain("drain", Section::kOperate, "Move all work off some workers", define_drain);

}  // namespace
}  // namespace ringcheck::cli

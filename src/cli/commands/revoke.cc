// `ringcheck revoke`: bars workers, and voids the `safe`s that they had a part in.
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/printable.h"
#include "cli/options.h"
#include "cli/terminal.h"
#include "report/words.h"

namespace ringcheck::cli {
namespace {

struct RevokeOptions {
  ClientOptions client;
  std::vector<std::string> workers;
  bool undo = false;
};

// With `As-Of`, a try that is held up on its way overturns no later order. Of two that cross, the revocation
// prevails.
nlohmann::json give_revocation(Client& client, const RevokeOptions& options) {
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
    try {
      return client.post("/revoke", {{"workers", options.workers}, {"undo", options.undo}},
                         client.get("/workers").at("last_order").dump());
    } catch (const ApiError& error) {
      if (error.code != "overtaken" || options.undo) throw;
    }
  }
}

ExitStatus run_revoke(const RevokeOptions& options) {
  Client client(options.client);
  const nlohmann::json answer = give_revocation(client, options);
  const char* state = options.undo ? "may join again, with an empty folder" : "is revoked";
  for (const std::string& worker : options.workers)
    print_output(fmt::format("{} {}\n", printable(worker), state));
  if (options.undo) return ExitStatus::kOk;
  print_output(fmt::format("{} lost a `safe` to a revocation, and will run again.\n",
                           counted(answer.at("voided").get<uint64_t>(), "job")));
  print_note(
      "If somebody may have copied worker.key, change that key too: it lets them join under any other name.");
  return ExitStatus::kOk;
}

Action define_revoke(CLI::App& app) {
  auto options = std::make_shared<RevokeOptions>();
  app.add_option("WORKER", options->workers, "The workers' names or ids")->required();
  app.add_flag("--undo", options->undo, "Let these names join again. What was void stays void");
  add_client_options(app, options->client);
  return [options] { return run_revoke(*options); };
}

const Command kRevoke("revoke", Section::kOperate, "Bar some workers, and run their safe jobs again",
                      define_revoke);

}  // namespace
}  // namespace ringcheck::cli

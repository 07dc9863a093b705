// `ringcheck token`: makes a user's token, or revokes all of that user's.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/options.h"
#include "cli/terminal.h"
#include "coordinator/api/access.h"
#include "coordinator/common/clock.h"

namespace ringcheck::cli {
namespace {

struct TokenOptions {
  ClientOptions client;
  std::string user;
  bool admin = false;
  bool read_only = false;
  double lifetime_s = 0;
  bool revoke = false;
};

ExitStatus run_token(const TokenOptions& options) {
  coordinator::check_user_name(options.user);
  if (options.revoke) {
    Client client(options.client);
    // With the time, a try that is held up on its way voids no later token.
    client.post("/revoke", {{"user", options.user}}, client.get("/cluster").at("time").dump());
    print_output(fmt::format("All tokens made for {} until now are revoked.\n", options.user));
    return ExitStatus::kOk;
  }
  if (options.client.cluster.empty()) throw InputError("Give --cluster PATH, or set RINGCHECK_CLUSTER.");
  const std::string key = read_cluster_file(options.client.cluster).coordinator_key();
  using coordinator::Role;
  coordinator::Caller caller{options.user, options.admin ? Role::kAdmin : Role::kUser,
                             coordinator::unix_time_ms()};
  if (options.read_only) caller.role = Role::kReader;
  if (options.lifetime_s > 0) caller.expires_ms = caller.issued_ms + std::llround(options.lifetime_s * 1000);
  print_output(coordinator::make_token(key, caller) + "\n");
  return ExitStatus::kOk;
}

Action define_token(CLI::App& app) {
  auto options = std::make_shared<TokenOptions>();
  app.add_option("USER", options->user, "Whose token")->type_name("")->required();
  CLI::Option* admin =
      app.add_flag("--admin", options->admin, "Let it act for any user, drain workers and revoke");
  CLI::Option* read_only =
      app.add_flag("--read-only", options->read_only, "Let it see, and change nothing")->excludes(admin);
  const std::map<std::string, double> units = {{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86'400}};
  CLI::Option* expires =
      app.add_option("--expires", options->lifetime_s,
                     "How long it lasts, as 90s, 15m, 12h or 30d (default: for ever)")
          ->transform(CLI::AsNumberWithUnit(units, CLI::AsNumberWithUnit::UNIT_REQUIRED).description(""))
          ->check(CLI::Range(1.0, 36'500.0 * 86'400).description(""))
          ->type_name("TIME");
  app.add_flag("--revoke", options->revoke, "Instead, revoke all of this user's tokens")
      ->excludes(admin, read_only, expires);
  add_client_options(app, options->client);
  return [options] { return run_token(*options); };
}

const Command kToken("token", Section::kOperate, "Print a new token for a user, or revoke that user's",
                     define_token);

}  // namespace
}  // namespace ringcheck::cli

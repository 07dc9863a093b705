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
  bool revoke = false;
};

ExitStatus run_token(const TokenOptions& options) {
  coordinator::check_user_name(options.user);
  if (options.revoke) {
    Client(options.client).post("/revoke", {{"user", options.user}});
    print_output(fmt::format("All tokens made for {} until now are revoked.\n", options.user));
    return ExitStatus::kOk;
  }
  if (options.client.cluster.empty()) throw InputError("Give --cluster PATH, or set RINGCHECK_CLUSTER.");
  const std::string key = read_cluster_file(options.client.cluster).coordinator_key();
  print_output(coordinator::make_token(key, {options.user, options.admin, coordinator::unix_time_ms()}) +
               "\n");
  return ExitStatus::kOk;
}

Action define_token(CLI::App& app) {
  auto options = std::make_shared<TokenOptions>();
  app.add_option("USER", options->user, "Whose token")->type_name("")->required();
  CLI::Option* admin =
      app.add_flag("--admin", options->admin, "Let it act for any user, drain workers and revoke");
  app.add_flag("--revoke", options->revoke, "Instead, revoke all of this user's tokens")->excludes(admin);
  add_client_options(app, options->client);
  return [options] { return run_token(*options); };
}

const Command kToken("token", Section::kOperate, "Print a new token for a user, or revoke that user's",
                     define_token);

}  // namespace
}  // namespace ringcheck::cli

// A client of the HTTP API in docs/api.md. It asks one coordinator after another until one answers, so every
// request must be safe to repeat. For one thread at a time.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <stdexcept>
#include <string>

#include "base/bookmark_file.h"
#include "base/cluster_file.h"
#include "cli/exit_status.h"
#include "net/http_client.h"

namespace ringcheck::cli {

struct ClientOptions {
  std::string cluster;      // The path of cluster.json.
  double patience_s = 0;    // How long to go on trying when no coordinator serves; 0 for the defaults.
  bool plain_http = false;  // Send the token unencrypted, even off loopback.
  std::string token{};      // In place of the user's.
};

// A request that was refused, or that no coordinator served. what() is ready to print.
class ApiError : public CommandError {
 public:
  using CommandError::CommandError;

  std::string code;             // The API's, or "unreachable".
  std::optional<size_t> index;  // Of the job to blame, for `bad_variant`.
  bool fate_unknown = false;    // Some attempt may have taken effect, or may yet.
};

class Client {
 public:
  // Throws InputError if there is no cluster file or no token.
  explicit Client(const ClientOptions& options);

  // `target` follows /api/v1, as "/jobs/7". These throw ApiError.
  nlohmann::json get(const std::string& target);
  std::string get_bytes(const std::string& target);
  nlohmann::json post(const std::string& target, const nlohmann::json& body, const std::string& as_of = "");

  // A post that the coordinator may hold for `hold_s`. It outwaits a long outage, unless no coordinator has
  // ever answered this client.
  nlohmann::json long_poll(const std::string& target, const nlohmann::json& body, double hold_s);

 private:
  struct Call {
    std::string target;
    std::string body;  // Empty for a GET.
    double hold_s = 0;
    bool outwait = false;
    std::string as_of{};
  };
  net::HttpRequest request_to(size_t coordinator, std::string target, double timeout_s) const;
  void find_a_live_coordinator();
  std::string call(const Call& request);
  bool swap_bar_list();
  double patience_s(const Call& request, bool fate_unknown) const;

  ClusterFile cluster_;
  std::string token_;
  BookmarkFile bookmark_;
  net::Tls tls_;  // Null if all traffic may be plain.
  double patience_s_;
  size_t current_;  // The coordinator to ask first.
  bool ever_answered_ = false;
};

// `text` as one value of a URL's query.
std::string url_encoded(std::string_view text);

}  // namespace ringcheck::cli

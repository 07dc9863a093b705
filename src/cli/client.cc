#include "cli/client.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>
#include <utility>

#include "base/error.h"
#include "base/service_limits.h"
#include "cli/bookmark_path.h"
#include "cli/terminal.h"
#include "coordinator/common/encoding.h"
#include "coordinator/common/refusal.h"

namespace ringcheck::cli {
namespace {

using net::HttpReply;
using net::HttpRequest;
using nlohmann::json;

// Long enough for the coordinators to elect a leader, and short enough for a refusal to be quick.
constexpr double kRefusalPatienceS = 4;
constexpr double kUnknownFatePatienceS = 15;
constexpr double kOutagePatienceS = 3600;
// A paused coordinator takes connections and never answers. The limit doubles each round, for a slow one.
constexpr double kProbeTimeoutS = 1;
constexpr double kFirstTimeoutS = kFirstClientTimeout.count();
constexpr double kLastTimeoutS = 24;

// Null unless the API itself has refused. A proxy's answers can have the same statuses, and any body.
json refusal_in(const HttpReply& reply) {
  json body = json::parse(reply.body, nullptr, false);
  if (!body.is_object() || !body["error"].is_object()) return {};
  json& detail = body["error"];
  const auto is_it = [&](const coordinator::RefusalKind& kind) {
    return std::cmp_equal(kind.status, reply.status) && detail["code"] == kind.code;
  };
  return detail["message"].is_string() && std::ranges::any_of(coordinator::kRefusalKinds, is_it) ? detail
                                                                                                 : json();
}

ApiError error_of(const HttpReply& reply) {
  json detail = refusal_in(reply);
  if (detail.is_null()) {
    ApiError error(ExitStatus::kRefused,
                   reply.status == 0 ? reply.body
                                     : fmt::format("HTTP status {}, but no answer of the API", reply.status));
    error.fate_unknown = reply.sent;
    return error;
  }
  const bool bad_input =
      reply.status == 400 || reply.status == 404 || reply.status == 409 || reply.status == 413;
  ApiError error(bad_input ? ExitStatus::kBadInput : ExitStatus::kRefused, detail["message"]);
  error.code = detail["code"];
  if (detail["index"].is_number_unsigned()) error.index = detail["index"].get<size_t>();
  error.fate_unknown =
      error.code == coordinator::kFateUnknown.code || error.code == coordinator::kInternal.code;
  return error;
}

// A key that the API's every answer to this request has.
std::string key_of_answer(const std::string& target, const std::string& body) {
  static const std::map<std::string, std::string> kKeys = {
      {"cancel", "jobs"},   {"cluster", "build"},  {"drain", "workers"},
      {"jobs", "jobs"},     {"summary", "nights"}, {"trace", "variant"},
      {"variant", "files"}, {"wait", "jobs"},      {"workers", "workers"}};
  const std::string path = target.substr(0, target.find('?'));
  const std::string route = path.substr(path.rfind('/') + 1);
  if (route == "runs") return body.empty() ? "runs" : "records";
  if (route == "revoke") return json::parse(body).contains("user") ? "user" : "workers";
  return path == "/jobs/" + route ? "job" : kKeys.at(route);
}

bool is_object_with(const std::string& text, const std::string& key) {
  bool has_key = false;
  const auto keep_nothing = [&](int depth, json::parse_event_t event, const json& parsed) {
    has_key |= depth == 1 && event == json::parse_event_t::key && parsed == key;
    return depth == 0;
  };
  return json::parse(text, keep_nothing, false).is_object() && has_key;
}

// What is not the API's answer may come from the proxy of a coordinator that is down.
bool worth_retrying(unsigned status, const ApiError& failure) {
  return failure.code.empty() || status == 429 || (status >= 500 && status != 507);
}

ClusterFile cluster_of(const ClientOptions& options) {
  if (options.cluster.empty()) {
    throw InputError(
        "No cluster is named: give --cluster PATH, or set RINGCHECK_CLUSTER, to a cluster.json.");
  }
  return read_cluster_file(options.cluster);
}

// Plain HTTP is enough on loopback, unless the operator has given the API certificates.
bool is_local(const ClusterFile& cluster) {
  return cluster.api_ca.empty() &&
         std::ranges::all_of(cluster.coordinators, net::is_loopback, &CoordinatorAddress::host);
}

std::string request_body(const json& body) {
  return body.dump(-1, ' ', false, json::error_handler_t::replace);
}

}  // namespace

Client::Client(const ClientOptions& options)
    : cluster_(cluster_of(options)),
      token_(options.token.empty() ? cluster_.token() : options.token),
      bookmark_(bookmark_path(options.cluster, cluster_)),
      tls_(options.plain_http || is_local(cluster_) ? nullptr : net::tls_of_client(cluster_)),
      patience_s_(options.patience_s),
      current_(std::random_device()() % cluster_.coordinators.size()) {}

json Client::get(const std::string& target) { return json::parse(get_bytes(target)); }

std::string Client::get_bytes(const std::string& target) { return call({target, ""}); }

json Client::post(const std::string& target, const json& body, const std::string& as_of) {
  return json::parse(call({.target = target, .body = request_body(body), .as_of = as_of}));
}

json Client::long_poll(const std::string& target, const json& body, double hold_s) {
  return json::parse(call({target, request_body(body), hold_s, true}));
}

double Client::patience_s(const Call& request, bool fate_unknown) const {
  if (patience_s_ > 0) return patience_s_;
  if (request.outwait && ever_answered_) return kOutagePatienceS;
  return fate_unknown && !request.body.empty() ? kUnknownFatePatienceS : kRefusalPatienceS;
}

HttpRequest Client::request_to(size_t coordinator, std::string target, double timeout_s) const {
  const CoordinatorAddress& address = cluster_.coordinators[coordinator];
  return {.server = {address.host, address.api_port},
          .tls = tls_,
          .target = std::move(target),
          .timeout = std::chrono::milliseconds(std::lround(1000 * timeout_s))};
}

// Asks all of them for the dashboard's page, which needs nothing of the others. A paused coordinator then
// costs no time-out, and is not left holding a write whose fate would be unknown.
void Client::find_a_live_coordinator() {
  const size_t count = cluster_.coordinators.size();
  std::vector<HttpRequest> probes(count);
  for (size_t i = 0; i < count; ++i) probes[i] = request_to((current_ + i) % count, "/", kProbeTimeoutS);
  const std::vector<HttpReply> replies = http_race(probes);
  const auto first = std::ranges::find_if(replies, &HttpReply::status);
  current_ = (current_ + (first - replies.begin())) % count;
}

// Gives whether the cluster had lost a revocation. After a failure, the next answer leads to another try.
bool Client::swap_bar_list() {
  HttpRequest request = request_to(current_, "/api/v1/revoked", kFirstTimeoutS);
  request.token = token_;
  request.outwait_work = true;
  request.body = request_body({{"list", bookmark_.bar_list().empty() ? json() : json(bookmark_.bar_list())}});
  const HttpReply reply = http_exchange(request);
  const json answer = json::parse(reply.body, nullptr, false);
  if (reply.status != 200 || !answer.contains("revoked_again")) return false;
  bookmark_.keep_bar_list(answer.at("list"));
  return answer.at("revoked_again");
}

std::string Client::call(const Call& request) {
  const Stopwatch watch;
  if (!ever_answered_) find_a_live_coordinator();
  const size_t count = cluster_.coordinators.size();
  std::vector<std::string> problems(count);
  bool fate_unknown = false;
  bool warned = false;
  for (double timeout_s = kFirstTimeoutS;; timeout_s = std::min(2 * timeout_s, kLastTimeoutS)) {
    for (size_t tried = 0; tried < count; ++tried, current_ = (current_ + 1) % count) {
      HttpRequest attempt = request_to(current_, "/api/v1" + request.target, timeout_s + request.hold_s);
      attempt.token = token_;
      attempt.outwait_work = true;
      attempt.body = request.body;
      attempt.as_of = request.as_of;
      attempt.bookmark = bookmark_.text();
      HttpReply reply = http_exchange(attempt);
      bookmark_.keep(reply.bookmark);
      const bool is_served =
          reply.status / 100 == 2 && is_object_with(reply.body, key_of_answer(request.target, request.body));
      ever_answered_ |= is_served || !refusal_in(reply).is_null();
      // The answer may show a `safe` that is void now.
      if (names_another_list(reply.bookmark, bookmark_.bar_list()) && swap_bar_list()) {
        fate_unknown = true;
        continue;
      }
      if (is_served) return std::move(reply.body);
      ApiError failure = error_of(reply);
      fate_unknown |= failure.fate_unknown;
      failure.fate_unknown = fate_unknown;
      if (!worth_retrying(reply.status, failure)) throw ApiError(failure);
      problems[current_] = fmt::format("  {}: {}", attempt.server.text(), failure.what());
      // One whole round comes first, so that the message has a line for each coordinator.
      const bool all_tried = std::ranges::none_of(problems, &std::string::empty);
      if (all_tried && watch.seconds() >= patience_s(request, fate_unknown)) {
        ApiError error(ExitStatus::kRefused,
                       fmt::format("No coordinator could serve the request:\n{}", fmt::join(problems, "\n")));
        error.code = "unreachable";
        error.fate_unknown = fate_unknown;
        throw ApiError(error);
      }
    }
    if (request.outwait && watch.seconds() > kRefusalPatienceS && !std::exchange(warned, true)) {
      print_note(fmt::format("No coordinator is serving. Still waiting.\n{}", fmt::join(problems, "\n")));
    }
    std::this_thread::sleep_for(std::chrono::duration<double>(std::clamp(watch.seconds() / 4, 0.1, 1.0)));
  }
}

std::string url_encoded(std::string_view text) {
  std::string out;
  for (const unsigned char c : text)
    out += std::isalnum(c) != 0 ? std::string(1, c) : fmt::format("%{:02X}", c);
  return out;
}

}  // namespace ringcheck::cli

#include "coordinator/api/api.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "base/build_id.h"
#include "base/printable.h"
#include "base/service_limits.h"
#include "coordinator/api/fields.h"
#include "coordinator/api/metrics.h"

namespace ringcheck {
std::string_view web_file(std::string_view name);  // The build embeds web/.
}

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

constexpr std::string_view kJobPath = "/api/v1/jobs/";
constexpr std::chrono::microseconds kRequestCost{500};
constexpr Duration kRequestBurst = 2s;
constexpr Duration kDrainSavedWithin = 2s;
constexpr double kLatestAsOfS = 1e12;
constexpr const char* kRevoked = "this token was revoked";

bool is_about_health(const Request& request) {
  return request.method == "GET" && (request.path == "/api/v1/cluster" || request.path == "/metrics");
}

bool needs_token(const Request& request) {
  return request.path.starts_with("/api/") || request.path == "/metrics";
}

Refusal no_such_route(const Request& request) {
  return {kNotFound, printable(fmt::format("there is no route {} {:.200}", request.method, request.path))};
}

Response dashboard_file(const Request& request) {
  static const std::map<std::string, std::string> kTypes = {{".html", "text/html; charset=utf-8"},
                                                            {".js", "text/javascript; charset=utf-8"},
                                                            {".css", "text/css; charset=utf-8"},
                                                            {".svg", "image/svg+xml"},
                                                            {".png", "image/png"}};
  const std::string name = request.path.size() <= 1 ? "index.html" : request.path.substr(1);
  const auto type = kTypes.find(std::filesystem::path(name).extension());
  const std::string_view bytes = web_file(name);
  if (request.method != "GET" || type == kTypes.end() || bytes.empty()) throw no_such_route(request);
  return {
      .content_type = type->second, .body = std::string(bytes), .sandboxed = name.ends_with(".frame.html")};
}

Response saved_response(const json& body) {
  Response response = json_response(body);
  response.saved = true;
  return response;
}

// What follows the semicolon is advice for the operator, with the coordinators' folders.
std::string problem_for(const Caller& caller, const std::string& problem) {
  return caller.admin() ? problem : problem.substr(0, problem.find("; "));
}

// As the scheduler takes it. Null if the request names none.
json serial_of_drain(const Request& request) {
  if (request.as_of.empty()) return nullptr;
  std::istringstream text(request.as_of);
  uint32_t token = 0;
  char dash = 0;
  uint64_t orders = 0;
  if (!(text >> token >> dash >> orders) || dash != '-' || !text.eof())
    throw Refusal(kBadRequest, "`As-Of` must be the `serial` of /workers");
  return {{"token", token}, {"orders", orders}};
}

// By any coordinator's clock. Nothing, if the request does not say.
std::optional<int64_t> time_of_revocation_ms(const Request& request) {
  if (request.as_of.empty()) return std::nullopt;
  std::istringstream text(request.as_of);
  double before_s = 0;
  if (!(text >> before_s) || before_s <= 0 || !text.eof())
    throw Refusal(kBadRequest, "`As-Of` must be the `time` of /cluster, or the `last_order` of /workers");
  return std::llround(std::min(before_s, kLatestAsOfS) * 1000);
}

void require_admin(const Caller& caller) {
  if (!caller.admin()) throw Refusal(kForbidden, "this needs an administrator's token");
}

}  // namespace

Api::Api(std::string coordinator_key, int index, const Folder& folder, JobLog& log, Bookmarks& bookmarks,
         JobStore& store, Allowance& allowance, StoredTexts& texts, const Peers& peers, PeerPort& port,
         Leadership& leadership)
    : index_(index),
      key_(std::move(coordinator_key)),
      log_(log),
      bookmarks_(bookmarks),
      store_(store),
      peers_(peers),
      leadership_(leadership),
      revocations_(folder.path() / "revocations", log, bookmarks.bar_lists(), peers, port),
      views_(log, store, leadership),
      reports_(log, store, views_, texts),
      allowance_(allowance) {}

void Api::admit(Request& request, std::string_view authorization) {
  if (!needs_token(request)) return;
  constexpr std::string_view kScheme = "Bearer ";
  if (!authorization.starts_with(kScheme)) {
    throw Refusal(kUnauthorized, "this needs a token, in the header `Authorization: Bearer TOKEN`");
  }
  const std::optional<Caller> caller = read_token(key_, authorization.substr(kScheme.size()));
  if (!caller) throw Refusal(kUnauthorized, "this token was not made for this cluster");
  request.caller = *caller;
  check_caller(request);
  if (caller->role == Role::kReader && request.method != "GET" && request.path != "/api/v1/wait" &&
      request.path != "/api/v1/revoked") {
    throw Refusal(kForbidden, "this token is read-only");
  }
  check_rate(caller->user);
}

void Api::check_caller(const Request& request) const {
  if (!needs_token(request)) return;
  const Caller& caller = request.caller;
  if (caller.expires_ms != 0 && caller.expires_ms <= unix_time_ms()) {
    throw Refusal(kUnauthorized,
                  fmt::format("this token expired at {:%F %T} UTC", fmt::gmtime(caller.expires_ms / 1000)));
  }
  if (caller.issued_ms < revocations_.before_ms(caller.user)) {
    throw Refusal(kUnauthorized, kRevoked);
  }
}

// Only a majority knows every revocation that was acknowledged. A coordinator that cannot read the log asks
// one that can, and gives false. The caller may then learn only what an operator needs to mend it.
bool Api::confirm_caller(const Request& request) {
  next_bookmark(request);  // If it is in doubt, the sync judges it.
  bool confirmed = false;
  try {
    if (!is_about_health(request) || (log_.caught_up() && peers_.majority_runs())) {
      bookmarks_.sync();
      confirmed = true;
    }
  } catch (const Refusal& refusal) {
    if (!is_about_health(request)) throw Refusal(refusal.kind, problem_for(request.caller, refusal.what()));
  }
  check_caller(request);
  if (!confirmed && request.caller.issued_ms < revocations_.ask_others(request.caller.user, index_))
    throw Refusal(kUnauthorized, kRevoked);
  return confirmed;
}

void Api::check_rate(const std::string& user) {
  const auto now = Clock::now();
  Clock::time_point& paid_until = paid_until_[user];
  if (paid_until - now > kRequestBurst) {
    throw Refusal(kBusy, fmt::format("a user may make {} requests a second", 1s / kRequestCost));
  }
  paid_until = std::max(paid_until, now) + kRequestCost;
}

bool Api::is_sound() const { return log_.synced_within(kSignOfLifeGap); }

std::string Api::next_bookmark(const Request& request) {
  return needs_token(request) ? bookmarks_.exchange(request.bookmark, "the user " + request.caller.user) : "";
}

Response Api::serve(const Request& request) {
  using enum Work;
  static const std::map<std::string, std::pair<Response (Api::*)(const Request&), Work>> kRoutes = {
      {"POST /api/v1/jobs", {&Api::submit, kStore}},
      {"GET /api/v1/jobs", {&Api::list, kReading}},
      {"GET /api/v1/summary", {&Api::summary, kReading}},
      {"POST /api/v1/wait", {&Api::wait, kStore}},
      {"POST /api/v1/cancel", {&Api::cancel, kReading}},
      {"GET /api/v1/workers", {&Api::workers, kReading}},
      {"POST /api/v1/drain", {&Api::drain, kStore}},
      {"POST /api/v1/revoke", {&Api::revoke, kStore}},
      {"POST /api/v1/revoked", {&Api::swap_bar_list, kChecking}},
      {"GET /api/v1/cluster", {&Api::cluster, kStore}},
      {"GET /metrics", {&Api::metrics, kReading}},
      {"GET /api/v1/report", {&Api::report, kReport}},
      {"POST /api/v1/runs", {&Api::record_run, kChecking}},
      {"GET /api/v1/runs", {&Api::runs, kReading}}};
  if (!needs_token(request)) return dashboard_file(request);

  if (!is_about_health(request)) confirm_caller(request);  // Those do it themselves.
  if (const auto route = kRoutes.find(request.method + " " + request.path); route != kRoutes.end()) {
    const auto handle = [this, &request, handler = route->second.first] { return (this->*handler)(request); };
    return route->second.second == kStore ? handle()
                                          : Response{.later = handle, .work = route->second.second};
  }
  if (request.method != "GET" || !request.path.starts_with(kJobPath)) throw no_such_route(request);
  const bool of_trace = request.path.ends_with("/trace") || request.path.ends_with("/trace.html");
  return {.later = [this, &request] { return about_job(request, request.path.substr(kJobPath.size())); },
          .work = of_trace ? kTrace : kReading};
}

json Api::ask_scheduler(const json& question) {
  std::optional<json> answer = leadership_.ask(question);
  if (!answer) throw Refusal(kUnavailable, log_.ready() ? "a scheduler is being elected" : peers_.problem());
  return std::move(*answer);
}

Response Api::workers(const Request&) {
  json fleet = ask_scheduler({{"ask", "workers"}});
  fleet.erase("jobs");
  const RevokedWorkers revoked = log_.read([](const JobIndex& index) { return index.revoked_workers(); });
  fleet["revoked"] = {{"names", revoked.names}, {"ids", revoked.ids}};
  const int64_t order_ms = log_.read([](const JobIndex& index) { return index.last_order_ms(); });
  fleet["last_order"] = api_time(std::max<int64_t>(order_ms, 1));  // `As-Of` cannot be 0.
  const json serial = fleet.at("serial");
  fleet["serial"] = fmt::format("{}-{}", serial.at("token").dump(), serial.at("orders").dump());
  return json_response(fleet);
}

Response Api::drain(const Request& request) {
  require_admin(request.caller);
  const json body = parse_body(request.body);
  const Fields fields(body, {"workers", "draining"});
  const json names = fields.texts("workers", kMaxWorkersInRequest);
  const bool draining = fields.flag("draining").value_or(true);
  json order = {{"ask", "drain"}, {"workers", names}, {"draining", draining}};
  const json given_serial = serial_of_drain(request);
  json answer;
  bool sent = false;
  // Each try repeats the order, in case the scheduler has changed. The scheduler drops an order if a contrary
  // one came after its serial was read, and this client was still waiting then. So an order that is held up
  // anywhere cannot overturn one that its client gave after giving up on it. A proxy may hide that the
  // client has gone, so the client can read the serial itself.
  const auto deadline = Clock::now() + kDrainSavedWithin;
  try {
    for (;; std::this_thread::sleep_for(20ms)) {
      const std::optional<json> turn =
          sent ? leadership_.ask({{"ask", "serial"}}) : ask_scheduler({{"ask", "serial"}});
      request.check_wanted();
      if (turn) {
        order["serial"] = given_serial.is_null() ? turn->at("serial") : given_serial;
        answer = leadership_.ask(order).value_or(json::object());
        if (answer.contains("overtaken") && !given_serial.is_null())
          throw Refusal(kOvertaken, "a contrary order or an election has come since this order was given");
        sent = true;
        if (answer.value("saved", false)) break;
      }
      if (Clock::now() > deadline) throw Refusal(kFateUnknown, "");
    }
  } catch (const Refusal&) {
    if (!sent) throw;
    throw Refusal(kFateUnknown, "the change is not yet saved; send it again");
  }
  const json& unknown = answer.at("unknown");
  if (!unknown.empty())
    throw Refusal(kNotFound, fmt::format("there is no worker {:.200}", unknown[0].dump()));
  return saved_response({{"workers", names}, {"draining", draining}});
}

Response Api::revoke(const Request& request) {
  require_admin(request.caller);
  const json body = parse_body(request.body);
  const std::optional<int64_t> given_ms = time_of_revocation_ms(request);
  if (body.contains("workers")) {
    const Fields fields(body, {"workers", "undo"});
    return revoke_workers(request, fields.texts("workers", kMaxWorkersInRequest),
                          fields.flag("undo").value_or(false), given_ms);
  }
  const std::string user = Fields(body, {"user"}).text("user", 1024).value_or("");
  check_user_name(user);
  // If the client is still there once the time is fixed, it has made no token since on the strength of
  // another coordinator's answer.
  const Revocation revocation{user, std::min(given_ms.value_or(INT64_MAX), unix_time_ms())};
  request.check_wanted();
  store_.revoke(revocation);
  return saved_response({{"user", user}});
}

json Api::cluster_object(const Caller& caller, bool confirmed) const {
  const bool serves = confirmed && log_.ready() && peers_.majority_runs();
  const bool ready = serves && !peers_.status(index_).checking;
  const std::string problem =
      serves ? "this coordinator saves jobs, but is still checking its new copy of the job store for damage"
             : problem_for(caller, peers_.problem());
  const std::optional<int> leader = leadership_.leader();
  json object = {{"coordinator", index_},
                 {"ready", ready},
                 {"problem", ready ? json() : json(problem)},
                 {"troubles", serves || caller.admin() ? json(log_.troubles().lasting()) : json::array()},
                 {"leader", serves && leader ? json(*leader) : json()},
                 {"token", log_.read([](const JobIndex& index) { return index.tenure().token; })},
                 {"build", build_id()},
                 {"fabric_version", kFabricVersion},
                 {"time", api_time(unix_time_ms())},
                 {"store_bytes", log_.used_bytes()},
                 {"store_quota_bytes", store_.quota_bytes()}};
  if (!confirmed) {
    for (const char* key : {"token", "store_bytes", "store_quota_bytes"}) object[key] = nullptr;
  }
  for (int member = 0; member < kCoordinatorCount; ++member) {
    std::string state(peers_.status(member).state());
    if (member == index_ && !ready && state == "ready") state = "catching up";
    object["coordinators"].push_back({{"index", member},
                                      {"host", peers_.address(member).host},
                                      {"api_port", peers_.address(member).api_port},
                                      {"state", state},
                                      {"troubled", peers_.status(member).troubled}});
  }
  return object;
}

Response Api::cluster(const Request& request) {
  json object = cluster_object(request.caller, confirm_caller(request));
  const json states =
      !object.at("leader").is_null() ? leadership_.ask({{"ask", "states"}}).value_or(json()) : json();
  object["workers"] = states.is_null() ? json() : json(states.value("idle", 0) + states.value("busy", 0));
  object["worker_states"] = states;
  object["user"] = request.caller.user;
  object["admin"] = request.caller.admin();
  object["read_only"] = request.caller.role == Role::kReader;
  object["expires_at"] = request.caller.expires_ms == 0 ? json() : json(api_time(request.caller.expires_ms));
  return json_response(object);
}

Response Api::metrics(const Request& request) {
  const bool confirmed = confirm_caller(request);
  json summary;
  json fleet;
  try {
    if (confirmed) {
      fleet = leadership_.ask({{"ask", "workers"}}).value_or(json());
      const RunningJobs running = running_jobs(views_.live());
      log_.sync();
      summary = log_.read([&](const JobIndex& index) { return JobQuery().summary(index, running); });
    }
  } catch (const Refusal&) {
    summary = nullptr;  // The majority has just gone, which is when the other metrics matter most.
  }
  json cluster = cluster_object(request.caller, confirmed);
  if (summary.is_null() || cluster.at("ready") == false) {
    summary = fleet = nullptr;
    cluster.update({{"ready", false}, {"leader", nullptr}});
  }
  const StoreTotals totals = log_.read([](const JobIndex& index) { return index.totals(); });
  return {.content_type = "text/plain; version=0.0.4", .body = metrics_text(cluster, summary, fleet, totals)};
}

}  // namespace ringcheck::coordinator

// A request and its answer, apart from how they travel.
#pragma once

#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "coordinator/api/access.h"
#include "coordinator/common/clock.h"
#include "coordinator/common/refusal.h"

namespace ringcheck::coordinator {

struct Request {
  std::string method;
  std::string path;
  std::map<std::string, std::string> query;  // Decoded.
  std::string body;
  Caller caller;
};

struct Response {
  int status = 200;
  std::string content_type;
  std::string body;
  std::string location;    // For a redirection.
  bool sandboxed = false;  // A page with inline scripts, which must run with no access to this origin.

  // If `later` is set, the answer is what it gives once `due` is true or `hold` has passed. No thread is kept
  // meanwhile. `due` runs on the network's thread, so it must be cheap.
  std::function<Response()> later;
  std::function<bool()> due;
  Duration hold{};
};

Response json_response(const nlohmann::json& body);
Response refusal_response(const Refusal& refusal);

// Fills in `path` and `query`. Throws Refusal.
void parse_target(std::string_view target, Request& request);

// The body as a JSON object, within limits on nesting and on the number of values. Throws Refusal.
nlohmann::json parse_body(const std::string& body);

}  // namespace ringcheck::coordinator

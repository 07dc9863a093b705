// A request and its answer, apart from how they travel.
#pragma once

#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/service_limits.h"
#include "coordinator/api/access.h"
#include "coordinator/common/clock.h"
#include "coordinator/common/refusal.h"

namespace ringcheck::coordinator {

struct Request {
  std::string method;
  std::string path;
  std::map<std::string, std::string> query;  // Decoded.
  std::string as_of;                         // That header, or empty.
  std::string bookmark;                      // The same.
  std::string body;
  Caller caller;
  // Throws Refusal if the client has gone, or the request has had all its time. Any thread may call it.
  std::function<void()> check_wanted;
};

enum class Work : uint8_t {
  kStore,     // Mostly waits for the job store or the scheduler, and has a small answer.
  kReading,   // Reads results or walks the index.
  kChecking,  // Waits for a helper that checks variants, and saves a large submission.
  kTrace,
  kReport,
};

struct Response {
  int status = 200;
  std::string content_type;
  std::string body;
  std::string location;    // For a redirection.
  std::string bookmark;    // For that header.
  bool sandboxed = false;  // A page with inline scripts, which must run with no access to this origin.

  // If `later` is set, the request has another stage: it waits until `due` is true or `hold` has passed, and
  // then for a turn at that `work`. No thread is kept meanwhile. `due` runs on the network's thread, so it
  // must be cheap. A `body` beside it is a piece of the answer, and is sent first.
  std::function<Response()> later;
  Work work = Work::kStore;
  std::function<bool()> due;
  Duration hold{};

  bool saved = false;             // The request has written something, or may have.
  std::vector<std::string> keys;  // Those of the jobs that it has saved.
};

class HttpService {
 public:
  virtual ~HttpService() = default;

  // Looks at a request before its body is read, and fills in the caller. Throws Refusal. This and the next
  // three run on the network's thread, so they must not wait.
  virtual void admit(Request& request, std::string_view authorization) = 0;

  // Throws Refusal if the request needed a token, and that has become void since.
  virtual void check_caller(const Request& request) const = 0;

  // Whether a client does better to wait here than to try another coordinator.
  virtual bool is_sound() const = 0;

  // The bookmark that may replace the request's, or empty.
  virtual std::string next_bookmark(const Request& request) = 0;

  // The first stage. It runs on many threads at once, and `request` outlives all stages. Each throws Refusal
  // or InputError.
  virtual Response serve(const Request& request) = 0;
};

// The exception that is being handled, in the API's terms.
Refusal current_refusal();

std::string json_text(const nlohmann::json& value);
Response json_text_response(std::string text);
Response json_response(const nlohmann::json& body);
Response refusal_response(const Refusal& refusal);

// Fills in `path` and `query`. Throws Refusal.
void parse_target(std::string_view target, Request& request);

// The body as a JSON object, if it is within the limits. Only a helper may raise them. Throws Refusal.
nlohmann::json parse_body(const std::string& body, size_t max_bytes = kMaxSmallBodyBytes,
                          size_t max_values = kMaxSmallBodyValues);

}  // namespace ringcheck::coordinator

// HTTP exchanges, each on a connection of its own and within a time limit. Thread-safe.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace ringcheck::cli {

struct HttpRequest {
  std::string host;
  uint16_t port = 0;
  std::string target;
  std::string token;
  std::string body;      // JSON for a POST; empty for a GET.
  double timeout_s = 0;  // For the answer to start.
};

struct HttpReply {
  unsigned status = 0;  // 0 if there was no answer.
  std::string body;     // Without an answer, why there was none.
  bool sent = false;    // The server may have seen the request.
};

HttpReply http_exchange(const HttpRequest& request);

// Sends them all at once, and returns as soon as one is answered or all have failed.
std::vector<HttpReply> http_race(const std::vector<HttpRequest>& requests);

}  // namespace ringcheck::cli

// HTTP exchanges, each on a connection of its own and within a time limit. Thread-safe.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "net/address.h"
#include "net/tls.h"

namespace ringcheck::net {

struct HttpRequest {
  Address server;
  std::string socket_path;  // If given, the server is behind this Unix socket instead.
  Tls tls;                  // Null for plain HTTP.
  std::string target;
  std::string token;                    // Sent as a bearer token, if given.
  std::string body;                     // JSON for a POST; empty for a GET.
  std::chrono::milliseconds timeout{};  // For the answer to start.
  bool outwait_work = false;  // The time-out starts again whenever the server says that it is at work.
  std::string as_of{};        // The header `As-Of` of docs/api.md, if given.
  std::string bookmark{};     // The same for `Bookmark`.
};

struct HttpReply {
  unsigned status = 0;     // 0 if there was no answer.
  std::string body;        // Without an answer, why there was none.
  bool sent = false;       // The server may have seen the request.
  std::string bookmark{};  // That header, or empty.
};

HttpReply http_exchange(const HttpRequest& request);

// Sends them all at once, and returns as soon as one is answered or all have failed.
std::vector<HttpReply> http_race(const std::vector<HttpRequest>& requests);

}  // namespace ringcheck::net

// The API's port. One thread serves all sockets and handlers run on pools, so a slow, huge or malformed
// request costs only its own connection. docs/api.md lists the limits. The first byte of a connection tells
// TLS from plain HTTP.
#pragma once

#include <memory>

#include "coordinator/api/http.h"
#include "net/address.h"
#include "net/tls.h"

namespace ringcheck::coordinator {

struct HttpOptions {
  net::Address listen;
  std::function<net::Tls()> make_tls;  // Called every few seconds. Throws InputError.
  bool plain_http = false;             // Serve it to anyone, and not only on loopback.
};

class HttpServer {
 public:
  // Listens at once. Throws InputError if it cannot.
  HttpServer(HttpOptions options, HttpService& service);
  ~HttpServer();

  void start();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace ringcheck::coordinator

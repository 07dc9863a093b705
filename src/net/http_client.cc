#include "net/http_client.h"

#include <fmt/format.h>

#include <boost/asio.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <optional>
#include <span>

#include "base/error.h"
#include "base/service_limits.h"
#include "net/names.h"

namespace ringcheck::net {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::awaitable;
using asio::use_awaitable;
using AnyProtocol = asio::generic::stream_protocol;
using Connection = beast::basic_stream<AnyProtocol>;

constexpr std::chrono::milliseconds kConnectTimeout{2000};
constexpr std::chrono::seconds kBodyTimeout{30};  // For each read.

awaitable<void> connect_to_server(Connection& connection, const HttpRequest& request) {
  std::vector<AnyProtocol::endpoint> endpoints;
  if (request.socket_path.empty()) {
    const FoundHost found = co_await look_up(request.server);
    if (found.error) throw boost::system::system_error(found.error);
    for (const auto& one : found.endpoints) endpoints.emplace_back(one.endpoint());
  } else {
    endpoints.emplace_back(asio::local::stream_protocol::endpoint(request.socket_path));
  }
  connection.expires_after(std::min(kConnectTimeout, request.timeout));
  co_await connection.async_connect(endpoints, use_awaitable);
}

http::request<http::string_body> message_of(const HttpRequest& request) {
  http::request<http::string_body> message(request.body.empty() ? http::verb::get : http::verb::post,
                                           request.target, 11, request.body);
  message.set(http::field::host, request.socket_path.empty() ? request.server.text() : "localhost");
  if (!request.token.empty()) message.set(http::field::authorization, "Bearer " + request.token);
  message.set(http::field::content_type, "application/json");
  if (request.outwait_work) message.set("Prefer", "processing");
  if (!request.as_of.empty()) message.set("As-Of", request.as_of);
  if (!request.bookmark.empty()) message.set("Bookmark", request.bookmark);
  message.keep_alive(false);
  message.prepare_payload();
  return message;
}

template <typename Stream>
awaitable<void> converse(Stream& stream, const HttpRequest& request, HttpReply& reply) {
  reply.sent = true;
  beast::get_lowest_layer(stream).expires_after(request.timeout);
  // A server that refuses a request may close before it has read it all, so its answer is read either way.
  beast::error_code error;
  const auto message = message_of(request);
  co_await http::async_write(stream, message, asio::redirect_error(use_awaitable, error));
  if (error == beast::error::timeout) throw boost::system::system_error(error);

  beast::flat_buffer buffer(kReadBufferBytes);
  buffer.reserve(kReadBufferBytes);  // Beast reads only as much at a time as the buffer has room for.
  std::optional<http::response_parser<http::string_body>> parser;
  for (const auto last = std::chrono::steady_clock::now() + kLongestClientWait;;) {
    parser.emplace().body_limit(kMaxReplyBytes);
    co_await http::async_read_header(stream, buffer, *parser, use_awaitable);
    if (parser->get().result() != http::status::processing) break;
    beast::get_lowest_layer(stream).expires_at(
        std::min(last, std::chrono::steady_clock::now() + request.timeout));
  }
  while (!parser->is_done()) {
    beast::get_lowest_layer(stream).expires_after(kBodyTimeout);
    co_await http::async_read_some(stream, buffer, *parser, use_awaitable);
  }
  reply.status = parser->get().result_int();
  reply.bookmark = std::string(parser->get()["Bookmark"]);
  reply.body = std::move(parser->get().body());
}

std::string handshake_problem(SSL* ssl, const beast::error_code& error, const std::string& host) {
  switch (const auto verdict = SSL_get_verify_result(ssl)) {
    case X509_V_OK:
      return "it does not speak TLS (" + error.message() + "); is that the right port?";
    case X509_V_ERR_CERT_HAS_EXPIRED:
      return "its certificate has expired";
    case X509_V_ERR_CERT_NOT_YET_VALID:
      return "its certificate is not valid yet; check the clocks";
    case X509_V_ERR_HOSTNAME_MISMATCH:
    case X509_V_ERR_IP_ADDRESS_MISMATCH:
      return "its certificate is for another host than " + host;
    case X509_V_ERR_PERMITTED_VIOLATION:
      return "its certificate is for a host that the `authority` of cluster.json does not cover; run "
             "`ringcheck credentials` again";
    default:
      return fmt::format("its certificate is not from an authority that cluster.json names ({})",
                         X509_verify_cert_error_string(verdict));
  }
}

// Nothing is sent until the server has shown a trusted certificate for its host.
awaitable<void> converse_over_tls(Connection& connection, const HttpRequest& request, HttpReply& reply) {
  asio::ssl::stream<Connection&> stream(connection, SSL_new(request.tls.get()));
  SSL* ssl = stream.native_handle();
  const std::string& host = request.server.host;
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl), host.c_str()) != 1) {
    ensure(SSL_set1_host(ssl, host.c_str()) == 1 && !host.empty(), "a server has a name");
    SSL_set_tlsext_host_name(ssl, host.c_str());
  }
  connection.expires_after(request.timeout);
  beast::error_code error;
  co_await stream.async_handshake(asio::ssl::stream_base::client, asio::redirect_error(use_awaitable, error));
  if (error.category() == asio::error::ssl_category) {
    reply.body = handshake_problem(ssl, error, host);
    co_return;
  }
  if (error) throw boost::system::system_error(error);
  co_await converse(stream, request, reply);
}

// An answer stops `io`, and with it the other exchanges of a race.
awaitable<void> exchange(asio::io_context& io, const HttpRequest& request, HttpReply& reply) {
  try {
    Connection connection(io);
    co_await connect_to_server(connection, request);
    // Closing then resets the connection, so that a request which was given up is not delivered later.
    connection.socket().set_option(asio::socket_base::linger(true, 0));
    co_await (request.tls ? converse_over_tls : converse<Connection>)(connection, request, reply);
    if (reply.status == 0) co_return;
    connection.socket().set_option(asio::socket_base::linger(false, 0));
    io.stop();
  } catch (const boost::system::system_error& error) {
    reply.body = error.code() == beast::error::timeout ? "no answer in time" : error.code().message();
  }
}

std::vector<HttpReply> run_exchanges(std::span<const HttpRequest> requests) {
  std::vector<HttpReply> replies(requests.size());
  asio::io_context io;
  for (size_t i = 0; i < requests.size(); ++i) {
    asio::co_spawn(io, exchange(io, requests[i], replies[i]), asio::detached);
  }
  io.run();
  return replies;
}

}  // namespace

HttpReply http_exchange(const HttpRequest& request) { return std::move(run_exchanges({&request, 1})[0]); }

std::vector<HttpReply> http_race(const std::vector<HttpRequest>& requests) { return run_exchanges(requests); }

}  // namespace ringcheck::net

#include "net/http_client.h"

#include <boost/asio.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <span>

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
constexpr std::chrono::seconds kBodyTimeout{30};
constexpr uint64_t kMaxReplyBytes = uint64_t{256} << 20;

awaitable<void> connect_to_server(Connection& connection, const HttpRequest& request) {
  std::vector<AnyProtocol::endpoint> endpoints;
  if (request.socket_path.empty()) {
    asio::ip::tcp::resolver resolver(connection.get_executor());
    const std::string port = std::to_string(request.server.port);
    const auto found = co_await resolver.async_resolve(request.server.host, port, use_awaitable);
    for (const auto& one : found) endpoints.emplace_back(one.endpoint());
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

  beast::flat_buffer buffer;
  buffer.reserve(size_t{64} << 10);  // Beast reads only as much at a time as the buffer has room for.
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxReplyBytes);
  co_await http::async_read_header(stream, buffer, parser, use_awaitable);
  beast::get_lowest_layer(stream).expires_after(kBodyTimeout);
  co_await http::async_read(stream, buffer, parser, use_awaitable);
  reply.status = parser.get().result_int();
  reply.body = std::move(parser.get().body());
}

// An answer stops `io`, and with it the other exchanges of a race.
awaitable<void> exchange(asio::io_context& io, const HttpRequest& request, HttpReply& reply) {
  try {
    Connection connection(io);
    co_await connect_to_server(connection, request);
    co_await converse(connection, request, reply);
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

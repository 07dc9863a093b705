#include "cli/http.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <chrono>

namespace ringcheck::cli {
namespace {

constexpr auto kConnectTimeout = std::chrono::seconds(2);
constexpr auto kBodyTimeout = std::chrono::seconds(30);
constexpr uint64_t kMaxReplyBytes = uint64_t{256} << 20;

}  // namespace

HttpReply http_exchange(const HttpRequest& request) {
  namespace beast = boost::beast;
  namespace http = beast::http;
  boost::asio::io_context io;
  beast::error_code error;
  const auto note = [&error](beast::error_code result, const auto&) { error = result; };
  const auto succeeds = [&] {
    io.restart();
    io.run();
    return !error;
  };
  const auto failure = [&error](bool sent) {
    return HttpReply{0, error == beast::error::timeout ? "no answer in time" : error.message(), sent};
  };

  const auto endpoints =
      boost::asio::ip::tcp::resolver(io).resolve(request.host, std::to_string(request.port), error);
  if (error) return failure(false);
  beast::tcp_stream stream(io);
  stream.expires_after(kConnectTimeout);
  stream.async_connect(endpoints, note);
  if (!succeeds()) return failure(false);

  http::request<http::string_body> message(request.body.empty() ? http::verb::get : http::verb::post,
                                           request.target, 11, request.body);
  message.set(http::field::host, request.host);
  message.set(http::field::authorization, "Bearer " + request.token);
  message.set(http::field::content_type, "application/json");
  message.keep_alive(false);
  message.prepare_payload();
  stream.expires_after(std::chrono::milliseconds(static_cast<int64_t>(request.timeout_s * 1000)));
  http::async_write(stream, message, note);
  // A server that refuses a request may close before it has read it all, so its answer is read either way.
  if (!succeeds() && error == beast::error::timeout) return failure(true);

  beast::flat_buffer buffer;
  buffer.reserve(size_t{64} << 10);
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxReplyBytes);
  http::async_read_header(stream, buffer, parser, note);
  if (!succeeds()) return failure(true);
  stream.expires_after(kBodyTimeout);
  http::async_read(stream, buffer, parser, note);
  if (!succeeds()) return failure(true);
  return {parser.get().result_int(), std::move(parser.get().body()), true};
}

}  // namespace ringcheck::cli

#include "cli/http.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <chrono>
#include <list>

namespace ringcheck::cli {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
using boost::asio::ip::tcp;

constexpr auto kConnectTimeout = std::chrono::seconds(2);
constexpr auto kBodyTimeout = std::chrono::seconds(30);
constexpr uint64_t kMaxReplyBytes = uint64_t{256} << 20;

// Resolves, connects, writes and reads, as `io` runs. An answer stops `io`.
class Exchange {
 public:
  Exchange(boost::asio::io_context& io, const HttpRequest& request)
      : io_(io),
        resolver_(io),
        stream_(io),
        timeout_(static_cast<int64_t>(request.timeout_s * 1000)),
        message_(request.body.empty() ? http::verb::get : http::verb::post, request.target, 11,
                 request.body) {
    message_.set(http::field::host, request.host);
    message_.set(http::field::authorization, "Bearer " + request.token);
    message_.set(http::field::content_type, "application/json");
    message_.keep_alive(false);
    message_.prepare_payload();
    buffer_.reserve(size_t{64} << 10);
    parser_.body_limit(kMaxReplyBytes);
    resolver_.async_resolve(request.host, std::to_string(request.port),
                            [this](beast::error_code error, const tcp::resolver::results_type& found) {
                              if (passes(error)) connect(found);
                            });
  }

  HttpReply reply;

 private:
  bool passes(beast::error_code error) {
    if (error) reply.body = error == beast::error::timeout ? "no answer in time" : error.message();
    return !error;
  }

  void connect(const tcp::resolver::results_type& endpoints) {
    stream_.expires_after(kConnectTimeout);
    stream_.async_connect(endpoints, [this](beast::error_code error, const tcp::endpoint&) {
      if (passes(error)) write();
    });
  }

  // A server that refuses a request may close before it has read it all, so its answer is read either way.
  void write() {
    reply.sent = true;
    stream_.expires_after(timeout_);
    http::async_write(stream_, message_, [this](beast::error_code error, size_t) {
      if (passes(error) || error != beast::error::timeout) read_header();
    });
  }

  void read_header() {
    http::async_read_header(stream_, buffer_, parser_, [this](beast::error_code error, size_t) {
      if (passes(error)) read_body();
    });
  }

  void read_body() {
    stream_.expires_after(kBodyTimeout);
    http::async_read(stream_, buffer_, parser_, [this](beast::error_code error, size_t) {
      if (!passes(error)) return;
      reply = {parser_.get().result_int(), std::move(parser_.get().body()), true};
      io_.stop();
    });
  }

  boost::asio::io_context& io_;
  tcp::resolver resolver_;
  beast::tcp_stream stream_;
  std::chrono::milliseconds timeout_;
  http::request<http::string_body> message_;
  beast::flat_buffer buffer_;
  http::response_parser<http::string_body> parser_;
};

}  // namespace

HttpReply http_exchange(const HttpRequest& request) { return std::move(http_race({request})[0]); }

std::vector<HttpReply> http_race(const std::vector<HttpRequest>& requests) {
  boost::asio::io_context io;
  std::list<Exchange> exchanges;
  for (const HttpRequest& request : requests) exchanges.emplace_back(io, request);
  io.run();
  std::vector<HttpReply> replies;
  replies.reserve(requests.size());
  for (Exchange& exchange : exchanges) replies.push_back(std::move(exchange.reply));
  return replies;
}

}  // namespace ringcheck::cli

#include "coordinator/api/http_server.h"

#include <spdlog/spdlog.h>

#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <thread>

#include "coordinator/link/listen.h"

namespace ringcheck::coordinator {
namespace {

namespace http = boost::beast::http;
using HttpParser = http::request_parser<http::string_body>;
using boost::beast::tcp_stream;

constexpr uint32_t kMaxHeaderBytes = 16 << 10;
constexpr uint64_t kMaxBodyBytes = 32 << 20;
constexpr uint64_t kMaxBodyBytesOfUser = 128 << 20;
constexpr size_t kMaxRequestsOfUser = 1024;
constexpr Duration kHeaderTimeout = 10s;
constexpr Duration kTransferTimeout = 60s;

constexpr const char* kPagePolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; connect-src 'self'; "
    "frame-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
constexpr const char* kSandboxPolicy =
    "sandbox allow-scripts; default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; "
    "img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'self'";

// What one user's requests hold at the moment.
struct UserLoad {
  size_t requests = 0;
  uint64_t body_bytes = 0;
};

class LoadShare {
 public:
  LoadShare(UserLoad& load, uint64_t body_bytes) : load_(load), body_bytes_(body_bytes) {
    if (load.requests == kMaxRequestsOfUser || load.body_bytes + body_bytes > kMaxBodyBytesOfUser) {
      throw Refusal(kBusy, "this user has too many requests under way");
    }
    ++load.requests;
    load.body_bytes += body_bytes;
  }
  ~LoadShare() {
    --load_.requests;
    load_.body_bytes -= body_bytes_;
  }
  LoadShare(const LoadShare&) = delete;
  LoadShare& operator=(const LoadShare&) = delete;

 private:
  UserLoad& load_;
  uint64_t body_bytes_;
};

awaitable<Response> answer_or_refuse(std::function<Response()> handler) {
  try {
    co_return handler();
  } catch (const Refusal& refusal) {
    co_return refusal_response(refusal);
  } catch (const InputError& error) {
    co_return refusal_response({kBadRequest, error.what()});
  } catch (const std::exception& error) {
    spdlog::error("a request failed: {}", error.what());
    co_return refusal_response({kInternal, error.what()});
  }
}

void check_read(const boost::system::error_code& error) {
  if (!error) return;
  if (error == http::error::body_limit || error == http::error::header_limit) {
    throw Refusal(kTooLarge, fmt::format("a request may have {} KiB of headers and {} MiB of body",
                                         kMaxHeaderBytes >> 10, kMaxBodyBytes >> 20));
  }
  if (error.category() == make_error_code(http::error::bad_method).category() &&
      error != http::error::end_of_stream) {
    throw Refusal(kBadRequest, "this is not an HTTP request: " + error.message());
  }
  throw boost::system::system_error(error);
}

awaitable<void> send_response(tcp_stream& stream, Response response, bool keep_alive) {
  http::response<http::string_body> message(static_cast<http::status>(response.status), 11,
                                            std::move(response.body));
  message.set(http::field::content_type, response.content_type);
  message.set(http::field::cache_control, "no-store");
  message.set("Content-Security-Policy", response.sandboxed ? kSandboxPolicy : kPagePolicy);
  message.set("X-Content-Type-Options", "nosniff");
  message.set("Referrer-Policy", "no-referrer");
  if (response.status == kUnauthorized.status) message.set(http::field::www_authenticate, "Bearer");
  message.keep_alive(keep_alive);
  message.prepare_payload();
  stream.expires_after(kTransferTimeout);
  co_await http::async_write(stream, message, use_awaitable);
}

// Closing with unread input would reset the connection, and the client might never see why it was refused.
awaitable<void> discard_input(tcp_stream& stream) {
  stream.socket().shutdown(tcp::socket::shutdown_send);
  stream.expires_after(2s);
  std::vector<char> bytes(16 << 10);
  for (;;) co_await stream.async_read_some(asio::buffer(bytes), use_awaitable);
}

}  // namespace

class HttpServer::Impl {
 public:
  Impl(const std::string& host, uint16_t port, HttpService& service) : service_(service) {
    asio::co_spawn(io_,
                   accept_forever(listen_on(io_, host, port),
                                  [this](tcp::socket socket) { return converse(std::move(socket)); }),
                   asio::detached);
  }

  ~Impl() {
    io_.stop();
    if (thread_.joinable()) thread_.join();
  }

  void start() {
    thread_ = std::thread([this] { io_.run(); });
  }

 private:
  awaitable<void> converse(tcp::socket socket) {
    socket.set_option(tcp::no_delay(true));
    tcp_stream stream(std::move(socket));
    boost::beast::flat_buffer buffer;
    Response refusal;
    try {
      for (bool more = true; more;) more = co_await exchange(stream, buffer);
      co_return;
    } catch (const Refusal& cause) {
      refusal = refusal_response(cause);
    }
    const Lobby::Seat seat(lobby_, stream.socket());
    co_await send_response(stream, std::move(refusal), false);
    co_await discard_input(stream);
  }

  // One request and its answer. True if the connection stays open.
  awaitable<bool> exchange(tcp_stream& stream, boost::beast::flat_buffer& buffer) {
    HttpParser parser;
    parser.header_limit(kMaxHeaderBytes);
    parser.body_limit(kMaxBodyBytes);
    boost::system::error_code error;
    std::optional<Lobby::Seat> seat(std::in_place, lobby_, stream.socket());
    stream.expires_after(kHeaderTimeout);
    co_await http::async_read_header(stream, buffer, parser, asio::redirect_error(use_awaitable, error));
    check_read(error);

    Request request{.method = std::string(parser.get().method_string())};
    parse_target(parser.get().target(), request);
    service_.admit(request, parser.get()[http::field::authorization]);
    std::optional<LoadShare> share;
    if (!request.caller.user.empty()) {
      seat.reset();
      share.emplace(loads_[request.caller.user],
                    parser.is_done() ? 0 : parser.content_length().value_or(kMaxBodyBytes));
    } else if (!parser.is_done()) {
      throw Refusal(kUnauthorized, "a request with a body needs a token");
    }

    stream.expires_after(kTransferTimeout);
    if (!parser.is_done() && boost::beast::iequals(parser.get()[http::field::expect], "100-continue")) {
      const std::string_view go_on = "HTTP/1.1 100 Continue\r\n\r\n";
      co_await asio::async_write(stream, asio::buffer(go_on), use_awaitable);
    }
    if (!parser.is_done()) {
      buffer.reserve(64 << 10);  // Beast reads only as much at a time as the buffer has room for.
      co_await http::async_read(stream, buffer, parser, asio::redirect_error(use_awaitable, error));
      check_read(error);
    }
    request.body = std::move(parser.get().body());

    Response response = co_await respond(request);
    co_await send_response(stream, std::move(response), parser.keep_alive());
    co_return parser.keep_alive();
  }

  awaitable<Response> respond(const Request& request) {
    const std::function<Response()> handler = [&] { return service_.serve(request); };
    asio::thread_pool& pool = service_.is_heavy(request) ? heavy_pool_ : pool_;
    Response response = co_await asio::co_spawn(pool, answer_or_refuse(handler), use_awaitable);
    if (!response.later) co_return response;

    const auto deadline = Clock::now() + response.hold;
    asio::steady_timer timer(io_);
    while (!response.due() && Clock::now() < deadline) {
      timer.expires_after(20ms);
      co_await timer.async_wait(use_awaitable);
    }
    co_return co_await asio::co_spawn(pool_, answer_or_refuse(response.later), use_awaitable);
  }

  HttpService& service_;
  Lobby lobby_;
  std::map<std::string, UserLoad> loads_;
  asio::io_context io_;
  asio::thread_pool pool_{32};  // These mostly wait for etcd.
  asio::thread_pool heavy_pool_{8};
  std::thread thread_;
};

HttpServer::HttpServer(const std::string& host, uint16_t port, HttpService& service)
    : impl_(std::make_unique<Impl>(host, port, service)) {}

HttpServer::~HttpServer() = default;

void HttpServer::start() { impl_->start(); }

}  // namespace ringcheck::coordinator

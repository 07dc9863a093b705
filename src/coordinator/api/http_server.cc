#include "coordinator/api/http_server.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <thread>

#include "base/service_limits.h"
#include "coordinator/api/stages.h"
#include "net/listen.h"

namespace ringcheck::coordinator {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using HttpParser = http::request_parser<http::string_body>;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using boost::beast::get_lowest_layer;
using boost::beast::tcp_stream;

constexpr uint8_t kFirstByteOfTls = 0x16;
constexpr Duration kHeaderTimeout = 10s;
constexpr Duration kTransferTimeout = 60s;

constexpr const char* kPagePolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; connect-src 'self'; "
    "frame-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
constexpr const char* kSandboxPolicy =
    "sandbox allow-scripts; default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; "
    "img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'self'";

void check_read(const boost::system::error_code& error) {
  if (!error) return;
  if (error == http::error::body_limit || error == http::error::header_limit ||
      error == http::error::buffer_overflow) {
    throw Refusal(kTooLarge, fmt::format("a request may have {} KiB of headers and {} MiB of body",
                                         kMaxHeaderBytes >> 10, kMaxBodyBytes >> 20));
  }
  if (error.category() == make_error_code(http::error::bad_method).category() &&
      error != http::error::end_of_stream) {
    throw Refusal(kBadRequest, "this is not an HTTP request: " + error.message());
  }
  throw boost::system::system_error(error);
}

bool has_hung_up(int socket) {
  pollfd state{.fd = socket, .events = POLLRDHUP};
  return poll(&state, 1, 0) > 0;
}

// If more is to come, the body is the first chunk.
template <typename Stream>
awaitable<void> send_response(Stream& stream, Response response, bool keep_alive, bool more = false) {
  http::response<http::string_body> message(static_cast<http::status>(response.status), 11,
                                            std::move(response.body));
  message.set(http::field::content_type, response.content_type);
  message.set(http::field::cache_control, "no-store");
  message.set("Content-Security-Policy", response.sandboxed ? kSandboxPolicy : kPagePolicy);
  message.set("X-Content-Type-Options", "nosniff");
  message.set("Referrer-Policy", "no-referrer");
  if (response.status == kUnauthorized.status) message.set(http::field::www_authenticate, "Bearer");
  if (!response.location.empty()) message.set(http::field::location, response.location);
  if (!response.bookmark.empty()) message.set("Bookmark", response.bookmark);
  message.keep_alive(keep_alive);
  get_lowest_layer(stream).expires_after(kTransferTimeout);
  if (!more) {
    message.prepare_payload();
    co_await http::async_write(stream, message, use_awaitable);
    co_return;
  }
  message.chunked(true);
  http::response_serializer<http::string_body> serializer(message);
  co_await http::async_write_header(stream, serializer, use_awaitable);
  co_await asio::async_write(stream, http::make_chunk(asio::buffer(message.body())), use_awaitable);
}

template <typename Stream>
awaitable<void> send_chunk(Stream& stream, std::string chunk, bool more) {
  get_lowest_layer(stream).expires_after(kTransferTimeout);
  co_await asio::async_write(stream, http::make_chunk(asio::buffer(chunk)), use_awaitable);
  if (!more) co_await asio::async_write(stream, http::make_chunk_last(), use_awaitable);
}

// Closing with unread input would reset the connection, and the client might never see why it was refused.
awaitable<void> discard_input(tcp_stream& stream) {
  stream.socket().shutdown(tcp::socket::shutdown_send);
  stream.expires_after(2s);
  std::vector<char> bytes(16 << 10);
  for (;;) co_await stream.async_read_some(asio::buffer(bytes), use_awaitable);
}

bool is_local(const tcp::socket& socket) {
  const asio::ip::address from = socket.remote_endpoint().address();
  const bool mapped = from.is_v6() && from.to_v6().is_v4_mapped();
  return mapped ? make_address_v4(asio::ip::v4_mapped, from.to_v6()).is_loopback() : from.is_loopback();
}

// A browser is led on to HTTPS. A program is not, or it would go on showing its token on every first try.
Response insist_on_tls(const HttpParser::value_type& request) {
  Response response =
      refusal_response({kTlsRequired, "this coordinator takes plain HTTP only on loopback; use https://"});
  if (request.target() == "/" && request.count(http::field::host) > 0) {
    response.status = 307;
    response.location = fmt::format("https://{}/", std::string(request[http::field::host]));
  }
  return response;
}

}  // namespace

class HttpServer::Impl {
 public:
  Impl(HttpOptions options, HttpService& service)
      : options_(std::move(options)), service_(service), tls_(options_.make_tls()) {
    const auto serve = [this](tcp::socket socket) { return greet(tcp_stream(std::move(socket))); };
    asio::co_spawn(io_, net::accept_all(net::listen_on(io_, options_.listen), serve), asio::detached);
    asio::co_spawn(io_, keep_certificate_fresh(), asio::detached);
  }

  ~Impl() {
    io_.stop();
    if (thread_.joinable()) thread_.join();
  }

  void start() {
    thread_ = std::thread([this] { io_.run(); });
  }

 private:
  awaitable<net::Tls> make_tls() const { co_return options_.make_tls(); }

  awaitable<void> keep_certificate_fresh() {
    for (asio::steady_timer timer(io_);;) {
      timer.expires_after(5s);
      co_await timer.async_wait(use_awaitable);
      try {
        tls_ = co_await asio::co_spawn(certifier_, make_tls(), use_awaitable);
      } catch (const InputError& error) {
        spdlog::warn("keeping the API's last certificate: {}", error.what());
      }
    }
  }

  awaitable<void> greet(tcp_stream stream) {
    stream.socket().set_option(tcp::no_delay(true));
    std::optional<net::Strangers::Entry> stranger(std::in_place, strangers_, stream.socket());
    boost::beast::flat_buffer buffer(kReadBufferBytes);
    stream.expires_after(kHeaderTimeout);
    buffer.commit(co_await stream.async_read_some(buffer.prepare(512), use_awaitable));
    if (*static_cast<const uint8_t*>(buffer.data().data()) != kFirstByteOfTls) {
      stranger.reset();
      co_return co_await converse(stream, buffer, options_.plain_http || is_local(stream.socket()));
    }
    asio::ssl::stream<tcp_stream&> secure(stream, SSL_new(tls_.get()));
    buffer.consume(
        co_await secure.async_handshake(asio::ssl::stream_base::server, buffer.data(), use_awaitable));
    stranger.reset();
    co_await converse(secure, buffer, true);
  }

  template <typename Stream>
  awaitable<void> converse(Stream& stream, boost::beast::flat_buffer& buffer, bool is_private) {
    Response refusal;
    try {
      for (bool more = true; more;) more = co_await exchange(stream, buffer, is_private);
      co_return;
    } catch (const Refusal& cause) {
      refusal = refusal_response(cause);
    }
    const net::Strangers::Entry stranger(strangers_, get_lowest_layer(stream).socket());
    co_await send_response(stream, std::move(refusal), false);
    co_await discard_input(get_lowest_layer(stream));
  }

  // One request and its answer. True if the connection stays open.
  template <typename Stream>
  awaitable<bool> exchange(Stream& stream, boost::beast::flat_buffer& buffer, bool is_private) {
    HttpParser parser;
    parser.header_limit(kMaxHeaderBytes);
    parser.body_limit(kMaxBodyBytes);
    boost::system::error_code error;
    std::optional<net::Strangers::Entry> stranger(std::in_place, strangers_,
                                                  get_lowest_layer(stream).socket());
    get_lowest_layer(stream).expires_after(kHeaderTimeout);
    co_await http::async_read_header(stream, buffer, parser, asio::redirect_error(use_awaitable, error));
    check_read(error);
    if (!is_private) {
      co_await send_response(stream, insist_on_tls(parser.get()), false);
      co_await discard_input(get_lowest_layer(stream));
    }

    Request request{.method = std::string(parser.get().method_string()),
                    .as_of = std::string(parser.get()["As-Of"]),
                    .bookmark = std::string(parser.get()["Bookmark"])};
    parse_target(parser.get().target(), request);
    service_.admit(request, parser.get()[http::field::authorization]);
    const std::string& user = request.caller.user;
    if (!user.empty()) {
      stranger.reset();
      if (!requests_.has_room(user) && requests_.held(user) >= kAssuredRequestsOfUser)
        throw Refusal(kBusy, "this user has too many requests under way");
    } else if (!parser.is_done()) {
      throw Refusal(kUnauthorized, "a request with a body needs a token");
    }
    const Holdings::Share place(requests_, user, 1);
    Holdings::Share body(bodies_, user, 0);
    if (!parser.is_done()) co_await read_body(stream, buffer, parser, user, body);
    request.body = std::move(parser.get().body());
    co_return co_await respond(stream, request, parser.get()["Prefer"] == "processing", parser.keep_alive());
  }

  // A body of a stated length counts in full from the start, and a chunked one as it comes.
  template <typename Stream>
  awaitable<void> read_body(Stream& stream, boost::beast::flat_buffer& buffer, HttpParser& parser,
                            const std::string& user, Holdings::Share& share) {
    const auto count = [&](uint64_t bytes) {
      share.resize(0);
      if (!bodies_.has_room(user) && bodies_.held(user) + bytes > kAssuredBytesOfUser)
        throw Refusal(kBusy, "too many bytes of requests are under way");
      share.resize(bytes);
    };
    count(parser.content_length().value_or(0));
    get_lowest_layer(stream).expires_after(kTransferTimeout);
    if (boost::beast::iequals(parser.get()[http::field::expect], "100-continue")) {
      const std::string_view go_on = "HTTP/1.1 100 Continue\r\n\r\n";
      co_await asio::async_write(stream, asio::buffer(go_on), use_awaitable);
    }
    buffer.reserve(kReadBufferBytes);  // Beast reads only as much at a time as the buffer has room for.
    while (!parser.is_done()) {
      boost::system::error_code error;
      co_await http::async_read_some(stream, buffer, parser, asio::redirect_error(use_awaitable, error));
      check_read(error);
      if (parser.chunked()) count(parser.get().body().capacity());
    }
  }

  // True if the connection stays open.
  template <typename Stream>
  awaitable<bool> respond(Stream& stream, Request& request, bool wants_signs, bool keep_alive) {
    const int socket = get_lowest_layer(stream).socket().native_handle();
    std::atomic<bool> broken = false;
    Clock::time_point deadline = Clock::now() + kLongestWork;
    request.check_wanted = [&] {
      if (broken || has_hung_up(socket)) throw Refusal(kUnavailable, "the client has closed the connection");
      if (Clock::now() > deadline)
        throw Refusal(kBusy,
                      fmt::format("this coordinator did not get it done in {} s", kLongestWork.count()));
    };

    bool begun = false;
    Clock::time_point signed_at = Clock::now();
    const std::function<awaitable<void>()> give_sign = [&]() -> awaitable<void> {
      if (!wants_signs || begun || Clock::now() < signed_at + kSignOfLifeGap || !service_.is_sound())
        co_return;
      const std::string_view sign = "HTTP/1.1 102 Processing\r\n\r\n";
      boost::system::error_code error;
      get_lowest_layer(stream).expires_after(kTransferTimeout);
      co_await asio::async_write(stream, asio::buffer(sign), asio::redirect_error(use_awaitable, error));
      if (error) broken = true;
      signed_at = Clock::now();
    };

    Response response;
    response.later = [&] { return service_.serve(request); };
    while (response.later) {
      deadline += response.hold;
      response = co_await stages_.run(request, std::move(response), give_sign);
      const bool more = response.later != nullptr;
      if (more && response.body.empty()) continue;
      if (begun && response.status != 200) co_return false;  // The client sees that the answer is cut short.
      const Holdings::Share unread(stages_.answers(), request.caller.user, response.body.size());
      if (std::exchange(begun, true)) {
        co_await send_chunk(stream, std::exchange(response.body, {}), more);
      } else {
        std::string body = std::exchange(response.body, {});
        Response first = response;
        first.body = std::move(body);
        if (first.status == 200) first.bookmark = service_.next_bookmark(request);
        co_await send_response(stream, std::move(first), keep_alive, more);
      }
      deadline = Clock::now() + kLongestWork;
    }
    co_return keep_alive;
  }

  const HttpOptions options_;
  HttpService& service_;
  net::Tls tls_;
  net::Strangers strangers_;
  Holdings requests_{kMaxRequestsOfUser, kMaxRequestsOfAll};
  Holdings bodies_{kHeldBytesOfUser, kHeldBytesOfAll};
  asio::io_context io_;
  Stages stages_{io_, service_};
  asio::thread_pool certifier_{1};
  std::thread thread_;
};

HttpServer::HttpServer(HttpOptions options, HttpService& service)
    : impl_(std::make_unique<Impl>(std::move(options), service)) {}

HttpServer::~HttpServer() = default;

void HttpServer::start() { impl_->start(); }

}  // namespace ringcheck::coordinator

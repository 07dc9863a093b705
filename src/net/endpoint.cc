#include "net/endpoint.h"

#include <fmt/core.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <set>
#include <unordered_map>

#include "base/error.h"
#include "net/outbox.h"

namespace ringcheck::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using ErrorCode = boost::system::error_code;

constexpr size_t kReadBytes = size_t{256} << 10;
constexpr int kUnacknowledgedLimitMs = 30'000;
constexpr auto kAcceptRetry = std::chrono::milliseconds(50);

struct Link {
  Link(asio::io_context& io, LinkId id, Handshake::Role role, const EndpointOptions& options)
      : id(id),
        dialed(role == Handshake::Role::kDialer),
        socket(io),
        deadline(io),
        handshake(role, options.secret, options.self) {}

  LinkId id;
  bool dialed;
  bool closed = false;
  bool writing = false;  // A write is posted, or waits for room in the socket.
  tcp::socket socket;
  asio::steady_timer deadline;
  Handshake handshake;
  FrameReader reader{kHandshakeFrameLimitBytes};
  Outbox outbox;
  std::vector<Bytes> early;  // Sent before the link opened.
  size_t early_bytes = 0;
};
using LinkPtr = std::shared_ptr<Link>;

}  // namespace

// Every callback holds the Impl and its Link, and does nothing once that link is closed.
class Endpoint::Impl : public std::enable_shared_from_this<Impl> {
 public:
  Impl(asio::io_context& io, EndpointOptions options, LinkHandler& handler)
      : io_(io), options_(std::move(options)), handler_(&handler), acceptor_(io), retry_(io), resolver_(io) {}

  void stop() {
    handler_ = nullptr;
    ErrorCode ignored;
    std::ignore = acceptor_.close(ignored);
    while (!links_.empty()) close(links_.begin()->first);
  }

  uint16_t listen(const Address& address) {
    try {
      const tcp::endpoint local = *resolver_.resolve(address.host, std::to_string(address.port)).begin();
      acceptor_ = tcp::acceptor(io_, local);
    } catch (const boost::system::system_error& error) {
      throw InputError(fmt::format("cannot listen on {}: {}", address.text(), error.code().message()));
    }
    fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
    accept();
    return acceptor_.local_endpoint().port();
  }

  LinkId dial(const Address& address) {
    const LinkPtr link = add(Handshake::Role::kDialer);
    const auto connected = step(link, [this, link](const tcp::endpoint&) { begin(link); });
    resolver_.async_resolve(address.host, std::to_string(address.port), tcp::resolver::numeric_service,
                            step(link, [link, connected](const tcp::resolver::results_type& found) {
                              asio::async_connect(link->socket, found, connected);
                            }));
    return link->id;
  }

  void send(LinkId id, Bytes frame) {
    const auto found = links_.find(id);
    if (found == links_.end()) return;
    const LinkPtr link = found->second;
    if (queued_bytes(id) + frame.size() > options_.queue_limit_bytes) {
      close(id);
      asio::post(io_, [self = shared_from_this(), id] {
        if (self->handler_ != nullptr) self->handler_->on_close(id, "the other end does not keep up");
      });
    } else if (link->handshake.done()) {
      queue(link, std::move(frame));
    } else {
      link->early_bytes += frame.size();
      link->early.push_back(std::move(frame));
    }
  }

  size_t queued_bytes(LinkId id) const {
    const auto found = links_.find(id);
    return found == links_.end() ? 0 : found->second->outbox.bytes() + found->second->early_bytes;
  }

  void close(LinkId id) {
    const auto node = links_.extract(id);
    if (node.empty()) return;
    Link& link = *node.mapped();
    link.closed = true;
    link.deadline.cancel();
    ErrorCode ignored;
    std::ignore = link.socket.close(ignored);
    strangers_.erase(id);
  }

 private:
  // Wraps the next step of a link as a completion handler, whose error closes the link.
  template <typename Next>
  struct Step {
    std::shared_ptr<Impl> self;
    LinkPtr link;
    Next next;

    template <typename... Results>
    void operator()(const ErrorCode& error = {}, const Results&... results) const {
      if (link->closed) return;
      if (error) return self->fail(link, error.message());
      next(results...);
    }
  };
  template <typename Next>
  Step<Next> step(const LinkPtr& link, Next next) {
    return {shared_from_this(), link, std::move(next)};
  }

  LinkPtr add(Handshake::Role role) {
    auto link = std::make_shared<Link>(io_, ++last_id_, role, options_);
    links_.emplace(link->id, link);
    link->deadline.expires_after(std::chrono::milliseconds(options_.handshake_timeout_ms));
    link->deadline.async_wait([self = shared_from_this(), link](const ErrorCode&) {
      if (!link->handshake.done()) self->fail(link, "no answer");
    });
    return link;
  }

  void accept() {
    acceptor_.async_accept([this, self = shared_from_this()](const ErrorCode& error, tcp::socket socket) {
      if (handler_ == nullptr) return;
      if (!strangers_.empty() && (error || strangers_.size() >= options_.stranger_limit)) {
        close(*strangers_.begin());
      }
      if (error) {  // Most likely out of descriptors.
        retry_.expires_after(kAcceptRetry);
        retry_.async_wait([self](const ErrorCode&) { self->accept(); });
        return;
      }
      const LinkPtr link = add(Handshake::Role::kListener);
      link->socket = std::move(socket);
      strangers_.insert(link->id);
      begin(link);
      accept();
    });
  }

  void begin(const LinkPtr& link) {
    const int socket = link->socket.native_handle();
    const int on = 1;
    fcntl(socket, F_SETFD, FD_CLOEXEC);
    setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    setsockopt(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, &kUnacknowledgedLimitMs, sizeof(int));
    queue(link, link->handshake.hello());
    await_bytes(link);
  }

  // Waits for readiness and not for data, so that all links share one buffer.
  void await_bytes(const LinkPtr& link) {
    link->socket.async_wait(tcp::socket::wait_read, step(link, [this, link] { read(link); }));
  }

  void read(const LinkPtr& link) {
    const ssize_t count = recv(link->socket.native_handle(), buffer_.data(), buffer_.size(), MSG_DONTWAIT);
    if (count < 0 && errno != EAGAIN && errno != EINTR) return fail(link, errno_text());
    if (count == 0) {
      const bool refused = link->handshake.greeted() && !link->handshake.done();
      return fail(link, refused ? "turned away: is the cluster secret the same?" : "closed by the other end");
    }
    try {
      link->reader.feed(ByteView(buffer_).first(std::max<ssize_t>(count, 0)), [&](ByteView frame) {
        link->handshake.done() ? handler_->on_frame(link->id, frame) : greet(link, frame);
        return !link->closed;
      });
    } catch (const InputError& error) {
      return fail(link, error.what());
    }
    if (!link->closed) await_bytes(link);
  }

  void greet(const LinkPtr& link, ByteView frame) {
    if (std::optional<Bytes> answer = link->handshake.receive(frame)) queue(link, std::move(*answer));
    if (!link->handshake.done()) return;
    strangers_.erase(link->id);
    link->deadline.cancel();
    link->reader.set_limit(options_.frame_limit_bytes);
    for (Bytes& early : std::exchange(link->early, {})) queue(link, std::move(early));
    link->early_bytes = 0;
    handler_->on_open(link->id, link->handshake.peer());
  }

  void queue(const LinkPtr& link, Bytes frame) {
    link->outbox.push(std::move(frame));
    if (!std::exchange(link->writing, true)) asio::post(io_, step(link, [this, link] { write(link); }));
  }

  void write(const LinkPtr& link) {
    std::array<iovec, 128> pieces;
    while (link->outbox.bytes() > 0) {
      const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = link->outbox.gather(pieces)};
      const ssize_t count = sendmsg(link->socket.native_handle(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
      if (count < 0 && errno != EAGAIN && errno != EINTR) return fail(link, errno_text());
      if (count < 0) {
        return link->socket.async_wait(tcp::socket::wait_write, step(link, [this, link] { write(link); }));
      }
      link->outbox.consume(count);
    }
    link->writing = false;
  }

  void fail(const LinkPtr& link, const std::string& why) {
    if (link->closed) return;
    close(link->id);
    if (link->dialed || link->handshake.done()) handler_->on_close(link->id, why);
  }

  static std::string errno_text() { return std::generic_category().message(errno); }

  asio::io_context& io_;
  EndpointOptions options_;
  LinkHandler* handler_;  // Null once stopped.
  tcp::acceptor acceptor_;
  asio::steady_timer retry_;
  tcp::resolver resolver_;
  std::unordered_map<LinkId, LinkPtr> links_;
  std::set<LinkId> strangers_;
  LinkId last_id_ = 0;
  Bytes buffer_ = Bytes(kReadBytes);
};

Endpoint::Endpoint(asio::io_context& io, EndpointOptions options, LinkHandler& handler)
    : impl_(std::make_shared<Impl>(io, std::move(options), handler)) {}
// NOLINTNEXTLINE(bugprone-exception-escape): cancelling a timer is declared to throw, but never does.
Endpoint::~Endpoint() { impl_->stop(); }
uint16_t Endpoint::listen(const Address& address) { return impl_->listen(address); }
LinkId Endpoint::dial(const Address& address) { return impl_->dial(address); }
void Endpoint::send(LinkId link, Bytes frame) { impl_->send(link, std::move(frame)); }
size_t Endpoint::queued_bytes(LinkId link) const { return impl_->queued_bytes(link); }
void Endpoint::close(LinkId link) { impl_->close(link); }

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace ringcheck::net

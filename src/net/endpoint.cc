#include "net/endpoint.h"

#include <sys/resource.h>

#include <cstring>
#include <optional>
#include <unordered_map>

#include "net/link.h"
#include "net/names.h"
#include "net/secrets.h"

namespace ringcheck::net {
namespace {

constexpr size_t kHelloLimitBytes = 128;

struct Channel : Link {
  using Link::Link;

  LinkId id = 0;
  bool open = false;
  bool flushing = false;
  std::vector<Bytes> early;  // Sent before the link opened.
  size_t early_bytes = 0;
};
using ChannelPtr = std::shared_ptr<Channel>;

Bytes hello_of(const Identity& self) {
  Bytes hello(sizeof self.node + self.build.size());
  std::memcpy(hello.data(), &self.node, sizeof self.node);
  std::ranges::copy(self.build, hello.begin() + sizeof self.node);
  return hello;
}

Identity identity_in(const Bytes& hello) {
  Identity peer;
  if (hello.size() < sizeof peer.node) throw InputError("the other end is not a ringcheck node");
  std::memcpy(&peer.node, hello.data(), sizeof peer.node);
  peer.build.assign(hello.begin() + sizeof peer.node, hello.end());
  return peer;
}

Bytes proof_of(const std::string& secret, const std::string& challenge) {
  const std::string proof = public_key_of(secret) + sign(secret, challenge);
  return {proof.begin(), proof.end()};
}

std::string key_proved_by(const Bytes& frame, const std::string& challenge) {
  const std::string proof(frame.begin(), frame.end());
  std::string key = proof.substr(0, kPublicKeyBytes);
  if (!is_signed(key, challenge, proof.substr(key.size())))
    throw InputError("the other end does not hold the key that it shows");
  return key;
}

}  // namespace

// One coroutine reads each link, and it alone calls the handler. It says no more once the link has left
// `links_`.
class Endpoint::Impl : public std::enable_shared_from_this<Impl> {
 public:
  Impl(asio::io_context& io, EndpointOptions options, LinkHandler& handler)
      : io_(io), options_(std::move(options)), handler_(handler), lobby_(options_.stranger_limit) {}

  void stop() {
    if (acceptor_) acceptor_->close();
    while (!links_.empty()) close(links_.begin()->first);
  }

  uint16_t listen(const Address& address) {
    acceptor_ = listen_on(io_, address);
    const auto serve = [this](tcp::socket socket) {
      return run(shared_from_this(), add(std::move(socket)), {});
    };
    asio::co_spawn(io_, accept_all(acceptor_, serve), asio::detached);
    return acceptor_->local_endpoint().port();
  }

  LinkId dial(const Address& address) {
    const ChannelPtr link = add(tcp::socket(io_));
    asio::co_spawn(io_, run(shared_from_this(), link, address), asio::detached);
    return link->id;
  }

  void send(LinkId id, Bytes frame) {
    const auto found = links_.find(id);
    if (found == links_.end()) return;
    const ChannelPtr& link = found->second;
    if (queued_bytes(id) + frame.size() > options_.queue_limit_bytes) {
      link->close("the other end does not keep up");
    } else if (link->open) {
      link->write_frame(frame);
      if (!std::exchange(link->flushing, true)) asio::post(io_, [link] { flush(link); });
    } else {
      link->early_bytes += frame.size();
      link->early.push_back(std::move(frame));
    }
  }

  size_t queued_bytes(LinkId id) const {
    const auto found = links_.find(id);
    return found == links_.end() ? 0 : found->second->queued_bytes() + found->second->early_bytes;
  }

  void close(LinkId id) {
    if (const auto node = links_.extract(id)) node.mapped()->close("closed by this end");
  }

 private:
  ChannelPtr add(tcp::socket socket) {
    auto link = std::make_shared<Channel>(std::move(socket), options_.tls);
    link->id = ++last_id_;
    link->expire_after(std::chrono::milliseconds(options_.handshake_timeout_ms));
    links_.emplace(link->id, link);
    return link;
  }

  // A failure has closed the link, so its reader reports it.
  static void flush(const ChannelPtr& link) {
    asio::co_spawn(link->socket().get_executor(), link->flush(), [link](const std::exception_ptr& failure) {
      link->flushing = failure || link->queued_bytes() > 0;
      if (link->flushing && !failure) flush(link);
    });
  }

  // A link's whole life. `self` keeps this object until then.
  awaitable<void> run([[maybe_unused]] std::shared_ptr<Impl> self, ChannelPtr link,
                      std::optional<Address> dialed) {
    std::string why;
    try {
      co_await greet(*link, dialed);
      for (;;) {
        const Bytes frame = co_await link->read_frame(options_.frame_limit_bytes);
        handler_.on_frame(link->id, frame);
      }
    } catch (const LinkError& error) {
      why = error.what();
    } catch (const InputError& error) {
      why = error.what();
    } catch (const std::exception& error) {
      die(error.what());  // Asio would swallow it, and leave the link deaf.
    }
    if (!links_.contains(link->id)) co_return;
    close(link->id);
    if (dialed || link->open) handler_.on_close(link->id, why);
  }

  awaitable<void> greet(Channel& link, const std::optional<Address>& dialed) {
    if (dialed) {
      link.expire_never();
      const FoundHost found = co_await look_up(*dialed);
      link.expire_after(std::chrono::milliseconds(options_.handshake_timeout_ms));
      if (found.error) link.close(found.error.message());
      co_await link.connect(found.endpoints);
    } else {
      co_await link.accept(lobby_);
    }
    link.write_frame(hello_of(options_.self));
    const bool signs = !options_.own_secret.empty();
    if (signs) link.write_frame(proof_of(options_.own_secret, link.challenge(dialed.has_value())));
    co_await link.flush();
    Identity peer = identity_in(co_await link.read_frame(kHelloLimitBytes));
    if (signs) {
      const Bytes proof = co_await link.read_frame(kPublicKeyBytes + kSignatureBytes);
      peer.key = key_proved_by(proof, link.challenge(!dialed));
    }
    link.expire_never();
    link.open = true;
    link.early_bytes = 0;
    for (Bytes& early : std::exchange(link.early, {})) send(link.id, std::move(early));
    handler_.on_open(link.id, peer);
  }

  asio::io_context& io_;
  const EndpointOptions options_;
  LinkHandler& handler_;
  Lobby lobby_;
  std::shared_ptr<tcp::acceptor> acceptor_;
  std::unordered_map<LinkId, ChannelPtr> links_;
  LinkId last_id_ = 0;
};

Endpoint::Endpoint(asio::io_context& io, EndpointOptions options, LinkHandler& handler)
    : impl_(std::make_shared<Impl>(io, std::move(options), handler)) {}
// NOLINTNEXTLINE(bugprone-exception-escape): closing an acceptor is declared to throw, but never does.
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

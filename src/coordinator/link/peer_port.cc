// A message is 4 bytes of length, then JSON. The caller sends {"to", "call", "request"} and gets one message
// back, any number of times. If the call is "etcd", the link instead becomes a pipe to that member's etcd.
#include "coordinator/link/peer_port.h"

#include <spdlog/spdlog.h>

#include <boost/asio/ssl.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/endian/buffers.hpp>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "coordinator/link/listen.h"
#include "coordinator/link/shared_key_tls.h"
#include "net/secrets.h"

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;
using PeerLink = asio::ssl::stream<boost::beast::tcp_stream>;
using EtcdSocket = asio::local::stream_protocol::socket;

constexpr size_t kMaxPeerMessageBytes = 64 << 20;
constexpr Duration kGreetingTimeout = 3s;
constexpr Duration kIdleTimeout = 30s;

asio::ssl::context make_link_context(std::string& key) {
  asio::ssl::context context(asio::ssl::context::tlsv12);
  require_shared_key(context.native_handle(), key);
  return context;
}

awaitable<void> send_message(PeerLink& link, const json& message) {
  std::string bytes = message.dump(-1, ' ', false, json::error_handler_t::replace);
  const boost::endian::little_uint32_buf_t size(bytes.size());
  bytes.insert(0, reinterpret_cast<const char*>(size.data()), sizeof size);
  co_await asio::async_write(link, asio::buffer(bytes), use_awaitable);
}

awaitable<json> receive_message(PeerLink& link) {
  boost::endian::little_uint32_buf_t size(0);
  co_await asio::async_read(link, asio::buffer(size.data(), sizeof size), use_awaitable);
  if (size.value() > kMaxPeerMessageBytes) throw std::runtime_error("a peer's message is too large");
  std::string bytes(size.value(), '\0');
  co_await asio::async_read(link, asio::buffer(bytes), use_awaitable);
  co_return json::parse(bytes);
}

struct EtcdPipe {
  PeerLink link;
  EtcdSocket etcd;
};

// Copies one way until either end fails, and then closes both.
template <typename From, typename To>
awaitable<void> pump(std::shared_ptr<EtcdPipe> pipe, From& from, To& to) {
  std::vector<char> bytes(64 << 10);
  boost::system::error_code error;
  while (!error) {
    const size_t size =
        co_await from.async_read_some(asio::buffer(bytes), asio::redirect_error(use_awaitable, error));
    if (error) break;
    co_await asio::async_write(to, asio::buffer(bytes.data(), size),
                               asio::redirect_error(use_awaitable, error));
  }
  pipe->link.next_layer().close();
  error = pipe->etcd.close(error);
}

void join_pipe(PeerLink link, EtcdSocket etcd) {
  link.next_layer().expires_never();
  link.next_layer().socket().set_option(asio::socket_base::keep_alive(true));
  const auto pipe = std::make_shared<EtcdPipe>(std::move(link), std::move(etcd));
  asio::co_spawn(pipe->etcd.get_executor(), pump(pipe, pipe->link, pipe->etcd), asio::detached);
  asio::co_spawn(pipe->etcd.get_executor(), pump(pipe, pipe->etcd, pipe->link), asio::detached);
}

// Finds a peer's address. A name server that hangs must not hold up the links to the other peer, so each peer
// has its own thread for look-ups, and links use the last answer while a new one is on its way.
class PeerAddress {
 public:
  PeerAddress(const std::filesystem::path& cluster_file, int member)
      : cluster_file_(cluster_file),
        member_(member),
        address_(listed()),
        thread_([this](const std::stop_token& stop) { keep_fresh(stop); }) {}

  CoordinatorAddress address() const {
    const std::lock_guard lock(mutex_);
    return address_;
  }

  tcp::resolver::results_type endpoints() const {
    const std::lock_guard lock(mutex_);
    return endpoints_;
  }

 private:
  CoordinatorAddress listed() const { return read_cluster_file(cluster_file_).coordinators.at(member_); }

  void keep_fresh(const std::stop_token& stop) {
    asio::io_context io;
    do {
      CoordinatorAddress latest = address();
      try {
        latest = listed();
      } catch (const InputError& error) {
        spdlog::debug("keeping the last address of coordinator {}: {}", member_, error.what());
      }
      boost::system::error_code error;
      auto found = tcp::resolver(io).resolve(latest.host, std::to_string(latest.peer_port), error);
      const std::lock_guard lock(mutex_);
      address_ = std::move(latest);
      if (!error) endpoints_ = std::move(found);
    } while (rest(stop, 2s));
  }

  const std::filesystem::path cluster_file_;
  const int member_;
  mutable std::mutex mutex_;
  CoordinatorAddress address_;
  tcp::resolver::results_type endpoints_;
  std::jthread thread_;
};

}  // namespace

class PeerPort::Impl {
 public:
  Impl(const std::filesystem::path& cluster_file, int index, const std::string& listen_host,
       const Folder& folder)
      : index_(index),
        own_etcd_(folder.socket_path(Folder::member_socket(index))),
        key_(net::keyed_hash(read_cluster_file(cluster_file).coordinator_key(), "peer links")),
        tls_(make_link_context(key_)) {
    for (int member = 0; member < kCoordinatorCount; ++member)
      addresses_.at(member).emplace(cluster_file, member);
    asio::co_spawn(io_,
                   accept_forever(listen_on(io_, listen_host, address(index).peer_port),
                                  [this](tcp::socket socket) { return serve(std::move(socket)); }),
                   asio::detached);
    for (int member = 0; member < kCoordinatorCount; ++member) {
      if (member == index) continue;
      const std::string path = folder.socket_path(Folder::member_socket(member));
      std::filesystem::remove(path);
      asio::co_spawn(
          io_,
          accept_forever(asio::local::stream_protocol::acceptor(io_, path),
                         [this, member](EtcdSocket etcd) { return carry(std::move(etcd), member); }),
          asio::detached);
    }
  }

  void start() {
    thread_ = std::thread([this] { io_.run(); });
  }

  void stop() {
    io_.stop();
    if (thread_.joinable()) thread_.join();
    pool_.stop();
    pool_.join();
  }

  std::optional<json> call(int member, const std::string& name, const json& request, Duration timeout) {
    try {
      if (member == index_) return handlers.at(name)(request);
      json message = {{"to", member}, {"call", name}, {"request", request}};
      auto answer = asio::co_spawn(io_, exchange(member, std::move(message), timeout), asio::use_future);
      if (answer.wait_for(timeout) == std::future_status::ready) return answer.get();
    } catch (const std::exception& error) {
      spdlog::debug("the call {} to coordinator {} failed: {}", name, member, error.what());
    }
    return std::nullopt;
  }

  CoordinatorAddress address(int member) const { return addresses_.at(member)->address(); }

  std::map<std::string, Handler> handlers;

 private:
  awaitable<void> open(PeerLink& link, int member, const json& message, Duration timeout) {
    link.next_layer().expires_after(timeout);
    const auto endpoints = addresses_.at(member)->endpoints();
    co_await link.next_layer().async_connect(endpoints, use_awaitable);
    link.next_layer().socket().set_option(tcp::no_delay(true));
    co_await link.async_handshake(PeerLink::client, use_awaitable);
    co_await send_message(link, message);
  }

  // A handshake costs far more than a call, so the last link that served well is kept for the next.
  awaitable<json> exchange(int member, json message, Duration timeout) {
    std::unique_ptr<PeerLink> link = std::move(spare_links_.at(member));
    if (link) {
      link->next_layer().expires_after(timeout);
      co_await send_message(*link, message);
    } else {
      link = std::make_unique<PeerLink>(io_, tls_);
      co_await open(*link, member, message, timeout);
    }
    json answer = co_await receive_message(*link);
    spare_links_.at(member) = std::move(link);
    co_return answer;
  }

  awaitable<void> carry(EtcdSocket etcd, int member) {
    PeerLink link(io_, tls_);
    const json message = {{"to", member}, {"call", "etcd"}};
    co_await open(link, member, message, kGreetingTimeout);
    join_pipe(std::move(link), std::move(etcd));
  }

  awaitable<json> run_handler(json message) {
    co_return handlers.at(message.at("call"))(message.at("request"));
  }

  awaitable<void> serve(tcp::socket socket) {
    socket.set_option(tcp::no_delay(true));
    PeerLink link(std::move(socket), tls_);
    link.next_layer().expires_after(kGreetingTimeout);
    {
      const Lobby::Seat seat(lobby_, link.next_layer().socket());
      co_await link.async_handshake(PeerLink::server, use_awaitable);
    }
    for (;;) {
      json message = co_await receive_message(link);
      if (message.at("to") != index_) co_return;
      if (message.at("call") == "etcd") break;
      const json answer = co_await asio::co_spawn(pool_, run_handler(std::move(message)), use_awaitable);
      link.next_layer().expires_after(kIdleTimeout);
      co_await send_message(link, answer);
    }
    EtcdSocket etcd(io_);
    co_await etcd.async_connect(own_etcd_, use_awaitable);
    join_pipe(std::move(link), std::move(etcd));
  }

  const int index_;
  const EtcdSocket::endpoint_type own_etcd_;
  std::string key_;
  asio::ssl::context tls_;
  std::array<std::optional<PeerAddress>, kCoordinatorCount> addresses_;
  Lobby lobby_;
  asio::io_context io_;
  std::array<std::unique_ptr<PeerLink>, kCoordinatorCount> spare_links_;
  asio::thread_pool pool_{6};
  std::thread thread_;
};

PeerPort::PeerPort(const std::filesystem::path& cluster_file, int index, const std::string& listen_host,
                   const Folder& folder)
    : impl_(std::make_unique<Impl>(cluster_file, index, listen_host, folder)) {}

PeerPort::~PeerPort() { stop(); }

void PeerPort::handle(const std::string& name, Handler handler) {
  impl_->handlers[name] = std::move(handler);
}
CoordinatorAddress PeerPort::address(int member) const { return impl_->address(member); }
void PeerPort::start() { impl_->start(); }
void PeerPort::stop() { impl_->stop(); }

std::optional<json> PeerPort::call(int member, const std::string& name, const json& request,
                                   Duration timeout) {
  return impl_->call(member, name, request, timeout);
}

}  // namespace ringcheck::coordinator

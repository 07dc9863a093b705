// A message is one frame of JSON. The caller sends {"to", "from", "process", "call", "request", "timeout_ms"}
// and gets one message back, any number of times. If the call is "etcd", the link instead becomes a pipe to
// that member's etcd. A message with "who" is answered with {"process"}, whoever sends it.
//
// Releases before 0.6.0 name no process, and ignore "who". Only the pipes of 0.5.0 have "from".
#include "coordinator/link/peer_port.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/service_limits.h"
#include "net/link.h"
#include "net/names.h"
#include "net/secrets.h"

namespace ringcheck::coordinator {
namespace {

namespace asio = boost::asio;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using nlohmann::json;
using PeerLink = std::shared_ptr<net::Link>;
using EtcdSocket = asio::local::stream_protocol::socket;

constexpr size_t kPipeBytes = 64 << 10;
constexpr Duration kGreetingTimeout = 3s;
constexpr Duration kIdleTimeout = 30s;
constexpr int kProbeIntervalS = 1;
constexpr uint64_t kUnnamedProcess = 0;
constexpr uint64_t kNoProcess = UINT64_MAX;
constexpr std::string_view kDisowned = "disowned";  // In place of an answer. It is not JSON.

// One thread serves all links, etcd's too, so answers are made and parsed on others. They can be long.
std::string text_of_message(const json& message) {
  return message.dump(-1, ' ', false, json::error_handler_t::replace);
}

awaitable<void> send_message(net::Link& link, std::string_view text) {
  link.write_frame({reinterpret_cast<const uint8_t*>(text.data()), text.size()});
  return link.flush();
}

awaitable<std::string> receive_message(net::Link& link) {
  const auto frame = co_await link.read_frame(kMaxPeerMessageBytes);
  co_return std::string(frame.begin(), frame.end());
}

// Whom a pipe leads to is checked between each read and its write, so nothing that etcd says after a peer
// was cut off gets there.
using PipeGuard = std::function<bool()>;

awaitable<void> copy_inward(net::Link& link, EtcdSocket& etcd, PipeGuard is_allowed) {
  for (std::vector<uint8_t> bytes(kPipeBytes);;) {
    const size_t size = co_await link.read_some(bytes);
    if (!is_allowed()) co_return;
    co_await asio::async_write(etcd, asio::buffer(bytes, size), use_awaitable);
  }
}

awaitable<void> copy_outward(net::Link& link, EtcdSocket& etcd, PipeGuard is_allowed) {
  for (std::vector<uint8_t> bytes(kPipeBytes);;) {
    const size_t size = co_await etcd.async_read_some(asio::buffer(bytes), use_awaitable);
    if (!is_allowed()) co_return;
    link.write({bytes.data(), size});
    co_await link.flush();
  }
}

// Copies both ways until either end fails, and then closes both. On a Unix socket etcd has no time-outs, and
// it never writes to a stream that it reads. So only probes can find that the other end of a silent pipe is
// gone.
void join_pipe(const PeerLink& link, EtcdSocket socket, const PipeGuard& is_allowed,
               const std::function<void()>& ended) {
  link->expire_never();
  link->socket().set_option(asio::socket_base::keep_alive(true));
  for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL})
    setsockopt(link->socket().native_handle(), IPPROTO_TCP, option, &kProbeIntervalS, sizeof kProbeIntervalS);
  const auto etcd = std::make_shared<EtcdSocket>(std::move(socket));
  const auto close_both = [link, etcd, ended](const std::exception_ptr&) {
    ended();
    link->close("the pipe has ended");
    boost::system::error_code error;
    error = etcd->close(error);
  };
  asio::co_spawn(etcd->get_executor(), copy_inward(*link, *etcd, is_allowed), close_both);
  asio::co_spawn(etcd->get_executor(), copy_outward(*link, *etcd, is_allowed), close_both);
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
        tls_(net::tls_among_coordinators(read_cluster_file(cluster_file))) {
    for (int member = 0; member < kCoordinatorCount; ++member)
      addresses_.at(member).emplace(cluster_file, member);
    asio::co_spawn(io_,
                   net::accept_all(net::listen_on(io_, {listen_host, address(index).peer_port}),
                                   [this](tcp::socket socket) { return serve(std::move(socket)); }),
                   asio::detached);
    for (int member = 0; member < kCoordinatorCount; ++member) {
      if (member == index) continue;
      const std::string path = folder.socket_path(Folder::member_socket(member));
      std::filesystem::remove(path);
      asio::co_spawn(
          io_,
          net::accept_all(std::make_shared<asio::local::stream_protocol::acceptor>(io_, path),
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
    for (auto& [name, pool] : pools_) {
      pool.stop();
      pool.join();
    }
  }

  std::optional<json> call(int member, const std::string& name, const json& request, Duration timeout) {
    try {
      if (member == index_) return handlers_.at(name)(request);
      const json message = message_to(member, name, request, timeout);
      auto answer =
          asio::co_spawn(io_, exchange(member, text_of_message(message), timeout), asio::use_future);
      if (answer.wait_for(timeout) == std::future_status::ready) return json::parse(answer.get());
    } catch (const std::exception& error) {
      spdlog::debug("the call {} to coordinator {} failed: {}", name, member, error.what());
    }
    return std::nullopt;
  }

  CoordinatorAddress address(int member) const { return addresses_.at(member)->address(); }

  void handle(const std::string& name, size_t threads, Handler handler) {
    handlers_[name] = std::move(handler);
    pools_.try_emplace(name, threads);
  }

  static constexpr int kAnyPeer = kCoordinatorCount;
  std::atomic<int> partner = kAnyPeer;
  std::array<std::atomic<uint64_t>, kCoordinatorCount> ended_pipes{};
  std::array<std::atomic<bool>, kCoordinatorCount> disowned_by{};

 private:
  struct SpareLink {
    PeerLink link;
    Clock::time_point since;
    uint64_t process;
  };

  json message_to(int member, const std::string& name, const json& request, Duration timeout) const {
    return {{"to", member}, {"from", index_},     {"process", process_},
            {"call", name}, {"request", request}, {"timeout_ms", timeout.count()}};
  }

  awaitable<PeerLink> open(int member, Duration timeout) {
    auto link = std::make_shared<net::Link>(tcp::socket(io_), tls_);
    link->expire_after(timeout);
    tcp::resolver::results_type endpoints = addresses_.at(member)->endpoints();
    // A peer that calls just after this one's start must not be disowned for want of its address.
    if (endpoints.empty()) {
      const net::Address listed{address(member).host, address(member).peer_port};
      const net::FoundHost found = co_await net::look_up(listed);
      endpoints = found.endpoints;
    }
    co_await link->connect(endpoints);
    co_return link;
  }

  // A handshake costs far more than a call, so links that served well are kept, but not until the other end
  // gives up on them. When one fails the peer may have restarted, so the others go too.
  awaitable<std::string> exchange(int member, std::string message, Duration timeout) {
    std::vector<SpareLink>& spares = spare_links_.at(member);
    const uint64_t process = processes_.at(member);
    std::erase_if(spares, [&](const SpareLink& spare) {
      return spare.process != process || Clock::now() - spare.since > kIdleTimeout / 2;
    });
    try {
      PeerLink link;
      if (spares.empty()) {
        link = co_await open(member, timeout);
      } else {
        link = std::move(spares.back().link);
        spares.pop_back();
        link->expire_after(timeout);
      }
      co_await send_message(*link, message);
      std::string answer = co_await receive_message(*link);
      link->expire_never();
      spares.push_back({std::move(link), Clock::now(), process});
      disowned_by.at(member) = answer == kDisowned;
      if (answer == kDisowned) throw std::runtime_error("it does not find this process at its address");
      co_return answer;
    } catch (const net::LinkError&) {
      disowned_by.at(member) = false;
      spares.clear();
      throw;
    }
  }

  // On a new link, since a spare one may lead to the member's last address.
  awaitable<void> ask_who_is(int member) {
    json message = message_to(member, "status", nullptr, kGreetingTimeout);
    message["who"] = true;
    const std::string text = text_of_message(message);
    try {
      const PeerLink link = co_await open(member, kGreetingTimeout);
      co_await send_message(*link, text);
      const std::string answer = co_await receive_message(*link);
      processes_.at(member) = json::parse(answer).value("process", kUnnamedProcess);
    } catch (const net::LinkError& error) {
      spdlog::debug("cannot ask who coordinator {} is: {}", member, error.what());
    }
  }

  awaitable<bool> recognise(int from, uint64_t process) {
    for (int member = 0; member < kCoordinatorCount && !is_recognised(from, process); ++member) {
      if (member != index_ && (member == from || from == kAnyPeer)) co_await ask_who_is(member);
    }
    co_return is_recognised(from, process);
  }

  bool is_recognised(int member, uint64_t process) const {
    return member == kAnyPeer ? std::ranges::count(processes_, process) > 0
                              : processes_.at(member) == process;
  }

  PipeGuard guard_of(int member, uint64_t process) const {
    return [this, member, process] {
      const int allowed = partner;
      return (allowed == kAnyPeer || allowed == member) && is_recognised(member, process);
    };
  }

  awaitable<void> carry(EtcdSocket etcd, int member) {
    const PipeGuard guard = guard_of(member, processes_.at(member));
    const PeerLink link = co_await open(member, kGreetingTimeout);
    const std::string message = text_of_message(message_to(member, "etcd", nullptr, kGreetingTimeout));
    co_await send_message(*link, message);
    join_pipe(link, std::move(etcd), guard, [this, member] { ++ended_pipes.at(member); });
  }

  // Calls that were given up would keep a backlog from ever ending.
  awaitable<std::string> run_handler(json message, Clock::time_point came_at) {
    if (Clock::now() - came_at > Duration(message.at("timeout_ms").get<int64_t>()))
      throw std::runtime_error("the caller no longer waits");
    co_return text_of_message(handlers_.at(message.at("call"))(message.at("request")));
  }

  awaitable<void> serve(tcp::socket socket) {
    const auto link = std::make_shared<net::Link>(std::move(socket), tls_);
    link->expire_after(kGreetingTimeout);
    co_await link->accept(lobby_);
    int from = kAnyPeer;
    uint64_t process = kUnnamedProcess;
    for (;;) {
      json message = json::parse(co_await receive_message(*link));
      if (message.at("to") != index_) co_return;
      if (message.contains("who")) {
        const std::string answer = text_of_message({{"process", process_}});
        co_await send_message(*link, answer);
        continue;
      }
      from = message.value("from", message.at("call") == "gate" ? 0 : kAnyPeer);  // Only 0 runs rounds.
      process = message.value("process", kUnnamedProcess);
      link->expire_after(kIdleTimeout);
      if (const bool is_member = co_await recognise(from, process); !is_member) {
        if (message.at("call") == "etcd") co_return;
        co_await send_message(*link, kDisowned);
        continue;
      }
      if (message.at("call") == "etcd") break;
      link->expire_never();
      asio::thread_pool& pool = pools_.at(message.at("call"));
      const std::string answer =
          co_await asio::co_spawn(pool, run_handler(std::move(message), Clock::now()), use_awaitable);
      link->expire_after(kIdleTimeout);
      co_await send_message(*link, answer);
    }
    EtcdSocket etcd(io_);
    co_await etcd.async_connect(own_etcd_, use_awaitable);
    join_pipe(link, std::move(etcd), guard_of(from, process), [] {});
  }

  const int index_;
  const uint64_t process_ = net::random_id();
  // The one that last answered at each peer's address. Only the links' thread uses these.
  std::array<uint64_t, kCoordinatorCount> processes_ = {kNoProcess, kNoProcess, kNoProcess};
  const EtcdSocket::endpoint_type own_etcd_;
  const net::Tls tls_;
  std::array<std::optional<PeerAddress>, kCoordinatorCount> addresses_;
  net::Lobby lobby_;
  asio::io_context io_;
  std::array<std::vector<SpareLink>, kCoordinatorCount> spare_links_;
  std::map<std::string, Handler> handlers_;
  std::map<std::string, asio::thread_pool> pools_;
  std::thread thread_;
};

PeerPort::PeerPort(const std::filesystem::path& cluster_file, int index, const std::string& listen_host,
                   const Folder& folder)
    : impl_(std::make_unique<Impl>(cluster_file, index, listen_host, folder)) {}

PeerPort::~PeerPort() { stop(); }

void PeerPort::handle(const std::string& name, size_t threads, Handler handler) {
  impl_->handle(name, threads, std::move(handler));
}
CoordinatorAddress PeerPort::address(int member) const { return impl_->address(member); }
void PeerPort::confine_etcd(std::optional<int> partner) { impl_->partner = partner.value_or(Impl::kAnyPeer); }
uint64_t PeerPort::ended_pipes(int member) const { return impl_->ended_pipes.at(member); }
bool PeerPort::is_disowned_by(int member) const { return impl_->disowned_by.at(member); }
void PeerPort::start() { impl_->start(); }
void PeerPort::stop() { impl_->stop(); }

std::optional<json> PeerPort::call(int member, const std::string& name, const json& request,
                                   Duration timeout) {
  return impl_->call(member, name, request, timeout);
}

}  // namespace ringcheck::coordinator

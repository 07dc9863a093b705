// Accepting connections, for every port.
#pragma once

#include <fmt/format.h>

#include <boost/asio.hpp>
#include <map>
#include <utility>

#include "base/error.h"
#include "net/address.h"

namespace ringcheck::net {

namespace asio = boost::asio;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;

// Throws InputError if the address cannot be had.
inline std::shared_ptr<tcp::acceptor> listen_on(asio::io_context& io, const Address& address) {
  try {
    const auto found = tcp::resolver(io).resolve(address.host, std::to_string(address.port));
    auto acceptor = std::make_shared<tcp::acceptor>(io, found->endpoint());
    fcntl(acceptor->native_handle(), F_SETFD, FD_CLOEXEC);
    return acceptor;
  } catch (const boost::system::system_error& error) {
    throw InputError(fmt::format("cannot listen on {}: {}", address.text(), error.code().message()));
  }
}

// Runs the coroutine that `serve` gives for each connection, until the acceptor is closed. Whatever that
// throws ends only its connection.
template <typename Acceptor, typename Serve>
awaitable<void> accept_all(std::shared_ptr<Acceptor> acceptor, Serve serve) {
  while (acceptor->is_open()) {
    boost::system::error_code error;
    auto socket = co_await acceptor->async_accept(asio::redirect_error(use_awaitable, error));
    if (error) {  // Most likely out of descriptors, until some connection ends.
      asio::steady_timer pause(acceptor->get_executor(), std::chrono::milliseconds(50));
      co_await pause.async_wait(use_awaitable);
    } else if (acceptor->is_open()) {
      asio::co_spawn(acceptor->get_executor(), serve(std::move(socket)), asio::detached);
    }
  }
}

// Connections that have not yet shown credentials. When there are too many the oldest is closed, so that idle
// strangers cannot keep out someone who has them. Not thread-safe.
class Strangers {
 public:
  explicit Strangers(size_t limit = 1024) : limit_(limit) {}

  // Counts a socket among them for as long as it lives.
  class Entry {
   public:
    Entry(Strangers& all, tcp::socket& socket) : all_(all), number_(all.next_number_++) {
      all_.sockets_[number_] = &socket;
      if (all_.sockets_.size() <= all_.limit_) return;
      boost::system::error_code error;
      error = all_.sockets_.begin()->second->close(error);
      all_.sockets_.erase(all_.sockets_.begin());
    }
    ~Entry() { all_.sockets_.erase(number_); }
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;

   private:
    Strangers& all_;
    uint64_t number_;
  };

 private:
  size_t limit_;
  std::map<uint64_t, tcp::socket*> sockets_;
  uint64_t next_number_ = 0;
};

}  // namespace ringcheck::net

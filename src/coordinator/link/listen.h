// Accepting connections, for the API's port and the peer port.
#pragma once

#include <fmt/format.h>

#include <boost/asio.hpp>
#include <map>
#include <utility>

#include "base/error.h"
#include "coordinator/common/clock.h"

namespace ringcheck::coordinator {

namespace asio = boost::asio;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;

// Throws InputError if the address cannot be had.
inline tcp::acceptor listen_on(asio::io_context& io, const std::string& host, uint16_t port) {
  try {
    return {io, tcp::resolver(io).resolve(host, std::to_string(port))->endpoint()};
  } catch (const boost::system::system_error& error) {
    throw InputError(fmt::format("cannot listen on {}:{}: {}", host, port, error.code().message()));
  }
}

// Runs `serve` on each connection. Whatever it throws ends only that connection.
template <typename Acceptor, typename Serve>
awaitable<void> accept_forever(Acceptor acceptor, Serve serve) {
  for (;;) {
    boost::system::error_code error;
    auto socket = co_await acceptor.async_accept(asio::redirect_error(use_awaitable, error));
    if (error) {  // Most likely out of descriptors, until some connection ends.
      asio::steady_timer pause(acceptor.get_executor(), 50ms);
      co_await pause.async_wait(use_awaitable);
    } else {
      asio::co_spawn(acceptor.get_executor(), serve(std::move(socket)), asio::detached);
    }
  }
}

// Connections that have not yet shown credentials. When there are too many the oldest is closed, so that idle
// strangers cannot keep out someone who has them. Not thread-safe.
class Lobby {
 public:
  class Seat {
   public:
    Seat(Lobby& lobby, tcp::socket& socket) : lobby_(lobby), number_(lobby.next_number_++) {
      lobby_.sockets_[number_] = &socket;
      if (lobby_.sockets_.size() <= kSeats) return;
      boost::system::error_code error;
      error = lobby_.sockets_.begin()->second->close(error);
      lobby_.sockets_.erase(lobby_.sockets_.begin());
    }
    ~Seat() { lobby_.sockets_.erase(number_); }
    Seat(const Seat&) = delete;
    Seat& operator=(const Seat&) = delete;

   private:
    Lobby& lobby_;
    uint64_t number_;
  };

 private:
  static constexpr size_t kSeats = 1024;
  std::map<uint64_t, tcp::socket*> sockets_;
  uint64_t next_number_ = 0;
};

}  // namespace ringcheck::coordinator

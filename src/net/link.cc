#include "net/link.h"

#include <boost/endian/buffers.hpp>

namespace ringcheck::net {

using FrameLength = boost::endian::little_uint32_buf_t;

Link::Link(tcp::socket socket, Tls tls)
    : tls_(std::move(tls)),
      stream_(std::move(socket), SSL_new(tls_.get())),
      deadline_(stream_.get_executor()) {}

awaitable<void> Link::connect(tcp::resolver::results_type endpoints) {
  boost::system::error_code error;
  check(error);
  co_await asio::async_connect(socket(), endpoints, asio::redirect_error(use_awaitable, error));
  check(error);
  SSL_set_verify(stream_.native_handle(), SSL_VERIFY_PEER, nullptr);
  co_await handshake(asio::ssl::stream_base::client);
}

awaitable<void> Link::accept(Strangers& strangers) {
  const Strangers::Entry stranger(strangers, socket());
  co_await handshake(asio::ssl::stream_base::server);
}

awaitable<void> Link::handshake(asio::ssl::stream_base::handshake_type role) {
  const int on = 1;
  const int unacknowledged_limit_ms = 30'000;
  fcntl(socket().native_handle(), F_SETFD, FD_CLOEXEC);
  setsockopt(socket().native_handle(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(socket().native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &unacknowledged_limit_ms, sizeof(int));
  boost::system::error_code error;
  co_await stream_.async_handshake(role, asio::redirect_error(use_awaitable, error));
  check(error);
}

void Link::expire_after(std::chrono::milliseconds limit) {
  deadline_.expires_after(limit);
  deadline_.async_wait([weak = weak_from_this()](const boost::system::error_code&) {
    const auto link = weak.lock();
    if (link && link->deadline_.expiry() <= std::chrono::steady_clock::now()) link->close("no answer");
  });
}

void Link::close(const std::string& why) {
  if (failure_.empty()) failure_ = why;
  boost::system::error_code error;
  error = socket().close(error);
}

void Link::check(const boost::system::error_code& error) {
  if (error)
    close(error.message() +
          (error.category() == asio::error::ssl_category ? ": is the cluster secret the same?" : ""));
  if (!failure_.empty()) throw LinkError(failure_);
}

awaitable<size_t> Link::read_some(std::span<uint8_t> room) {
  boost::system::error_code error;
  const size_t count = co_await stream_.async_read_some(asio::buffer(room.data(), room.size()),
                                                        asio::redirect_error(use_awaitable, error));
  check(error);
  co_return count;
}

awaitable<std::vector<uint8_t>> Link::read_frame(size_t limit_bytes) {
  FrameLength length(0);
  for (std::span<uint8_t> room(length.data(), sizeof length); !room.empty();)
    room = room.subspan(co_await read_some(room));
  if (length.value() > limit_bytes) {
    close(fmt::format("a frame of {} bytes, over the limit of {}", length.value(), limit_bytes));
    throw LinkError(failure_);
  }
  std::vector<uint8_t> payload(length.value());
  for (std::span room(payload); !room.empty();) room = room.subspan(co_await read_some(room));
  co_return payload;
}

void Link::write(std::span<const uint8_t> bytes) {
  queue_.emplace_back(bytes.begin(), bytes.end());
  queued_bytes_ += bytes.size();
}

void Link::write_frame(std::span<const uint8_t> payload) {
  const FrameLength length(payload.size());
  write({length.data(), sizeof length});
  queue_.back().insert(queue_.back().end(), payload.begin(), payload.end());
  queued_bytes_ += payload.size();
}

awaitable<void> Link::flush() {
  for (; !queue_.empty(); queue_.pop_front()) {
    boost::system::error_code error;
    queued_bytes_ -= co_await asio::async_write(stream_, asio::buffer(queue_.front()),
                                                asio::redirect_error(use_awaitable, error));
    check(error);
  }
}

}  // namespace ringcheck::net

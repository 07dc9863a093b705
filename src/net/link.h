// The one link between nodes: a TLS connection that carries frames, or plain bytes. A frame is a 4-byte
// length and then the payload. net/tls.h says what each end has proved once the link is open.
//
// It drives OpenSSL itself, so that an idle link holds no buffer and many records leave in one system call.
//
// Any fault closes the link, and from then on every awaitable throws LinkError with the first cause. One
// coroutine may read while another flushes. Own it through a shared_ptr. Not thread-safe.
#pragma once

#include <openssl/bio.h>

#include <deque>
#include <span>
#include <vector>

#include "net/listen.h"
#include "net/tls.h"

namespace ringcheck::net {

class LinkError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The links of one port that have proved nothing yet. A silent one costs little. Those that have begun the
// handshake hold OpenSSL's buffers, so they may fill only one margin of the process's memory limit.
struct Lobby {
  explicit Lobby(size_t limit = 1024);

  Strangers strangers;
  Strangers speakers;
};

class Link : public std::enable_shared_from_this<Link> {
 public:
  Link(tcp::socket socket, Tls tls);

  // A link is opened by one of these two.
  awaitable<void> connect(tcp::resolver::results_type endpoints);
  awaitable<void> accept(Lobby& lobby);

  // Closes the link after this long, unless it is called again first.
  void expire_after(std::chrono::milliseconds limit);
  void expire_never() { deadline_.expires_at(asio::steady_timer::time_point::max()); }
  void close(const std::string& why);

  awaitable<size_t> read_some(std::span<uint8_t> room);
  awaitable<std::vector<uint8_t>> read_frame(size_t limit_bytes);

  // These only encrypt and queue. flush() sends all that is queued, in as few system calls as the socket
  // allows.
  void write(std::span<const uint8_t> bytes);
  void write_frame(std::span<const uint8_t> payload);
  awaitable<void> flush();
  size_t queued_bytes() const { return queued_bytes_; }

  // Once it is open: bytes that only its two ends know, and that differ for the one that dialed. So a
  // signature of them is worth nothing on another link, or from the other end.
  std::string challenge(bool of_dialer) const;

  tcp::socket& socket() { return socket_; }

 private:
  void start_tls();
  awaitable<void> handshake();
  awaitable<void> await_socket(tcp::socket::wait_type what);
  bool send_what_fits();
  void check_open() const;
  void check_starved(int result);
  static const BIO_METHOD* queue_method();

  Tls tls_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  tcp::socket socket_;
  asio::steady_timer deadline_;
  std::string failure_;  // Why it closed.
  bool heard_ = false;   // The other end has sent data, so it has accepted this one.
  std::deque<std::vector<uint8_t>> records_;
  size_t sent_bytes_ = 0;  // Of the first record.
  size_t queued_bytes_ = 0;
  uint32_t records_under_key_ = 0;
};

}  // namespace ringcheck::net

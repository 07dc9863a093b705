#include "net/link.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <boost/endian/buffers.hpp>

#include "base/memory_limit.h"

namespace ringcheck::net {
namespace {

using FrameLength = boost::endian::little_uint32_buf_t;

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kReadAheadBytes = 128 << 10;
constexpr size_t kMostHandshakeBytes = 8 << 10;
constexpr size_t kHandshakeMemoryBytes = 96 << 10;  // More than OpenSSL holds for one of that length.
constexpr uint32_t kRecordsPerKey = 1 << 23;        // RFC 8446 allows AES-GCM 2^24.5.
constexpr int kUnacknowledgedLimitMs = 30'000;

std::string errno_text() { return std::generic_category().message(errno); }

}  // namespace

Lobby::Lobby(size_t limit)
    : strangers(limit),
      speakers(memory_limit_bytes() == 0 ? limit : memory_margin_bytes() / kHandshakeMemoryBytes) {}

Link::Link(tcp::socket socket, Tls tls)
    : tls_(std::move(tls)),
      ssl_(nullptr, SSL_free),
      socket_(std::move(socket)),
      deadline_(socket_.get_executor()) {}

void Link::start_tls() {
  ssl_.reset(SSL_new(tls_.get()));
  SSL_set_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_set_read_ahead(ssl_.get(), 1);
  SSL_set_max_cert_list(ssl_.get(), kMostHandshakeBytes);
}

// OpenSSL writes its records to `records_`, and so never has to wait or to try again.
const BIO_METHOD* Link::queue_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index(), "link");
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH ? 1 : 0; });
    BIO_meth_set_write(method, [](BIO* queue, const char* bytes, int count) {
      auto* link = static_cast<Link*>(BIO_get_data(queue));
      const auto* first = reinterpret_cast<const uint8_t*>(bytes);
      link->records_.emplace_back(first, first + count);
      link->queued_bytes_ += count;
      ++link->records_under_key_;
      return count;
    });
    return method;
  }();
  return kMethod;
}

awaitable<void> Link::connect(tcp::resolver::results_type endpoints) {
  check_open();
  boost::system::error_code error;
  co_await asio::async_connect(socket_, endpoints, asio::redirect_error(use_awaitable, error));
  if (error) close(error.message());
  start_tls();
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER,
                 nullptr);  // Or any certificate could stand in for a shared key.
  SSL_set_connect_state(ssl_.get());
  co_await handshake();
}

awaitable<void> Link::accept(Lobby& lobby) {
  const Strangers::Entry stranger(lobby.strangers, socket_);
  co_await await_socket(tcp::socket::wait_read);
  const Strangers::Entry speaker(lobby.speakers, socket_);
  start_tls();
  SSL_set_accept_state(ssl_.get());
  co_await handshake();
}

awaitable<void> Link::handshake() {
  check_open();
  const int socket = socket_.native_handle();
  const int on = 1;
  fcntl(socket, F_SETFD, FD_CLOEXEC);
  fcntl(socket, F_SETFL, O_NONBLOCK);
  setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, &kUnacknowledgedLimitMs, sizeof(int));
  BIO* queue = BIO_new(queue_method());
  BIO_set_data(queue, this);
  SSL_set_bio(ssl_.get(), BIO_new_socket(socket, BIO_NOCLOSE), queue);
  for (;;) {
    ERR_clear_error();
    const int result = SSL_do_handshake(ssl_.get());
    if (result != 1) {
      check_starved(result);
      // OpenSSL sets aside all that a ClientHello announces, up to 128 KiB. A node's comes in one record.
      if (SSL_get_state(ssl_.get()) == TLS_ST_SR_CLNT_HELLO ||
          BIO_number_read(SSL_get_rbio(ssl_.get())) > kMostHandshakeBytes) {
        close("a handshake longer than a node's");
      }
    }
    co_await flush();
    if (result == 1) break;
    co_await await_socket(tcp::socket::wait_read);
  }
  SSL_set_default_read_buffer_len(ssl_.get(), kReadAheadBytes);
}

std::string Link::challenge(bool of_dialer) const {
  const std::string_view label =
      of_dialer ? "EXPERIMENTAL ringcheck dialer" : "EXPERIMENTAL ringcheck listener";
  std::string bytes(32, 0);
  if (SSL_export_keying_material(ssl_.get(), reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(),
                                 label.data(), label.size(), nullptr, 0, 0) != 1)
    throw LinkError("OpenSSL exports no key for the link");
  return bytes;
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
  error = socket_.close(error);
}

void Link::check_open() const {
  if (!failure_.empty()) throw LinkError(failure_);
}

// Returns if a call to OpenSSL fell short only for lack of input.
void Link::check_starved(int result) {
  const int error = SSL_get_error(ssl_.get(), result);
  if (error == SSL_ERROR_WANT_READ) return;
  std::string why = error == SSL_ERROR_SYSCALL && errno != 0 ? errno_text() : "closed by the other end";
  if (const char* reason = ERR_reason_error_string(ERR_peek_error());
      error == SSL_ERROR_SSL && reason != nullptr) {
    const bool no_tls = ERR_GET_REASON(ERR_peek_error()) == SSL_R_WRONG_VERSION_NUMBER;
    why = heard_   ? reason
          : no_tls ? "it does not speak TLS: is that the right port?"
                   : fmt::format("no trust ({}): is the cluster secret the same?", reason);
    failure_ = why;
    send_what_fits();  // The alert tells the other end why.
  }
  close(why);
  check_open();
}

awaitable<void> Link::await_socket(tcp::socket::wait_type what) {
  boost::system::error_code error;
  co_await socket_.async_wait(what, asio::redirect_error(use_awaitable, error));
  if (error || !socket_.is_open()) close(error.message());
  check_open();
}

// It waits before each read of the socket, so a busy link cannot starve the others.
awaitable<size_t> Link::read_some(std::span<uint8_t> room) {
  check_open();
  for (bool starved = SSL_has_pending(ssl_.get()) == 0;; starved = true) {
    if (starved) co_await await_socket(tcp::socket::wait_read);
    ERR_clear_error();
    size_t count = 0;
    if (SSL_read_ex(ssl_.get(), room.data(), room.size(), &count) == 1) {
      heard_ = true;
      co_return count;
    }
    check_starved(0);
  }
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
  if (!failure_.empty() || bytes.empty()) return;
  if (records_under_key_ >= kRecordsPerKey) {
    records_under_key_ = 0;
    SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
  }
  size_t count = 0;
  if (SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &count) != 1) close("cannot encrypt");
}

// The length shares a record with the start of the payload.
void Link::write_frame(std::span<const uint8_t> payload) {
  const FrameLength length(payload.size());
  std::array<uint8_t, kRecordBytes> record;
  const size_t start = std::min(payload.size(), record.size() - sizeof length);
  std::copy_n(payload.begin(), start, std::copy_n(length.data(), sizeof length, record.begin()));
  write(std::span(record).first(sizeof length + start));
  write(payload.subspan(start));
}

awaitable<void> Link::flush() {
  check_open();
  while (!send_what_fits()) co_await await_socket(tcp::socket::wait_write);
}

// True once nothing is left.
bool Link::send_what_fits() {
  while (!records_.empty()) {
    std::array<iovec, 128> pieces;
    const size_t count = std::min(pieces.size(), records_.size());
    for (size_t i = 0; i < count; ++i) pieces[i] = {records_[i].data(), records_[i].size()};
    pieces[0] = {records_[0].data() + sent_bytes_, records_[0].size() - sent_bytes_};
    const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = count};
    const ssize_t sent = sendmsg(socket_.native_handle(), &message, MSG_NOSIGNAL);
    if (sent < 0 && errno != EAGAIN) close(errno_text());
    if (sent < 0) return false;
    queued_bytes_ -= sent;
    for (sent_bytes_ += sent; !records_.empty() && sent_bytes_ >= records_[0].size(); records_.pop_front()) {
      sent_bytes_ -= records_[0].size();
    }
  }
  return true;
}

}  // namespace ringcheck::net

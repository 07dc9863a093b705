// The links of a worker, or of a coordinator to its workers, behind callbacks. Each end's first frame is its
// node id and its build. A link delivers frames in order until it closes, and any fault of one link (a
// stranger, silence in the handshake, a damaged or long frame, a full queue) closes only that link.
//
// Not thread-safe: use it on the thread that runs `io`. The handler is never called from inside a call.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "net/address.h"
#include "net/tls.h"

namespace boost::asio {
class io_context;
}

namespace ringcheck::net {

using LinkId = uint64_t;  // Never 0, and never used again.
using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;

struct Identity {
  std::string build;
  uint64_t node = 0;
  std::string key{};  // Of a peer: public_key_of() the `own_secret` that it has proved to hold.
};

struct EndpointOptions {
  Tls tls;
  Identity self;
  size_t frame_limit_bytes = size_t{16} << 20;
  size_t queue_limit_bytes = size_t{256} << 20;  // For each link.
  int64_t handshake_timeout_ms = 10'000;         // From the first try to connect.
  size_t stranger_limit = 2048;                  // Past this many in the handshake, the oldest is dropped.
  std::string own_secret{};                      // If it is set, both ends must have one.
};

class LinkHandler {
 public:
  virtual ~LinkHandler() = default;
  // The other end has proved itself. It may be of any build.
  virtual void on_open(LinkId link, const Identity& peer) = 0;
  // `frame` lasts for the call. Throwing InputError closes the link.
  virtual void on_frame(LinkId link, ByteView frame) = 0;
  // For a link that was dialed or had opened, unless close() ended it.
  virtual void on_close(LinkId link, const std::string& why) = 0;
};

class Endpoint {
 public:
  Endpoint(boost::asio::io_context& io, EndpointOptions options, LinkHandler& handler);
  ~Endpoint();

  // Gives the port, which the system picks if it was 0. Throws InputError if it cannot listen.
  uint16_t listen(const Address& address);
  LinkId dial(const Address& address);

  // Queues a frame, also before the link opens. Frames that are queued together leave in one system call.
  void send(LinkId link, Bytes frame);
  size_t queued_bytes(LinkId link) const;
  void close(LinkId link);

 private:
  class Impl;
  std::shared_ptr<Impl> impl_;
};

// Lets the process open as many descriptors as the system allows it.
void raise_descriptor_limit();

}  // namespace ringcheck::net

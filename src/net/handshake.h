// How the two ends of a link prove to each other that they hold the cluster's secret.
//
//   dialer -> listener   hello: a fresh nonce, its build and its node id
//   listener -> dialer   hello, the same
//   dialer -> listener   proof: HMAC-SHA256 under the secret, of its role and both hellos
//   listener -> dialer   proof, the same
//
// The nonces stop a replay and the roles a reflection. A stranger gets no proof to study, because the
// listener gives its own last. Not thread-safe.
#pragma once

#include <optional>
#include <string>

#include "net/frame.h"

namespace ringcheck::net {

inline constexpr size_t kHandshakeFrameLimitBytes = 128;

struct Identity {
  std::string build;  // At most 64 bytes.
  uint64_t node = 0;
};

class Handshake {
 public:
  enum class Role : uint8_t { kDialer, kListener };

  Handshake(Role role, std::string secret, const Identity& self);

  // Each end sends this first.
  const Bytes& hello() const { return hello_; }
  // Takes the other end's next frame, and gives the frame to answer with. Throws InputError to refuse it.
  std::optional<Bytes> receive(ByteView frame);

  bool greeted() const { return !peer_hello_.empty(); }
  bool done() const { return done_; }
  const Identity& peer() const { return peer_; }  // To be trusted only once done().

 private:
  Bytes proof_of(Role role) const;

  Role role_;
  std::string secret_;
  Bytes hello_;
  Bytes peer_hello_;
  Identity peer_;
  bool done_ = false;
};

}  // namespace ringcheck::net

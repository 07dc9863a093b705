#include "net/handshake.h"

#include <openssl/crypto.h>

#include <cstring>
#include <string_view>

#include "base/error.h"
#include "net/secrets.h"

namespace ringcheck::net {
namespace {

constexpr std::string_view kMagic = "ringchk1";
constexpr size_t kNonceBytes = 32;
constexpr size_t kNodeOffset = kMagic.size() + kNonceBytes;
constexpr size_t kBuildOffset = kNodeOffset + sizeof(uint64_t);

}  // namespace

Handshake::Handshake(Role role, std::string secret, const Identity& self)
    : role_(role), secret_(std::move(secret)), hello_(kBuildOffset + self.build.size()) {
  std::memcpy(hello_.data(), kMagic.data(), kMagic.size());
  std::memcpy(hello_.data() + kMagic.size(), random_bytes(kNonceBytes).data(), kNonceBytes);
  std::memcpy(hello_.data() + kNodeOffset, &self.node, sizeof self.node);
  std::memcpy(hello_.data() + kBuildOffset, self.build.data(), self.build.size());
}

Bytes Handshake::proof_of(Role role) const {
  const bool dialer = role_ == Role::kDialer;
  std::string transcript(1, static_cast<char>(role));
  for (const Bytes* hello : {dialer ? &hello_ : &peer_hello_, dialer ? &peer_hello_ : &hello_}) {
    transcript.push_back(static_cast<char>(hello->size()));
    transcript.append(hello->begin(), hello->end());
  }
  const std::string proof = keyed_hash(secret_, transcript);
  return {proof.begin(), proof.end()};
}

std::optional<Bytes> Handshake::receive(ByteView frame) {
  const bool dialer = role_ == Role::kDialer;
  if (!greeted()) {
    if (frame.size() < kBuildOffset || std::memcmp(frame.data(), kMagic.data(), kMagic.size()) != 0) {
      throw InputError("the other end is not a ringcheck node");
    }
    peer_hello_.assign(frame.begin(), frame.end());
    std::memcpy(&peer_.node, frame.data() + kNodeOffset, sizeof peer_.node);
    peer_.build.assign(frame.begin() + kBuildOffset, frame.end());
    return dialer ? std::optional(proof_of(role_)) : std::nullopt;
  }
  const Bytes expected = proof_of(dialer ? Role::kListener : Role::kDialer);
  if (frame.size() != expected.size() || CRYPTO_memcmp(frame.data(), expected.data(), frame.size()) != 0) {
    throw InputError("the other end has another cluster secret");
  }
  done_ = true;
  return dialer ? std::nullopt : std::optional(proof_of(role_));
}

}  // namespace ringcheck::net

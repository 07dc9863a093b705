// Randomness, keyed hashes and signatures, from OpenSSL. Thread-safe.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace ringcheck::net {

std::string random_bytes(size_t count);

// Never 0.
uint64_t random_id();

// HMAC-SHA-256, as 32 bytes.
std::string keyed_hash(std::string_view key, std::string_view message);

// Ed25519, with the private key that follows from `secret`.
inline constexpr size_t kPublicKeyBytes = 32;
inline constexpr size_t kSignatureBytes = 64;
std::string public_key_of(std::string_view secret);
std::string sign(std::string_view secret, std::string_view message);
bool is_signed(std::string_view public_key, std::string_view message, std::string_view signature);

}  // namespace ringcheck::net

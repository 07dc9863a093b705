// Randomness and keyed hashes, from OpenSSL. Thread-safe.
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

}  // namespace ringcheck::net

// Hashes and encodings, from OpenSSL and zstd. Thread-safe.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace ringcheck::coordinator {

std::string to_hex(std::string_view bytes);
std::optional<std::string> from_hex(std::string_view hex);

std::string to_base64(std::string_view bytes);
std::string from_base64(std::string_view text);

// The first 128 bits of SHA-256, in hex.
std::string content_hash(std::string_view bytes);

// One zstd frame with a checksum. expand() throws std::runtime_error if the frame is damaged.
std::string compress(std::string_view bytes);
std::string expand(std::string_view frame);
std::optional<std::string> try_expand(std::string_view frame);  // Nothing, if it is damaged.

}  // namespace ringcheck::coordinator

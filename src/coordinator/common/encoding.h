// Hashes and encodings. Thread-safe.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/compression.h"

namespace ringcheck::coordinator {

std::string to_hex(std::string_view bytes);
std::optional<std::string> from_hex(std::string_view hex);

// In hex: all of it, and its first 128 bits.
std::string sha256(std::string_view bytes);
std::string content_hash(std::string_view bytes);

}  // namespace ringcheck::coordinator

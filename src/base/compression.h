// zstd and base64. Thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace ringcheck {

std::string to_base64(std::string_view bytes);
std::string from_base64(std::string_view text);  // Throws std::runtime_error.

// One zstd frame with a checksum. expand() throws std::runtime_error if the frame is damaged.
inline constexpr int kQuickCompression = 1;
inline constexpr int kUsualCompression = 3;
std::string compress(std::string_view bytes, int level = kUsualCompression);
std::string expand(std::string_view frame, uint64_t most_bytes = UINT64_MAX);
std::optional<std::string> try_expand(std::string_view frame);  // Nothing, if it is damaged.

}  // namespace ringcheck

#include "base/compression.h"

#include <openssl/evp.h>
#include <zstd.h>

#include <memory>
#include <stdexcept>

#include "base/error.h"
#include "base/service_limits.h"

namespace ringcheck {
namespace {

const unsigned char* octets(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}
unsigned char* writable_octets(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

}  // namespace

std::string to_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(writable_octets(text), octets(bytes), static_cast<int>(bytes.size())));
  return text;
}

std::string from_base64(std::string_view text) {
  std::string bytes(text.size() / 4 * 3 + 3, '\0');
  const int size = EVP_DecodeBlock(writable_octets(bytes), octets(text), static_cast<int>(text.size()));
  if (size < 0) throw std::runtime_error("text is not base64");
  // OpenSSL counts the padding as bytes.
  bytes.resize(size - (text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0));
  return bytes;
}

std::string compress(std::string_view bytes, int level) {
  // Making a context asks the processor for its features, which a virtual machine takes long to answer.
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  if (!context) throw std::bad_alloc();
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size = ZSTD_compress2(context.get(), frame.data(), frame.size(), bytes.data(), bytes.size());
  ensure(ZSTD_isError(size) == 0, "zstd could not compress");
  frame.resize(size);
  return frame;
}

std::string expand(std::string_view frame, uint64_t most_bytes) {
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMaxExpandedBytes || size > most_bytes)
    throw std::runtime_error("a stored value has a damaged header");
  std::string bytes(size, '\0');
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  if (!context) throw std::bad_alloc();
  if (ZSTD_decompressDCtx(context.get(), bytes.data(), bytes.size(), frame.data(), frame.size()) != size) {
    throw std::runtime_error("a stored value fails its checksum");
  }
  return bytes;
}

std::optional<std::string> try_expand(std::string_view frame) {
  try {
    return expand(frame);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

}  // namespace ringcheck

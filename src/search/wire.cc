#include "search/wire.h"

#include <xxhash.h>

namespace ringcheck::search {

uint64_t checksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

uint64_t Reader::number() {
  const std::optional<uint64_t> value = read_varint(rest_);
  ok_ = ok_ && value.has_value();
  return value.value_or(0);
}

// Every item takes at least a byte, so a false size cannot make the reader allocate much.
size_t Reader::size() {
  const uint64_t items = number();
  ok_ = ok_ && items <= rest_.size();
  return ok_ ? items : 0;
}

}  // namespace ringcheck::search

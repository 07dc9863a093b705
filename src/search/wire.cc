#include "search/wire.h"

#include <xxhash.h>

namespace ringcheck::search {

uint64_t checksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

uint64_t Reader::number() {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && !rest_.empty(); shift += 7) {
    const auto digit = static_cast<uint8_t>(rest_.front());
    rest_.remove_prefix(1);
    value |= uint64_t{digit & 0x7fU} << shift;
    if (digit < 0x80) {
      return value;
    }
  }
  ok_ = false;
  return 0;
}

// Every item takes at least a byte, so a false size cannot make the reader allocate much.
size_t Reader::size() {
  const uint64_t items = number();
  ok_ = ok_ && items <= rest_.size();
  return ok_ ? items : 0;
}

}  // namespace ringcheck::search

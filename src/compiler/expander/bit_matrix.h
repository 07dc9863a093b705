#pragma once

#include <array>
#include <cstdint>

namespace ringcheck::compiler {

using BitMatrix = std::array<uint64_t, 64>;

// Swaps bit j of row i with bit i of row j, by exchanging ever smaller blocks across the diagonal.
template <unsigned kBlock = 32, uint64_t kLowBlocks = 0xffffffff>
void transpose(BitMatrix& rows) {
  for (unsigned first = 0; first < rows.size(); first += 2 * kBlock) {
    for (unsigned row = first; row < first + kBlock; ++row) {
      const uint64_t differing = (rows[row] >> kBlock ^ rows[row + kBlock]) & kLowBlocks;
      rows[row] ^= differing << kBlock;
      rows[row + kBlock] ^= differing;
    }
  }
  if constexpr (kBlock > 1) {
    transpose<kBlock / 2, kLowBlocks ^ kLowBlocks << kBlock / 2>(rows);
  }
}

}  // namespace ringcheck::compiler

#include "scheduler/fragments.h"

#include <gtest/gtest.h>

namespace ringcheck::fleet {
namespace {

TEST(Fragments, AMessageOfAnyLengthArrivesWhole) {
  FragmentReader reader;
  for (const size_t size : {size_t{1}, kFragmentBytes - 1, kFragmentBytes, 70 * kFragmentBytes + 1}) {
    std::vector<uint8_t> message(size);
    for (size_t at = 0; at < size; ++at) message[at] = at % 251;
    std::optional<std::vector<uint8_t>> arrived;
    for (const std::span<const uint8_t> fragment : fragments_of(message)) {
      ASSERT_FALSE(arrived);
      ASSERT_LE(fragment.size(), for_fragments({}).frame_limit_bytes);
      arrived = reader.take(fragment);
    }
    EXPECT_TRUE(arrived == message) << size;
  }
}

}  // namespace
}  // namespace ringcheck::fleet

#include "coordinator/api/allowance.h"

#include <gtest/gtest.h>

#include <future>
#include <optional>

#include "base/service_limits.h"

namespace ringcheck::coordinator {
namespace {

// Nothing, if it would have to wait.
std::optional<uint64_t> granted(Allowance& allowance, uint64_t bytes) {
  try {
    return Allowance::Share(allowance, bytes, [] { throw std::runtime_error("gone"); }).bytes();
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

TEST(Allowance, GivesNoMoreThanItHasAndStarvesNobody) {
  Allowance allowance([] { return 10; });
  EXPECT_EQ(granted(allowance, 99), 10);
  std::optional<Allowance::Share> held(std::in_place, allowance, 6, [] {});
  EXPECT_EQ(granted(allowance, 5), std::nullopt);
  EXPECT_EQ(granted(allowance, 4), 4);

  std::atomic<bool> waits = false;
  auto large = std::async(std::launch::async, [&] {
    return Allowance::Share(allowance, 8, [&] { waits = true, waits.notify_all(); }).bytes();
  });
  waits.wait(false);
  EXPECT_EQ(granted(allowance, 1), std::nullopt);
  held.reset();
  EXPECT_EQ(large.get(), 8);
}

TEST(Allowance, ShrinksAsJobsTakeMemoryButNeverBelowOneHelper) {
  JobIndex index;
  const uint64_t whole = allowance_beside(index, kDefaultQuotaBytes);
  EXPECT_GE(whole, (kCheckingTurns + 1) * kCheckingBytes);
  EXPECT_EQ(allowance_beside(index, 1 << 20), whole);
  index.apply({.submissions = {{.job = 1, .text_bytes = kQueuedTextBytes}}});
  EXPECT_EQ(allowance_beside(index, kDefaultQuotaBytes), whole - kQueuedTextBytes - index.memory_bytes());
  index.apply({.submissions = {{.job = 2, .text_bytes = kCoordinatorBytes}}});
  EXPECT_EQ(allowance_beside(index, kDefaultQuotaBytes), kLeastAllowanceBytes);
}

}  // namespace
}  // namespace ringcheck::coordinator

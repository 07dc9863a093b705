#include "job/child_process.h"

#include <gtest/gtest.h>

#include <chrono>
#include <cstdlib>
#include <deque>
#include <iostream>
#include <thread>

#include "base/memory_limit.h"
#include "base/work_time.h"

namespace ringcheck {
namespace {

// The memory stays taken, so the child never starts. This prints why it was given up.
[[noreturn]] void wait_through_a_pause() {
  limit_memory(kLeastMemoryLimitBytes);
  std::deque<MemoryClaim> taken;
  while (taken.emplace_back(1 << 20)) {
  }
  std::stop_source stop;
  int polls = 0;
  const auto is_crowded = [&] {
    if (++polls == 1) std::this_thread::sleep_for(std::chrono::milliseconds(5200));
    if (polls == 4) stop.request_stop();
    return polls == 1;
  };
  WorkTime spent;
  try {
    const WorkTime::Scope scope(&spent);
    call_child("it", "", {.stop = stop.get_token(), .crowded = is_crowded});
  } catch (const ChildFailed& error) {
    std::cerr << error.what();
  }
  std::_Exit(spent.ms() < 1000 ? 0 : 1);
}

// In a process of its own, since a limit on memory cannot be lifted.
TEST(Child, APauseOfItsParentDoesNotMakeItTooLargeNorSpendItsTime) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(wait_through_a_pause(), testing::ExitedWithCode(0), "it was stopped");
}

}  // namespace
}  // namespace ringcheck

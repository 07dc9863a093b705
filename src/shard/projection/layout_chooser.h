// Picks a job's layout by a short search of its own, a few milliseconds at a time.
//
// The search is ordinary nested loops, so it runs as a coroutine: on a thread that runs only while work()
// waits for it. The result, and the number of calls that it takes, depend on the arguments alone.
#pragma once

#include <cstdint>
#include <optional>
#include <semaphore>
#include <thread>

#include "compiler/model.h"
#include "shard/layout.h"

namespace ringcheck {

// One thread at a time. The model must outlive it.
class LayoutChooser {
 public:
  // For `partitions` partitions on a group of about `members`.
  LayoutChooser(const Model& model, uint32_t members, uint32_t partitions);
  ~LayoutChooser();

  // Nothing until it has finished, which takes a fraction of a second in all.
  std::optional<Layout> work();

 private:
  void search(const Model& model, uint32_t members);
  void count_work(uint64_t work);

  Layout layout_;
  bool finished_ = false;
  bool abandoned_ = false;
  uint64_t slice_work_ = 0;
  std::binary_semaphore may_search_{0};
  std::binary_semaphore may_return_{0};
  std::jthread thread_;
};

}  // namespace ringcheck

// The memory that a coordinator's helpers, and the trace that it is loading, share. It is what the jobs leave
// of the budget in base/service_limits.h. Thread-safe.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <list>
#include <mutex>

#include "coordinator/store/job_index.h"

namespace ringcheck::coordinator {

// At least kLeastAllowanceBytes. A quota above the default stands for a larger machine.
uint64_t allowance_beside(const JobIndex& index, uint64_t quota_bytes);

class Allowance {
 public:
  explicit Allowance(std::function<uint64_t()> size_bytes) : size_bytes_(std::move(size_bytes)) {}

  // Shares are given in the order in which they are asked for. Whoever holds one must ask for no other.
  class Share {
   public:
    // While it waits it calls `check_wanted`, which may throw.
    Share(Allowance& all, uint64_t wanted_bytes, const std::function<void()>& check_wanted);
    ~Share();
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;

    // What was wanted, or the whole allowance if that is less.
    uint64_t bytes() const { return bytes_; }

   private:
    Allowance& all_;
    uint64_t bytes_ = 0;
  };

 private:
  const std::function<uint64_t()> size_bytes_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::list<const Share*> waiting_;
  uint64_t held_bytes_ = 0;
};

}  // namespace ringcheck::coordinator

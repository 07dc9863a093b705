#include "coordinator/api/allowance.h"

#include <algorithm>

#include "base/service_limits.h"
#include "coordinator/common/clock.h"

namespace ringcheck::coordinator {

uint64_t allowance_beside(const JobIndex& index, uint64_t quota_bytes) {
  const uint64_t room_bytes =
      most_record_bytes(std::max(quota_bytes, kDefaultQuotaBytes)) + kQueuedTextBytes + kFedTextBytes;
  const QueueLoad queue = index.queue();
  const uint64_t used_bytes = index.memory_bytes() + queue.bytes + (queue.weakened > 0 ? kFedTextBytes : 0);
  return kLeastAllowanceBytes + room_bytes - std::min(used_bytes, room_bytes);
}

Allowance::Share::Share(Allowance& all, uint64_t wanted_bytes, const std::function<void()>& check_wanted)
    : all_(all) {
  std::unique_lock lock(all.mutex_);
  all.waiting_.push_back(this);
  const auto leave = [&] {
    all.waiting_.remove(this);
    all.changed_.notify_all();
  };
  const auto fits = [&] {
    if (all.waiting_.front() != this) return false;
    const uint64_t size_bytes = all.size_bytes_();
    bytes_ = std::min(wanted_bytes, size_bytes);
    return all.held_bytes_ + bytes_ <= size_bytes;
  };
  try {
    while (!all.changed_.wait_for(lock, 100ms, fits)) check_wanted();
  } catch (...) {
    leave();
    throw;
  }
  leave();
  all.held_bytes_ += bytes_;
}

Allowance::Share::~Share() {
  const std::lock_guard lock(all_.mutex_);
  all_.held_bytes_ -= bytes_;
  all_.changed_.notify_all();
}

}  // namespace ringcheck::coordinator

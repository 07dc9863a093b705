#include "base/work_time.h"

#include <pthread.h>

#include <utility>

namespace ringcheck {
namespace {

thread_local WorkTime::Scope* innermost = nullptr;

}  // namespace

uint64_t clock_us(clockid_t clock) {
  timespec used{};
  clock_gettime(clock, &used);
  return used.tv_sec * 1'000'000 + used.tv_nsec / 1000;
}

WorkTime::Scope::Scope(WorkTime* time, uint32_t among)
    : time_(time), among_(among), outer_(std::exchange(innermost, this)) {
  pthread_getcpuclockid(pthread_self(), &clock_);
  if (outer_ != nullptr) outer_->stop();
  start();
}

WorkTime::Scope::~Scope() {
  stop();
  innermost = outer_;
  if (outer_ != nullptr) outer_->start();
}

void WorkTime::Scope::start() {
  if (time_ == nullptr) return;
  started_us_ = clock_us(clock_);
  const std::lock_guard lock(time_->mutex_);
  time_->running_.push_back(this);
}

void WorkTime::Scope::stop() {
  if (time_ == nullptr) return;
  const uint64_t us = counted_us();
  const std::lock_guard lock(time_->mutex_);
  time_->us_ += us;
  std::erase(time_->running_, this);
}

WorkTime* WorkTime::of_this_thread() { return innermost != nullptr ? innermost->time_ : nullptr; }

void WorkTime::add(uint64_t us) {
  const std::lock_guard lock(mutex_);
  us_ += us;
}

void WorkTime::refund(uint64_t us) {
  const std::lock_guard lock(mutex_);
  us_ -= us;
}

int64_t WorkTime::ms() const {
  const std::lock_guard lock(mutex_);
  uint64_t us = us_;
  for (const Scope* scope : running_) us += scope->counted_us();
  return static_cast<int64_t>(us / 1000);
}

}  // namespace ringcheck

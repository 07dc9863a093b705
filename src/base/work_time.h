// The processor time that a job has had, which is what its `max_time` limits. No pause, wait or other program
// adds to it, so none has to be noticed. Thread-safe.
#pragma once

#include <cstdint>
#include <ctime>
#include <mutex>
#include <vector>

namespace ringcheck {

// 0 if the clock's thread or process is gone.
uint64_t clock_us(clockid_t clock);

class WorkTime {
 public:
  // While it lasts, what this thread runs counts towards `time`, or towards nothing if that is null. Each of
  // `among` threads that search side by side counts for its part. The innermost of a thread holds.
  class Scope {
   public:
    explicit Scope(WorkTime* time, uint32_t among = 1);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

   private:
    friend WorkTime;
    void start();
    void stop();
    uint64_t counted_us() const { return (clock_us(clock_) - started_us_) / among_; }

    WorkTime* const time_;
    const uint32_t among_;
    Scope* const outer_;
    clockid_t clock_ = 0;
    uint64_t started_us_ = 0;
  };

  // That of the innermost Scope, if any.
  static WorkTime* of_this_thread();

  void add(uint64_t us);
  void refund(uint64_t us);  // Of what was added.
  // With what the threads have run until now.
  int64_t ms() const;

 private:
  mutable std::mutex mutex_;
  uint64_t us_ = 0;
  std::vector<const Scope*> running_;
};

}  // namespace ringcheck

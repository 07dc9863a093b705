// Lets a long computation be called off, without a token in each of its signatures.
#pragma once

#include <stdexcept>
#include <stop_token>
#include <utility>

namespace ringcheck {

class Interrupted : public std::runtime_error {
 public:
  Interrupted() : std::runtime_error("it was stopped") {}
};

// While it lives, end_if_stopped() on this thread heeds the token.
class Interruptible {
 public:
  explicit Interruptible(std::stop_token stop)
      : stop_(std::move(stop)), outer_(std::exchange(innermost_, this)) {}
  ~Interruptible() { innermost_ = outer_; }
  Interruptible(const Interruptible&) = delete;
  Interruptible& operator=(const Interruptible&) = delete;

  // Throws Interrupted.
  static void end_if_stopped() {
    if (innermost_ != nullptr && innermost_->stop_.stop_requested()) throw Interrupted();
  }

 private:
  static inline thread_local const Interruptible* innermost_ = nullptr;

  std::stop_token stop_;
  const Interruptible* outer_;
};

}  // namespace ringcheck

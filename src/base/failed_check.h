#pragma once

#include <stdexcept>

namespace ringcheck {

// What this process has computed or kept does not add up. Its memory is bad, or ringcheck has a bug, so the
// work is worth trying on another machine. It says nothing of the input.
class FailedCheck : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline void check_own_work(bool holds, const char* what) {
  if (!holds) [[unlikely]] {
    throw FailedCheck(what);
  }
}

}  // namespace ringcheck

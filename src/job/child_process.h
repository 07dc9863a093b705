// Runs work that can be neither interrupted nor refused memory, such as LLVM's, in a process of its own. That
// process can be killed or stopped at any moment, and whatever it took goes back to the system when it ends.
//
// Its memory counts against this process's limit: the parent watches it grow and claims a step ahead of it.
// If a claim is refused, the child is stopped until the searches here have made room. Two children that are
// both stopped may each hold what the other lacks, so the younger is killed, and starts again.
#pragma once

#include <chrono>
#include <functional>
#include <stdexcept>
#include <stop_token>
#include <string>
#include <string_view>

#include "base/child_messages.h"
#include "base/time_limits.h"

namespace ringcheck {

// It says nothing of the request: another machine may do better.
class ChildFailed : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The machine did not start it, killed it or kept it from running. No request can cause that.
class ChildKilled : public ChildFailed {
 public:
  using ChildFailed::ChildFailed;
};

// Only a larger memory limit would help.
class ChildTooLarge : public ChildFailed {
 public:
  using ChildFailed::ChildFailed;
};

// It has had all the time that its job's limit leaves it.
class ChildLate : public ChildFailed {
 public:
  ChildLate(const std::string& what, Cause limit) : ChildFailed(what), limit(limit) {}

  Cause limit;
};

// For a child that can move what it keeps to disk.
struct ChildRoom {
  uint64_t memory_bytes = UINT64_MAX / 2;
  std::string folder;
  uint64_t disk_bytes = 0;
};

struct ChildControl {
  std::stop_token stop;
  bool alone = false;  // Its job does not search beside it, so it may have more than half of the memory.
  // If it is set, the child waits long for the memory of other children, and for that of searches while it is
  // true. Called from any thread.
  std::function<bool()> crowded;
  std::optional<Overtime> overtime = {};  // Of its processor time.
  ChildRoom room = {};
  std::function<void(uint64_t count)> progress = {};  // It is told what the child gives tell_parent().
};

// Starts this program again, and waits for its reply. Throws ChildFailed, in a
// sentence that starts with `what`, if the child needs too much memory, keeps dying, or is told to stop.
// SIGCHLD must not be ignored. Its processor time counts towards the calling thread's WorkTime. Thread-safe.
std::string call_child(std::string_view what, std::string_view request, const ChildControl& control);

}  // namespace ringcheck

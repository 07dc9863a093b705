// Runs work that can be neither interrupted nor refused memory, such as LLVM's, in a process of its own. That
// process can be killed or stopped at any moment, and whatever it took goes back to the system when it ends.
//
// Its memory counts against this process's limit: the parent watches it grow and claims a step ahead of it.
// If a claim is refused, the child is stopped until the searches here have made room.
#pragma once

#include <chrono>
#include <functional>
#include <stop_token>
#include <string>
#include <string_view>

#include "base/error.h"

namespace ringcheck {

class ChildFailed : public InputError {
 public:
  using InputError::InputError;
};

// main() must pass a process with this one argument to serve_as_child().
inline constexpr std::string_view kChildArgument = "--child";

struct ChildControl {
  std::stop_token stop;
  std::chrono::seconds patience{5};  // How long a child waits for memory.
  bool alone = false;                // No search runs beside it, so it may have more than half of the memory.
};

// Starts this program again and waits for its reply. Throws ChildFailed, in a sentence that starts with
// `what`, if the child needs too much memory, runs out of patience, keeps crashing, or is told to
// stop. Thread-safe.
std::string call_child(std::string_view what, std::string_view request, const ChildControl& control);

[[noreturn]] void serve_as_child(const std::function<std::string(std::string_view request)>& reply_to);

}  // namespace ringcheck

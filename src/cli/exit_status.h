// How the program ends, as docs/commands.md lists it.
#pragma once

#include <initializer_list>
#include <stdexcept>
#include <string>

namespace ringcheck::cli {

enum class ExitStatus {
  kOk = 0,  // Safe, or done.
  kViolation = 1,
  kBadInput = 2,
  kIncomplete = 3,
  kRefused = 4,  // Refused or unreachable.
};

// The status of two jobs taken together.
constexpr ExitStatus worse(ExitStatus a, ExitStatus b) {
  using enum ExitStatus;
  for (const ExitStatus status : {kRefused, kBadInput, kViolation, kIncomplete}) {
    if (a == status || b == status) return status;
  }
  return kOk;
}

// Ends a command with a message and a status of its choice.
class CommandError : public std::runtime_error {
 public:
  CommandError(ExitStatus status, const std::string& message) : std::runtime_error(message), status(status) {}

  ExitStatus status;
};

}  // namespace ringcheck::cli

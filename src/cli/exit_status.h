// How the program ends, as docs/commands.md lists it.
#pragma once

#include <initializer_list>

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

}  // namespace ringcheck::cli

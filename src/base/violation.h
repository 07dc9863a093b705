// The kinds of violation, as docs/language.md lists them.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace ringcheck {

enum class ViolationKind : uint8_t {
  kDuplicate,
  kSkipped,
  kCorrupt,
  kAssertion,
  kAbort,
  kRange,
  kOverflow,
  kEndless,
  kInvariant,
  kFinal,
  kStuck,
  kOverrun,
  kOwnership,
  kStarved,
};

inline constexpr std::array<std::string_view, 14> kViolationNames = {
    "duplicate", "skipped",   "corrupt", "assertion", "abort",   "range",     "overflow",
    "endless",   "invariant", "final",   "stuck",     "overrun", "ownership", "starved"};

constexpr std::string_view name_of(ViolationKind kind) { return kViolationNames[static_cast<size_t>(kind)]; }

}  // namespace ringcheck

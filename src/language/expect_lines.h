// The `// expect` lines of a variant's file, as docs/commands.md describes them. Thread-safe.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/violation.h"
#include "language/sweep.h"

namespace ringcheck {

struct ExpectLine {
  Defines defines;  // As written, so a value may be a list.
  bool safe = true;
  std::set<ViolationKind> kinds;  // Any of these passes. If there are none, any kind does.

  Sweep sweep() const;
  bool allows(ViolationKind kind) const { return !safe && (kinds.empty() || kinds.contains(kind)); }
};

// Throws InputError, naming `file`, if the text has no such line or a malformed one.
std::vector<ExpectLine> parse_expect_lines(const std::string& file, const std::string& text);

}  // namespace ringcheck

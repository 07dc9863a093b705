// The `// expect` lines of the test variants, which list every reachable kind or none.
#pragma once

#include <filesystem>
#include <ostream>
#include <string>
#include <vector>

#include "language/expect_lines.h"
#include "language/program.h"

namespace ringcheck {

struct Expectation : ExpectLine {
  std::filesystem::path file;

  // Of letters, digits and underscores, to name a test.
  std::string name() const;
};

// GoogleTest finds it by its name.
inline void PrintTo(const Expectation& expectation, std::ostream* out) { *out << expectation.name(); }

// One for each combination that `ringcheck test` checks. Throws InputError if the file has no such line, or a
// malformed one.
std::vector<Expectation> read_expectations(const std::filesystem::path& file);

// Those of every file in tests/litmus and tests/field-bugs, in a fixed order.
std::vector<Expectation> all_expectations();

// The variant of each of those, in turn.
Variant litmus_test(uint64_t seed);

}  // namespace ringcheck

// In statements the length stays a term from 1 to 2^62, so whatever range analysis folds is right for all
// lengths. A check against a type that ends at the length is dropped only if the value has such a type too. A
// type that ends at a multiple of the length is checked as if it ended at the length, which can only add
// violations. A constant is a multiple of the length plus a number. A test of one is folded as it comes out
// for long lengths, and the length from which all those folds hold is noted.
//
// Copies and comparisons join counts into classes. What meets no stream joins the first, since it could
// otherwise end long before the messages do. A difference that is stored or added again becomes a plain
// number, and the proof gives up if that is not small.
#include "language/length/length.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "language/frontend.h"

namespace ringcheck {

Variant at_length(const Program& program, int64_t length) {
  Variant variant = program.variant;
  variant.defines[length_name(program)] = std::to_string(length);
  return variant;
}

std::optional<Program> program_at_length(const Program& program, int64_t length) {
  try {
    Program fixed = build_program(at_length(program, length));
    require_goal(fixed);
    return fixed;
  } catch (const InputError&) {
    return std::nullopt;
  }
}

std::optional<Program> program_at_any_length(const Program& program, const std::string& parameter) {
  Variant variant = program.variant;
  variant.defines[parameter] = kAnyLength;
  try {
    return build_program(variant);
  } catch (const InputError&) {
    return std::nullopt;
  }
}

int64_t telling_length(const Program& program) {
  int64_t span = 0;
  for (const Sequence& sequence : program.sequences) span = std::max(span, sequence.reach + sequence.period);
  return least_length(program) + span + 1;
}

void require_fixed_length(const Program& program, std::string_view who) {
  if (has_any_length(program)) {
    throw InputError(
        fmt::format("error: {} needs a number for {}, and not 'any'", who, length_name(program)));
  }
}

}  // namespace ringcheck

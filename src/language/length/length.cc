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

// The parameter that -D sets to `any`, which is called the length.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "language/program.h"

namespace ringcheck {

inline constexpr std::string_view kAnyLength = "any";

inline bool has_any_length(const Program& program) { return !program.sequences.empty(); }

// The name of the parameter, which comes first in Program::params.
inline const std::string& length_name(const Program& program) { return program.params.front().first; }

// The program is right for every length from this one on.
inline int64_t least_length(const Program& program) { return program.sequences.front().least_length; }

// The variant with a number in place of `any`.
Variant at_length(const Program& program, int64_t length);

// Its program. Nothing if `check` would refuse it, as when it breaks a `require`: that length is no variant.
std::optional<Program> program_at_length(const Program& program, int64_t length);

// The program with that parameter as `any`. Nothing if `check` would refuse that.
std::optional<Program> program_at_any_length(const Program& program, const std::string& parameter);

// A length at which all that the variant's own numbers tell apart can have happened once.
int64_t telling_length(const Program& program);

// Throws InputError if the length is `any`. `who` is what cannot do with that.
void require_fixed_length(const Program& program, std::string_view who);

}  // namespace ringcheck

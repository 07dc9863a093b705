// Hardware has no bounds like `stores` and `unplaced`, so their defaults must not decide a `safe`. Wherever
// one made a step wait, the job is searched again with more room. Thread-safe.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "language/program.h"

namespace ringcheck {

// By the name that -D gives them after its prefix: "stores", "unplaced.link[0]" and so on.
using Bounds = std::map<std::string, uint32_t>;

Variant with_bounds(Variant variant, const Bounds& bounds);

// The value to try next for the bound of that name. Nothing, if it is at the language's limit.
std::optional<uint32_t> larger_value(std::string_view name, uint32_t value);

// The `late_receives` that `result` calls for, which is that of a safe search of `searched`.
Bounds needed_late_receives(const Program& searched, const nlohmann::json& result);

// The bounds that `job` does not state and that made a step wait in `result`, with their values in
// `searched`, which is the program that it is of.
Bounds waiting_defaults(const Program& job, const Program& searched, const nlohmann::json& result);

// `raised`, with a larger value for each of `waiting`. Nothing, if that would pass a limit of the language.
std::optional<Bounds> raise_bounds(const Program& job, Bounds raised, const Bounds& waiting);

// Why a job is undecided, and what to state. `waiting` is from the last search that was safe.
std::string undecided_by(const Program& job, const Bounds& waiting);

}  // namespace ringcheck

// What real runs reach, in terms of the coverage points of a program whose length is `any`. Thread-safe.
#pragma once

#include <span>
#include <vector>

#include "report/verdict.h"

namespace ringcheck {

// `reached` has a flag for each point of `fixed`, which is the same variant at one length. Sets the flags of
// `flags` that stand for the same things in `program`.
void add_points(const Program& fixed, std::span<const uint8_t> reached, const Program& program,
                std::vector<uint8_t>& flags);

// Likewise for the statements, covers and assumptions that `program` lacks.
void add_short_points(const Program& fixed, std::span<const uint8_t> reached, const Program& program,
                      std::vector<ShortPoint>& known);

// The points that a fixed number of random runs reach, at a few lengths that suit a proof of that depth. It
// generates code, so it belongs in a child process.
std::vector<uint8_t> sample_points(const Program& program, uint32_t depth);

// Those of these covers of `program` that no run of `fixed` was seen to reach. It can take a minute.
std::vector<uint32_t> seek_covers(const Program& program, const Program& fixed, std::vector<uint32_t> covers);

}  // namespace ringcheck

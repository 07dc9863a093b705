// What the events of a direction need to know of its values and addresses. That is part of its shape's key.
#pragma once

#include "compiler/pull/key_index.h"
#include "compiler/pull/pull_table.h"

namespace ringcheck::compiler {

// Under `srd` there is a word for each item and then each piece, if the direction writes. It has a bit for
// each of the items that must be placed first: for a word, the last that is just like it; for a notice, the
// words that it waits for. A notice in flight has kOverlaps too, if another request can still add to those.
//
// Where atomics may be alike, there is a word for each that has yet to run: how many lie between it and the
// last that is like it, plus 1. It is 0 if there is none.
using Ties = std::span<const uint64_t>;

inline constexpr uint32_t kMostTiedItems = 63;  // With more, there are no ties.
inline constexpr uint64_t kOverlaps = uint64_t{1} << kMostTiedItems;

size_t most_ties(const PullTable& table);
void add_ties(const PullTable& table, EndId end, const uint64_t* state, Key& key);

}  // namespace ringcheck::compiler

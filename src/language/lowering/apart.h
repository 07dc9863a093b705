// Under `cpu = arm`, a store waits for the loads on which it depends. So that this can be read off the code,
// threads are then lowered with their *values apart*: an instruction needs all the scalars that it names.
//
// - Each field of a record variable is a variable.
// - An element of an array variable is read by an assignment of its own.
// - Every `&&`, `||`, `?:` and quantifier is made of branches. One that only makes a value is a *selection*:
//   its code lies in one piece, and each way through it ends by setting one temporary.
#pragma once

#include <string_view>

namespace ringcheck::language {

// The text of each branch of a selection. Its `number` is the temporary.
inline constexpr std::string_view kSelects = "selects";
// The text of an assignment that makes one value of the fields of a record, though the source keeps them
// apart: in old fabrics, every record in a `?:`.
inline constexpr std::string_view kPacks = "packs";
// The text of the assignment that raises the counter of a `for`. Its `min` always gives the first operand.
inline constexpr std::string_view kCounts = "counts";

}  // namespace ringcheck::language

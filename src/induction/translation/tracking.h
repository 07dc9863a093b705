// What a log keeps of the operands that have gone through it. No move reads any of this, so no choice is
// wrong: it only gives the invariant something to speak of.
#pragma once

#include <cstdint>

namespace ringcheck::induction {

struct Tracking {
  enum Kind : uint8_t {
    kNothing,
    kBase,     // The operand less `step` for each entry before it, as of the last post.
    kHighest,  // The greatest so far, but at least `step` more than at the entry before.
    kTotal,    // Their sum, with each kept from 0 to `step`.
  };
  Kind kind = kNothing;
  int64_t step = 0;
  bool has_start = false;  // The first operand is kept too, since the site may begin late.
  bool operator==(const Tracking&) const = default;
};

}  // namespace ringcheck::induction

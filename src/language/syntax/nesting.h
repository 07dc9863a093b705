#pragma once

#include <string_view>

#include "language/limits.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {

inline void check_nesting(int64_t depth, Location where, std::string_view what) {
  if (depth > limits::kNesting) {
    refuse(where, "{} are nested deeper than the limit of {}", what, limits::kNesting);
  }
}

// Counts one level of recursion while it lives, so that no input can overflow the stack.
class Nested {
 public:
  Nested(int64_t& depth, Location where, std::string_view what) : depth_(depth) {
    check_nesting(++depth_, where, what);
  }
  ~Nested() { --depth_; }
  Nested(const Nested&) = delete;
  Nested& operator=(const Nested&) = delete;

 private:
  int64_t& depth_;
};

}  // namespace ringcheck::language

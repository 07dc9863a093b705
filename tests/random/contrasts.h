// Small changes to a program, each of which imitates an engine that gets one rule of the fabric wrong. A
// draft in which such a change alters what can be observed is one that depends on the rule.
#pragma once

#include <string_view>
#include <vector>

#include "language/program.h"

namespace ringcheck::generator {

struct Contrast {
  std::string_view name;
  std::vector<std::string_view> features;  // Pieces of text that a draft needs for the change to matter.
  void (*change)(Program& program);
};

const std::vector<Contrast>& contrasts();

}  // namespace ringcheck::generator

#pragma once

#include <string>

namespace ringcheck::generator {

// If the text has an `abort`, adds lines that permit it: mostly after any fault, so that hangs beside it
// show. They are drawn from the text itself. `strict_percent` is the chance of a narrower condition.
std::string with_permit(const std::string& text, int strict_percent = 20);

}  // namespace ringcheck::generator

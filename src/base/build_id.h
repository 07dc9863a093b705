#pragma once

#include <string_view>

namespace ringcheck {

// 16 hex digits: a hash of the sources that this program was built from. Another build neither joins its
// searches nor reuses its results.
std::string_view build_id();

}  // namespace ringcheck

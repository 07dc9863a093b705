#pragma once

#include <string>

namespace ringcheck {

// The name without its index, which all elements of one declaration share.
inline std::string family_of(const std::string& name) { return name.substr(0, name.find('[')); }

}  // namespace ringcheck

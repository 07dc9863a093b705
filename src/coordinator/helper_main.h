// What main() needs for a coordinator's helper processes.
#pragma once

#include <string_view>

namespace ringcheck::coordinator {

// main() must pass a process with this one argument to serve_as_helper().
inline constexpr std::string_view kHelperArgument = "--helper";

[[noreturn]] void serve_as_helper();

}  // namespace ringcheck::coordinator

// What the store learns only by compiling a user's text. A coordinator has a helper process do that.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "language/program.h"

namespace ringcheck::coordinator {

// Both throw InputError if the text does not compile, or the trace does not replay.
std::map<std::string, std::string> weakenings_of_variant(const Variant& variant);
std::string result_of_trace(const std::string& trace);

// The same two, wherever they run. They may also throw InputError past a limit, or Refusal.
struct Compiling {
  std::function<decltype(weakenings_of_variant)> weakenings;
  std::function<decltype(result_of_trace)> result;
  // Calls share a helper for as long as what this gives is held.
  std::function<std::shared_ptr<void>()> hold = [] { return nullptr; };
};

}  // namespace ringcheck::coordinator

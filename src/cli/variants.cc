#include "cli/variants.h"

#include <fmt/format.h>

#include <cctype>

#include "base/error.h"
#include "language/excluded.h"
#include "language/frontend.h"
#include "language/syntax/imports.h"

namespace ringcheck::cli {

Defines parse_defines(const std::vector<std::string>& options) {
  Defines defines;
  for (const auto& [name, values] : parse_sweep(options)) {
    if (values.size() > 1) {
      throw InputError(fmt::format("-D {}: error: give one value; only `check` and `submit` sweep", name));
    }
    defines[name] = values[0];
  }
  return defines;
}

std::set<std::string> parameter_names(const std::filesystem::path& path) {
  std::set<std::string> names;
  try {
    Variant variant = load_variant(path);
    for (const language::Declaration& declaration : language::gather_declarations(variant)) {
      if (declaration.kind == language::Declaration::kParam) names.insert(declaration.bindings[0].name.text);
    }
  } catch (const InputError&) {
    return {};
  }
  return names;
}

Program load_program(const std::filesystem::path& path, const Defines& defines) {
  try {
    Program program = build_program(load_variant(path, defines));
    require_goal(program);
    return program;
  } catch (const InputError& error) {
    // A variant names its files from the main file's folder, but an editor needs the path from here.
    const std::string message = error.what();
    const size_t colon = message.find(':');
    const bool located =
        colon != std::string::npos && std::isdigit(static_cast<unsigned char>(message[colon + 1])) != 0;
    if (!located) throw;
    const std::string whole =
        (path.parent_path() / message.substr(0, colon)).string() + message.substr(colon);
    if (dynamic_cast<const Excluded*>(&error) != nullptr) throw Excluded(whole);
    throw InputError(whole);
  }
}

}  // namespace ringcheck::cli

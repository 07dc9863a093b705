// A Variant from disk, and to and from JSON.
#include <cerrno>
#include <fstream>
#include <nlohmann/json.hpp>
#include <system_error>

#include "base/error.h"
#include "base/printable.h"
#include "language/frontend.h"
#include "language/limits.h"
#include "language/syntax/diagnostics.h"
#include "language/syntax/imports.h"

namespace ringcheck {
namespace {

// Stops one byte past the size limit, which is enough for the file to be refused.
std::string read_source(const std::filesystem::path& path, std::error_code& error) {
  std::string text(limits::kSourceBytes + 1, '\0');
  std::ifstream file(path, std::ios::binary);
  file.read(text.data(), std::ssize(text));
  if (!file.is_open() || file.bad()) {
    error.assign(errno, std::generic_category());
  }
  return text.substr(0, file.gcount());
}

}  // namespace

Variant load_variant(const std::filesystem::path& path, std::map<std::string, std::string> defines) {
  std::error_code error;
  std::string text = read_source(path, error);
  if (error) {
    throw InputError(fmt::format("cannot read {}: {}", printable(path.native()), error.message()));
  }
  Variant variant{{{printable(path.filename().native()), std::move(text)}}, std::move(defines)};
  try {
    language::gather_declarations(variant, [&](const std::string& name, Location import) {
      const std::filesystem::path imported = path.parent_path() / name;
      const bool is_file = std::filesystem::is_regular_file(imported, error);
      std::string source = is_file ? read_source(imported, error) : "";
      if (error || !is_file) {
        language::refuse(import, "cannot read {}: {}", imported.native(),
                         error ? error.message() : "it is not a regular file");
      }
      return source;
    });
  } catch (const language::SourceError& failure) {
    throw InputError(language::render(variant, failure));
  }
  return variant;
}

void to_json(nlohmann::json& json, const Variant& variant) {
  json = {{"files", nlohmann::json::array()}, {"defines", variant.defines}};
  for (const Variant::File& file : variant.files) {
    json["files"].push_back({{"name", file.name}, {"text", file.text}});
  }
}

void from_json(const nlohmann::json& json, Variant& variant) {
  const auto require = [](bool holds, std::string_view rule) {
    if (!holds) {
      throw InputError(fmt::format("malformed variant: {}", rule));
    }
  };
  const auto has_string = [](const nlohmann::json& object, const char* key) {
    return object.contains(key) && object[key].is_string();
  };
  variant = {};
  require(json.contains("files") && json["files"].is_array() && !json["files"].empty(),
          "\"files\" must be a list that starts with the main file");
  for (const nlohmann::json& file : json["files"]) {
    require(has_string(file, "name") && has_string(file, "text"),
            "each file needs the strings \"name\" and \"text\"");
    variant.files.push_back({file["name"], file["text"]});
  }
  if (!json.contains("defines")) {
    return;
  }
  require(json["defines"].is_object(), "\"defines\" must be an object");
  for (const auto& [name, value] : json["defines"].items()) {
    require(value.is_string() || value.is_number_integer() || value.is_boolean(),
            "each value in \"defines\" must be a string, an integer or a boolean");
    variant.defines[name] = value.is_string() ? value.get<std::string>() : value.dump();
  }
}

}  // namespace ringcheck

// A Variant from disk, and to and from JSON.
#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <nlohmann/json.hpp>
#include <system_error>

#include "base/error.h"
#include "base/printable.h"
#include "language/frontend.h"
#include "language/limits.h"
#include "language/syntax/diagnostics.h"
#include "language/syntax/imports.h"
#include "language/variant_files.h"

namespace ringcheck {
namespace {

// Whoever wrote an import or made a link has chosen the file, and it may be a secret of whoever loads it.
// Jobs, errors and reports quote a variant's text to every user, so a file that is not named as a variant
// must prove to be one.
void require_declarations(const std::filesystem::path& path, const std::string& text) {
  const std::string source = language::normalized(text);
  std::string why = "it declares nothing";
  try {
    if (source.find_first_not_of(" \t\n") == std::string::npos || !language::parse(source, 0).empty()) {
      return;
    }
  } catch (const language::SourceError& error) {
    why = fmt::format("line {} has a syntax error", error.where().line);
  }
  throw InputError(fmt::format(
      "cannot read {} as a variant: {}. Its text is not shown, since its real name does not end in .ring",
      printable(path.native()), why));
}

// Stops one byte past the size limit, which is enough for the file to be refused. Throws InputError.
std::string read_source(const std::filesystem::path& path) {
  std::string text(limits::kSourceBytes + 1, '\0');
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path.c_str(), "rbe"), std::fclose);
  text.resize(file ? std::fread(text.data(), 1, text.size(), file.get()) : 0);
  if (!file || std::ferror(file.get()) != 0) {
    const std::string why = std::generic_category().message(errno);
    throw InputError(fmt::format("cannot read {}: {}", printable(path.native()), why));
  }
  // The open file is asked for its name, since a link can be changed at any time.
  std::error_code no_name;
  const std::filesystem::path real =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fileno(file.get())), no_name);
  if (real.extension() != ".ring" && std::ssize(text) <= limits::kSourceBytes) {
    require_declarations(path, text);
  }
  return text;
}

std::string read_import(const std::filesystem::path& path, Location import) {
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) {
    language::refuse(import, "cannot read {}: {}", path.native(),
                     error ? error.message() : "it is not a regular file");
  }
  try {
    return read_source(path);
  } catch (const InputError& error) {
    language::refuse(import, "{}", error.what());
  }
}

Variant load_noting_imports(const std::filesystem::path& path, std::map<std::string, std::string> defines,
                            std::vector<std::filesystem::path>& imports) {
  Variant variant{{{printable(path.filename().native()), read_source(path)}}, std::move(defines)};
  const auto is_link = [&](const std::string& name) {
    std::error_code missing;
    return std::filesystem::is_symlink(path.parent_path() / name, missing);
  };
  const auto read = [&](const std::string& name, Location import) {
    return read_import(imports.emplace_back(path.parent_path() / name), import);
  };
  // The folders must be the same too, since a file's imports start from there.
  const auto is_held = [&](const std::string& name) {
    const std::filesystem::path wanted = std::filesystem::absolute(path).parent_path() / name;
    return std::ranges::any_of(variant.files, [&](const Variant::File& file) {
      const std::filesystem::path held = std::filesystem::absolute(path).parent_path() / file.name;
      std::error_code missing;
      return std::filesystem::equivalent(held, wanted, missing) &&
             std::filesystem::equivalent(held.parent_path(), wanted.parent_path(), missing);
    });
  };
  try {
    language::gather_declarations(variant, {is_link, read, is_held});
  } catch (const language::SourceError& failure) {
    throw InputError(language::render(variant, failure));
  }
  return variant;
}

}  // namespace

Variant load_variant(const std::filesystem::path& path, std::map<std::string, std::string> defines) {
  std::vector<std::filesystem::path> imports;
  return load_noting_imports(path, std::move(defines), imports);
}

std::vector<std::filesystem::path> files_of_variant(const std::filesystem::path& path) {
  std::vector<std::filesystem::path> files = {path};
  try {
    load_noting_imports(path, {}, files);
  } catch (const InputError&) {
    return files;
  }
  return files;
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

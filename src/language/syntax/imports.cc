#include "language/syntax/imports.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <ranges>

#include "language/limits.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {

std::string normalized(std::string_view text) {
  while (text.starts_with("\xef\xbb\xbf")) {
    text.remove_prefix(3);
  }
  std::string lines;
  for (size_t i = 0; i < text.size(); ++i) {
    if (text.substr(i, 2) != "\r\n") {
      lines += text[i] == '\r' ? '\n' : text[i];
    }
  }
  using nlohmann::json;
  return json::parse(json(lines).dump(-1, ' ', false, json::error_handler_t::replace));
}

namespace {

class Importer {
 public:
  Importer(Variant& variant, const ImportSource& source) : files_(variant.files), source_(source) {}

  std::vector<Declaration> run() {
    for (uint32_t file = 0; file < files_.size(); ++file) {
      admit(file, Location{});
    }
    visit(0);
    return std::move(declarations_);
  }

 private:
  void admit(uint32_t file, Location blame) {
    std::string& text = files_[file].text;
    if (file >= limits::kFiles) {
      refuse(blame, "the variant has more than the limit of {} files", limits::kFiles);
    }
    if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
      refuse({.file = file}, "this file is UTF-16; save it as UTF-8");
    }
    // A file that is too large may have been cut short, so it must not shrink to within the limit.
    if (std::ssize(text) <= limits::kSourceBytes) {
      text = normalized(text);
    }
    bytes_ += std::ssize(text);
    if (bytes_ > limits::kSourceBytes) {
      refuse(blame, "the variant is larger than the limit of {} bytes, imports included",
             limits::kSourceBytes);
    }
  }

  // Without `.`, and without each `folder/..` that leads back to where it began.
  std::string shortened(const std::filesystem::path& path) const {
    std::filesystem::path result;
    for (const std::filesystem::path& part : path) {
      if (part == ".." && result.has_filename() && result.filename() != ".." && !source_.is_link(result)) {
        result = result.parent_path();
      } else if (part != "." && (part != ".." || result != "/")) {
        result /= part;
      }
    }
    return result.empty() ? "." : result;
  }

  // Through links, files that import each other have names without end. So an alias adds no more aliases.
  std::optional<uint32_t> resolve(const Name& import, bool by_alias) {
    const std::filesystem::path importer = files_[import.where.file].name;
    const std::string name = shortened(importer.parent_path() / import.text);
    const auto file =
        static_cast<uint32_t>(std::ranges::find(files_, name, &Variant::File::name) - files_.begin());
    if (file == files_.size()) {
      if (by_alias && source_.is_held(name)) {
        return std::nullopt;
      }
      if (std::ssize(name) > limits::kStringBytes) {
        refuse(import.where, "this file's path is longer than the limit of {} bytes", limits::kStringBytes);
      }
      files_.push_back({name, source_.read(name, import.where)});
      admit(file, import.where);
    }
    return file;
  }

  void visit(uint32_t file) {
    // One file can have two names, through a link or "../folder/". With no disk to ask, its text tells.
    const auto first =
        std::ranges::find(visited_, files_[file].text,
                          [&](uint32_t other) -> const std::string& { return files_[other].text; });
    const uint32_t original = first == visited_.end() ? file : *first;
    visited_.push_back(file);
    if (original == file) {
      aliases_of_open_[file] = {};
      read(file, false);
      const auto aliases = aliases_of_open_.extract(file);
      for (const uint32_t alias : aliases.mapped()) {
        read(alias, true);
      }
    } else if (const auto open = aliases_of_open_.find(original); open != aliases_of_open_.end()) {
      open->second.push_back(file);
    } else {
      read(file, true);
    }
  }

  // An alias declares nothing, but its imports may lead to other files.
  void read(uint32_t file, bool is_alias) {
    for (Declaration& declaration : parse(files_[file].text, file)) {
      if (declaration.kind == Declaration::kImport) {
        const std::optional<uint32_t> imported = resolve(declaration.name, is_alias);
        if (imported && std::ranges::find(visited_, *imported) == visited_.end()) {
          visit(*imported);
        }
      } else if (!is_alias) {
        declarations_.push_back(std::move(declaration));
      }
    }
  }

  std::vector<Variant::File>& files_;
  const ImportSource& source_;
  int64_t bytes_ = 0;
  std::vector<uint32_t> visited_;
  // The files that are being read. Their aliases wait for them, or later imports would come too early.
  std::map<uint32_t, std::vector<uint32_t>> aliases_of_open_;
  std::vector<Declaration> declarations_;
};

}  // namespace

std::vector<Declaration> gather_declarations(Variant& variant, const ImportSource& source) {
  return Importer(variant, source).run();
}

// With no disk to ask, the names tell: loading kept `folder/..` in one only if that folder is a link.
std::vector<Declaration> gather_declarations(Variant& variant) {
  const auto is_link = [&](const std::string& name) {
    return std::ranges::any_of(
        variant.files | std::views::drop(1),
        [prefix = name + "/../"](const Variant::File& file) { return file.name.starts_with(prefix); });
  };
  const auto read = [](const std::string& name, Location import) -> std::string {
    refuse(import, "the variant does not hold the file '{}'", name);
  };
  // Loading left out no other file.
  const auto is_held = [](const std::string&) { return true; };
  return gather_declarations(variant, {is_link, read, is_held});
}

}  // namespace ringcheck::language

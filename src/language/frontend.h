// From a .ring file to a Program. All functions here are safe to call from any thread.
#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "language/program.h"

namespace ringcheck {

// Reads the file and all that it imports. The main file is named by its file name alone, and an import by its
// path from the main file's folder, so the result does not depend on where the files lie. A byte order mark
// is dropped and CRLF becomes LF. Throws InputError if a file is unreadable, too large or has a
// syntax error. Neither that nor the result has any text of a file that is neither named *.ring nor made of
// declarations.
Variant load_variant(const std::filesystem::path& path, std::map<std::string, std::string> defines = {});

// Checks and lowers a variant, which may come from anyone. Reads no disk, and takes bounded time and memory.
// Throws InputError with "FILE:LINE:COLUMN: error: ...", then the source line and a caret.
Program build_program(const Variant& variant);

// Throws InputError if every state is done, so that no hang could be found. Every search must call it first.
// A replay need not, as 0.1.0 wrote traces of such variants.
void require_goal(const Program& program);

// The line that `where` lies on, with no line ending and with control characters made harmless. It is empty
// if there is no such line.
std::string source_line(const Variant& variant, Location where);

// "FILE:LINE".
std::string file_and_line(const Variant& variant, Location where);

// {"files": [{"name": ..., "text": ...}], "defines": {NAME: VALUE}}. from_json throws InputError.
void to_json(nlohmann::json& json, const Variant& variant);
void from_json(const nlohmann::json& json, Variant& variant);

}  // namespace ringcheck

// Follows a variant's imports. The same walk serves loading, which reads each file from disk when it is first
// named, and building, which finds them all in the Variant.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "language/syntax/syntax.h"

namespace ringcheck::language {

// Gives the text of the file with this name, or throws SourceError at the import.
using ReadFile = std::function<std::string(const std::string& name, Location import)>;

// The declarations of the main file, with each import replaced by that file's, once. Files that `variant`
// lacks are read and added to it, and all are normalized. Throws SourceError.
std::vector<Declaration> gather_declarations(Variant& variant, const ReadFile& read);

}  // namespace ringcheck::language

// Follows a variant's imports. The same walk serves loading, which reads each file from disk when it is first
// named, and building, which finds them all in the Variant.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "language/syntax/syntax.h"

namespace ringcheck::language {

// Where the files that a variant lacks come from.
struct ImportSource {
  // Whether the folder with this name is a symbolic link, so that `..` does not lead back out of it.
  std::function<bool(const std::string& name)> is_link;
  // Gives the text of the file with this name, or throws SourceError at the import.
  std::function<std::string(const std::string& name, Location import)> read;
  // Whether a name that the variant lacks is just one more for a file that it holds.
  std::function<bool(const std::string& name)> is_held;
};

// The declarations of the main file, with each import replaced by that file's, once. Files that `variant`
// lacks are read and added to it, and all are normalized. Throws SourceError.
std::vector<Declaration> gather_declarations(Variant& variant, const ImportSource& source);
// For a variant that holds all of its files.
std::vector<Declaration> gather_declarations(Variant& variant);

// Valid UTF-8 with LF line endings and no byte order mark. A byte that is not UTF-8 becomes U+FFFD, so a
// comment saved in Latin-1 does no harm.
std::string normalized(std::string_view text);

}  // namespace ringcheck::language

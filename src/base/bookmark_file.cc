#include "base/bookmark_file.h"

#include <algorithm>
#include <cctype>
#include <fstream>
#include <iomanip>
#include <utility>

#include "base/service_limits.h"

namespace ringcheck {
namespace {

bool may_be_bookmark(const std::string& text) {
  return !text.empty() && text.size() < kMaxBookmarkBytes &&
         std::ranges::all_of(text, [](unsigned char c) { return std::isalnum(c) != 0 || c == '.'; });
}

}  // namespace

BookmarkFile::BookmarkFile(std::filesystem::path path) : path_(std::move(path)) {
  std::ifstream(path_) >> std::setw(kMaxBookmarkBytes) >> text_;
  if (!may_be_bookmark(text_)) text_.clear();
}

// One write in place, so that neither a kill nor a full disk leaves the file empty.
void BookmarkFile::keep(const std::string& text) {
  if (text == text_ || !may_be_bookmark(text)) return;
  text_ = text;
  std::error_code ignored;
  std::filesystem::create_directories(path_.parent_path(), ignored);
  std::ofstream(path_, std::ios::app).close();
  std::fstream(path_) << text + '\n';
}

}  // namespace ringcheck

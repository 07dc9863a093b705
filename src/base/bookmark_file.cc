#include "base/bookmark_file.h"

#include <algorithm>
#include <cctype>
#include <fstream>
#include <iomanip>
#include <utility>

#include "base/durable_file.h"
#include "base/service_limits.h"

namespace ringcheck {
namespace {

bool has_only_words_and_dots(const std::string& text) {
  return std::ranges::all_of(text, [](unsigned char c) { return std::isalnum(c) != 0 || c == '.'; });
}

bool may_be_bookmark(const std::string& text) {
  return !text.empty() && text.size() < kMaxBookmarkBytes && has_only_words_and_dots(text);
}

}  // namespace

std::string_view seal_of(std::string_view bar_list) { return bar_list.substr(bar_list.rfind('.') + 1); }

// The seal comes just before the bookmark's own signature.
bool names_another_list(std::string_view bookmark, std::string_view bar_list) {
  return !bookmark.empty() && seal_of(bookmark.substr(0, bookmark.rfind('.'))) != seal_of(bar_list);
}

BookmarkFile::BookmarkFile(std::filesystem::path path) : path_(std::move(path)) {
  std::ifstream(path_) >> std::setw(kMaxBookmarkBytes) >> text_;
  if (!may_be_bookmark(text_)) text_.clear();
  if (!path_.empty()) std::ifstream(list_path()) >> std::setw(kMaxBodyBytes) >> bar_list_;
  if (!has_only_words_and_dots(bar_list_)) bar_list_.clear();
}

void BookmarkFile::inherit(const std::filesystem::path& from, const std::filesystem::path& to,
                           std::filesystem::copy_options which) {
  std::error_code ignored;
  for (const char* suffix : {"", kListSuffix})
    std::filesystem::copy_file(from.string() + suffix, to.string() + suffix, which, ignored);
}

void BookmarkFile::keep_bar_list(const std::string& list) {
  if ((list == bar_list_ && list_is_saved_) || !has_only_words_and_dots(list)) return;
  bar_list_ = list;
  try {
    if (!path_.empty()) write_durably(list_path(), list + '\n', 0600);
    list_is_saved_ = true;
  } catch (const std::system_error&) {
    list_is_saved_ = false;
  }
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

// Where a worker or a client keeps its bookmark, the coordinators' signed word on how far their job log has
// gone (coordinator/store/bookmarks.h), and beside it their list of revoked workers (bar_lists.h).
//
// One that is lost or damaged accuses nobody, so every failure is ignored. For one thread at a time.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace ringcheck {

// What follows the last dot. It tells a bar list from every other.
std::string_view seal_of(std::string_view bar_list);

// Whether the holder of the bar list should show it, to get the one that goes with the bookmark.
bool names_another_list(std::string_view bookmark, std::string_view bar_list);

class BookmarkFile {
 public:
  // With an empty path, both last as long as this object.
  explicit BookmarkFile(std::filesystem::path path);

  // Copies the files at one path to the other: by default, only those that it lacks.
  static void inherit(const std::filesystem::path& from, const std::filesystem::path& to,
                      std::filesystem::copy_options which = {});

  // Empty if there is none. Otherwise a line of letters, digits and dots.
  const std::string& text() const { return text_; }
  const std::string& bar_list() const { return bar_list_; }

  // These ignore what cannot be one. A list that the disk has refused is tried again at the next call.
  void keep(const std::string& text);
  void keep_bar_list(const std::string& list);

 private:
  static constexpr const char* kListSuffix = ".revoked";

  std::filesystem::path list_path() const { return path_.string() + kListSuffix; }

  std::filesystem::path path_;
  std::string text_;
  std::string bar_list_;
  bool list_is_saved_ = true;
};

}  // namespace ringcheck

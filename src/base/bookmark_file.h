// Where a worker or a client keeps its bookmark: the coordinators' signed word on how far their job log has
// gone (coordinator/store/bookmarks.h). To its keeper it is opaque.
//
// A bookmark that is lost or damaged accuses nobody, so every failure is ignored. For one thread at a time.
#pragma once

#include <filesystem>
#include <string>

namespace ringcheck {

class BookmarkFile {
 public:
  // With an empty path, the bookmark lasts as long as this object.
  explicit BookmarkFile(std::filesystem::path path);

  // Empty if there is none. Otherwise a line of letters, digits and dots.
  const std::string& text() const { return text_; }

  // Ignores what cannot be a bookmark.
  void keep(const std::string& text);

 private:
  std::filesystem::path path_;
  std::string text_;
};

}  // namespace ringcheck

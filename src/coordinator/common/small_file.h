// An open file of at most a sector, for the notes that a coordinator keeps outside etcd.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace ringcheck::coordinator {

// Throws std::system_error if `error`, an errno, says that this process lacks descriptors or memory. That
// passes, and must not be taken for damage to a file.
void throw_if_exhausted(int error);

// The same if it says that this user may not read `path`.
void throw_if_forbidden(int error, const std::filesystem::path& path);

// Gives a new file to the owner of its folder, if this process may, so that a run as root locks nobody out.
void give_to_owner_of_folder(const std::filesystem::path& path);

// As SmallFile::write_checked(), but it makes the file if there is none.
void write_small_file(const std::filesystem::path& path, std::string_view line);

class SmallFile {
 public:
  // `flags` are those of open(2). Throws as throw_if_exhausted() does.
  SmallFile(std::filesystem::path path, int flags);
  ~SmallFile();
  SmallFile(const SmallFile&) = delete;
  SmallFile& operator=(const SmallFile&) = delete;

  int open_error() const { return open_error_; }  // An errno, or 0.

  // Empty if it cannot be read.
  std::string read() const;

  // What write_checked() wrote, or nothing if that is damaged.
  std::optional<std::string> read_checked() const;

  // All these throw std::system_error.
  void write(std::string_view bytes) const;
  void write_checked(std::string_view line) const;  // Always of one size, so it works on a full disk too.
  void let_all_read() const;

  // Tells this file from its copies, which are made later and as other inodes. No program that copies files
  // can choose either, but an image of a whole disk keeps both. It lasts through writes, renames and
  // restarts.
  uint64_t birthmark() const;

 private:
  void check(bool worked) const;

  const std::filesystem::path path_;
  const int file_;
  const int open_error_;
};

}  // namespace ringcheck::coordinator

#include "coordinator/common/small_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <sstream>
#include <system_error>
#include <tuple>

#include "base/durable_file.h"
#include "coordinator/common/encoding.h"

namespace ringcheck::coordinator {
namespace {

constexpr size_t kSmallFileBytes = 512;

uint64_t nanoseconds_of(const statx_timestamp& time) {
  return static_cast<uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec;
}

}  // namespace

void throw_if_exhausted(int error) {
  if (error == EMFILE || error == ENFILE || error == ENOMEM)
    throw std::system_error(error, std::generic_category(), "cannot open a file");
}

void throw_if_forbidden(int error, const std::filesystem::path& path) {
  if (error == EACCES || error == EPERM)
    throw std::system_error(error, std::generic_category(), "cannot read " + path.string());
}

void give_to_owner_of_folder(const std::filesystem::path& path) {
  struct stat folder{};
  if (stat(path.parent_path().c_str(), &folder) == 0)
    std::ignore = lchown(path.c_str(), folder.st_uid, folder.st_gid);
}

void write_small_file(const std::filesystem::path& path, std::string_view line) {
  const bool is_new = !std::filesystem::exists(path);
  SmallFile(path, O_WRONLY | O_CREAT).write_checked(line);
  if (!is_new) return;
  give_to_owner_of_folder(path);
  sync_path(path.parent_path());
}

SmallFile::SmallFile(std::filesystem::path path, int flags)
    : path_(std::move(path)),
      file_(open(path_.c_str(), flags | O_CLOEXEC, 0600)),
      open_error_(file_ < 0 ? errno : 0) {
  throw_if_exhausted(open_error_);
}

SmallFile::~SmallFile() { close(file_); }

void SmallFile::check(bool worked) const {
  if (worked) return;
  throw std::system_error(file_ < 0 ? open_error_ : errno, std::generic_category(),
                          "cannot use " + path_.string());
}

std::string SmallFile::read() const {
  std::string bytes(kSmallFileBytes, '\0');
  bytes.resize(std::max<ssize_t>(pread(file_, bytes.data(), bytes.size(), 0), 0));
  return bytes;
}

void SmallFile::write(std::string_view bytes) const {
  check(pwrite(file_, bytes.data(), bytes.size(), 0) == std::ssize(bytes) && fdatasync(file_) == 0);
}

std::optional<std::string> SmallFile::read_checked() const {
  std::istringstream lines(read());
  std::string hash;
  std::string text;
  if (!std::getline(std::getline(lines, hash), text) || content_hash(text) != hash) return std::nullopt;
  return text;
}

void SmallFile::write_checked(std::string_view line) const {
  const std::string text = fmt::format("{:<400}", line);
  write(fmt::format("{}\n{}\n", content_hash(text), text));
}

void SmallFile::let_all_read() const { check(fchmod(file_, 0644) == 0); }

uint64_t SmallFile::birthmark() const {
  struct statx facts{};
  check(statx(file_, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &facts) == 0);
  const uint64_t born_ns = (facts.stx_mask & STATX_BTIME) != 0 ? nanoseconds_of(facts.stx_btime) : 0;
  return born_ns ^ std::rotl<uint64_t>(facts.stx_ino, 40);
}

}  // namespace ringcheck::coordinator

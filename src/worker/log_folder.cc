#include "worker/log_folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <atomic>
#include <charconv>
#include <fstream>
#include <map>
#include <regex>

#include "base/durable_file.h"
#include "base/error.h"
#include "net/secrets.h"
#include "scheduler/protocol.h"

namespace ringcheck::fleet {
namespace {

namespace fs = std::filesystem;

constexpr size_t kOpenFiles = 64;
constexpr std::string_view kLabelPrefix = "label-";
constexpr const char* kTestFile = "ringcheck-disk-test";
constexpr const char* kLimitFile = "ringcheck-disk-limit";

std::vector<fs::path> entries_of(const fs::path& dir) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(dir, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

uint64_t size_of(const fs::path& file) {
  std::error_code error;
  const uint64_t size = fs::file_size(file, error);
  return error ? 0 : size;
}

// The folder that a worker is given may be somebody's, so it knows its own files by their names. A search's
// log numbers them at random, with 64 bits, and a proof pads its numbers.
std::vector<fs::path> own_files(const fs::path& folder) {
  static const std::regex kOwn("(run|catalog|exits|image|label|piles)-[0-9]{12,20}");
  std::vector<fs::path> files = entries_of(folder);
  std::erase_if(files,
                [](const fs::path& file) { return !std::regex_match(file.filename().string(), kOwn); });
  return files;
}

std::string label_file(uint64_t label) { return fmt::format("{}{:020}", kLabelPrefix, label); }

// 0 for another file.
uint64_t label_of(const fs::path& file) {
  const std::string name = file.filename();
  return name.starts_with(kLabelPrefix) ? std::strtoull(name.c_str() + kLabelPrefix.size(), nullptr, 10) : 0;
}

// The folders in `dir` that have a number for a name, and hold some of a worker's files or nothing at all.
std::map<uint64_t, fs::path> own_folders(const fs::path& dir) {
  std::map<uint64_t, fs::path> folders;
  for (const fs::path& path : entries_of(dir)) {
    const std::string name = path.filename();
    uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    std::error_code error;
    if (std::to_string(number) == name && fs::is_directory(path, error) &&
        (fs::is_empty(path, error) || !own_files(path).empty()))
      folders.emplace(number, path);
  }
  return folders;
}

uint64_t size_of_files(const fs::path& folder) {
  uint64_t bytes = 0;
  for (const fs::path& file : own_files(folder)) bytes += size_of(file);
  return bytes;
}

// The folder itself goes only if nothing else is in it. Gives the part of its charge that is free again.
uint64_t delete_own_files(const fs::path& folder, uint64_t charged_bytes = 0) {
  for (const fs::path& file : own_files(folder)) unlink(file.c_str());
  rmdir(folder.c_str());
  return charged_bytes - std::min(charged_bytes, size_of_files(folder));
}

void save_limit(const fs::path& dir, uint64_t bytes) {
  try {
    write_durably(dir / kLimitFile, fmt::format("{}\n", bytes), 0600);
  } catch (const std::system_error& error) {
    spdlog::warn("the limit on disk is not saved for a restart: {}", error.what());
  }
}

uint64_t usable_part(uint64_t bytes) { return bytes / 10 * 9; }

// A disk that is full for a while must not make a worker small for life, as jobs would end for want of room.
// So the limit outlasts the process, and writes that the disk refuses within it make jobs wait.
uint64_t default_limit_bytes(const fs::path& dir, uint64_t used_bytes) {
  const fs::space_info space = fs::space(dir / "logs");
  const uint64_t free_bytes = usable_part(space.available + used_bytes);
  uint64_t earlier_bytes = 0;
  std::ifstream(dir / kLimitFile) >> earlier_bytes;
  // One that this disk could never have given came with the folder from another.
  if (earlier_bytes >= free_bytes && earlier_bytes <= usable_part(space.capacity)) return earlier_bytes;
  save_limit(dir, free_bytes);
  return free_bytes;
}

// A checkpoint has hundreds of files. Once all are on their way to the device, one commit of the file
// system's journal serves them all.
void sync_files(const fs::path& dir, const std::vector<std::string>& names) {
  std::vector<fs::path> paths;
  for (const std::string& name : names) {
    const int file = ::open(paths.emplace_back(dir / name).c_str(), O_RDONLY | O_CLOEXEC);
    if (file < 0) continue;
    sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE);
    ::close(file);
  }
  paths.insert(paths.end(), {dir, dir.parent_path()});
  for (const fs::path& path : paths) {
    try {
      sync_path(path);
    } catch (const std::system_error& error) {
      // A file that has been removed since has nothing to lose.
      if (error.code() != std::errc::no_such_file_or_directory) throw;
    }
  }
}

class FolderDisk final : public MemberDisk {
 public:
  FolderDisk(fs::path dir, DiskQuota& quota, std::shared_ptr<uint64_t> charged_bytes, Helper& helper,
             DiskFault& fault)
      : dir_(std::move(dir)),
        quota_(quota),
        charged_bytes_(std::move(charged_bytes)),
        helper_(helper),
        fault_(fault) {}
  ~FolderDisk() override { close_all(); }

  std::vector<std::string> list() override {
    std::vector<std::string> names;
    for (const fs::path& path : own_files(dir_)) {
      if (label_of(path) == 0) names.push_back(path.filename());
    }
    return names;
  }

  uint64_t size_bytes(const std::string& name) override { return size_of(dir_ / name); }

  std::optional<std::string> read(const std::string& name, uint64_t offset, size_t bytes) override {
    const int file = descriptor(name, 0);
    const off_t size = lseek(file, 0, SEEK_END);
    if (size < 0 || offset > static_cast<uint64_t>(size) || bytes > size - offset) return {};
    std::string data(bytes, '\0');
    for (size_t done = 0; done < bytes;) {
      const ssize_t count = pread(file, data.data() + done, bytes - done, static_cast<off_t>(offset + done));
      if (count <= 0) return {};
      done += count;
    }
    return data;
  }

  bool append(const std::string& name, std::string_view bytes) override {
    if (!quota_.take(bytes.size(), spare_bytes())) return false;
    *charged_bytes_ += bytes.size();
    const int file = descriptor(name, O_CREAT);
    for (ssize_t count = 0; !bytes.empty() && (count = write(file, bytes.data(), bytes.size())) > 0;) {
      bytes.remove_prefix(count);
    }
    give_back(bytes.size());
    return file >= 0 && bytes.empty();
  }

  uint64_t room_bytes() override {
    return quota_.limit_bytes() - std::min(quota_.limit_bytes(), quota_.used_bytes() + spare_bytes());
  }

  // After a failed sync the kernel may have dropped the bytes, so this disk never says synced() again.
  void start_sync(const std::vector<std::string>& names) override {
    ++*syncing_;
    helper_.add([dir = dir_, names, syncing = syncing_, &fault = fault_] {
      fault.note_sync(std::chrono::steady_clock::now());
      try {
        sync_files(dir, names);
        --*syncing;
      } catch (const std::system_error& error) {
        fault.set(error.what());
      }
      fault.note_sync(std::nullopt);
    });
  }

  bool synced() override { return *syncing_ == 0; }

  // The last close frees the file's blocks, which is slow, so the helper does it.
  void remove(const std::string& name) override {
    const int file = descriptor(name, 0);
    const uint64_t bytes = size_bytes(name);
    give_back(unlink((dir_ / name).c_str()) == 0 ? bytes : 0);
    files_.erase(name);
    helper_.add([file] {
      if (file >= 0) ::close(file);
    });
  }

 private:
  // Logs only save time, so they leave an eighth of the disk free for searches to overflow into.
  uint64_t spare_bytes() const { return quota_.limit_bytes() / 8; }

  void give_back(uint64_t bytes) {
    bytes = std::min(bytes, *charged_bytes_);
    *charged_bytes_ -= bytes;
    quota_.give_back(bytes);
  }

  int descriptor(const std::string& name, int flags) {
    if (const auto found = files_.find(name); found != files_.end()) return found->second;
    if (files_.size() == kOpenFiles) close_all();
    std::error_code ignored;
    if (flags == O_CREAT) fs::create_directories(dir_, ignored);
    const int file = ::open((dir_ / name).c_str(), O_RDWR | O_APPEND | O_CLOEXEC | flags, 0600);
    if (file >= 0) files_.emplace(name, file);
    return file;
  }

  void close_all() {
    for (const auto& [name, file] : files_) ::close(file);
    files_.clear();
  }

  fs::path dir_;
  DiskQuota& quota_;
  std::shared_ptr<uint64_t> charged_bytes_;
  Helper& helper_;
  DiskFault& fault_;
  std::map<std::string, int> files_;
  std::shared_ptr<std::atomic<uint32_t>> syncing_ = std::make_shared<std::atomic<uint32_t>>(0);
};

}  // namespace

LogFolder::LogFolder(const fs::path& dir, uint64_t limit_bytes)
    : logs_(dir / "logs"), trash_(dir / "trash"), has_default_limit_(limit_bytes == 0) {
  std::error_code error;
  fs::create_directories(logs_, error);
  if (error) throw InputError(fmt::format("cannot create {}: {}", logs_.string(), error.message()));
  lock_ = ::open(logs_.c_str(), O_RDONLY | O_CLOEXEC);
  if (flock(lock_, LOCK_EX | LOCK_NB) != 0) {
    ::close(lock_);
    throw InputError(fmt::format("another worker is using {}", dir.string()));
  }
  for (const auto& [number, folder] : own_folders(trash_)) delete_own_files(folder);
  uint64_t used_bytes = 0;
  for (const auto& [job, folder] : own_folders(logs_)) {
    used_bytes += *(charged_bytes_[job] = std::make_shared<uint64_t>(size_of_files(folder)));
    for (const fs::path& file : own_files(folder)) {
      if (const uint64_t label = label_of(file); label != 0) labels_[job] = label;
    }
  }
  quota_.emplace(limit_bytes > 0 ? limit_bytes : default_limit_bytes(dir, used_bytes));
  quota_->count(used_bytes);
  scratch_ = scratch_in(dir, *quota_);
}

LogFolder::~LogFolder() { ::close(lock_); }

// Its own files are not added, since those that are being deleted would count twice.
std::shared_ptr<const uint64_t> LogFolder::lend() {
  const uint64_t half = (quota_->limit_bytes() - std::min(quota_->limit_bytes(), quota_->used_bytes())) / 2;
  return {new uint64_t(quota_->take(half) ? half : 0), [&quota = *quota_](const uint64_t* bytes) {
            quota.give_back(*std::unique_ptr<const uint64_t>(bytes));
          }};
}

bool LogFolder::raise_default_limit() {
  if (!has_default_limit_) return false;
  std::error_code error;
  const uint64_t bytes = usable_part(fs::space(logs_, error).available);
  if (error || !is_worth_raising(quota_->limit_bytes(), bytes)) return false;
  save_limit(logs_.parent_path(), bytes);
  quota_->raise_limit(bytes);
  return true;
}

std::vector<JobId> LogFolder::list() const {
  std::vector<JobId> jobs;
  for (const auto& [job, folder] : own_folders(logs_)) jobs.push_back(job);
  return jobs;
}

std::unique_ptr<MemberDisk> LogFolder::open(JobId job) {
  const fs::path folder = logs_ / std::to_string(job);
  std::error_code ignored;  // Each write tries again.
  fs::create_directories(folder, ignored);
  std::shared_ptr<uint64_t>& charged =
      charged_bytes_.try_emplace(job, std::make_shared<uint64_t>(0)).first->second;
  quota_->give_back(std::exchange(*charged, size_of_files(folder)));
  quota_->count(*charged);
  return std::make_unique<FolderDisk>(folder, *quota_, charged, helper_, fault_);
}

// A folder that takes no new name takes no checkpoint either.
void LogFolder::label(JobId job, uint64_t label) {
  uint64_t& present = labels_[job];
  if (present == label) return;
  const fs::path folder = logs_ / std::to_string(job);
  std::error_code missing;
  fs::rename(folder / label_file(present), folder / label_file(label), missing);
  if (!missing || std::ofstream(folder / label_file(label))) present = label;
}

std::string LogFolder::test_disk() const {
  try {
    fs::create_directories(logs_);
    write_durably(logs_ / kTestFile, "test", 0600);
    fs::remove(logs_ / kTestFile);
    return "";
  } catch (const std::system_error& error) {
    return error.what();
  }
}

// The rename is at once, so the job can come back to an empty folder while the old one is being deleted.
void LogFolder::remove(JobId job) {
  const fs::path folder = logs_ / std::to_string(job);
  const fs::path doomed = trash_ / std::to_string(net::random_id());
  const auto charged = charged_bytes_.extract(job);
  labels_.erase(job);
  const uint64_t bytes = charged ? std::exchange(*charged.mapped(), 0) : 0;
  std::error_code error;
  const bool all_own = own_files(folder).size() == entries_of(folder).size() &&
                       !fs::is_symlink(folder, error) && fs::is_directory(folder, error);
  if (all_own) fs::create_directories(trash_, error);
  if (all_own) fs::rename(folder, doomed, error);
  if (!all_own || error)
    return quota_->give_back(delete_own_files(folder, bytes));  // A full disk can refuse a rename.
  helper_.add([doomed, bytes, &quota = *quota_] { quota.give_back(delete_own_files(doomed, bytes)); });
}

}  // namespace ringcheck::fleet

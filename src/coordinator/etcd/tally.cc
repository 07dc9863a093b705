#include "coordinator/etcd/tally.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <sstream>

#include "base/durable_file.h"
#include "coordinator/common/small_file.h"

namespace ringcheck::coordinator {

void Tally::begin(uint64_t entries) {
  std::filesystem::remove_all(folder_);
  std::filesystem::create_directory(folder_);
  give_to_owner_of_folder(folder_);
  file_ = folder_ / "new";
  birthmark_ = SmallFile(file_, O_WRONLY | O_CREAT).birthmark();
  give_to_owner_of_folder(file_);
  raise(entries);
  sync_path(folder_);
}

// A name that lags behind the mark accuses nobody, so a full disk need not stop the member.
void Tally::raise(uint64_t entries) {
  const std::filesystem::path next = folder_ / fmt::format("{}-{}", entries, birthmark_);
  std::error_code error;
  std::filesystem::rename(file_, next, error);
  if (!error) file_ = next;
}

bool Tally::shows_a_copy(uint64_t entries_of_mark) const {
  std::error_code error;
  const std::filesystem::directory_iterator files(folder_, error);
  throw_if_exhausted(error.value());
  throw_if_forbidden(error.value(), folder_);
  for (const std::filesystem::directory_entry& file : files) {
    std::istringstream name(file.path().filename());
    uint64_t entries = 0;
    uint64_t birthmark = 0;
    if (!((name >> entries).ignore() >> birthmark)) continue;
    if (entries > entries_of_mark || birthmark != SmallFile(file, O_PATH).birthmark()) return true;
  }
  return false;
}

}  // namespace ringcheck::coordinator

#include "cli/check_disk.h"

#include <fmt/core.h>
#include <unistd.h>

#include <cstring>

#include "base/error.h"
#include "base/machine_memory.h"
#include "base/memory_limit.h"

namespace ringcheck::cli {
namespace {

std::filesystem::path scratch_folder() {
  const char* named = std::getenv("TMPDIR");
  return named != nullptr && *named != '\0' ? named : "/var/tmp";
}

std::string folder_problem(const std::string& what) {
  return fmt::format("{} {}; set TMPDIR to a folder on a disk with room", scratch_folder().string(), what);
}

}  // namespace

CheckDisk::CheckDisk(std::optional<uint64_t> asked_bytes) {
  if (asked_bytes == 0) return;
  const std::filesystem::path folder = scratch_folder();
  if (access((folder / ".").c_str(), W_OK | X_OK) != 0) {
    problem_ = folder_problem(fmt::format("cannot be used ({})", std::strerror(errno)));
  } else if (is_kept_in_memory(folder)) {
    problem_ = folder_problem("is kept in memory");
  } else {
    quota_.emplace(asked_bytes.value_or(std::filesystem::space(folder).available / 5 * 4));
    scratch_ = scratch_in(folder, *quota_);
  }
  if (asked_bytes && !problem_.empty()) throw InputError("--disk: " + problem_);
}

ChildRoom CheckDisk::room_for_child() const {
  release_spare_memory();
  measure_memory();
  const int64_t free_bytes = memory_room_bytes() - static_cast<int64_t>(2 * memory_margin_bytes());
  return {static_cast<uint64_t>(std::max<int64_t>(free_bytes, 0)), scratch_folder(),
          quota_ ? quota_->limit_bytes() : 0};
}

void CheckDisk::explain(SearchOutcome& outcome) const {
  const std::string problem =
      scratch_ != nullptr && scratch_->failed_writes > 0 ? folder_problem("refused writes") : problem_;
  if (!problem.empty() && outcome.cause == Cause::kNoRoom) outcome.reason += ", and " + problem;
}

}  // namespace ringcheck::cli

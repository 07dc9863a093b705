// The file holds the time in milliseconds and its own birthmark.
#include "coordinator/common/word.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <sstream>

#include "base/durable_file.h"
#include "coordinator/common/clock.h"
#include "coordinator/common/small_file.h"

namespace ringcheck::coordinator {
namespace {

namespace fs = std::filesystem;

fs::path answer_to(const fs::path& file) { return file.string() + ".refused"; }

}  // namespace

// The operator and the coordinator are often different users, so no umask may narrow who reads these files.
void give_word(const fs::path& file) {
  const fs::path draft_path = file.string() + ".new";
  fs::remove(draft_path);
  fs::remove(answer_to(file));
  const SmallFile draft(draft_path, O_WRONLY | O_CREAT | O_EXCL);
  draft.let_all_read();
  draft.write(fmt::format("{} {}\n", unix_time_ms(), draft.birthmark()));
  fs::rename(draft_path, file);
  sync_path(fs::absolute(file).parent_path());
}

std::optional<int64_t> time_of_word_ms(const fs::path& file) {
  const SmallFile word(file, O_RDONLY);
  std::istringstream text(word.read());
  int64_t time_ms = 0;
  uint64_t birthmark = 0;
  if (text >> time_ms >> birthmark && birthmark == word.birthmark()) return time_ms;
  return std::nullopt;
}

void answer_word(const fs::path& file, const std::string& refusal) {
  if (!refusal.empty()) {
    const SmallFile answer(answer_to(file), O_WRONLY | O_CREAT | O_TRUNC);
    answer.let_all_read();
    answer.write(refusal);
  }
  fs::remove(file);
}

std::string take_answer(const fs::path& file) {
  std::string refusal = SmallFile(answer_to(file), O_RDONLY | O_NOFOLLOW).read();
  fs::remove(answer_to(file));
  return refusal;
}

}  // namespace ringcheck::coordinator

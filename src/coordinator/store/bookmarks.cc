// A bookmark names the log's first entry, its last restore, and the number and id of the last entry that
// saved anything for a user. Workers get one each second, and commands with each answer. One of a log with
// another first entry counts only if that log was founded or restored later.
#include "coordinator/store/bookmarks.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "base/printable.h"
#include "coordinator/common/encoding.h"
#include "net/secrets.h"

namespace ringcheck::coordinator {
namespace {

constexpr size_t kMostInDoubt = 4096;  // Holders show theirs again.

}  // namespace

std::string Bookmarks::text_of(const Bookmark& bookmark, std::string_view seal) const {
  const std::string place = fmt::format("{}.{}.{}.{}.{}", bookmark.first_id, bookmark.restored_ms,
                                        bookmark.number, bookmark.id, seal);
  return place + "." + to_hex(net::keyed_hash(key_, "bookmark " + place).substr(0, 16));
}

std::optional<Bookmark> Bookmarks::read(const std::string& text) const {
  Bookmark bookmark;
  char dot = 0;
  std::string tail;
  std::istringstream(text) >> bookmark.first_id >> dot >> bookmark.restored_ms >> dot >> bookmark.number >>
      dot >> bookmark.id >> dot >> tail;
  const std::string signed_text = text_of(bookmark, tail.substr(0, tail.find('.')));
  if (text.size() != signed_text.size() || CRYPTO_memcmp(text.data(), signed_text.data(), text.size()) != 0)
    return std::nullopt;
  return bookmark;
}

std::string Bookmarks::exchange(const std::string& shown, const std::string& holder) {
  const std::optional<Bookmark> bookmark = read(shown);
  const bool ready = log_.ready();
  if (bookmark && (!ready || log_.lacks(*bookmark))) {
    const std::lock_guard lock(mutex_);
    if (in_doubt_.size() < kMostInDoubt) in_doubt_.emplace(*bookmark, holder);
    return "";
  }
  return ready ? text_of(log_.bookmark(), bar_lists_.seal()) : "";
}

std::map<Bookmark, std::string> Bookmarks::in_doubt() const {
  const std::lock_guard lock(mutex_);
  return in_doubt_;
}

// A bookmark names an entry that two members held. So a sync that begins after it was shown finds that entry.
void Bookmarks::sync() {
  const std::map<Bookmark, std::string> shown = in_doubt();
  log_.sync();
  for (const auto& [bookmark, holder] : shown) {
    if (log_.lacks(bookmark)) {
      spdlog::error("the disks have gone back in time: {} has seen an entry {} that the job log lacks",
                    printable(holder), bookmark.number);
      went_back_({bookmark.number, bookmark.id});
      throw Refusal(kUnavailable, "the coordinators' disks have gone back in time");
    }
    const std::lock_guard lock(mutex_);
    in_doubt_.erase(bookmark);
  }
  bar_lists_.save_missing();
}

void Bookmarks::start() {
  judge_ = std::jthread([this](const std::stop_token& stop) {
    while (rest(stop, 50ms)) {
      try {
        if (log_.ready() && (!in_doubt().empty() || bar_lists_.has_doubts())) sync();
      } catch (const Refusal& refusal) {
        spdlog::debug("{}", refusal.what());
      }
    }
  });
}

}  // namespace ringcheck::coordinator

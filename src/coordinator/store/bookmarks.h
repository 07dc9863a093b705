// Lets workers and clients expose three disks that all went back in time, which no coordinator can see.
//
// Each is given a bookmark, keeps it, and shows it when it next calls. It gets another only if the job log
// still holds the place that this one names. If the log lacks that place even after a sync, something that
// two disks held is gone, and the start gate shuts until the operator restores.
//
// Bookmarks are signed with coordinator.key, so nonsense and those of other keys count as none. So do those
// from before the last restore or founding. One restore therefore ends the hold of all bookmarks.
//
// A bookmark also names the list of revoked workers that its holder should keep (bar_lists.h). Thread-safe.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "coordinator/store/bar_lists.h"

namespace ringcheck::coordinator {

class Bookmarks {
 public:
  // `went_back` is called, on any thread, whenever the log is found to lack a bookmark.
  Bookmarks(std::string coordinator_key, JobLog& log, std::function<void(LogPosition)> went_back)
      : key_(std::move(coordinator_key)),
        log_(log),
        went_back_(std::move(went_back)),
        bar_lists_(key_, log) {}

  // From now on, bookmarks that are in doubt are judged without a call of sync().
  void start();

  // The bookmark that may replace the one that `holder` has shown. Empty if this coordinator cannot tell
  // yet; the next sync() then judges it. It does not wait.
  std::string exchange(const std::string& shown, const std::string& holder);

  BarLists& bar_lists() { return bar_lists_; }

  // As JobLog::sync(), but it also throws Refusal if the log lacks a bookmark that was shown before the call.
  // It saves what the log lacks of the bar lists that were shown.
  void sync();

 private:
  std::string text_of(const Bookmark& bookmark, std::string_view seal) const;
  std::optional<Bookmark> read(const std::string& text) const;
  std::map<Bookmark, std::string> in_doubt() const;

  const std::string key_;
  JobLog& log_;
  const std::function<void(LogPosition)> went_back_;
  BarLists bar_lists_;
  mutable std::mutex mutex_;
  std::map<Bookmark, std::string> in_doubt_;  // With who showed each.
  std::jthread judge_;
};

}  // namespace ringcheck::coordinator

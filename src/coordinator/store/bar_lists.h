// Keeps the revocations of workers where no restore reaches them: with every worker and every command.
//
// A bar list holds all of JobIndex::bars(), and ends with a seal, which is its signature. Each bookmark names
// the seal of the present list. A holder whose list has another shows it, and gets the present one only once
// the job log has all that it showed. So a holder never gives up a revocation, whatever the log has lost. An
// undo is in no list, since it might be saved again after a newer revocation. Thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>

#include "coordinator/store/job_log.h"

namespace ringcheck::coordinator {

class BarLists {
 public:
  BarLists(std::string coordinator_key, JobLog& log) : key_(std::move(coordinator_key)), log_(log) {}

  // Both are empty if no worker was ever revoked.
  std::string present();
  std::string seal();

  // Whether the log is known to have all of the list, or that is forged or damaged. If not, the next
  // save_missing() sees to it. It does not wait.
  bool show(const std::string& list, const std::string& holder);

  std::string list_of(std::span<const WorkerRevocation> bars) const;

  bool has_doubts() const;

  // Call it after a sync. Throws as JobLog::append() does.
  void save_missing();

 private:
  const std::string& refresh();
  std::string seal_for(std::string_view pages) const;

  const std::string key_;
  JobLog& log_;
  mutable std::mutex mutex_;
  std::string present_;
  size_t present_count_ = 0;
  std::map<std::string, std::string> in_doubt_;  // With who showed each.
  std::set<std::string, std::less<>> held_;      // By their seals. A whole fleet shows the same list.
};

}  // namespace ringcheck::coordinator

// Keeps the revocations of workers where no restore reaches them: with every worker and every command.
//
// A bar list holds all of JobIndex::bars(), and ends with a seal, which is its signature. Each bookmark names
// the seal of the present list. A holder whose list has another shows it, and gets the present one only once
// the job log has all that it showed. So a holder never gives up a revocation, whatever the log has lost. An
// undo is in no list, since it might be saved again after a newer revocation.
//
// The seal's key comes from coordinator.key, and each tenure records it. So a restored log can check the
// lists of its past, though coordinator.key has changed. A list that cannot be checked revokes nobody,
// unless an administrator shows it, but it is a trouble. Its holder keeps it if it names a
// worker with results here, or more workers than can be accused at once. Thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>

#include "coordinator/store/job_log.h"

namespace ringcheck::coordinator {

class BarLists {
 public:
  BarLists(std::string coordinator_key, JobLog& log);

  const std::string& key() const { return key_; }

  // Both are empty if no worker was ever revoked.
  std::string present();
  std::string seal();

  // The list that the holder should keep. Nothing, if the log lacks some of this one; the next save_missing()
  // then sees to that. It does not wait.
  std::optional<std::string> exchange(const std::string& list, const std::string& holder);

  // Seals the ids of a list that cannot be checked. For a holder who may revoke anyway.
  std::string endorse(const std::string& list) const;

  // Whether that would revoke anyone. A user's account may yet show the list with an administrator's token.
  bool awaits_endorsing(const std::string& list) const;

  std::string list_of(std::span<const WorkerRevocation> bars) const;

  bool has_doubts() const;

  // The workers that only a list which cannot be checked calls revoked, with who showed it. Each is a
  // trouble.
  using Accusations = std::map<WorkerIdentity, std::string>;
  Accusations accusations();
  void accuse(const WorkerIdentity& worker, const std::string& holder);

  // Call it after a sync. Throws as JobLog::append() does.
  void save_missing();

 private:
  const std::string& refresh();
  bool is_genuine(std::string_view list) const;
  void note_accusation(const WorkerIdentity& worker, const std::string& holder);
  bool note_strange(std::string_view list, const std::string& holder);

  const std::string coordinator_key_;  // It sealed the lists of 0.5.0.
  const std::string key_;
  JobLog& log_;
  mutable std::mutex mutex_;
  std::string present_;
  size_t present_count_ = 0;
  Accusations accused_;
  std::map<std::string, std::string> in_doubt_;  // With who showed each.
  std::set<std::string, std::less<>> held_;      // By their seals. A whole fleet shows the same list.
};

}  // namespace ringcheck::coordinator

// Reads this member's copy of every entry and of every blob that it names, slowly and for ever, and saves a
// damaged one again from a sound copy.
//
// When etcd has replaced the database, the scrubber reads all of the new one without a rest, and may also
// take sound copies from the old one. Only then does it delete that. So no snapshot or refill destroys the
// last sound copy of anything. It also closes a gap at which the job log is stuck (gaps.h).
#pragma once

#include <optional>
#include <thread>
#include <unordered_set>

#include "coordinator/store/blobs.h"
#include "coordinator/store/gaps.h"
#include "coordinator/store/kept_databases.h"

namespace ringcheck::coordinator {

class Scrubber {
 public:
  Scrubber(const Folder& folder, const KeptDatabases& kept, const Replicas& replicas, const Gaps& gaps,
           JobLog& log, const Blobs& blobs);

  // Call it before etcd starts.
  void start();

  // One step of its work, for a caller that does not start() it. Gives the time to rest before the next.
  Duration step();

 private:
  // One reading of the whole log.
  struct Turn {
    uint64_t next = 1;
    std::unordered_set<size_t> blobs_read;  // Hashes of their names, since many jobs share a blob.
  };

  void keep_database();
  void show_given_up_data();
  void check_replacement(const KeptDatabases::Paths& replaced);
  void go_on_slowly();
  void advance(Turn& turn);
  std::optional<std::string> mend_entry(uint64_t number, uint64_t id);

  const std::filesystem::path place_file_;
  const std::filesystem::path given_up_;
  const KeptDatabases& kept_;
  const Replicas& replicas_;
  const Gaps& gaps_;
  JobLog& log_;
  const Blobs& blobs_;

  Turn slow_;
  Turn hurried_;
  uint64_t hurried_until_ = 0;
  KeptDatabases::Paths hurried_for_;
  std::jthread thread_;
};

}  // namespace ringcheck::coordinator

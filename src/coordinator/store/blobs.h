// Texts, results and traces in etcd: compressed, named by their content, and cut into chunks that fit a
// request. A blob is saved before the log entry that names it, and never changes. Its name is its checksum,
// so one member's word is enough, and a copy that fails is replaced by a peer's. Thread-safe.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/store/job_log.h"
#include "coordinator/store/kept_databases.h"

namespace ringcheck::coordinator {

// Blobs on their way to the store, each once.
class BlobBatch {
 public:
  // Gives the blob's name.
  std::string add(std::string_view bytes);

  const std::map<std::string, std::string>& frames() const { return frames_; }

 private:
  std::map<std::string, std::string> frames_;
  std::string last_bytes_;  // Equal blobs come in runs.
  std::string last_name_;
};

// Calls throw Refusal (kUnavailable) if etcd cannot serve them. A blob is *unreadable* if no coordinator in
// reach has a sound copy, which never keeps another from being read.
class Blobs {
 public:
  Blobs(const EtcdClient& etcd, const Replicas& replicas, const JobLog& log)
      : etcd_(etcd), replicas_(replicas), log_(log) {}

  // Saves those that are new, or damaged here.
  void save(const BlobBatch& batch) const;

  // Gives each blob in turn, with its place in `names`, or nothing for one that is unreadable.
  using Visitor = std::function<void(size_t place, std::optional<std::string> bytes)>;
  void load_each(const std::vector<std::string>& names, const Visitor& visit) const;
  std::optional<std::string> try_load(const std::string& name) const;

  // Also throws if it is unreadable: kInternal if it is lost.
  std::string load_one(const std::string& name) const;

  // Reads and repairs them, if need be from `kept`, which can be slow.
  void check(const std::vector<std::string>& names, const KeptDatabases* kept = nullptr) const;

  // Whether it was unreadable when it was last read here. Cheap.
  bool was_unreadable(const std::string& name) const;

  // Whether all three coordinators say that they have no sound copy, and no kept database that might.
  bool is_lost(const std::string& name) const;

 private:
  void write(const std::string& name, std::string_view frame, Transaction& batch) const;
  void flush(Transaction& batch) const;
  void read_own(const std::vector<std::string>& names, const Visitor& visit) const;
  std::optional<std::string> frame_on(int member, const std::string& name, bool is_final = false) const;
  std::optional<std::string> repair(const std::string& name, const KeptDatabases* kept = nullptr) const;

  const EtcdClient& etcd_;
  const Replicas& replicas_;
  const JobLog& log_;
};

}  // namespace ringcheck::coordinator

// Texts, results and traces in etcd: compressed, named by their content, and cut into chunks that fit a
// request. A blob is saved before the log entry that names it, and never changes. Its name is its checksum,
// so one member's word is enough, and a copy that fails is replaced by a peer's. Thread-safe.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/store/job_log.h"

namespace ringcheck::coordinator {

// Blobs on their way to the store, each once.
class BlobBatch {
 public:
  // Gives the blob's name.
  std::string add(std::string_view bytes);

  const std::map<std::string, std::string>& frames() const { return frames_; }

 private:
  std::map<std::string, std::string> frames_;
};

// Both calls throw Refusal (kUnavailable) if etcd cannot serve them.
class Blobs {
 public:
  Blobs(const EtcdClient& etcd, const Replicas& replicas, const JobLog& log)
      : etcd_(etcd), replicas_(replicas), log_(log) {}

  void save(const BlobBatch& batch) const;

  // The blobs, in the same order. The names come from the index.
  std::vector<std::string> load(const std::vector<std::string>& names) const;
  std::string load_one(const std::string& name) const { return std::move(load({name})[0]); }

 private:
  std::string repair(const std::string& name, Duration timeout) const;

  const EtcdClient& etcd_;
  const Replicas& replicas_;
  const JobLog& log_;
};

}  // namespace ringcheck::coordinator

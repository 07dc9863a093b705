// The etcd that a coordinator owns. It listens only on sockets in the coordinator's folder, and the kernel
// kills it when the coordinator dies. running() and failures() are thread-safe; the rest needs one caller at
// a time.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "coordinator/common/folder.h"

namespace ringcheck::coordinator {

class EtcdProcess {
 public:
  // Throws InputError if `program`, a path or a name on PATH, is not there.
  EtcdProcess(const std::string& program, const Folder& folder, int member, uint64_t quota_bytes);
  ~EtcdProcess() { stop(); }

  // Returns once etcd listens for its peers, or has ended. With a seed it founds a new cluster.
  void start(std::optional<uint64_t> seed);
  void stop();

  // Returns once etcd is gone. Thread-safe.
  void kill_and_wait();

  bool running() const { return running_; }

  // How many times in a row etcd has given up, soon after its start.
  int failures() const { return failures_; }
  void forget_failures() { failures_ = 0; }

 private:
  std::vector<std::string> arguments(std::optional<uint64_t> seed) const;
  void supervise(std::vector<std::string> arguments);

  const std::string program_;
  const Folder& folder_;
  const int member_;
  const uint64_t quota_bytes_;

  std::mutex mutex_;
  std::condition_variable ended_;
  int pid_ = 0;  // Not 0 only while that pid is certain to be etcd's.
  bool stopping_ = false;
  std::atomic<bool> running_ = false;
  std::atomic<int> failures_ = 0;
  std::thread supervisor_;
};

}  // namespace ringcheck::coordinator

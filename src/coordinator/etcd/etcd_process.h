// The etcd that a coordinator owns. It listens only on sockets in the coordinator's folder, and the kernel
// kills it when the coordinator dies. start() and stop() need one caller at a time; the rest is thread-safe.
//
// An etcd that gives up says nothing about its data: the program may be wrong, or the disk full. So each
// failure is followed by a control run on an empty folder beside the data. The data is to blame only if,
// twice in a row, etcd fails on it and then works without it.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "coordinator/common/clock.h"
#include "coordinator/common/folder.h"

namespace ringcheck::coordinator {

class EtcdProcess {
 public:
  // Throws InputError if `program`, a path or a name on PATH, is not there, or says that it is not 3.4.
  EtcdProcess(const std::string& program, const Folder& folder, int member);
  ~EtcdProcess() { stop(); }

  // Makes the data folder, so that it survives a power cut.
  void make_folder() const;

  // Returns once etcd listens for its peers, or has ended. With a seed it founds a new cluster.
  void start(std::optional<uint64_t> seed);
  void stop();

  bool running() const { return running_; }
  Clock::time_point started_at() const { return started_at_; }

  // Whether etcd has opened its data, and gives the answer without which an empty member cannot start.
  bool names_all_members(Duration timeout) const;

  // Whether etcd gave up soon after its last start, and whether its data is to blame.
  bool failing() const { return failing_; }
  bool fails_on_its_data() const { return failures_on_data_ >= 2; }
  void forget_failures() { failures_on_data_ = 0; }
  void allow_another_try() { failures_on_data_ = std::min(failures_on_data_.load(), 1); }

 private:
  std::vector<std::string> arguments(std::optional<uint64_t> seed) const;
  void supervise(std::optional<uint64_t> seed);
  int run(std::vector<std::string> arguments, const std::filesystem::path& log,
          const std::function<bool()>& enough);
  std::string ask_version();
  std::string version_refusal(const std::string& version) const;
  bool works_on_an_empty_folder();

  const std::string program_;
  const Folder& folder_;
  const int member_;

  std::mutex mutex_;
  int pid_ = 0;  // Not 0 only while that pid is certain to be etcd's.
  std::atomic<bool> stopping_ = false;
  std::atomic<bool> running_ = false;
  std::atomic<Clock::time_point> started_at_{};
  std::atomic<bool> failing_ = false;
  std::atomic<int> failures_on_data_ = 0;
  std::thread supervisor_;
};

}  // namespace ringcheck::coordinator

// What each coordinator last said of itself, asked for a few times a second. It explains refusals and prompts
// the gate and elections, and no promise rests on it. Thread-safe.
#pragma once

#include <array>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "coordinator/gate/gate.h"
#include "coordinator/link/peer_port.h"

namespace ringcheck::coordinator {

struct PeerStatus {
  bool reachable = false;
  bool running = false;  // Its etcd is through the gate.
  bool ready = false;    // It has caught up, and its writes succeed.
  uint32_t token = 0;    // The token under which it schedules, or 0.
  GateObstacle obstacle = GateObstacle::kNone;

  const char* state() const;
};

class Peers {
 public:
  Peers(int index, PeerPort& port) : index_(index), port_(port) {}

  void start(std::function<PeerStatus()> own_status);

  PeerStatus status(int member) const;
  CoordinatorAddress address(int member) const { return port_.address(member); }
  bool majority_runs() const;

  // Why this coordinator cannot save anything, naming those who are missing.
  std::string problem() const;

 private:
  void watch(const std::stop_token& stop, int member);

  const int index_;
  PeerPort& port_;
  std::function<PeerStatus()> own_status_;
  mutable std::mutex mutex_;
  std::array<PeerStatus, kCoordinatorCount> statuses_;
  std::vector<std::jthread> watchers_;
};

}  // namespace ringcheck::coordinator

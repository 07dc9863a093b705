// What each coordinator last said of itself, asked for a few times a second. It explains refusals, prompts
// the gate and elections, and shows which disks may rejoin. The same call carries receipts. Thread-safe.
#pragma once

#include <array>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "coordinator/common/release.h"
#include "coordinator/common/zone.h"
#include "coordinator/gate/rejoin.h"
#include "coordinator/gate/stall_watch.h"
#include "coordinator/gate/tether.h"
#include "coordinator/gate/wal.h"
#include "coordinator/link/peer_port.h"

namespace ringcheck::coordinator {

struct PeerStatus {
  bool reachable = false;
  bool too_old = false;   // It is older than kOldestPeer, and counts as out of reach.
  bool running = false;   // Its etcd is through the gate.
  bool ready = false;     // It has caught up, and its writes succeed.
  bool checking = false;  // It serves, but a peer's damage may have come with its database (Scrubber).
  uint32_t token = 0;     // The token under which it schedules, or 0.
  GateObstacle obstacle = GateObstacle::kNone;
  bool failing = false;    // Its etcd gave up soon after its last start.
  bool disk_lost = false;  // Its disk was last found empty or damaged.
  std::string folder;
  int source = kNoMember;  // As GateRound::source().
  std::vector<int> sole_holders{};
  int64_t restored_ms = 0;
  uint64_t vouched = 0;  // Entries of the job log, by its high-water mark when the gate last read that.
  Standing standing;
  Sighting sighting;  // As Witness::own().
  Sightings seen{};
  TetherView tethers{};
  Release release{};
  Stall stall = Stall::kNone;
  int utc_offset_s = kNoUtcOffset;
  bool troubled = false;  // It has lasting Troubles.

  const char* state() const;
  // Nothing if it is out of reach, or if it is older than this one and takes no jobs.
  std::optional<Release> release_to_heed() const;
};

// The log that a coordinator had when it stopped cleanly, kept in the memory of one peer.
struct Receipt {
  uint64_t ticket = 0;  // Changes at every swap.
  WalReport log;        // Empty for none.
};

class Peers {
 public:
  Peers(int index, PeerPort& port) : index_(index), port_(port) {}

  void start(std::function<PeerStatus()> own_status);

  PeerStatus status(int member) const;
  CoordinatorAddress address(int member) const { return port_.address(member); }
  bool majority_runs() const;
  uint64_t furthest_vouched() const;  // By any that runs.
  std::array<DiskView, kCoordinatorCount> disks() const;

  // Whether its tether keeps it from a peer that is in reach, and its partner cannot help.
  bool is_stranded(int member) const;

  // Takes the receipt that `member` keeps for this coordinator, and leaves `next` if that has the ticket of
  // the last swap. So a delayed call leaves nothing. Nothing, if there is no answer.
  std::optional<Receipt> swap_receipt(int member, const Receipt& next = {}) const;

  // Why this coordinator cannot save anything, naming those who are missing.
  std::string problem() const;

  // The end of that: what the operator can do, after a semicolon. It may be empty.
  std::string advice() const;

 private:
  void watch(const std::stop_token& stop, int member);
  std::string command(const char* name, int member) const;
  int64_t last_restore_ms() const;
  bool is_outlived() const;
  std::string advice_to_rejoin() const;
  std::string advice_to_restore(int source) const;

  const int index_;
  PeerPort& port_;
  std::function<PeerStatus()> own_status_;
  mutable std::mutex mutex_;
  std::array<PeerStatus, kCoordinatorCount> statuses_;
  std::vector<int> utc_offsets_s_ =
      std::vector(kCoordinatorCount, kNoUtcOffset);  // The last that each has given.
  std::array<Receipt, kCoordinatorCount> receipts_;
  std::vector<std::jthread> watchers_;
};

}  // namespace ringcheck::coordinator

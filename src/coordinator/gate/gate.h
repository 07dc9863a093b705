// The start gate's rounds, free of sockets, disks and clocks.
//
// Raft trusts a member's disk. One that comes back with an older disk can join a member that missed a job,
// outvote the only other copy, and erase it. So a member starts etcd by itself only if it can prove that its
// disk is as etcd left it (gatekeeper.h, rejoin.h). Otherwise it waits for a round. Coordinator 0 runs those,
// and each needs all three machines:
//
//   warm     Two members run. With the third held down they change leader and commit a write, which only both
//            together can do. Both then hold every entry, so no vote of the third can lose one. It starts.
//   cold     Fewer than two run. All are stopped and their logs compared. The best log holds every entry that
//            is left anywhere, and its member votes for no shorter one. It starts, with one other. Two images
//            that no disk exposes (witness.h) would look the same, so job ids go on from the clock.
//   first    As cold, but two disks are empty, the third has never had a leader, and a new cluster is asked
//            for. The third goes first and sheds its log, so that no two ids ever meet. The second to start
//            spends the word, since the cluster can go on from then. So no word founds two clusters.
//   restore  As cold, but two disks are lost or have gone back, or all were outlived (store/bookmarks.h).
//            The best starts only on the operator's word. From then on, a disk from before it counts as lost.
//            If no disk is sound, or a damaged one holds all that the best does and more, the one that
//            went furthest is rebuilt (rebuild.h).
//
// Old disks that have served have a history of their own, and Raft's terms say nothing between two of those.
// So disks that were last started by different rounds first compare their job logs (forks.h). So does a
// lost disk that is not empty. If it alone holds something, the operator is told, and its data is kept.
//
// A member draws a new ticket whenever its process starts, its etcd starts or ends, or it is told to stop. It
// obeys only an order that names its present ticket. So what a round has learnt of a stopped member is still
// true when that member obeys, and a late order does nothing. Any failure ends a round. All that it
// leaves are notes on the members' disks (common/standing.h).
#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/cluster_file.h"
#include "coordinator/common/standing.h"

namespace ringcheck::coordinator {

// What a member's disk holds.
struct DiskReport {
  uint64_t cluster = 0;  // etcd's cluster id, or 0 if it is not known.
  uint64_t term = 0;     // Of the last entry.
  uint64_t index = 0;
  bool damaged = false;
  int64_t restored_ms = 0;  // The last restore that this data comes after.

  bool empty() const { return index == 0 && !damaged; }
  // The entries of term 1 only name the members. No empty etcd can join a log that ends with those.
  bool has_had_a_leader() const { return term > 1; }
  auto operator<=>(const DiskReport&) const = default;
};

// How far a member's log was once seen to go, with committed entries (witness.h).
struct Sighting {
  uint64_t cluster = 0;
  int64_t restored_ms = 0;
  uint64_t index = 0;

  auto operator<=>(const Sighting&) const = default;
};
using Sightings = std::array<Sighting, kCoordinatorCount>;

struct GateOrder {
  enum class Kind : uint8_t { kSurvey, kStop, kBarrier, kStartFirst, kStartCold, kStartWarm, kStartRestore };
  Kind kind = Kind::kSurvey;
  int member = 0;
  uint64_t ticket = 0;
  int partner = 0;           // For kBarrier: the other running member.
  uint64_t seed = 0;         // For kStartFirst: makes the new cluster's id.
  bool spends_word = false;  // For kStartFirst.
  bool warm = false;         // For kStop: the member may still start by itself, if it has a proof.
  bool stamp = false;        // For kSurvey: a running member notes this round.
  uint64_t cluster = 0;      // For kStartRestore: etcd's id for the cluster, if any disk knows it.
  int64_t round_ms = 0;
  // For a start. Data from before `restored_ms` is set aside, except by kStartRestore.
  int64_t restored_ms = 0;
  int64_t asked_ms = 0;
  int64_t cold_ms = 0;
  int64_t moved_ms = 0;    // As in Standing.
  bool went_back = false;  // Its log was seen to go further.
  // These three are no kinds of their own, since an older release takes an unknown kind for a start.
  bool compares = false;              // For kStop: it reads its job log.
  std::vector<LogPosition> wanted{};  // With that or `stamp`: it says which of these it lacks.
  bool sets_aside = false;            // For kStop: it moves its data away, and so is empty.
  bool gives_up = false;              // The data that it sets aside may have what the others lack.

  bool applies_to(uint64_t present_ticket) const { return kind == Kind::kSurvey || ticket == present_ticket; }
  auto operator<=>(const GateOrder&) const = default;
};

// A member, after it has obeyed an order.
struct GateReport {
  uint64_t ticket = 0;
  bool running = false;
  bool leader = false;
  DiskReport disk;         // Whole after kStop. Otherwise only `cluster` and `restored_ms` are filled in.
  bool failing = false;    // Its etcd gave up soon after its last start.
  bool opening = false;    // Its etcd runs, and cannot yet name the members to an empty one.
  int64_t restore_ms = 0;  // After kStop: the time, if the operator has said to restore from this disk.
  int64_t found_ms = 0;    // The same for founding a cluster on this disk, which is empty.
  int64_t asked_ms = 0;    // When the operator said so.
  bool new_keys = false;   // After kStop: as kNewKeysFile says.
  Standing standing;
  uint64_t log_length = 0;  // After kStop. It is more than `disk` says, if it is failing.
  Sightings seen{};
  // As in History, after a stop that compares. A warm stop gives an `end`, unless a cold round has seen the
  // disk, and the next two if the disk is lost.
  LogPosition end{};
  LogPosition saved{};
  std::vector<LogPosition> unsettled{};
  std::vector<LogPosition> lacked{};
  // These three come with a stop that compares.
  bool can_rebuild = false;    // It is damaged, and something is left of it (rebuild.h).
  uint64_t usable_length = 0;  // Up to the last entry that may have saved anything for a user.
  uint64_t held_entries = 0;   // How many are sound.

  bool lacks(LogPosition entry) const { return std::ranges::count(lacked, entry) > 0; }
  bool may_lack_a_job_of(const GateReport& other) const {
    return lacks(other.saved) ||
           std::ranges::any_of(other.unsettled, [&](LogPosition entry) { return lacks(entry); });
  }
  auto operator<=>(const GateReport&) const = default;
};

// Why a round that reached everyone still started nobody.
enum class GateObstacle : uint8_t { kNone, kNoLeaderYet, kMixedClusters, kTwoDisksLost, kNoCluster, kForked };

// One round. Send order() to its member and pass the answer to advance(), until there is no order. If an
// order fails or its answer is late, drop the round.
class GateRound {
 public:
  explicit GateRound(int64_t now_ms);

  std::optional<GateOrder> order() const;
  void advance(const GateReport& report);
  GateObstacle obstacle() const { return obstacle_; }
  // The disk for the operator's word, if any, or the odd one of a fork.
  int source() const { return source_; }
  // The disks that cannot go on, and may have saved what the others lack.
  const std::vector<int>& sole_holders() const { return sole_holders_; }

  auto operator<=>(const GateRound&) const = default;

 private:
  enum class Phase : uint8_t { kSurvey, kStopAll, kReadEnds, kCompare, kLast };

  void plan_after_survey();
  void plan_stops(Phase phase);
  void plan_after_stops();
  void plan_after_comparing();
  void plan_after_stamps();
  bool only_lost_disks_hold(const std::function<bool(int member)>& lacks_it) const;
  void find_sole_holders();
  std::vector<LogPosition> wanted_by(int returning) const;
  bool may_have_forked(int returning) const;
  bool is_usable(int member) const;
  bool is_lost(int member) const;
  bool precedes_restore(int member) const;
  bool may_go_on(int member) const;
  void plan_cold_start(int heir = kNoMember);
  void plan_founding(const std::array<int, kCoordinatorCount>& ranking);
  int best_to_restore(int best) const;
  void plan_restore(int source);
  void plan_pair(GateOrder first, int partner, bool partner_is_refilled);
  int choose_partner(int preferred, int other) const;
  int64_t last_restore_ms() const;
  int64_t last_cold_ms() const;
  bool is_outlived() const;
  bool clusters_are_mixed() const;
  uint64_t cluster() const;
  Sighting furthest_seen(int member) const;
  Sighting furthest_seen() const;
  bool reaches(int member, const Sighting& sighting) const;
  bool went_back(int member) const { return !reaches(member, furthest_seen(member)); }
  int64_t move_to_go_on_with() const;

  int64_t now_ms_;
  int source_ = kNoMember;
  Phase phase_ = Phase::kSurvey;
  GateObstacle obstacle_ = GateObstacle::kNone;
  std::vector<GateOrder> plan_;
  std::vector<int> sole_holders_;
  std::array<GateReport, kCoordinatorCount> members_{};
};

}  // namespace ringcheck::coordinator

// Explores every interleaving of the real GateRound with a small model of Raft and of the gatekeeper, within
// bounds on terms and faults. Members crash, stop cleanly or lose only their etcd, disks go back to any
// earlier log, rounds are dropped, and orders arrive late. The operator gives the word for a restore whenever
// a round asks for it. The one fault left out is the loss of the last copy of a committed entry.
#include "coordinator/gate/gate.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <set>
#include <string>
#include <unordered_set>

namespace ringcheck::coordinator {
namespace {

using enum GateOrder::Kind;

enum class Mutant {
  kNone,
  kIgnoreLogs,
  kIgnoreTickets,
  kSkipBarrier,
  kMarkOnDisk,
  kReceiptAtBothPeers,
  kObeyBeforeReceipt,
  kColdKeepsProof,
  kIgnoreRestores
};

// The terms of a log's entries, as the decimal digits of a number. 0 is the empty log.
using Log = uint32_t;
uint64_t length(Log log) { return log == 0 ? 0 : 1 + length(log / 10); }
bool extends(Log log, Log prefix) { return log == prefix || (log > prefix && extends(log / 10, prefix)); }
auto position(Log log) { return std::pair<uint64_t, uint64_t>(log % 10, length(log)); }

// Tickets are never drawn twice, so all that matters of one is whether it is still the member's.
struct Member {
  Log log = 0;
  Log proof = 0;
  std::array<Log, 3> receipts{};  // That it keeps for the others.
  bool receipt_is_out = false;
  uint8_t restores = 0;
  uint8_t term = 0;
  bool running = false;
  bool leader = false;
  bool round_has_ticket = false;
  uint16_t padding = 0;
};

struct World {
  std::array<Member, 3> members;
  Log committed = 0;
  Log lost_disk = 0;                    // A log from before the restore, which may turn up again.
  uint32_t round = 0;                   // Its number in Explorer::rounds_.
  GateOrder::Kind late_kind = kSurvey;  // An order still on its way; kSurvey for none.
  uint8_t late_member = 0;
  uint8_t late_restores = 0;
  bool late_warm = false;
  uint8_t faults = 0;
  bool lost = false;
  uint16_t padding = 0;

  std::string_view bytes() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }
  bool operator==(const World& other) const { return bytes() == other.bytes(); }
};
static_assert(std::has_unique_object_representations_v<World>);

struct WorldHash {
  size_t operator()(const World& world) const { return std::hash<std::string_view>()(world.bytes()); }
};

bool elect(World& world, int candidate, int voter) {
  Member& one = world.members.at(candidate);
  Member& other = world.members.at(voter);
  if (!one.running || !other.running || position(one.log) < position(other.log)) return false;
  one.term = other.term = std::max(one.term, other.term) + 1;
  one.leader = true;
  other.leader = false;
  one.log = one.log * 10 + one.term;
  return true;
}

bool replicate(World& world, int from, int to) {
  Member& leader = world.members.at(from);
  Member& follower = world.members.at(to);
  if (!leader.leader || !follower.running) return false;
  if (follower.term > leader.term) {
    leader.term = follower.term;
    leader.leader = false;
    return true;
  }
  follower.log = leader.log;
  follower.term = leader.term;
  follower.leader = false;
  world.lost = world.lost || !extends(leader.log, world.committed);
  world.committed = leader.log;
  return true;
}

class Explorer {
 public:
  // `provers` has a bit for each member that keeps proofs.
  Explorer(Mutant mutant, int max_term, int max_faults, int provers)
      : mutant_(mutant), max_term_(max_term), max_faults_(max_faults), provers_(provers) {
    number_of(GateRound());
  }

  // True if some run loses a committed entry.
  bool finds_loss(const World& first = {}) {
    for (visit(first); !stack_.empty();) {
      const World world = stack_.back();
      stack_.pop_back();
      if (world.lost) return true;
      step_raft(world);
      step_gate(world);
      step_gatekeepers(world);
      step_faults(world);
    }
    return false;
  }

  // True if, once the faults end, a few rounds get every member running from every state.
  bool always_recovers() {
    return std::ranges::all_of(seen_, [&](World world) {
      for (int i = 0; i < 9; ++i) collect_receipt(world, i / 3, i % 3);
      for (int rounds = 0; rounds < 2; ++rounds) {
        for (int i = 0; i < 3; ++i) world.members.at(i).leader = false;
        for (int i = 0; i < 6 && !elect(world, i % 3, (i % 3 + 1 + i / 3) % 3);) ++i;
        drop_round(world);
        do {
          if (!deliver_next(world)) return false;
        } while (world.round != 0);
      }
      return std::ranges::all_of(world.members, &Member::running);
    });
  }

  size_t states() const { return seen_.size(); }

 private:
  uint32_t number_of(const GateRound& round) {
    const auto [entry, fresh] = numbers_.emplace(round, rounds_.size());
    if (fresh) rounds_.push_back(round);
    return entry->second;
  }

  void visit(const World& world) {
    const auto within = [&](const Member& member) {
      return member.term <= max_term_ && member.restores <= 2;
    };
    if (world.faults > max_faults_ || !std::ranges::all_of(world.members, within)) return;
    if (seen_.insert(world).second) stack_.push_back(world);
  }

  void draw_ticket(World& world, int member) const {
    world.members.at(member).round_has_ticket = false;
    if (world.late_member != member || mutant_ == Mutant::kIgnoreTickets) return;
    drop_late_order(world);
  }

  static void drop_late_order(World& world) {
    world.late_kind = kSurvey;
    world.late_member = world.late_restores = 0;
    world.late_warm = false;
  }

  static void collect_receipt(World& world, int owner, int keeper) {
    Member& member = world.members.at(owner);
    if (!member.receipt_is_out) return;
    const Log receipt = std::exchange(world.members.at(keeper).receipts.at(owner), 0);
    if (receipt == 0) return;
    member.receipt_is_out = false;
    if (!member.running && receipt == member.log) member.proof = receipt;
  }

  static void drop_round(World& world) {
    world.round = 0;
    for (Member& member : world.members) member.round_has_ticket = false;
  }

  bool obey(World& world, const GateOrder& order) const {
    Member& member = world.members.at(order.member);
    if (member.receipt_is_out && mutant_ != Mutant::kObeyBeforeReceipt) return false;
    if (order.kind == kSurvey) return true;
    if (order.kind == kBarrier) {
      return mutant_ == Mutant::kSkipBarrier ||
             (member.leader && world.members.at(order.partner).term <= member.term &&
              replicate(world, order.member, order.partner) && elect(world, order.partner, order.member) &&
              replicate(world, order.partner, order.member));
    }
    member.running = order.kind != kStop;
    member.leader = false;
    if (member.running || !(order.warm || mutant_ == Mutant::kColdKeepsProof)) member.proof = 0;
    if (member.running && member.restores < order.restored_ms && mutant_ != Mutant::kIgnoreRestores) {
      member.restores = order.restored_ms;
      if (order.kind != kStartRestore) member.log = member.term = 0;
    }
    if (order.kind == kStartFirst && member.log == 0) member.log = member.term = 1;
    draw_ticket(world, order.member);
    return true;
  }

  bool has_ticket(const World& world, const GateOrder& order) const {
    return mutant_ == Mutant::kIgnoreTickets ||
           order.applies_to(world.members.at(order.member).round_has_ticket ? 1 : 2);
  }

  bool deliver_next(World& world) {
    GateRound round = rounds_[world.round];
    const GateOrder order = *round.order();
    if (!has_ticket(world, order) || !obey(world, order)) return false;
    Member& member = world.members.at(order.member);
    GateReport report{.ticket = 1, .running = member.running, .leader = member.leader};
    report.disk.restored_ms = member.restores;
    if (order.kind == kStop) {
      report.restore_ms = extends(member.log, world.committed) ? 1 : 0;
      const Log told = mutant_ == Mutant::kIgnoreLogs ? std::min<Log>(member.log, 1) : member.log;
      std::tie(report.disk.term, report.disk.index) = position(told);
    }
    member.round_has_ticket = true;
    round.advance(report);
    if (round.order()) {
      world.round = number_of(round);
    } else {
      drop_round(world);
    }
    return true;
  }

  void step_raft(const World& world) {
    for (int one = 0; one < 3; ++one) {
      for (const int other : {(one + 1) % 3, (one + 2) % 3}) {
        if (World next = world; elect(next, one, other)) visit(next);
        if (World next = world; replicate(next, one, other)) visit(next);
      }
      World next = world;
      Member& member = next.members.at(one);
      if (!member.leader || member.log / 10 % 10 == member.term) continue;  // One write a term.
      member.log = member.log * 10 + member.term;
      visit(next);
    }
  }

  void step_gate(const World& world) {
    if (World next = world; deliver_next(next)) visit(next);
    World dropped = world;
    drop_round(dropped);
    visit(dropped);

    // A late barrier does only what Raft may do anyway.
    const GateOrder order = *rounds_[world.round].order();
    if (order.kind != kSurvey && order.kind != kBarrier && has_ticket(world, order)) {
      dropped.late_kind = order.kind;
      dropped.late_member = order.member;
      dropped.late_restores = order.restored_ms;
      dropped.late_warm = order.warm;
      ++dropped.faults;
      visit(dropped);
    }
    World next = world;
    drop_late_order(next);
    if (obey(next, {.kind = world.late_kind,
                    .member = world.late_member,
                    .warm = world.late_warm,
                    .restored_ms = world.late_restores}))
      visit(next);
  }

  void step_gatekeepers(const World& world) {
    for (int owner = 0; owner < 3; ++owner) {
      for (const int keeper : {(owner + 1) % 3, (owner + 2) % 3}) {
        World next = world;
        collect_receipt(next, owner, keeper);
        visit(next);
      }
      World next = world;
      Member& member = next.members.at(owner);
      if (std::exchange(member.proof, 0) == 0) continue;
      member.running = true;
      draw_ticket(next, owner);
      visit(next);
    }
  }

  // A new process asks both peers. If neither has a receipt, asking only delays it, so the model leaves that
  // out.
  static void note_receipts(World& world, int restarted) {
    for (int owner = 0; owner < 3; ++owner) {
      bool& is_out = world.members.at(owner).receipt_is_out;
      is_out = (is_out || owner == restarted) && std::ranges::any_of(world.members, [&](const Member& one) {
                 return one.receipts.at(owner) != 0;
               });
    }
  }

  void step_faults(const World& world) {
    for (int victim = 0; victim < 3; ++victim) {
      World next = world;
      Member& member = next.members.at(victim);
      if (member.running && (provers_ & 1 << victim) != 0) member.proof = member.log;
      member.running = member.leader = false;
      draw_ticket(next, victim);
      ++next.faults;
      visit_with_any_disk(next, victim);  // Only its etcd has ended.

      const Log proof = std::exchange(member.proof, 0);
      member.receipts = {};
      note_receipts(next, victim);
      visit_with_any_disk(next, victim);  // A crash.
      for (const int keeper : {(victim + 1) % 3, (victim + 2) % 3}) {
        if (proof == 0) break;
        World stopped = next;
        stopped.members.at(keeper).receipts.at(victim) = proof;
        if (mutant_ == Mutant::kReceiptAtBothPeers)
          stopped.members.at(3 - victim - keeper).receipts.at(victim) = proof;
        note_receipts(stopped, victim);
        visit_with_any_disk(stopped, victim);
      }
    }
  }

  void visit_with_any_disk(World world, int victim) {
    Member& member = world.members.at(victim);
    const auto put_in = [&](Log log) {
      member.log = log;
      member.term = log % 10;
      member.proof = mutant_ == Mutant::kMarkOnDisk ? log : 0;
      const auto holds = [&](const Member& one) { return extends(one.log, world.committed); };
      if (std::ranges::any_of(world.members, holds)) visit(world);
    };
    visit(world);
    while (member.log != 0) put_in(member.log / 10);
    member.restores = 0;
    // Until the restore has been made, such a disk is just a copy that was away.
    const auto restored = [](const Member& one) { return one.log % 10 > 2; };
    if (world.lost_disk != 0 && std::ranges::count_if(world.members, restored) == 2) put_in(world.lost_disk);
  }

  const Mutant mutant_;
  const int max_term_;
  const int max_faults_;
  const int provers_;
  std::map<GateRound, uint32_t> numbers_;
  std::vector<GateRound> rounds_;
  std::unordered_set<World, WorldHash> seen_;
  std::vector<World> stack_;
};

int bound(const char* name, int otherwise) {
  const char* text = std::getenv(name);
  return text == nullptr ? otherwise : std::stoi(text);
}

TEST(GateModel, LosesNothingAndAlwaysRecovers) {
  Explorer explorer(Mutant::kNone, bound("GATE_TERMS", 3), bound("GATE_FAULTS", 2), bound("GATE_PROVERS", 2));
  EXPECT_FALSE(explorer.finds_loss());
  EXPECT_TRUE(explorer.always_recovers());
  std::cout << explorer.states() << " states\n";
}

// Member 0 holds a short log. The two lost disks held a later one, and one of them comes back after the
// restore.
TEST(GateModel, ARestoreOutlastsADiskFromBeforeIt) {
  World first{.committed = 12, .lost_disk = 124};
  first.members[0] = {.log = 12, .term = 2};
  Explorer explorer(Mutant::kNone, 5, 2, 0);
  EXPECT_FALSE(explorer.finds_loss(first));
  EXPECT_TRUE(explorer.always_recovers());
  std::cout << explorer.states() << " states\n";
  EXPECT_TRUE(Explorer(Mutant::kIgnoreRestores, 5, 2, 0).finds_loss(first));
}

TEST(GateModel, NeedsEachOfItsParts) {
  for (const Mutant mutant :
       {Mutant::kIgnoreLogs, Mutant::kIgnoreTickets, Mutant::kSkipBarrier, Mutant::kMarkOnDisk,
        Mutant::kReceiptAtBothPeers, Mutant::kObeyBeforeReceipt, Mutant::kColdKeepsProof}) {
    EXPECT_TRUE(Explorer(mutant, 3, 2, 2).finds_loss()) << static_cast<int>(mutant);
  }
}

// The members that a round starts when all are stopped and have these disks.
std::vector<int> started(const std::array<DiskReport, 3>& disks, GateObstacle obstacle = GateObstacle::kNone,
                         const std::set<int>& failing = {}, uint64_t ticket = 0) {
  std::vector<int> members;
  GateRound round;
  while (const auto order = round.order()) {
    if (order->kind >= kStartFirst) members.push_back(order->member);
    round.advance({.ticket = ticket,
                   .disk = order->kind == kStop ? disks.at(order->member) : DiskReport(),
                   .failing = failing.contains(order->member)});
  }
  EXPECT_EQ(round.obstacle(), obstacle);
  return members;
}

TEST(GateRound, LeavesADamagedDiskOutUnlessItMayHoldTheOnlyCopy) {
  const DiskReport damaged{7, 9, 99, true};
  EXPECT_EQ(started({damaged, {7, 2, 50}, {7, 3, 10}}), (std::vector{2, 1}));
  EXPECT_TRUE(started({damaged, {}, {7, 3, 10}}, GateObstacle::kTwoDisksLost).empty());
  EXPECT_TRUE(started({damaged, {}, {}}, GateObstacle::kTwoDisksLost).empty());
  EXPECT_TRUE(started({damaged, damaged, {7, 3, 10}}, GateObstacle::kTwoDisksLost).empty());
}

TEST(GateRound, RefillsTwoEmptyDisksUnaskedOnlyIfTheFirstRoundWasCutShort) {
  EXPECT_TRUE(started({DiskReport{7, 2, 9}, {}, {}}, GateObstacle::kTwoDisksLost).empty());
  EXPECT_EQ(started({DiskReport{7, 1, 3}, {}, {}}), (std::vector{0, 1}));
}

TEST(GateRound, PassesOverAFailingEtcdUnlessItHasTheBestLog) {
  const std::array<DiskReport, 3> disks = {{{7, 2, 9}, {7, 2, 8}, {7, 2, 7}}};
  EXPECT_EQ(started(disks, GateObstacle::kNone, {1}), (std::vector{0, 2}));
  EXPECT_EQ(started(disks, GateObstacle::kNone, {0}), (std::vector{0, 1}));
}

TEST(GateRound, GivesEachOfTwoFailingPartnersAChance) {
  const std::array<DiskReport, 3> disks = {{{7, 2, 8}, {7, 2, 9}, {}}};
  EXPECT_EQ(started(disks, GateObstacle::kNone, {0, 2}, 10), (std::vector{1, 0}));
  EXPECT_EQ(started(disks, GateObstacle::kNone, {0, 2}, 11), (std::vector{1, 2}));
}

TEST(GateRound, StartsNobodyOnDisksOfTwoClusters) {
  EXPECT_TRUE(started({DiskReport{7, 2, 5}, {}, {8, 3, 10}}, GateObstacle::kMixedClusters).empty());
}

}  // namespace
}  // namespace ringcheck::coordinator

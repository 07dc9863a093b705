// Explores every interleaving of the real GateRound with a small model of Raft, within bounds on terms and
// faults. Members crash, disks go back to any earlier log, rounds are dropped, and orders arrive late.
// The one fault left out is the loss of the last copy of a committed entry.
#include "coordinator/gate/gate.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <string>
#include <unordered_set>

namespace ringcheck::coordinator {
namespace {

using enum GateOrder::Kind;

enum class Mutant { kNone, kIgnoreLogs, kIgnoreTickets, kSkipBarrier };

// The terms of a log's entries, as the decimal digits of a number. 0 is the empty log.
using Log = uint32_t;
uint64_t length(Log log) { return log == 0 ? 0 : 1 + length(log / 10); }
bool extends(Log log, Log prefix) { return log == prefix || (log > prefix && extends(log / 10, prefix)); }
auto position(Log log) { return std::pair<uint64_t, uint64_t>(log % 10, length(log)); }

// Tickets are never drawn twice, so all that matters of one is whether it is still the member's.
struct Member {
  Log log = 0;
  uint8_t term = 0;
  bool running = false;
  bool leader = false;
  bool round_has_ticket = false;
};

struct World {
  std::array<Member, 3> members;
  Log committed = 0;
  uint32_t round = 0;                   // Its number in Explorer::rounds_.
  GateOrder::Kind late_kind = kSurvey;  // An order still on its way; kSurvey for none.
  uint8_t late_member = 0;
  uint8_t faults = 0;
  bool lost = false;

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
    leader = {leader.log, follower.term, true, false, leader.round_has_ticket};
    return true;
  }
  follower = {leader.log, leader.term, true, false, follower.round_has_ticket};
  world.lost = world.lost || !extends(leader.log, world.committed);
  world.committed = leader.log;
  return true;
}

class Explorer {
 public:
  Explorer(Mutant mutant, int max_term, int max_faults)
      : mutant_(mutant), max_term_(max_term), max_faults_(max_faults) {
    number_of(GateRound());
  }

  // True if some run loses a committed entry.
  bool finds_loss() {
    for (visit(World()); !stack_.empty();) {
      const World world = stack_.back();
      stack_.pop_back();
      if (world.lost) return true;
      step_raft(world);
      step_gate(world);
      step_faults(world);
    }
    return false;
  }

  // True if, once the faults end, a few rounds get every member running from every state.
  bool always_recovers() {
    return std::ranges::all_of(seen_, [&](World world) {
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
    const auto within = [&](const Member& member) { return member.term <= max_term_; };
    if (world.faults > max_faults_ || !std::ranges::all_of(world.members, within)) return;
    if (seen_.insert(world).second) stack_.push_back(world);
  }

  void draw_ticket(World& world, int member) const {
    world.members.at(member).round_has_ticket = false;
    if (world.late_member != member || mutant_ == Mutant::kIgnoreTickets) return;
    world.late_kind = kSurvey;
    world.late_member = 0;
  }

  static void drop_round(World& world) {
    world.round = 0;
    for (Member& member : world.members) member.round_has_ticket = false;
  }

  bool obey(World& world, const GateOrder& order) const {
    Member& member = world.members.at(order.member);
    if (order.kind == kSurvey) return true;
    if (order.kind == kBarrier) {
      return mutant_ == Mutant::kSkipBarrier ||
             (member.leader && world.members.at(order.partner).term <= member.term &&
              replicate(world, order.member, order.partner) && elect(world, order.partner, order.member) &&
              replicate(world, order.partner, order.member));
    }
    member.running = order.kind != kStop;
    member.leader = false;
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
    if (order.kind == kStop) {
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
      ++dropped.faults;
      visit(dropped);
    }
    World next = world;
    next.late_kind = kSurvey;
    next.late_member = 0;
    if (obey(next, {world.late_kind, world.late_member})) visit(next);
  }

  void step_faults(const World& world) {
    for (int victim = 0; victim < 3; ++victim) {
      World next = world;
      Member& member = next.members.at(victim);
      member.running = member.leader = false;
      draw_ticket(next, victim);
      ++next.faults;
      visit(next);
      while (member.log != 0) {
        member.log /= 10;
        member.term = member.log % 10;
        const auto holds = [&](const Member& one) { return extends(one.log, world.committed); };
        if (std::ranges::any_of(next.members, holds)) visit(next);
      }
    }
  }

  const Mutant mutant_;
  const int max_term_;
  const int max_faults_;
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
  Explorer explorer(Mutant::kNone, bound("GATE_TERMS", 3), bound("GATE_FAULTS", 2));
  EXPECT_FALSE(explorer.finds_loss());
  EXPECT_TRUE(explorer.always_recovers());
  std::cout << explorer.states() << " states\n";
}

TEST(GateModel, NeedsEachOfItsParts) {
  for (const Mutant mutant : {Mutant::kIgnoreLogs, Mutant::kIgnoreTickets, Mutant::kSkipBarrier}) {
    EXPECT_TRUE(Explorer(mutant, 3, 2).finds_loss()) << static_cast<int>(mutant);
  }
}

// The members that a round starts when all are stopped and have these disks.
std::vector<int> started(const std::array<DiskReport, 3>& disks,
                         GateObstacle obstacle = GateObstacle::kNone) {
  std::vector<int> members;
  GateRound round;
  while (const auto order = round.order()) {
    if (order->kind >= kStartFirst) members.push_back(order->member);
    round.advance({.disk = order->kind == kStop ? disks.at(order->member) : DiskReport()});
  }
  EXPECT_EQ(round.obstacle(), obstacle);
  return members;
}

TEST(GateRound, LeavesADamagedDiskOutUnlessItMayHoldTheOnlyCopy) {
  const DiskReport damaged{7, 9, 99, true};
  EXPECT_EQ(started({damaged, {7, 2, 50}, {7, 3, 10}}), (std::vector{2, 1}));
  EXPECT_TRUE(started({damaged, {}, {7, 3, 10}}, GateObstacle::kDamagedDisks).empty());
  EXPECT_TRUE(started({damaged, {}, {}}, GateObstacle::kDamagedDisks).empty());
  EXPECT_TRUE(started({damaged, damaged, {7, 3, 10}}, GateObstacle::kDamagedDisks).empty());
}

TEST(GateRound, StartsNobodyOnDisksOfTwoClusters) {
  EXPECT_TRUE(started({DiskReport{7, 2, 5}, {}, {8, 3, 10}}, GateObstacle::kMixedClusters).empty());
}

}  // namespace
}  // namespace ringcheck::coordinator

// Explores every interleaving of the real GateRound and rejoin_bar() with a small model of Raft and of the
// gatekeeper, within bounds on terms and faults. At any step a member may crash, stop cleanly or lose only
// its etcd, a round may be dropped, and an order may arrive late. Each test adds some faults of disks. The
// operator runs `rejoin` at any time on any disk that is no backup, and `restore` whenever a round asks for
// it.
#include "coordinator/gate/gate.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <unordered_map>

#include "coordinator/gate/rejoin.h"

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
  kIgnoreRestores,
  kRejoinDespiteReceipt,
  kRejoinFromTheBench,
  kRejoinWithoutWitness,
  kSkipStamps,
  kOverlookCopies,
  kKeepIds,
  kObeyCopiedWord,
  kRestoreAtTimeOfWord,
  kStopOnce,
  kProofWithoutRound,
  kCopyKeepsMove,
  kIgnoreSightings,
  kFoundUnasked,
  kSpendWordLast
};

struct Scenario {
  int terms = 3;
  int faults = 2;
  int provers = 0;  // A bit for each member that keeps proofs.
  int bad_disks = 2;
  bool rejoin = false;
  bool images = false;        // A disk goes back to any earlier log, or none, and looks like the original.
  bool copies = false;        // The same, with files that show that they are copies.
  bool damage = false;        // A disk becomes unreadable.
  bool false_alarms = false;  // A sound disk counts as damaged, until any later cold stop.
  bool last_copy = false;     // A fault may take the last copy of a committed entry.
  bool early_words = false;   // `restore` is also run unasked, and backups hold its file.
  bool refusals = false;      // Any disk may refuse the note of a cold stop, and an image may have old notes.
  bool moves = false;         // Disks note a move.
  bool sightings = false;     // Running members note the logs of those that commit.
  bool one_founding = false;  // Only one is asked for, and all three disks may be lost.
  int witness = kNoMember;    // Its disk stays. The others' images are older than what it has noted.
};

// The terms of a log's entries, as the decimal digits of a number. 0 is the empty log.
using Log = uint32_t;
uint64_t length(Log log) { return log == 0 ? 0 : 1 + length(log / 10); }
bool extends(Log log, Log prefix) { return log == prefix || (log > prefix && extends(log / 10, prefix)); }
auto position(Log log) { return std::pair<uint64_t, uint64_t>(log % 10, length(log)); }

// Only the equality of rounds matters, so visit() numbers the earlier ones anew.
constexpr uint8_t kThisRound = 255;
constexpr uint8_t kLastRound = 254;

enum class Word : uint8_t { kNone, kGiven, kCopied };

struct Disk {
  Log log = 0;
  uint8_t term = 0;
  uint8_t restores = 0;
  uint8_t round = 0;
  int8_t keeper = kNoMember;
  bool benched = false;
  bool behind = false;
  bool damaged = false;
  bool cold = false;    // It knows of a cold round since the last copy of an entry was lost.
  bool backup = false;  // Only the operator knows this.
  Word restore = Word::kNone;
  bool moved = false;
  std::array<uint8_t, 3> seen{};
  bool only_suspected = false;  // It is `damaged`, but its log is sound.
  bool was_founded = false;     // It has the notes of a first round, though it may have no log.
};

bool has_had_a_leader(const Disk& disk) { return disk.log > 1; }

// Tickets are never drawn twice, so all that matters of one is whether it is still the member's.
struct Member : Disk {
  Log proof = 0;
  std::array<Log, 3> receipts{};  // That it keeps for the others.
  bool receipt_is_out = false;
  bool running = false;
  bool leader = false;
  bool round_has_ticket = false;
  bool remembers_bench = false;  // Its disk refused the note.
  std::array<uint8_t, 3> more_padding{};
};

struct LateOrder {
  GateOrder::Kind kind = kSurvey;  // A survey that does not stamp stands for none.
  uint8_t member = 0;
  uint8_t restores = 0;
  uint8_t round = 0;
  bool warm = false;
  bool stamp = false;
  bool cold = false;
  bool moved = false;
  bool went_back = false;
  bool spends_word = false;
};

struct World {
  std::array<Member, 3> members;
  Disk shelf;  // Of a machine that was replaced, and may return with it.
  Log committed = 0;
  uint32_t round = 0;  // Its number in Explorer::rounds_.
  LateOrder late;
  int8_t shelf_owner = kNoMember;
  uint8_t restores = 0;  // The clock, which ticks at each restore.
  uint8_t faults = 0;
  uint8_t bad_disks = 0;
  bool word_is_spent = false;
  bool wrong = false;

  std::string_view bytes() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }
  bool operator==(const World& other) const { return bytes() == other.bytes(); }

  bool is_whole(const Disk& disk) const { return disk.restores == restores && extends(disk.log, committed); }
  bool holds_committed() const {
    return std::ranges::any_of(members, [&](const Member& one) { return is_whole(one); });
  }
  std::array<uint8_t*, 5> rounds() {
    return {&members[0].round, &members[1].round, &members[2].round, &shelf.round, &late.round};
  }
};
static_assert(std::has_unique_object_representations_v<World>);

struct WorldHash {
  size_t operator()(const World& world) const { return std::hash<std::string_view>()(world.bytes()); }
};

std::string describe(const World& world) {
  std::string text = fmt::format("committed {}, faults {}", world.committed, world.faults);
  for (const Member& one : world.members) {
    text += fmt::format(" | log {} restores {} round {} proof {}{}{}{}{}", one.log, one.restores, one.round,
                        one.proof, one.running ? " running" : "", one.benched ? " benched" : "",
                        one.behind ? " behind" : "", one.restore == Word::kNone ? "" : " word");
  }
  return text + "\n";
}

// A cluster in service.
World running_with(Log log) {
  World world{.committed = log};
  for (Member& member : world.members) {
    member.log = log;
    member.term = log % 10;
    member.running = true;
  }
  world.members[0].leader = true;
  return world;
}

bool elect(World& world, int candidate, int voter) {
  Member& one = world.members.at(candidate);
  Member& other = world.members.at(voter);
  if (!one.running || !other.running || position(one.log) < position(other.log)) return false;
  world.wrong = world.wrong || one.restores != other.restores;  // Raft would mix two histories.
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
  // Two images can take an entry away unnoticed. Its job's id must then not be given again.
  const bool excused = !world.holds_committed() && leader.cold && follower.cold;
  world.wrong = world.wrong || (!extends(leader.log, world.committed) && !excused);
  world.committed = follower.log = leader.log;
  follower.term = leader.term;
  follower.leader = false;
  leader.behind = follower.behind = false;
  leader.restore = follower.restore = Word::kNone;
  return true;
}

World with_sightings(World world, int leader, int follower) {
  for (Member& witness : world.members) {
    if (witness.running) witness.seen.at(leader) = witness.seen.at(follower) = length(world.committed);
  }
  return world;
}

bool is_at_second_stop(GateRound round) {
  if (round.order()->kind != kStop) return false;
  round.advance({});
  return round.order() && round.order()->kind == kStartCold;
}

class Explorer {
 public:
  explicit Explorer(const Scenario& scenario, Mutant mutant = Mutant::kNone)
      : scenario_(scenario), mutant_(mutant) {
    number_of(GateRound(1));
  }

  // True if some run loses a committed entry that nobody gave up, or could use an id again.
  bool finds_loss(const World& first = {}) {
    for (visit(first); !queue_.empty(); queue_.pop_front()) {
      present_ = queue_.front();
      const World& world = *present_;
      if (world.wrong) return true;
      step_raft(world);
      step_gate(world);
      step_gatekeepers(world);
      step_operator(world);
      step_faults(world);
    }
    return false;
  }

  // True if, once the faults end, a few rounds get every member running from every state.
  bool always_recovers() {
    return std::ranges::all_of(seen_, [&](const auto& entry) {
      World world = entry.first;
      for (int i = 0; i < 9; ++i) collect_receipt(world, i / 3, i % 3);
      for (int rounds = 0; rounds < 3 && !std::ranges::all_of(world.members, &Member::running); ++rounds) {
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

  // The shortest way to the loss that was found.
  std::string trace() const {
    std::string text;
    for (const World* world = present_; world != nullptr; world = seen_.at(*world))
      text.insert(0, describe(*world));
    return text;
  }

  size_t states() const { return seen_.size(); }
  bool asked_for_a_restore() const { return asked_for_a_restore_; }
  bool rejoined() const { return rejoined_; }

 private:
  uint32_t number_of(const GateRound& round) {
    const auto [entry, fresh] = numbers_.emplace(round, rounds_.size());
    if (fresh) rounds_.push_back(round);
    return entry->second;
  }

  void visit(World world) {
    const auto within = [&](const Member& member) { return member.term <= scenario_.terms; };
    if (world.faults > scenario_.faults || world.bad_disks > scenario_.bad_disks || world.restores > 2 ||
        !std::ranges::all_of(world.members, within))
      return;
    std::vector<uint8_t> names;
    for (uint8_t* round : world.rounds()) {
      if (*round == kThisRound) continue;
      if (std::ranges::count(names, *round) == 0) names.push_back(*round);
      *round = std::ranges::find(names, *round) - names.begin();
    }
    if (world.shelf_owner == kNoMember) world.shelf.round = 0;
    if (world.late.kind == kSurvey && !world.late.stamp) world.late.round = 0;
    if (const auto [entry, fresh] = seen_.try_emplace(world, present_); fresh)
      queue_.push_back(&entry->first);
  }

  void draw_ticket(World& world, int member) const {
    world.members.at(member).round_has_ticket = false;
    if (world.late.member == member && !world.late.stamp && mutant_ != Mutant::kIgnoreTickets)
      world.late = {};
  }

  static void collect_receipt(World& world, int owner, int keeper) {
    Member& member = world.members.at(owner);
    if (member.keeper == keeper) member.keeper = kNoMember;
    if (!member.receipt_is_out) return;
    const Log receipt = std::exchange(world.members.at(keeper).receipts.at(owner), 0);
    if (receipt == 0) return;
    member.receipt_is_out = false;
    if (!member.running && receipt == member.log) member.proof = receipt;
  }

  static void drop_round(World& world) {
    world.round = 0;
    for (Member& member : world.members) member.round_has_ticket = false;
    for (uint8_t* round : world.rounds()) *round = std::min(*round, kLastRound);
  }

  // A restore gives up what its source lacks. Ids and tokens go by its time, so that must be new.
  static void restore(World& world, const GateOrder& order) {
    const Member& source = world.members.at(order.member);
    world.wrong = world.wrong || source.restore != Word::kGiven || order.restored_ms <= world.restores;
    world.restores = order.restored_ms;
    while (!extends(source.log, world.committed)) world.committed /= 10;
  }

  void start_etcd(World& world, int index) const {
    Member& member = world.members.at(index);
    member.running = true;
    member.benched = member.remembers_bench = member.backup = member.leader = false;
    member.keeper = kNoMember;
    member.proof = 0;
    draw_ticket(world, index);
  }

  void start_on_order(World& world, const GateOrder& order, uint8_t round) const {
    Member& member = world.members.at(order.member);
    if (order.kind == kStartRestore) restore(world, order);
    const bool outdated = member.restores < order.restored_ms && order.kind != kStartRestore;
    if (!outdated || member.log == 0 || mutant_ != Mutant::kIgnoreRestores) {
      if (outdated || std::exchange(member.damaged, false)) member.log = member.term = 0;
      member.damaged = member.only_suspected = false;
      member.restores = order.restored_ms;
    }
    member.behind = order.kind != kStartFirst && order.kind != kStartRestore &&
                    (member.behind || member.log == 0 || order.went_back);
    member.moved = order.moved_ms != 0 && scenario_.moves;
    if (order.kind == kStartFirst) {
      world.wrong = world.wrong || has_had_a_leader(member);
      member.log = member.term = 1;
      member.was_founded = scenario_.one_founding;
      const bool spends = mutant_ == Mutant::kSpendWordLast ? order.member == 2 : order.spends_word;
      world.word_is_spent = world.word_is_spent || (scenario_.one_founding && spends);
    }
    if (scenario_.rejoin) member.round = round;
    const bool may_lose_unnoticed = scenario_.images && scenario_.last_copy && scenario_.witness == kNoMember;
    member.cold = order.cold_ms != 0 && may_lose_unnoticed && mutant_ != Mutant::kKeepIds;
    start_etcd(world, order.member);
    // An empty etcd ends unless another can tell it the cluster's version, which the first leader sets.
    if (member.log == 0 && std::ranges::none_of(world.members, has_had_a_leader)) member.running = false;
  }

  bool obey(World& world, const GateOrder& order, uint8_t round) const {
    Member& member = world.members.at(order.member);
    if (member.receipt_is_out && mutant_ != Mutant::kObeyBeforeReceipt) return false;
    if (order.kind == kBarrier) {
      return mutant_ == Mutant::kSkipBarrier ||
             (member.leader && world.members.at(order.partner).term <= member.term &&
              replicate(world, order.member, order.partner) && elect(world, order.partner, order.member) &&
              replicate(world, order.partner, order.member));
    }
    if (order.kind == kSurvey) {
      if (order.stamp && member.running && scenario_.rejoin) member.round = round;
    } else if (order.kind == kStop) {
      member.running = member.leader = false;
      if (!order.warm && mutant_ != Mutant::kColdKeepsProof) member.proof = 0;
      member.benched = member.benched || (!order.warm && scenario_.rejoin);
      draw_ticket(world, order.member);
    } else {
      start_on_order(world, order, round);
    }
    return true;
  }

  bool has_ticket(const World& world, const GateOrder& order) const {
    return mutant_ == Mutant::kIgnoreTickets ||
           order.applies_to(world.members.at(order.member).round_has_ticket ? 1 : 2);
  }

  GateReport report_of(const World& world, const GateOrder& order) const {
    const Member& member = world.members.at(order.member);
    GateReport report{.ticket = 1, .running = member.running, .leader = member.leader};
    report.disk.restored_ms = member.restores;
    report.standing.cold_ms = member.cold || scenario_.moves || mutant_ == Mutant::kCopyKeepsMove ? 1 : 0;
    if (order.kind != kStop) return report;
    report.log_length = scenario_.sightings ? length(member.log) : 0;
    for (int i = 0; i < 3 && mutant_ != Mutant::kIgnoreSightings; ++i)
      report.seen.at(i) = {.index = member.seen.at(i)};
    const Log told = mutant_ == Mutant::kIgnoreLogs ? std::min<Log>(member.log, 2) : member.log;
    std::tie(report.disk.term, report.disk.index) = position(told);
    report.disk.damaged = member.damaged;
    report.new_keys = !world.word_is_spent || mutant_ == Mutant::kFoundUnasked;
    report.standing.round_ms = member.log != 0 || member.was_founded ? 1 : 0;
    report.standing.behind = member.behind;
    report.standing.moved_ms = member.moved ? 1 : 0;
    if (member.restore == Word::kGiven ||
        (member.restore == Word::kCopied && mutant_ == Mutant::kObeyCopiedWord))
      report.restore_ms = mutant_ == Mutant::kRestoreAtTimeOfWord ? 1 : world.restores + 1;
    return report;
  }

  bool deliver_next(World& world) {
    GateRound round = rounds_[world.round];
    const GateOrder order = *round.order();
    const bool skipped = (order.stamp && mutant_ == Mutant::kSkipStamps) ||
                         (mutant_ == Mutant::kStopOnce && is_at_second_stop(round));
    if (!skipped && !(has_ticket(world, order) && obey(world, order, kThisRound))) return false;
    world.members.at(order.member).round_has_ticket = true;
    round.advance(report_of(world, order));
    if (round.order()) {
      // The operator's word gives up a disk that counts as damaged.
      const auto is_whole = [&](const Member& one) {
        return one.round_has_ticket && world.is_whole(one) && !one.damaged;
      };
      const bool wasteful = round.order()->kind == kStartRestore &&
                            std::ranges::any_of(world.members, is_whole) &&
                            world.members.at(round.order()->member).round_has_ticket &&
                            !world.is_whole(world.members.at(round.order()->member));
      world.wrong = world.wrong || wasteful;  // It would give up what it has seen on another disk.
      world.round = number_of(round);
      return true;
    }
    if (round.obstacle() == GateObstacle::kTwoDisksLost && round.source() != kNoMember) {
      world.members.at(round.source()).restore = Word::kGiven;
      asked_for_a_restore_ = true;
    } else if (round.obstacle() == GateObstacle::kTwoDisksLost && world.committed == 0) {
      for (Member& one : world.members)
        one.restore = Word::kNone;  // With nothing to restore, it is withdrawn.
    }
    drop_round(world);
    return true;
  }

  void step_raft(const World& world) {
    for (int one = 0; one < 3; ++one) {
      for (const int other : {(one + 1) % 3, (one + 2) % 3}) {
        if (World next = world; elect(next, one, other)) visit(next);
        if (World next = world; replicate(next, one, other)) {
          visit(scenario_.sightings && next.members.at(one).leader ? with_sightings(next, one, other) : next);
          if (!scenario_.moves) continue;
          next.committed = world.committed;  // Only the leader has vouched so far.
          next.members.at(other).behind = world.members.at(other).behind;
          visit(next);
        }
      }
      World next = world;
      Member& member = next.members.at(one);
      if (!member.leader || member.log / 10 % 10 == member.term) continue;  // One write a term.
      member.log = member.log * 10 + member.term;
      visit(next);
    }
  }

  void step_gate(const World& world) {
    const GateOrder order = *rounds_[world.round].order();
    if (World next = world; deliver_next(next)) {
      visit(next);
      if (scenario_.refusals && order.kind == kStop && !world.members.at(order.member).benched) {
        Member& stopped = next.members.at(order.member);
        stopped.remembers_bench |= std::exchange(stopped.benched, false);
        visit(next);
      }
    }
    if (World next = world;
        order.kind == kStop && !order.warm && next.members.at(order.member).only_suspected) {
      Member& member = next.members.at(order.member);
      member.damaged = member.only_suspected = false;
      if (deliver_next(next)) visit(next);
    }
    World dropped = world;
    drop_round(dropped);
    visit(dropped);

    // A late barrier does only what Raft may do anyway.
    const bool matters = order.kind == kSurvey ? order.stamp && scenario_.rejoin : order.kind != kBarrier;
    if (matters && has_ticket(world, order)) {
      dropped.late = {order.kind,
                      static_cast<uint8_t>(order.member),
                      static_cast<uint8_t>(order.restored_ms),
                      kLastRound,
                      order.warm,
                      order.stamp,
                      order.cold_ms != 0,
                      order.moved_ms != 0 && scenario_.moves,
                      order.went_back,
                      order.spends_word && scenario_.one_founding};
      ++dropped.faults;
      visit(dropped);
    }
    World next = world;
    const LateOrder late = std::exchange(next.late, {});
    const GateOrder arrival{.kind = late.kind,
                            .member = late.member,
                            .spends_word = late.spends_word,
                            .warm = late.warm,
                            .stamp = late.stamp,
                            .restored_ms = late.restores,
                            .cold_ms = late.cold ? 1 : 0,
                            .moved_ms = late.moved ? 1 : 0,
                            .went_back = late.went_back};
    if (obey(next, arrival, late.round)) visit(next);
  }

  void step_gatekeepers(const World& world) {
    for (int owner = 0; owner < 3; ++owner) {
      for (const int keeper : {(owner + 1) % 3, (owner + 2) % 3}) {
        World next = world;
        collect_receipt(next, owner, keeper);
        visit(next);
      }
      if (world.members.at(owner).proof == 0) continue;
      World next = world;
      start_etcd(next, owner);
      visit(next);
    }
  }

  DiskView view_of(const Member& member) const {
    return {member.running, member.log == 0, member.restores,
            Standing{.round_ms = member.round,
                     .keeper = mutant_ == Mutant::kRejoinDespiteReceipt ? kNoMember : member.keeper,
                     .benched =
                         (member.benched || member.remembers_bench) && mutant_ != Mutant::kRejoinFromTheBench,
                     .behind = member.behind}};
  }

  // The start may come long after the word, which covers a status that is out of date.
  void rejoin(World world, int index, int witness) {
    Member& member = world.members.at(index);
    std::array<DiskView, 3> disks;
    disks.at(index) = view_of(member);
    disks.at(witness) =
        view_of(mutant_ == Mutant::kRejoinWithoutWitness ? member : world.members.at(witness));
    if (member.running || member.backup || rejoin_bar(index, disks) != RejoinBar::kNone) return;
    member.proof = member.log;
    member.receipt_is_out = false;
    rejoined_ = true;
    visit(world);
  }

  void step_operator(const World& world) {
    for (int index = 0; index < 3; ++index) {
      for (const int witness : {(index + 1) % 3, (index + 2) % 3}) {
        if (scenario_.rejoin) rejoin(world, index, witness);
      }
    }
    World next = world;
    if (scenario_.early_words && !next.members[0].running) next.members[0].restore = Word::kGiven;
    visit(next);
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
    if (world.faults == scenario_.faults) return;
    for (int victim = 0; victim < 3; ++victim) {
      World next = world;
      Member& member = next.members.at(victim);
      const bool proves = (scenario_.provers & 1 << victim) != 0;
      if (member.running && proves) member.proof = member.log;
      member.running = member.leader = false;
      draw_ticket(next, victim);
      ++next.faults;
      visit_with_any_disk(next, victim);  // Only its etcd has ended.

      const Log proof = std::exchange(member.proof, 0);
      member.receipts = {};
      member.remembers_bench = false;
      note_receipts(next, victim);
      visit_with_any_disk(next, victim);  // A crash.
      for (const int keeper : {(victim + 1) % 3, (victim + 2) % 3}) {
        if (proof == 0 || !proves) break;
        World stopped = next;
        if (scenario_.rejoin) stopped.members.at(victim).keeper = static_cast<int8_t>(keeper);
        stopped.members.at(keeper).receipts.at(victim) = proof;
        if (mutant_ == Mutant::kReceiptAtBothPeers)
          stopped.members.at(3 - victim - keeper).receipts.at(victim) = proof;
        note_receipts(stopped, victim);
        visit_with_any_disk(stopped, victim);
      }
    }
  }

  void put_in(World world, int victim, const Disk& disk) {
    if (scenario_.witness != kNoMember &&
        (victim == scenario_.witness ||
         length(disk.log) >= world.members.at(scenario_.witness).seen.at(victim)))
      return;
    Member& member = world.members.at(victim);
    static_cast<Disk&>(member) = disk;
    member.proof = mutant_ == Mutant::kMarkOnDisk ? disk.log : 0;
    if (scenario_.bad_disks < scenario_.faults) ++world.bad_disks;
    if (!world.holds_committed()) {
      const bool all_lost = std::ranges::none_of(world.members, has_had_a_leader);
      if (!scenario_.last_copy || (all_lost && !scenario_.one_founding)) return;
      // Three copies count as a move, which only a bookmark can expose.
      if (scenario_.one_founding && std::ranges::all_of(world.members, &Member::behind)) return;
      for (Member& one : world.members) one.cold = false;
      world.late.cold = false;
    }
    visit(world);
  }

  // An image with the same log, and the notes of another disk. A receipt names the round, so it does not fit.
  void put_back_again(World world, int victim) {
    Disk image = world.members.at(victim);
    const uint8_t round = std::exchange(image.round, world.members[0].round);
    image.benched = false;
    image.backup = true;
    for (Member& keeper : world.members) {
      Log& receipt = keeper.receipts.at(victim);
      if (receipt != 0 && round != image.round && mutant_ != Mutant::kProofWithoutRound) receipt = UINT32_MAX;
    }
    put_in(world, victim, image);
  }

  void visit_with_any_disk(World world, int victim) {
    visit(world);
    const Disk disk = world.members.at(victim);
    if (scenario_.images || scenario_.copies) put_in(world, victim, {});
    if (disk.was_founded && disk.log == 1 && disk.term == 1)  // Its etcd had yet to write its log.
      put_in(world, victim, {.was_founded = true});
    // Its notes are the most trusting that a backup could have.
    Disk backup{.restores = disk.restores, .round = disk.round, .backup = true};
    backup.behind = scenario_.copies && mutant_ != Mutant::kOverlookCopies;
    backup.moved = mutant_ == Mutant::kCopyKeepsMove;
    backup.restore = scenario_.early_words ? Word::kCopied : Word::kNone;
    for (Log log = disk.log / 10; log != 0 && (scenario_.images || scenario_.copies); log /= 10) {
      backup.log = log;
      backup.term = log % 10;
      put_in(world, victim, backup);
    }
    if (scenario_.refusals && victim == 2) put_back_again(world, victim);
    if (scenario_.damage && disk.log != 0)
      put_in(world, victim, {.restores = disk.restores, .damaged = true});
    if (Disk suspect = disk; scenario_.false_alarms && disk.log != 0 && !disk.damaged) {
      suspect.damaged = suspect.only_suspected = true;
      put_in(world, victim, suspect);
    }
    if (world.shelf_owner == victim) {
      world.shelf_owner = kNoMember;
      put_in(world, victim, std::exchange(world.shelf, {}));
    }
  }

  const Scenario scenario_;
  const Mutant mutant_;
  std::map<GateRound, uint32_t> numbers_;
  std::vector<GateRound> rounds_;
  std::unordered_map<World, const World*, WorldHash> seen_;  // Each with the one before it.
  std::deque<const World*> queue_;
  const World* present_ = nullptr;
  bool asked_for_a_restore_ = false;
  bool rejoined_ = false;
};

// The design must hold, and each of the weakened ones must not. $GATE_MORE_TERMS and $GATE_MORE_FAULTS widen
// the bounds.
Explorer check(Scenario scenario, const World& first, std::initializer_list<Mutant> mutants) {
  for (const Mutant mutant : mutants)
    EXPECT_TRUE(Explorer(scenario, mutant).finds_loss(first)) << "mutant " << static_cast<int>(mutant);
  const auto more = [](const char* name) {
    return std::getenv(name) == nullptr ? 0 : std::stoi(std::getenv(name));
  };
  scenario.terms += more("GATE_MORE_TERMS");
  scenario.faults += more("GATE_MORE_FAULTS");
  Explorer explorer(scenario);
  EXPECT_FALSE(explorer.finds_loss(first)) << explorer.trace();
  EXPECT_TRUE(explorer.always_recovers());
  std::cout << explorer.states() << " states\n";
  return explorer;
}

TEST(GateModel, LosesNothingToOldDisks) {
  check({.provers = 2, .images = true}, {},
        {Mutant::kIgnoreLogs, Mutant::kIgnoreTickets, Mutant::kSkipBarrier, Mutant::kMarkOnDisk,
         Mutant::kReceiptAtBothPeers, Mutant::kObeyBeforeReceipt, Mutant::kColdKeepsProof});
}

// It need not recover, since that takes another word.
TEST(GateModel, OneWordFoundsOneCluster) {
  const Scenario scenario{
      .terms = 2, .faults = 3, .bad_disks = 3, .copies = true, .last_copy = true, .one_founding = true};
  Explorer explorer(scenario);
  EXPECT_FALSE(explorer.finds_loss()) << explorer.trace();
  EXPECT_TRUE(Explorer(scenario, Mutant::kFoundUnasked).finds_loss());
  EXPECT_TRUE(Explorer(scenario, Mutant::kSpendWordLast).finds_loss());
}

TEST(GateModel, RejoinLosesNothingNextToABackup) {
  EXPECT_TRUE(check({.provers = 2, .rejoin = true, .images = true}, running_with(12),
                    {Mutant::kRejoinDespiteReceipt, Mutant::kRejoinFromTheBench})
                  .rejoined());
}

// Member 1 holds the only copy of an entry, since member 2 was put back from an image.
TEST(GateModel, RejoinLosesNothingThoughADiskRefusedItsNote) {
  World first = running_with(12);
  for (Member& member : first.members) member.running = member.leader = false;
  first.committed = first.members[1].log = 1222;
  first.members[2].log = 122;
  first.members[2].backup = true;
  EXPECT_TRUE(check({.provers = 4, .rejoin = true, .refusals = true}, first,
                    {Mutant::kStopOnce, Mutant::kProofWithoutRound})
                  .rejoined());
}

TEST(GateModel, RejoinLosesNothingWithAMachineThatWasReplaced) {
  World first = running_with(12);
  first.shelf = std::exchange(first.members[1], {});
  first.shelf_owner = 1;
  check({.terms = 4, .faults = 1, .rejoin = true}, first,
        {Mutant::kRejoinWithoutWitness, Mutant::kSkipStamps});
}

TEST(GateModel, OneBadDiskNeedsNoOperator) {
  const Scenario scenario{.bad_disks = 1, .copies = true, .damage = true};
  EXPECT_FALSE(check(scenario, running_with(12), {}).asked_for_a_restore());
}

TEST(GateModel, TwoBadDisksLoseNothingWithoutARestore) {
  const Scenario scenario{.copies = true, .damage = true, .last_copy = true};
  EXPECT_TRUE(check(scenario, running_with(12), {Mutant::kOverlookCopies, Mutant::kCopyKeepsMove})
                  .asked_for_a_restore());
}

TEST(GateModel, DisksThatCountedAsDamagedForAWhileLoseNothing) {
  const Scenario scenario{.copies = true, .false_alarms = true, .last_copy = true};
  EXPECT_TRUE(check(scenario, running_with(12), {}).asked_for_a_restore());
}

TEST(GateModel, TwoImagesThatTheThirdDiskHasOutlivedLoseNothingWithoutARestore) {
  const Scenario scenario{.images = true, .last_copy = true, .sightings = true, .witness = 2};
  EXPECT_TRUE(check(scenario, running_with(12), {Mutant::kIgnoreSightings}).asked_for_a_restore());
}

TEST(GateModel, SightingsAskForNoOperatorAfterCrashesAndOneBadDisk) {
  const Scenario scenario{.bad_disks = 1, .images = true, .sightings = true};
  EXPECT_FALSE(check(scenario, running_with(12), {}).asked_for_a_restore());
}

TEST(GateModel, AMoveOutlastsACrashAndLosesNothing) {
  World first = running_with(12);
  for (Member& member : first.members) {
    member.running = member.leader = false;
    member.behind = true;
  }
  EXPECT_FALSE(check({.faults = 1, .moves = true}, first, {}).asked_for_a_restore());
  check({.terms = 4, .faults = 1, .copies = true, .moves = true}, first, {});
}

TEST(GateModel, TwoImagesUseNoIdAgain) {
  check({.images = true, .last_copy = true}, running_with(12), {Mutant::kKeepIds});
}

// Member 0 holds a short log. The two lost disks held a later one, and one of them comes back.
TEST(GateModel, ARestoreOutlastsADiskFromBeforeIt) {
  World first{.shelf = {.log = 124, .term = 4}, .committed = 124, .shelf_owner = 1};
  first.members[0].log = 12;
  first.members[0].term = 2;
  check({.terms = 5, .rejoin = true}, first, {Mutant::kIgnoreRestores, Mutant::kRejoinWithoutWitness});
}

// The second restore is from a backup, which may have been made while the word for the first was there.
TEST(GateModel, EachRestoreNeedsItsOwnWordAndHasItsOwnTime) {
  World first{.committed = 122, .restores = 1};
  first.members[0].log = 122;
  first.members[0].term = 2;
  check({.copies = true, .last_copy = true, .early_words = true}, first,
        {Mutant::kObeyCopiedWord, Mutant::kRestoreAtTimeOfWord});
}

// The orders that start members when all are stopped and give these reports.
std::vector<GateOrder> starts(const std::array<GateReport, 3>& reports,
                              GateObstacle obstacle = GateObstacle::kNone,
                              const std::set<int>& without_notes = {}) {
  std::vector<GateOrder> orders;
  std::set<int> running;
  GateRound round(1000);
  while (const auto order = round.order()) {
    if (order->kind >= kStartFirst) {
      orders.push_back(*order);
      running.insert(order->member);
    }
    GateReport report = reports.at(order->member);
    report.running = running.contains(order->member);
    if (!report.disk.empty() && !without_notes.contains(order->member)) report.standing.round_ms = 500;
    if (order->kind != kStop) report.disk = {.restored_ms = report.disk.restored_ms};
    round.advance(report);
  }
  EXPECT_EQ(round.obstacle(), obstacle);
  return orders;
}

std::vector<int> started(const std::array<DiskReport, 3>& disks, GateObstacle obstacle = GateObstacle::kNone,
                         const std::set<int>& failing = {}, uint64_t ticket = 0,
                         const std::set<int>& copies = {}) {
  std::array<GateReport, 3> reports;
  for (int i = 0; i < 3; ++i) {
    reports.at(i) = {.ticket = ticket,
                     .disk = disks.at(i),
                     .failing = failing.contains(i),
                     .standing = {.behind = copies.contains(i)}};
  }
  std::vector<int> members;
  for (const GateOrder& order : starts(reports, obstacle)) members.push_back(order.member);
  return members;
}

TEST(GateRound, StartsBesideOneCopyOrOnThreeButNotTwo) {
  const std::array<DiskReport, 3> disks = {{{7, 2, 9}, {7, 2, 8}, {7, 2, 7}}};
  EXPECT_EQ(started(disks, GateObstacle::kNone, {}, 0, {1}), (std::vector{0, 1}));
  EXPECT_TRUE(started(disks, GateObstacle::kTwoDisksLost, {}, 0, {1, 2}).empty());
  EXPECT_EQ(started(disks, GateObstacle::kNone, {}, 0, {0, 1, 2}), (std::vector{0, 1}));
  EXPECT_TRUE(started({disks[0], disks[1], {}}, GateObstacle::kTwoDisksLost, {}, 0, {0, 1}).empty());
}

TEST(GateRound, RestoresFromTheBestOfThreeCopiesOnTheOperatorsWord) {
  const GateReport best{.disk = {7, 2, 9}, .standing = {.behind = true}};
  const GateReport older{.disk = {7, 2, 8}, .standing = {.behind = true}};
  const auto asked = [](GateReport report) {
    report.restore_ms = 900;
    return report;
  };
  EXPECT_TRUE(starts({older, best, asked(older)}, GateObstacle::kTwoDisksLost).empty());
  const std::vector<GateOrder> orders = starts({older, asked(best), older});
  ASSERT_EQ(orders.size(), 2);
  EXPECT_EQ(std::tuple(orders[0].kind, orders[0].member, orders[0].restored_ms),
            std::tuple(kStartRestore, 1, 900L));
}

TEST(GateRound, FoundsNoNewClusterInPlaceOfARestore) {
  EXPECT_TRUE(
      starts({GateReport{.found_ms = 900}, {.restore_ms = 900}, {}}, GateObstacle::kTwoDisksLost).empty());
}

TEST(GateRound, FoundsAClusterOnlyOnAWordOrWhereAllThreeSeeThatTheKeysAreNew) {
  const GateReport new_keys{.new_keys = true};
  EXPECT_TRUE(starts({}, GateObstacle::kNoCluster).empty());
  EXPECT_TRUE(starts({new_keys, {}, new_keys}, GateObstacle::kNoCluster).empty());
  const std::vector<GateOrder> first = starts({new_keys, new_keys, new_keys});
  ASSERT_EQ(first.size(), 3);
  for (const GateOrder& order : first) EXPECT_EQ(order.restored_ms, 0);
  for (const int founder : {0, 1, 2}) {
    std::array<GateReport, 3> reports;
    reports.at(founder) = {.found_ms = 900, .asked_ms = 800};
    const std::vector<GateOrder> orders = starts(reports);
    ASSERT_EQ(orders.size(), 3);
    EXPECT_EQ(std::pair(orders[1].member, orders[1].spends_word), std::pair(founder, true));
    for (const GateOrder& order : orders)
      EXPECT_EQ(std::pair(order.restored_ms, order.asked_ms), std::pair(900L, 800L));
  }
}

TEST(GateRound, StartsNobodyOnDisksThatWereOutlivedUntilARestore) {
  GateReport best{.disk = {7, 2, 9}};
  const GateReport outlived{.disk = {7, 2, 8}, .standing = {.outlived = true}};
  EXPECT_TRUE(starts({best, best, outlived}, GateObstacle::kTwoDisksLost).empty());
  best.restore_ms = 900;
  EXPECT_EQ(starts({best, best, outlived}).at(0).kind, kStartRestore);
  const GateReport restored{.disk = {7, 3, 10, false, 900}};
  EXPECT_EQ(starts({restored, restored, outlived}).at(0).kind, kStartCold);
}

TEST(GateRound, StopsTwoThatRunBesideADiskThatWasOutlived) {
  GateRound round(1000);
  round.advance({.running = true, .leader = true});
  round.advance({.running = true});
  round.advance({.standing = {.outlived = true}});
  EXPECT_EQ(round.order(), (GateOrder{.kind = kStop, .round_ms = 1000}));
}

TEST(GateRound, RestoresFromThreeDisksWithoutNotesOnTheOperatorsWord) {
  const GateReport old{.disk = {7, 2, 8}};
  GateReport asked{.disk = {7, 2, 9}, .restore_ms = 900};
  EXPECT_EQ(starts({old, asked, old}, GateObstacle::kNone, {0, 1, 2}).at(0).kind, kStartRestore);
  EXPECT_EQ(starts({old, asked, old}).at(0).kind, kStartCold);
}

TEST(GateRound, GoesOnWithAMoveOnlyBesideADiskThatHasCaughtUpSince) {
  GateReport caught_up{.disk = {7, 3, 10}, .standing = {.cold_ms = 500, .moved_ms = 500}};
  const GateReport partner{.disk = {7, 3, 10}, .standing = {.cold_ms = 500, .behind = true, .moved_ms = 500}};
  const GateReport copy{.disk = {7, 2, 8}, .standing = {.behind = true}};
  EXPECT_EQ(starts({caught_up, partner, copy}).size(), 2);
  EXPECT_TRUE(starts({caught_up, copy, copy}, GateObstacle::kTwoDisksLost).empty());
  caught_up.standing.cold_ms = 400;  // The machine from before the move is back.
  EXPECT_TRUE(starts({caught_up, partner, copy}, GateObstacle::kTwoDisksLost).empty());
}

TEST(GateRound, GoesOnWithAMoveThoughItsNextRoundStartedOnlyOneDisk) {
  for (const int best : {0, 1, 2}) {
    std::array<GateReport, 3> reports = {
        {{.disk = {7, 3, 10}, .standing = {.cold_ms = 500, .moved_ms = 500}},
         {.disk = {7, 3, 10}, .standing = {.cold_ms = 500, .behind = true, .moved_ms = 500}},
         {.disk = {7, 3, 10}, .standing = {.behind = true}}}};
    ++reports.at(best).disk.index;
    const GateOrder first = starts(reports).at(0);
    reports.at(first.member).standing.cold_ms = first.cold_ms;
    reports.at(first.member).standing.moved_ms = first.moved_ms;
    EXPECT_EQ(starts(reports).size(), 2) << best;
  }
}

// Member 2 has seen these, and no log of the three goes past index 20.
std::vector<GateOrder> starts_beside(const Sightings& seen, GateObstacle obstacle, bool copies = false) {
  const GateReport disk{.disk = {7, 3, 20, false, 100}, .standing = {.behind = copies}, .log_length = 20};
  std::array reports = {disk, disk, disk};
  reports[2].seen = seen;
  return starts(reports, obstacle);
}

TEST(GateRound, StartsNobodyIfNoLogGoesAsFarAsOneWasSeenTo) {
  EXPECT_EQ(starts_beside({{{7, 100, 20}, {7, 100, 20}}}, GateObstacle::kNone).size(), 2);
  EXPECT_TRUE(starts_beside({{{7, 100, 21}}}, GateObstacle::kTwoDisksLost).empty());
  EXPECT_TRUE(starts_beside({{{7, 100, 21}}}, GateObstacle::kTwoDisksLost, true).empty());
  EXPECT_TRUE(starts_beside({{{7, 200, 5}}}, GateObstacle::kTwoDisksLost).empty());
  // Before the last restore, and in another cluster.
  EXPECT_EQ(starts_beside({{{7, 0, 99}, {8, 100, 99}}}, GateObstacle::kNone).size(), 2);
}

TEST(GateRound, TellsAnOldImageThatItIsBehindAndTakesNoneForPartOfAMove) {
  GateReport image{.disk = {7, 3, 20}, .log_length = 20};
  GateReport current{.disk = {7, 3, 30}, .log_length = 30, .seen = {{{7, 0, 25}}}};
  GateReport lagging{.disk = {7, 3, 10}, .log_length = 10};
  const std::vector<GateOrder> orders = starts({image, current, lagging});
  ASSERT_EQ(orders.size(), 2);
  EXPECT_EQ(std::tuple(orders[0].went_back, orders[1].member, orders[1].went_back),
            std::tuple(false, 0, true));
  image.standing.behind = current.standing.behind = lagging.standing.behind = true;
  EXPECT_TRUE(starts({image, current, lagging}, GateObstacle::kTwoDisksLost).empty());
}

TEST(GateRound, TakesADiskWithoutNotesForACopy) {
  const GateReport disk{.disk = {7, 2, 8}};
  const GateReport copy{.disk = {7, 2, 8}, .standing = {.behind = true}};
  EXPECT_EQ(starts({disk, disk, disk}, GateObstacle::kNone, {0}).size(), 2);
  EXPECT_TRUE(starts({disk, disk, disk}, GateObstacle::kTwoDisksLost, {0, 2}).empty());
  EXPECT_TRUE(starts({disk, disk, {}}, GateObstacle::kTwoDisksLost, {0}).empty());
  EXPECT_NE(starts({disk, disk, disk}, GateObstacle::kNone, {0, 1, 2}).at(0).moved_ms, 0);
  EXPECT_NE(starts({copy, copy, disk}, GateObstacle::kNone, {2}).at(0).moved_ms, 0);
}

TEST(GateRound, IsNotedByRunningMembersThatHaveNotedAnother) {
  GateRound round(1000);
  std::vector<int> noted;
  while (const std::optional<GateOrder> order = round.order()) {
    if (order->stamp) noted.push_back(order->member);
    round.advance({.running = true, .standing = {.round_ms = 500 + order->member, .benched = false}});
  }
  EXPECT_EQ(noted, (std::vector{0, 1, 2}));
}

TEST(GateRound, RestoresOnlyFromTheBestDiskOfTheLatestHistory) {
  const GateReport longer{.disk = {7, 9, 99}, .restore_ms = 900};
  GateReport restored{.disk = {7, 3, 10, false, 500}};
  EXPECT_TRUE(starts({longer, restored, {}}, GateObstacle::kTwoDisksLost).empty());
  restored.restore_ms = 900;
  restored.asked_ms = 800;
  const std::vector<GateOrder> orders = starts({longer, restored, {}});
  ASSERT_EQ(orders.size(), 2);
  EXPECT_EQ(orders[0].member, 1);
  for (const GateOrder& order : orders)
    EXPECT_EQ(std::pair(order.restored_ms, order.asked_ms), std::pair(900L, 800L));
}

TEST(GateRound, StartsAnEmptyPartnerOnlyOnceTheSourceHasOpenedItsStore) {
  GateRound round(1000);
  while (round.order()->kind != kStartRestore)
    round.advance(round.order()->member == 0 ? GateReport{.disk = {7, 2, 9}, .restore_ms = 900}
                                             : GateReport());
  for (int i = 0; i < 100; ++i) {
    round.advance({.running = true, .opening = true});
    ASSERT_EQ(round.order(), (GateOrder{.round_ms = 1000}));
  }
  GateRound failed = round;
  failed.advance({});
  EXPECT_FALSE(failed.order());
  round.advance({.running = true});
  EXPECT_EQ(round.order()->kind, kStartCold);
}

TEST(GateRound, JoinsNoRestoredDiskToTwoFromBeforeTheRestore) {
  GateRound round(1000);
  while (const auto order = round.order()) {
    ASSERT_LE(order->kind, kStop);
    round.advance(order->member == 0 ? GateReport{.disk = {.restored_ms = order->kind == kStop ? 500 : 0}}
                                     : GateReport{.running = true, .leader = true});
  }
  EXPECT_EQ(round.obstacle(), GateObstacle::kMixedClusters);
}

TEST(GateRound, LeavesADamagedDiskOutUnlessItMayHoldTheOnlyCopy) {
  const DiskReport damaged{7, 9, 99, true};
  EXPECT_EQ(started({damaged, {7, 2, 50}, {7, 3, 10}}), (std::vector{2, 1}));
  EXPECT_TRUE(started({damaged, {}, {7, 3, 10}}, GateObstacle::kTwoDisksLost).empty());
  EXPECT_TRUE(started({damaged, {}, {}}, GateObstacle::kTwoDisksLost).empty());
  EXPECT_TRUE(started({damaged, damaged, {7, 3, 10}}, GateObstacle::kTwoDisksLost).empty());
}

TEST(GateRound, RepeatsTheFirstRoundOnlyIfNoDiskShowsThatItWasFinished) {
  const DiskReport unborn{7, 1, 3};
  const std::vector<GateOrder> again = starts({{{.found_ms = 900}, {}, {.disk = unborn}}});
  ASSERT_EQ(again.size(), 3);
  EXPECT_EQ(std::pair(again[0].kind, again[0].member), std::pair(kStartFirst, 2));  // The old id goes first.
  EXPECT_TRUE(started({DiskReport{}, {}, unborn}, GateObstacle::kNoCluster).empty());
  EXPECT_EQ(starts({{{.disk = unborn}, {.standing = {.round_ms = 500}}}}).size(), 3);
  EXPECT_TRUE(
      starts({{{.disk = unborn}, {.standing = {.round_ms = 500, .behind = true}}}}, GateObstacle::kNoCluster)
          .empty());
  EXPECT_EQ(started({DiskReport{}, unborn, unborn}), (std::vector{1, 2}));
  EXPECT_TRUE(started({DiskReport{}, unborn, unborn}, GateObstacle::kTwoDisksLost, {}, 0, {1}).empty());
  for (const GateOrder& order : starts({{{.disk = unborn}, {.disk = unborn}}}))
    EXPECT_EQ(order.kind, kStartCold);
  for (const std::array<GateReport, 3>& reports :
       std::vector<std::array<GateReport, 3>>{{{{.disk = {7, 2, 4}}}},
                                              {{{.disk = unborn}, {.disk = {.damaged = true}}}},
                                              {{{.disk = unborn, .restore_ms = 900}}},
                                              {{{.disk = unborn, .seen = {{{}, {7, 0, 9}}}}}}})
    EXPECT_TRUE(starts(reports, GateObstacle::kTwoDisksLost).empty());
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

// A job log with a letter for each entry, which is its id. Capitals have saved something for a user.
struct Branch {
  std::string log;
  uint64_t term = 0;

  LogPosition at(size_t length) const {
    return {length, length == 0 ? 0 : static_cast<uint64_t>(log[length - 1])};
  }
  LogPosition saved() const { return at(log.find_last_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ") + 1); }
  bool holds(LogPosition entry) const { return entry.length <= log.size() && at(entry.length) == entry; }
};

// Runs rounds until one starts a member, which it gives, or is stuck. The operator has run `restore`
// everywhere.
std::optional<GateOrder> settle(std::array<Branch, 3>& disks, LogPosition missed_by_first = {}) {
  GateRound round(1000);
  while (std::optional<GateOrder> order = round.order()) {
    if (order->kind >= kStartFirst) return order;
    Branch& disk = disks.at(order->member);
    if (order->sets_aside) {
      disk = {};
      return settle(disks, order->member == 0 ? LogPosition() : missed_by_first);
    }
    GateReport report{.disk = {7, disk.term, disk.log.size()},
                      .restore_ms = 900,
                      .standing = {.round_ms = 1 + order->member}};
    if (order->member == 0) report.standing.missed = missed_by_first;
    report.standing.outlived = report.standing.missed.length != 0;
    if (order->compares) {
      report.end = disk.at(disk.log.size());
      report.saved = disk.saved();
      std::ranges::copy_if(order->wanted, std::back_inserter(report.lacked),
                           [&](LogPosition entry) { return !disk.holds(entry); });
    }
    round.advance(report);
  }
  EXPECT_EQ(round.obstacle(), GateObstacle::kForked);
  return std::nullopt;
}

TEST(GateRound, GoesOnWithAnyThreeDisksOfATreeOfHistoriesIfAndOnlyIfOneHoldsAllThatWasSaved) {
  const std::vector<Branch> tree = {{"A", 2},     {"Ab", 2},   {"AbC", 2},  {"AbCd", 3},
                                    {"AbCdE", 7}, {"Af", 3},   {"Afg", 5},  {"AfgH", 5},
                                    {"Abi", 3},   {"Abij", 9}, {"AbCk", 4}, {"AbCkL", 4}};
  const size_t size = tree.size();
  for (size_t choice = 0; choice < size * size * size; ++choice) {
    const std::array before = {tree[choice % size], tree[choice / size % size], tree[choice / size / size]};
    SCOPED_TRACE(fmt::format("{} {} {}", before[0].log, before[1].log, before[2].log));
    const auto holds_all = [&](const Branch& one) {
      return std::ranges::all_of(before, [&](const Branch& other) { return one.holds(other.saved()); });
    };
    std::array disks = before;
    const std::optional<GateOrder> start = settle(disks);
    ASSERT_EQ(start.has_value(), std::ranges::any_of(before, holds_all));
    for (int member = 0; member < 3; ++member) {
      const bool stays = !start || disks.at(start->member).log.starts_with(before.at(member).log);
      ASSERT_EQ(disks.at(member).log, stays ? before.at(member).log : "");
    }
    ASSERT_TRUE(!start || holds_all(disks.at(start->member)));
  }
}

TEST(GateRound, SetsAsideAnOldDiskThatHasOnlyHadElections) {
  std::array<Branch, 3> disks = {{{"A", 9}, {"AB", 2}, {"AB", 2}}};
  EXPECT_EQ(settle(disks).value().kind, kStartCold);
  EXPECT_EQ(disks[0].log, "");
}

TEST(GateRound, NeedsARestoreIfTheLaterDisksLackTheBookmarkToo) {
  for (const auto& [missed, kind] : {std::pair(LogPosition{2, 'B'}, kStartCold), {{3, 'C'}, kStartRestore}}) {
    std::array<Branch, 3> disks = {{{"Ax", 9}, {"AB", 2}, {"AB", 2}}};
    const GateOrder start = settle(disks, missed).value();
    EXPECT_EQ(std::pair(start.kind, start.member), std::pair(kind, 1));
  }
}

TEST(GateRound, StartsNobodyOnDisksOfTwoClusters) {
  EXPECT_TRUE(started({DiskReport{7, 2, 5}, {}, {8, 3, 10}}, GateObstacle::kMixedClusters).empty());
}

}  // namespace
}  // namespace ringcheck::coordinator

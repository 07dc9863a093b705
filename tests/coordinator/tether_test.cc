// Runs the real rules of tethers in a seeded world of three members and a few workers. Links are cut, news
// is late, processes lose power, and one member's disk goes back to images that nobody can expose.
#include "coordinator/gate/tether.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace ringcheck::coordinator {
namespace {

enum class TetherFlaw : uint8_t {
  kNone,
  kPipesStayOpen,
  kWorkersForgetEnds,
  kUntiesBeforeCatchingUp,
  // Only aimed seeds find these, and each has a history of its own too.
  kRestartedWorkerVouches,
  kIgnoresRounds,
  kPartnerForgetsEnds,
};

class TetherWorld {
 public:
  TetherWorld(uint32_t seed, TetherFlaw flaw) : dice_(seed), flaw_(flaw), workers_(1 + seed % 3) {
    for (fleet::Testimony& worker : workers_) worker = {++serial_, ++serial_};
    for (Member& member : members_) member.running = true;
  }

  void harm() {
    const int member = draw(3);
    const int worker = draw(std::ssize(workers_));
    switch (draw(14)) {
      case 0:
        return crash(member);
      case 1:
        return stop(member);
      case 2:
        return take_image();
      case 3:
      case 4:
        crash(0);
        members_[0].disk = image_;
        return;
      case 5:
        return restart_worker(worker);
      case 6:
        return run_round();
      case 7:
        cut_.at(member).at(draw(kNodes)) ^= true;
        return;
      case 8:
      case 9:
        isolate(member);
        return hide_workers_from({0, 1, 2});
      default:
        return isolate(member, draw(2) == 0 ? 0 : draw(8));
    }
  }

  // Each thing that can happen does so in `percent` of the turns.
  void pass_time(int turns, int percent) {
    for (int turn = 0; turn < 3 * turns; ++turn) {
      const int self = turn % 3;
      for (int node = 0; node < 3 + std::ssize(workers_); ++node) {
        if (node != self && draw(100) < percent) listen(self, node);
      }
      if (draw(100) < percent) decide(self);
      if (draw(100) < percent) save_job(self, (self + 1 + draw(2)) % 3);
    }
  }

  // The workers in the mask go with it.
  void isolate(int member, int workers = 0) {
    const int side = 1 << member | workers << 3;
    for (int one = 0; one < 3; ++one) {
      for (int node = 0; node < kNodes; ++node)
        cut_.at(one).at(node) = (side >> one & 1) != (side >> node & 1);
    }
  }

  void heal() { cut_ = {}; }

  void hide_workers_from(std::initializer_list<int> members) {
    for (const int member : members) std::fill(cut_.at(member).begin() + 3, cut_.at(member).end(), true);
  }

  void crash(int member) { members_.at(member) = {members_.at(member).disk}; }

  void rejoin(int member) { members_.at(member).running = true; }

  void take_image() { image_ = members_[0].disk; }

  void swap_disks() {
    crash(0);
    std::swap(members_[0].disk, image_);
  }

  void stop(int member) {
    Tether& tether = members_.at(member).disk.notes.tether;
    if (members_.at(member).running && tether.number == 0)
      tether = new_tether(scene_of(member), scene_of(member).only_peer());
    crash(member);
  }

  void restart_worker(int worker) {
    workers_.at(worker).ended = {};
    if (flaw_ != TetherFlaw::kRestartedWorkerVouches) workers_.at(worker).process = ++serial_;
  }

  void run_round() {
    for (auto& links : cut_) std::fill_n(links.begin(), 3, false);
    const auto running = std::ranges::count_if(members_, &Member::running);
    if (running == 3) return;
    ++serial_;
    for (int self = 0; self < 3; ++self) {
      Member& member = members_.at(self);
      if (running < 2 || !member.running) {
        member.disk.notes.tether = {};
        member.disk.notes.ended.at(self) = serial_;
      }
      member.disk.jobs = confirmed_;
      member.disk.round = static_cast<int>(serial_);
      member.running = true;
    }
  }

  bool serves() {
    const int before = confirmed_;
    pass_time(20, 100);
    return confirmed_ > before && !has_lost_;
  }

  int draw(int64_t count) { return static_cast<int>(dice_() % count); }
  bool has_lost() const { return has_lost_; }

 private:
  static constexpr int kNodes = 6;

  struct Disk {
    int jobs = 0;
    int round = 0;
    TetherNotes notes;
  };
  struct Member {
    Disk disk;
    bool running = false;
    std::array<TetherView, 3> views{};
    std::array<int, 3> rounds{};
    std::map<int, fleet::Testimony> heard{};
  };

  void listen(int self, int node) {
    Member& own = members_.at(self);
    const bool is_cut = cut_.at(self).at(node);
    if (node < 3) {
      const Member& peer = members_.at(node);
      own.views.at(node) = is_cut ? TetherView() : TetherView{true, peer.running, true, peer.disk.notes};
      own.rounds.at(node) = peer.disk.round;
    } else if (is_cut) {
      own.heard.erase(node);
    } else {
      fleet::Testimony& worker = workers_.at(node - 3);
      if (flaw_ == TetherFlaw::kWorkersForgetEnds) worker.ended = {};
      fleet::learn(worker.ended, own.disk.notes.ended);
      own.heard[node] = worker;
    }
  }

  TetherScene scene_of(int self) {
    const Member& own = members_.at(self);
    in_reach_.clear();
    for (const auto& [node, testimony] : own.heard) in_reach_.push_back(testimony);
    TetherScene scene{self, own.views, in_reach_, ++serial_};
    if (flaw_ == TetherFlaw::kPartnerForgetsEnds && !own.running) {
      for (TetherView& view : scene.members) view.notes.ended = {};
    }
    scene.members.at(self) = {true, own.running, true, own.disk.notes};
    return scene;
  }

  void decide(int self) {
    Member& own = members_.at(self);
    own.disk.notes = next_notes(scene_of(self));
    const TetherScene scene = scene_of(self);
    const std::optional<Tether> tether = own.running ? std::nullopt : vouched_tether(scene);
    if (!tether ||
        (own.rounds.at(scene.only_peer()) != own.disk.round && flaw_ != TetherFlaw::kIgnoresRounds))
      return;
    own.disk.notes.tether = *tether;
    own.disk.notes.tether.unproven &= flaw_ != TetherFlaw::kUntiesBeforeCatchingUp;
    own.running = true;
  }

  bool speaks_to(int self, int peer) const {
    const Member& own = members_.at(self);
    return own.running && !cut_.at(self).at(peer) &&
           (!own.disk.notes.tether.cuts_off(peer) || flaw_ == TetherFlaw::kPipesStayOpen);
  }

  // Any two that speak go on from the better of their logs.
  void save_job(int self, int peer) {
    if (!speaks_to(self, peer) || !speaks_to(peer, self)) return;
    Disk& own = members_.at(self).disk;
    Disk& other = members_.at(peer).disk;
    has_lost_ |= std::max(own.jobs, other.jobs) < confirmed_;
    own.jobs = other.jobs = ++confirmed_;
    own.notes.tether.unproven = false;
  }

  std::mt19937 dice_;
  const TetherFlaw flaw_;
  std::vector<fleet::Testimony> workers_;
  std::vector<fleet::Testimony> in_reach_;
  std::array<Member, 3> members_{};
  std::array<std::array<bool, kNodes>, 3> cut_{};
  Disk image_;
  uint32_t serial_ = 0;
  int confirmed_ = 0;
  bool has_lost_ = false;
};

std::optional<uint32_t> seed_that_loses(TetherFlaw flaw, bool disks_return = false) {
  for (uint32_t seed = 0; seed < 20000; ++seed) {
    TetherWorld world(seed, flaw);
    for (int fault = 0; fault < 60; ++fault) {
      const int turns = world.draw(6);  // Compilers evaluate arguments in different orders.
      world.pass_time(turns, 40 + 30 * world.draw(3));
      if (disks_return && world.draw(3) == 0) world.swap_disks();
      world.harm();
    }
    if (world.has_lost()) return seed;
  }
  return std::nullopt;
}

// A loss takes an image that is tied to one peer, a job saved with the other, and the image's return beside
// the first. These histories all have that spine, with random faults between its steps.
std::optional<uint32_t> aimed_seed_that_loses(TetherFlaw flaw, uint32_t seeds) {
  for (uint32_t seed = 0; seed < seeds; ++seed) {
    TetherWorld world(seed, flaw);
    const auto go_on_without = [&](int away) {
      away == kNoMember ? world.heal() : world.isolate(away, world.draw(3) == 0 ? world.draw(8) : 0);
      if (world.draw(3) == 0) world.hide_workers_from({0, 1, 2});
      if (world.draw(3) == 0) world.hide_workers_from({world.draw(3)});
      world.pass_time(world.draw(4) == 0 ? world.draw(4) : 8, 100);
      while (world.draw(3) == 0) world.harm();
    };
    go_on_without(2);
    world.take_image();
    for (int swaps = 0; swaps < 3; ++swaps) {
      if (world.draw(3) == 0) go_on_without(kNoMember);
      go_on_without(1 + swaps % 2);
      world.swap_disks();
      go_on_without(2 - swaps % 2);
    }
    if (world.has_lost()) return seed;
  }
  return std::nullopt;
}

TEST(Tethers, LoseNothingInHistoriesOfWhichATenthExposeEachRareFlaw) {
  EXPECT_EQ(aimed_seed_that_loses(TetherFlaw::kNone, 20000), std::nullopt);
  for (const TetherFlaw flaw :
       {TetherFlaw::kRestartedWorkerVouches, TetherFlaw::kIgnoresRounds, TetherFlaw::kPartnerForgetsEnds})
    EXPECT_NE(aimed_seed_that_loses(flaw, 2000), std::nullopt) << static_cast<int>(flaw);
}

TEST(Tethers, LoseNothingToAnOldImage) { EXPECT_EQ(seed_that_loses(TetherFlaw::kNone), std::nullopt); }

TEST(Tethers, LoseNothingToADiskThatReturnsAfterAnImage) {
  EXPECT_EQ(seed_that_loses(TetherFlaw::kNone, true), std::nullopt);
}

TEST(Tethers, LoseNothingToADiskWhosePanelNeverMetTheImage) {
  TetherWorld world(2, TetherFlaw::kNone);
  ASSERT_TRUE(world.serves());
  world.isolate(0, 0b001);
  ASSERT_TRUE(world.serves());
  world.stop(0);
  world.swap_disks();
  world.isolate(2, 0b001);
  world.pass_time(20, 100);
  world.swap_disks();
  world.isolate(1);
  EXPECT_TRUE(world.serves());
}

TEST(Tethers, LoseNothingToADiskThatWasChangingItsPanel) {
  TetherWorld world(2, TetherFlaw::kNone);
  world.isolate(2, 0b110);
  ASSERT_TRUE(world.serves());
  world.take_image();
  world.isolate(0, 0b111);
  world.pass_time(1, 100);
  world.swap_disks();
  for (const int away : {2, 1}) {
    world.isolate(away, 0b110);
    ASSERT_TRUE(world.serves());
  }
  world.swap_disks();
  world.isolate(2, 0b001);
  world.pass_time(20, 100);
  EXPECT_FALSE(world.has_lost());
}

TEST(Tethers, NeedEachOfTheirRules) {
  for (int flaw = 1; flaw <= static_cast<int>(TetherFlaw::kUntiesBeforeCatchingUp); ++flaw)
    EXPECT_NE(seed_that_loses(static_cast<TetherFlaw>(flaw)), std::nullopt) << flaw;
}

TEST(Tethers, NeedARestartedWorkerToVouchForNothing) {
  for (const TetherFlaw flaw : {TetherFlaw::kNone, TetherFlaw::kRestartedWorkerVouches}) {
    TetherWorld world(2, flaw);
    world.isolate(2);
    ASSERT_TRUE(world.serves());
    world.take_image();
    world.isolate(1);
    ASSERT_TRUE(world.serves());
    world.swap_disks();
    world.isolate(2);
    for (int worker = 0; worker < 3; ++worker) world.restart_worker(worker);
    world.pass_time(20, 100);
    EXPECT_EQ(world.has_lost(), flaw != TetherFlaw::kNone);
  }
}

TEST(Tethers, NeedTheRoundToExposeAnImageWhoseTetherItEnded) {
  for (const TetherFlaw flaw : {TetherFlaw::kNone, TetherFlaw::kIgnoresRounds}) {
    TetherWorld world(2, flaw);
    world.isolate(2);
    ASSERT_TRUE(world.serves());
    world.take_image();
    world.crash(0);
    world.run_round();
    world.isolate(1);
    world.hide_workers_from({0, 1, 2});
    ASSERT_TRUE(world.serves());
    world.swap_disks();
    world.isolate(2);
    world.pass_time(20, 100);
    EXPECT_EQ(world.has_lost(), flaw != TetherFlaw::kNone);
  }
}

TEST(Tethers, NeedThePartnerToRememberAnEndThatNoWorkerHeard) {
  for (const TetherFlaw flaw : {TetherFlaw::kNone, TetherFlaw::kPartnerForgetsEnds}) {
    TetherWorld world(2, flaw);
    world.isolate(2);
    ASSERT_TRUE(world.serves());
    world.take_image();
    world.heal();
    world.hide_workers_from({0, 1, 2});
    ASSERT_TRUE(world.serves());
    world.isolate(1);
    world.hide_workers_from({0, 1, 2});
    ASSERT_TRUE(world.serves());
    world.swap_disks();
    world.isolate(2);
    world.hide_workers_from({1});
    world.pass_time(20, 100);
    EXPECT_EQ(world.has_lost(), flaw != TetherFlaw::kNone);
  }
}

TEST(Tethers, EndWhenAnotherDiskStartsInTheirPlace) {
  TetherWorld world(2, TetherFlaw::kNone);
  ASSERT_TRUE(world.serves());
  world.stop(0);
  world.isolate(0);
  ASSERT_TRUE(world.serves());
  world.swap_disks();
  world.rejoin(0);
  world.isolate(2);
  ASSERT_TRUE(world.serves());
  world.swap_disks();
  world.isolate(1);
  world.pass_time(20, 100);
  EXPECT_FALSE(world.has_lost());
}

TEST(Tethers, OutlastTheirWholePanelIfItGoesOneByOne) {
  TetherWorld world(2, TetherFlaw::kNone);
  world.isolate(2);
  for (int worker = 0; worker < 3; ++worker) {
    ASSERT_TRUE(world.serves());
    world.restart_worker(worker);
  }
  world.crash(0);
  world.crash(1);
  EXPECT_TRUE(world.serves());
}

TEST(Tethers, HoldUpAnotherPairOnlyIfMostOfThePanelLeftWithThePartner) {
  TetherWorld world(2, TetherFlaw::kNone);
  ASSERT_TRUE(world.serves());
  world.isolate(2, 0b111);
  EXPECT_TRUE(world.serves());
  world.isolate(1);
  EXPECT_TRUE(world.serves());
  world.isolate(0, 0b011);
  EXPECT_FALSE(world.serves());
  world.isolate(0, 0b001);
  EXPECT_TRUE(world.serves());
}

}  // namespace
}  // namespace ringcheck::coordinator

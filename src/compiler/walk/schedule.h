// Which of its enabled steps a random run prefers.
//
// Uniform choices almost never fill a queue of 256 places, or hold one packet back for a whole lap of a ring.
// So each lane has a strict priority, which changes at only a few moments, as in PCT (Burckhardt et al.,
// 2010). How the priorities are drawn is itself drawn for each run, as in swarm testing.
#pragma once

#include <vector>

#include "compiler/actions/actions.h"
#include "compiler/walk/dice.h"

namespace ringcheck::walking {

using compiler::Action;
using compiler::ActionTable;

// A thread outside a `choose`, one arm of a `choose`, a store buffer, or one stage of one end.
struct Lane {
  ActionKind kind = ActionKind::kThread;
  uint32_t group = 0;   // Its thread, its end, or all hosts.
  uint32_t family = 0;  // The declaration of that.
  uint32_t line = 0;    // Of its arm, or else 0.
  bool is_fault = false;
  bool fails_end = false;
  bool is_leftover = false;  // Once its end has failed, it moves what that had under way.
  bool loses = false;        // It drops that.
};

// Immutable.
struct Lanes {
  Lanes(const Program& program, const ActionTable& table);

  std::vector<Lane> all;
  std::vector<uint32_t> of_action;
  uint32_t groups;
};

// Not thread-safe. The lanes must outlive it.
class Schedule {
 public:
  // Which of a lane's steps it prefers: a value of an `any`, a place in a queue, the age of a load.
  enum class Taste : uint8_t { kFirst, kEarly, kAny, kLast };
  // When it moves what a failed end has left under way.
  enum class Leftovers : int8_t { kHeld = -1, kAsUsual, kFirst };

  Schedule(const Lanes& lanes, Dice& dice);

  // Draws all anew, but for `leftovers`.
  void draw(Dice& dice);
  // One point of change: a jolt, or the lane that moved last is held back, or all is drawn anew.
  void change(Dice& dice);

  // Its next few steps are picked evenly. A bug may need a slow thread to take just one.
  void jolt(Dice& dice) { jolts_until_ = steps_ + dice.any_scale(0, 4); }

  // The highest goes first. `luck` is a random number.
  int64_t score(uint32_t lane, uint64_t luck) const;
  Taste taste(Dice& dice) const { return dice.one_in(whim_odds_) ? Taste::kAny : taste_; }
  void took(uint32_t lane);
  // Its step led back into the run, as a poll that finds nothing does.
  void spun(uint32_t lane);

  Leftovers leftovers;

 private:
  struct Group {
    uint64_t wakes_at = 0;
    bool has_failed = false;
  };

  const Lanes* lanes_;
  std::vector<int32_t> priorities_;
  std::vector<Group> groups_;
  Taste taste_ = Taste::kFirst;
  uint64_t whim_odds_ = 1;
  uint64_t noise_ = 0;
  uint64_t nap_ = 0;       // The steps for which a thread that spun is passed over.
  uint32_t held_ = kNone;  // A group that waits until nothing else can move.
  uint32_t last_ = 0;
  uint64_t steps_ = 0;
  uint64_t jolts_until_ = 0;
};

}  // namespace ringcheck::walking

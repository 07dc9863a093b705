// What the parts of one simulated night share: the clock, the dice and the record. All on one thread.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "random/dice.h"

namespace ringcheck::simulator {

using Action = std::function<void()>;
using generator::Dice;
using Node = uint32_t;  // Machines count from 0, and the three coordinators follow.

inline constexpr int kMs = 1000;  // Time is in microseconds.
inline constexpr int kSecond = 1000 * kMs;

// Each doubling is as likely as the next.
int spread(Dice& dice, int low, int high);

// The makings of a night that once failed. Its seed alone gives another night once the sources change.
enum class Story : uint8_t {
  kNone,
  kLateOutcome,        // A group ends its search out of reach of a new scheduler, which begins it again.
  kReturnInSecondTry,  // A member of a job that barely fits is away from its walk until its second try.
  kHolderInCrashLoop,  // A new scheduler meets only one holder of a job's logs, which keeps crashing.
  kBesideOthersLogs,   // With no fault, jobs run out of memory where others were set aside.
};

struct Options {
  bool print_log = false;
  // Lets a night pass in which the product's own checks caught a fault of its own, if the answers are right.
  bool answers_only = false;
  // Every night has one broken variant, a fleet that it barely fits, and faults in the walk back.
  bool walks = false;
  bool time_limits = false;  // Jobs have limits on time that they may well reach.
  bool proofs = false;       // Jobs try a long proof.
  bool cells = false;        // With `proofs`, its cells are small, and ambushes aim at them.
  bool hunts = false;        // With `proofs`, smaller sizes and a hunt come first.
  bool blackouts = false;    // Every strike cuts all power, and the machines come back one by one.
  // One proof has two workers, and both crash late in it. Its leader comes back with an empty disk and begins
  // again. Only then does the other come back, with its checkpoint. With `blackouts`, the coordinators
  // lose power as the two crash, and random faults of every kind follow.
  bool late_holder = false;
  Story story = Story::kNone;
};

struct Record {
  std::string failure;  // The first; empty if the night passed.
  uint64_t digest = 0;  // Of every message and disk write, with its time.
  uint64_t simulated_us = 0;
  std::map<std::string_view, uint64_t> counts;  // What happened, and how often.
};

class World {
 public:
  World(uint64_t seed, const Options& options) : dice(seed), options(options) {}

  uint64_t now_us() const { return record.simulated_us; }
  // Actions of the same time run in the order of these calls.
  void after(uint64_t delay_us, Action action);
  void every(uint64_t gap_us, const Action& action);
  // Runs the next action.
  void step();

  void witness(std::string_view bytes);
  // `what` must be a literal.
  void count(std::string_view what) { ++record.counts[what]; }
  void fail(const std::string& why);

  template <typename... Parts>
  void log(fmt::format_string<Parts...> format, Parts&&... parts) const {
    if (options.print_log) {
      fmt::print("{:10.6f} {}\n", static_cast<double>(now_us()) / kSecond,
                 fmt::format(format, std::forward<Parts>(parts)...));
    }
  }

  Dice dice;
  const Options options;
  Record record;

 private:
  struct Event {
    uint64_t time_us;
    uint64_t order;
    uint32_t slot;

    auto operator<=>(const Event&) const = default;
  };

  std::vector<Event> events_;  // A heap.
  std::vector<Action> slots_;
  std::vector<uint32_t> free_slots_;
  uint64_t scheduled_ = 0;
};

// A thread that can be paused and killed. What reaches it during a pause waits, in order.
class Thread {
 public:
  explicit Thread(World& world) : world_(world) {}

  bool paused() const { return world_.now_us() < paused_until_us_ || !backlog_.empty(); }
  void pause(uint64_t time_us);
  // Drops all that it was going to do.
  void kill();

  template <typename Task>
  void run(Task task) {
    if (paused()) {
      backlog_.emplace_back(std::move(task));
    } else {
      task();
    }
  }

  template <typename Task>
  void after(uint64_t delay_us, Task task) {
    world_.after(delay_us, [this, life = life_, task = std::move(task)]() mutable {
      if (life == life_) run(std::move(task));
    });
  }

 private:
  World& world_;
  uint32_t life_ = 0;
  uint64_t paused_until_us_ = 0;
  std::deque<Action> backlog_;
};

}  // namespace ringcheck::simulator

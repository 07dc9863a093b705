// Puts a hang into words: what each thread waits for, which bounds block, and what is left undelivered.
#pragma once

#include <string>
#include <vector>

#include "reference/fabric/fabric.h"

namespace ringcheck {

// Not thread-safe.
class HangMessage {
 public:
  // `shunned` is the place of an `abort` that is within reach, if one is.
  HangMessage(const Fabric& fabric, uint32_t goal, Location shunned = {});

  // To be called with every state of the hang.
  void add(const State& state);

  // Or else with one state alone, which threads may leave.
  void add_passing(const State& state);

  // `rest` is a quiet one of those states.
  Violation violation(const State& rest) const;

 private:
  struct Activity {
    bool moves = false;      // It has a step in some state of the hang.
    bool only_spins = true;  // For the lock.
    bool only_polls = true;  // It never gets past a guard.
    Location where;          // Its first statement that tests a guard, or else its first.
    bool where_is_guard = false;
  };

  std::string about_thread(const State& rest, uint32_t thread) const;
  std::string lost_progress(const State& rest) const;
  std::string how_to_exempt(const State& rest) const;
  std::string how_to_share_goal() const;
  std::string how_to_run_for_ever(const State& rest) const;
  std::string how_to_give_up() const;

  const Fabric& fabric_;
  uint32_t goal_;
  Location shunned_;
  std::vector<Activity> threads_;
  bool is_passing_ = false;
  bool awaits_stores_ = false;
  std::vector<bool> room_tested_;     // For each end, whether a thread asks `has_room` in the hang.
  std::vector<bool> tries_cut_path_;  // For each queue pair, whether it has requests on a failed path.
  // For each end, whether that holds in every state of the hang.
  std::vector<bool> sending_blocked_;
  std::vector<bool> placement_blocked_;
  std::vector<bool> notices_blocked_;
};

}  // namespace ringcheck

// Writes results, notes and the roster to the store, again and again until each is known to be saved, and
// reads back what an earlier scheduler wrote. docs/design/scheduler.md has the formats.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "scheduler/state.h"
#include "scheduler/store.h"

namespace ringcheck::fleet {

class Saver {
 public:
  Saver(State& state, SchedulerStore& store) : state_(state), store_(store) {}

  void load_roster(const std::string& roster);
  // A note that cannot be read is as good as none: it holds nothing that a verdict depends on.
  JobNote read_note(const std::string& text) const;

  // Starts the writes that are due. Once a result is saved, its job leaves the state.
  void flush();

  bool deposed() const { return deposed_; }
  bool lately_saved(const JobSpec& job) const;

 private:
  SchedulerStore::Done track(Record record);
  void write(Record record);
  void retire(JobId id);
  void save_waits();
  void save_awaited_notes();
  bool awaits_early_trace(JobId job) const;

  State& state_;
  SchedulerStore& store_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  bool deposed_ = false;
  std::set<Record> in_flight_;
  int64_t paused_until_ms_ = 0;
  int64_t due_ms_ = 0;  // For notes and the roster.
  int64_t roster_due_ms_ = 0;
  int64_t waits_due_ms_ = state_.now_ms + kBeatMs;
  std::map<JobId, uint32_t> saved_;  // The newest jobs that ended here, each with its attempt.
};

}  // namespace ringcheck::fleet

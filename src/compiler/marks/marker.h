// Takes a thread's step at once where that loses nothing but for a race, and keeps a state's marks through
// each step. marker.cc has the argument. For one thread at a time.
#pragma once

#include "compiler/marks/races.h"
#include "compiler/pull/outrun_values.h"
#include "compiler/pull/puller.h"

namespace ringcheck::compiler {

class Marker {
 public:
  explicit Marker(const MarkTable& table);

  // The calls below are about this state. Both arguments must last until the next.
  std::optional<Race> open(const uint64_t* state, const Marks& marks);
  // The successors by the one step that stands for all. Empty if there is no such step.
  std::span<const uint64_t> take_at_once();
  // The marks of one of those, or if there were none, of any successor. They last until the next call.
  const Marks& marks_after(const uint64_t* next);

  const Stepper& stepper() const { return stepper_; }
  const Trust& used() const { return used_; }  // By the steps taken at once so far.

 private:
  using Source = MarkTable::Source;

  // marker.cc
  bool take_step_of(uint32_t thread);
  bool commit_for(uint32_t thread);
  void begin_writes();
  bool enable(uint32_t thread, Outlook& outlook);
  uint32_t find_write(const Source& source, uint32_t word) const;
  uint32_t words_before_notice(const Source& source) const;
  uint32_t ready_writes(const Source& source) const;
  bool write_early(uint32_t thread, const Source& source, uint32_t index);

  // lifetimes.cc
  uint32_t outputs_on(EndId end, const uint64_t* state) const;
  uint32_t unsent_outputs(uint32_t thread, const uint64_t* state) const;
  uint32_t outputs_before_step(uint32_t thread) const;
  void add_marks(uint32_t thread, const uint64_t* before, const uint64_t* values);
  void guess_written(const uint64_t* next);
  void age_marks(uint32_t thread, const uint64_t* next);
  uint64_t barriers(const uint64_t* next);

  const MarkTable& table_;
  const NativeModel& model_;
  Stepper stepper_;
  Puller puller_;
  Trials trials_;
  Headway headway_;
  OutrunValues outrun_;
  Trust used_;

  const uint64_t* state_ = nullptr;
  const Marks* marks_ = nullptr;
  std::vector<Outlook> outlooks_;  // By thread.
  uint32_t mover_ = kNone;         // The thread whose step was taken at once.
  bool commits_ = false;           // That step only commits its oldest store.
  std::vector<uint64_t> before_;   // The state after the writes that this step needs.
  std::vector<uint32_t> written_;  // Their words.
  uint64_t early_ = 0;             // Their source.
  std::vector<uint64_t> scratch_;
  std::vector<uint64_t> successors_;
  Marks after_;
};

}  // namespace ringcheck::compiler

// For an expander that finishes each record of a batch before it begins the next.
#pragma once

#include "compiler/model.h"

namespace ringcheck::compiler {

template <typename Base>
class RecordByRecord : public Base {
 public:
  Expansion expand(std::span<const uint64_t> records) final { return begin(records, Task::kExpand); }
  Expansion take_steps(std::span<const uint64_t> records) final { return begin(records, Task::kTakeSteps); }
  Expansion check_states(std::span<const uint64_t> records) final { return begin(records, Task::kCheck); }

 protected:
  using Base::Base;

  enum class Task : uint8_t { kExpand, kTakeSteps, kCheck };

  // Forgets how far it had got within a record.
  virtual void leave_record() = 0;

  std::span<const uint64_t> records_;
  Task task_ = Task::kExpand;
  uint32_t record_ = 0;

 private:
  Expansion begin(std::span<const uint64_t> records, Task task) {
    records_ = records;
    task_ = task;
    record_ = 0;
    leave_record();
    return this->resume();
  }
};

}  // namespace ringcheck::compiler

// Writes the code for memory as one adapter reads and writes it. What it writes to device memory waits in its
// device queue. For any other word, that costs nothing.
#pragma once

#include "compiler/code/codegen.h"

namespace ringcheck::compiler {

class AdapterMemory {
 public:
  // Of the adapter that has this end.
  AdapterMemory(const Codegen& codegen, EndId end);

  Value read(const AddressSpace& space, Value address) const;
  void write(uint32_t array, Value index, Value value, Value strict) const;

  // If entry `index` of the peer's unacknowledged requests samples device memory, makes it wait for what the
  // queue holds now.
  void note_queue(Value index) const;

  // A step.
  void drain(Value index) const;

 private:
  Value awaited(Value size) const;
  void remove(Value index) const;

  const Codegen& codegen_;
  Emitter& code_;
  EndId end_;
  const DeviceLayout* device_ = nullptr;  // If it has a device queue.
};

}  // namespace ringcheck::compiler

// Writes the code for one thread's store buffer: its stores, and the posts that wait behind them.
#pragma once

#include "compiler/code/direction_code.h"

namespace ringcheck::compiler {

// The value of each operand of one post, by its address in the program.
using OperandValues = std::map<const ExprId*, Value>;

class StoreBuffer {
 public:
  StoreBuffer(const Codegen& codegen, uint32_t thread);

  // The word as the thread sees it.
  Value load(uint32_t array, Value index) const;
  void store(uint32_t array, Value index, Value value) const;
  Value holds(uint32_t array, Value index) const;
  void fence() const;  // No later store may pass those that it holds.

  // The post at `pc` joins the send queue, or else the buffer if that holds a store.
  void post(Pc pc, EndId end, const DirectionCode& direction, const OperandValues& values) const;

  // A step: that store reaches memory, and the posts that waited for it join their send queues.
  void commit(Value store, const std::vector<DirectionCode>& directions) const;

 private:
  int64_t send_oldest_post(const std::vector<DirectionCode>& directions) const;

  const Codegen& codegen_;
  Emitter& code_;
  uint32_t thread_;
  const ThreadLayout& state_;
  const std::set<Pc>& sites_;
};

}  // namespace ringcheck::compiler

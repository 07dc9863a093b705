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

  // The post at `pc` joins the send queue, or else the buffer if that holds a store.
  void post(Pc pc, EndId end, const DirectionCode& direction, const OperandValues& values) const;

  // A step: the oldest store reaches memory, and the posts that waited for it join their send queues.
  void commit(const std::vector<DirectionCode>& directions) const;

 private:
  int64_t send_oldest_post(const std::vector<DirectionCode>& directions) const;

  const Codegen& codegen_;
  Emitter& code_;
  uint32_t thread_;
  const ThreadLayout& state_;
  const std::set<Pc>& sites_;
};

}  // namespace ringcheck::compiler

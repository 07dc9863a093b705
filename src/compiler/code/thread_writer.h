// The inside of define_thread(). Control flow is in thread_code.cc, and the steps are in thread_steps.cc.
#pragma once

#include "compiler/code/direction_code.h"
#include "compiler/code/store_buffer.h"

namespace ringcheck::compiler {

class ThreadWriter {
 public:
  ThreadWriter(const Codegen& codegen, std::vector<DirectionCode>& directions, uint32_t thread,
               Function quiet);
  void write();

 private:
  bool live(Pc pc, uint32_t variable) const { return codegen_.plan.liveness.live(id_, pc, variable); }
  Value value(ExprId expr) const;
  void set(uint32_t variable, Value to) const;
  void wake(int64_t agents) const { wakes_.set(wakes_.get() | agents); }

  void note_step(Pc pc) const;
  void note_view(Pc pc) const;
  void log(Pc pc, uint32_t picked, std::initializer_list<Value> results = {}) const;
  void write_entries();
  void write_arrival(Pc pc);
  void write_rest(Pc pc);
  void write_quiet(const Instruction& at);
  void write_instruction(Pc pc);
  void forget_old_values(Pc pc) const;
  void write_round(Pc pc) const;
  void set_element(uint32_t variable, Value index, Value to) const;
  void write_retry(const Instruction& at) const;
  void write_assignment(const Instruction& at) const;

  void for_picked(Pc pc, const std::function<void(uint32_t)>& write_one) const;
  void wait_if(Value blocked, Pc pc) const;

  void check_ownership(const Instruction& at) const;
  void check_loan(const Post& post) const;
  void write_load(const Instruction& at) const;
  void write_cpu_atomic(Pc pc) const;
  void write_acquire(const Instruction& at) const;
  void write_date(const Instruction& at) const;
  void write_store(Pc pc) const;
  void write_delivery(const Instruction& at, uint32_t stream) const;
  void write_post(Pc pc, EndId end) const;
  void write_poll(Pc pc, EndId end) const;
  void write_recv(Pc pc, EndId end) const;
  Value answer(const Instruction& test, EndId end) const;
  void write_test(Pc pc) const;
  void write_any(const Instruction& at) const;
  void write_abort(const Instruction& at) const;
  void write_choose(const Instruction& at) const;

  const Codegen& codegen_;
  Emitter& code_;
  std::vector<DirectionCode>& directions_;
  Function quiet_;
  uint32_t id_;
  const Thread& thread_;
  const ThreadLayout& state_;
  StoreBuffer buffer_;

  Cell wakes_;
  Cell retried_;
  Cell guard_due_;  // An arm has been picked, and the first step of its guard belongs to this merged step.
  Cell caught_up_;  // A load has forgotten old values, so even a guard that fails has changed something.
  Cell all_rounds_;
  Cell arrays_hash_;  // Of the changes to arrays since rounds began to be compared.
  Cell round_hash_;   // Of the round that later ones are compared with.
  Value entry_;
  Value choice_;
  std::vector<Cell> scalars_;
  // By pc: where control arrives, where the step is taken, and where the thread comes to rest.
  std::vector<Block> arrive_;
  std::vector<Block> take_;
  std::vector<Block> rest_;
};

}  // namespace ringcheck::compiler

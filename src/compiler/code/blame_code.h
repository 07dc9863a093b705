// Whether a fault or the protocol caused an error, and which threads have seen it: the twin of
// reference/fabric/blame.h. It writes no code unless Program::tracks_blame.
#pragma once

#include <functional>

#include "compiler/code/direction_code.h"

namespace ringcheck::compiler {

class BlameCode {
 public:
  BlameCode(const Codegen& codegen, const std::vector<DirectionCode>& directions)
      : codegen_(codegen), code_(codegen.code), layout_(codegen.layout), directions_(directions) {}

  // Each writes `step`, which must not leave, and notes the causes of what that does to each end.
  void around_fabric_step(StepKind kind, EndId actor, const std::function<void()>& step) const;
  void around_close(uint32_t thread, const Instruction& at, EndId end,
                    const std::function<void()>& step) const;
  void around_reset(const Instruction& at, EndId end, const std::function<void()>& step) const;

  // Gives what unsee_error() needs, which is not 0.
  Value see_error(uint32_t thread, const Instruction& at, EndId end, Value status) const;
  void unsee_error(uint32_t thread, Value seen) const;

  Value is_excused(const Instruction& abort) const;

 private:
  const Column& own_error(EndId end) const { return layout_.directions[end].own_error; }
  Value answers_fault(const Instruction& at) const;
  void note_errors(const std::vector<EndId>& ends, Value is_own, const std::function<void()>& step) const;

  const Codegen& codegen_;
  Emitter& code_;
  const Layout& layout_;
  const std::vector<DirectionCode>& directions_;
};

}  // namespace ringcheck::compiler

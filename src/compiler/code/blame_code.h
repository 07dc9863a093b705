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
  void note_reuse(EndId end) const;

  void see_error(uint32_t thread, const Instruction& at, EndId end, Value status) const;
  void see_silence(uint32_t thread) const;

  Value is_excused(const Instruction& abort) const;

 private:
  const Column& own_error(EndId end) const { return layout_.directions[end].own_error; }
  const Column& retired(EndId end) const { return layout_.directions[end].retired; }
  Value is_sighted(Value pair, Sighting as) const {
    return layout_.sightings.get(code_, pair) == int64_t{as};
  }
  void set_sighting(Value pair, Sighting to) const { layout_.sightings.set(code_, pair, int64_t{to}); }
  void sight_fault(EndId end) const;
  void sight_mistake(EndId end, Value lasts) const;
  Value answers_fault(const Instruction& at) const;
  void note_errors(const std::vector<EndId>& ends, Value is_own, const std::function<void()>& step) const;

  const Codegen& codegen_;
  Emitter& code_;
  const Layout& layout_;
  const std::vector<DirectionCode>& directions_;
};

// A test that makes its guard fail sees nothing, but that shows only after it has looked.
class TentativeLook {
 public:
  TentativeLook(const Codegen& codegen, uint32_t thread);

  void begin() const;
  void keep() const;
  void take_back() const;  // All that the thread has seen since begin(), unless that was kept.

 private:
  struct Saved {
    uint32_t word;
    int64_t mask;
    Cell bits;
  };

  Emitter& code_;
  Cell is_open_;
  std::vector<Saved> saved_;
};

}  // namespace ringcheck::compiler

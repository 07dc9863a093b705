#include "compiler/code/blame_code.h"

namespace ringcheck::compiler {

Value BlameCode::answers_fault(const Instruction& at) const {
  Value answers = layout_.fault_fired.get(code_);
  for (const uint32_t thread : at.witnesses) {
    answers = answers && !layout_.threads[thread].blamed.get(code_);
  }
  return answers;
}

void BlameCode::note_errors(const std::vector<EndId>& ends, Value is_own,
                            const std::function<void()>& step) const {
  std::vector<Value> had_failed;
  had_failed.reserve(ends.size());
  for (const EndId end : ends) had_failed.push_back(directions_[end].has_failed());
  step();
  for (size_t index = 0; index < ends.size(); ++index) {
    code_.when(is_own && !had_failed[index] && directions_[ends[index]].has_failed(),
               [&] { own_error(ends[index]).set(code_, 1); });
  }
}

void BlameCode::around_fabric_step(StepKind kind, EndId actor, const std::function<void()>& step) const {
  if (!codegen_.program.tracks_blame || !is_of_end(kind) || fails_by_fault(kind)) {
    return step();
  }
  const EndId peer = peer_of(actor);
  const Value is_own = kind != StepKind::kTimeOut
                           ? Value(1)
                           : own_error(peer).get(code_) || layout_.directions[actor].rejoining.get(code_) ||
                                 (layout_.directions[actor].severed.get(code_) &&
                                  !layout_.directions[peer].rejoining.get(code_));
  note_errors({actor, peer}, is_own, step);
}

void BlameCode::around_close(uint32_t thread, const Instruction& at, EndId end,
                             const std::function<void()>& step) const {
  if (!codegen_.program.tracks_blame) return step();
  note_errors({end}, !answers_fault(at) || own_error(peer_of(end)).get(code_), step);
  if (codegen_.program.threads[thread].is_witness) {
    code_.when(!own_error(end).get(code_), [&] { layout_.threads[thread].known_faults.set(code_, end, 1); });
  }
}

void BlameCode::around_reset(const Instruction& at, EndId end, const std::function<void()>& step) const {
  step();
  if (!codegen_.program.tracks_blame) return;
  code_.when(!answers_fault(at) && !directions_[end].error(), [&] { own_error(end).set(code_, 1); });
  for (const EndId each : {end, peer_of(end)}) {
    code_.when(!layout_.directions[end].rejoining.get(code_) && !directions_[each].error(),
               [&] { own_error(each).set(code_, 0); });
  }
  for (const ThreadLayout& thread : layout_.threads) {
    if (thread.known_faults.total_bits() != 0) thread.known_faults.set(code_, end, 0);
  }
}

Value BlameCode::see_error(uint32_t thread, const Instruction& at, EndId end, Value status) const {
  const ThreadLayout& state = layout_.threads[thread];
  const Value blamed = state.blamed.get(code_);
  const Value known = state.known_faults.get(code_, end);
  const Value is_own = status == kRnrExceeded || own_error(end).get(code_);
  const Value is_news = !known || (status == kRetryExceeded && fails_alone(codegen_.program, end));
  state.blamed.set(code_, is_own || (blamed && (!is_news || at.is_joint_look)));
  state.known_faults.set(code_, end, known || !is_own);
  return blamed | known << 1 | int64_t{end + 1} << 2;
}

void BlameCode::unsee_error(uint32_t thread, Value seen) const {
  layout_.threads[thread].blamed.set(code_, seen & 1);
  layout_.threads[thread].known_faults.set(code_, (seen >> 2) - 1, seen >> 1 & 1);
}

Value BlameCode::is_excused(const Instruction& abort) const {
  Value in_error = 0;
  for (const DirectionCode& direction : directions_) {
    in_error = in_error || direction.has_failed();
  }
  return in_error && answers_fault(abort);
}

}  // namespace ringcheck::compiler

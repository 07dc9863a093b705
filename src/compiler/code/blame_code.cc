#include "compiler/code/blame_code.h"

#include <map>

namespace ringcheck::compiler {

Value BlameCode::answers_fault(const Instruction& at) const {
  Value answers = layout_.fault_fired.get(code_);
  for (const uint32_t thread : at.witnesses) {
    answers = answers && !layout_.threads[thread].blamed.get(code_);
  }
  for (const uint32_t thread : at.timers) {
    answers = answers && !layout_.threads[thread].waited_in_vain.get(code_);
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
  const Value retires = !directions_[end].has_failed() && is_sighted(end / 2, kUnseenError);
  note_errors({end}, !answers_fault(at) || own_error(peer_of(end)).get(code_), step);
  code_.when(retires, [&] {
    retired(end).set(code_, 1);
    code_.when(!own_error(end).get(code_), [&] { set_sighting(end / 2, kFreshFault); });
  });
  if (codegen_.program.threads[thread].is_witness) {
    code_.when(!own_error(end).get(code_), [&] { layout_.threads[thread].known_faults.set(code_, end, 1); });
  }
}

void BlameCode::around_reset(const Instruction& at, EndId end, const std::function<void()>& step) const {
  step();
  if (!codegen_.program.tracks_blame) return;
  retired(end).set(code_, 0);
  code_.when(!layout_.directions[end].rejoining.get(code_), [&] { set_sighting(end / 2, kUnseenError); });
  code_.when(!answers_fault(at) && !directions_[end].error(), [&] { own_error(end).set(code_, 1); });
  for (const EndId each : {end, peer_of(end)}) {
    code_.when(!layout_.directions[end].rejoining.get(code_) && !directions_[each].error(),
               [&] { own_error(each).set(code_, 0); });
  }
  for (const ThreadLayout& thread : layout_.threads) {
    if (thread.known_faults.total_bits() != 0) thread.known_faults.set(code_, end, 0);
  }
}

void BlameCode::note_reuse(EndId end) const {
  own_error(end).set(code_, own_error(end).get(code_) || retired(end).get(code_));
  retired(end).set(code_, 0);
}

void BlameCode::sight_fault(EndId end) const {
  const Program& program = codegen_.program;
  code_.when(program.orders_errors ? is_sighted(end / 2, kUnseenError) : 0, [&] {
    for (uint32_t pair = 0; pair < program.queue_pairs.size(); ++pair) {
      code_.when(fail_together(program, pair, end / 2) ? is_sighted(pair, kUnseenError) : 0,
                 [&] { set_sighting(pair, kFreshFault); });
    }
    for (const ThreadLayout& thread : layout_.threads) thread.waited_in_vain.set(code_, 0);
  });
}

void BlameCode::sight_mistake(EndId end, Value lasts) const {
  if (!codegen_.program.queue_pair_of(end).is_fallback) return;
  code_.when(!retired(end).get(code_) && !(lasts && is_sighted(end / 2, kSpentError)), [&] {
    Value stands_in = 0;
    for (const uint32_t other : codegen_.program.queue_pair_of(end).stands_in_for)
      stands_in = stands_in || is_sighted(other, kFreshFault);
    code_.when(lasts, [&] { set_sighting(end / 2, kSpentError); });
    code_.for_range(0, std::ssize(codegen_.program.queue_pairs), [&](Value pair) {
      code_.when(stands_in && is_sighted(pair, kFreshFault), [&] { set_sighting(pair, kSpentError); });
    });
  });
}

void BlameCode::see_error(uint32_t thread, const Instruction& at, EndId end, Value status) const {
  const ThreadLayout& state = layout_.threads[thread];
  const Value counts = at.drains ? status != kFlushed || !retired(end).get(code_) : 1;
  const Value is_own = status == kRnrExceeded || own_error(end).get(code_);
  code_.when(counts && is_own, [&] {
    const Value lasts = own_error(end).get(code_);
    code_.when(at.tries_again && retries(codegen_.program, end) ? lasts : 1,
               [&] { sight_mistake(end, lasts); });
    state.blamed.set(code_, 1);
  });
  code_.when(counts && !is_own, [&] {
    sight_fault(end);
    const Value is_old = state.known_faults.get(code_, end) || is_sighted(end / 2, kSpentError);
    const Value is_news = !is_old || (status == kRetryExceeded && times_out_anew(codegen_.program, end));
    state.blamed.set(code_, state.blamed.get(code_) && (!is_news || at.is_joint_look));
    state.known_faults.set(code_, end, 1);
  });
}

void BlameCode::see_silence(uint32_t thread) const {
  const Program& program = codegen_.program;
  for (EndId end = 0; end < program.ends(); ++end) {
    code_.when(directions_[end].has_failed() && own_error(end).get(code_), [&] { sight_mistake(end, 1); });
    if (!program.queue_pair_of(end).is_srd() || retries(program, end)) continue;
    const Queue& completions = layout_.directions[end].completions;
    code_.for_range(0, completions.size(code_), [&](Value index) {
      code_.when(completions.get(code_, index, Part::kKind) == kRnrExceeded, [&] { sight_mistake(end, 1); });
    });
  }
  for (EndId end = 0; end < program.ends(); ++end) {
    code_.when(directions_[end].has_failed() && !own_error(end).get(code_), [&] { sight_fault(end); });
  }
  const auto has = [&](Sighting sighting) {
    Value found = 0;
    for (uint32_t pair = 0; pair < program.queue_pairs.size(); ++pair)
      found = found || is_sighted(pair, sighting);
    return found;
  };
  layout_.threads[thread].waited_in_vain.set(code_, has(kSpentError) && !has(kFreshFault));
}

Value BlameCode::is_excused(const Instruction& abort) const {
  Value in_error = 0;
  for (const DirectionCode& direction : directions_) {
    in_error = in_error || direction.has_failed();
  }
  return in_error && answers_fault(abort);
}

TentativeLook::TentativeLook(const Codegen& codegen, uint32_t thread)
    : code_(codegen.code), is_open_(code_.cell()) {
  std::map<uint32_t, uint64_t> masks;
  const auto add = [&](const Column& column, size_t size) {
    for (uint32_t index = 0; column.total_bits() != 0 && index < size; ++index) {
      const Place place = column.place(index);
      masks[place.word] |= place.mask << place.shift;
    }
  };
  const Layout& layout = codegen.layout;
  add(layout.threads[thread].blamed, 1);
  add(layout.threads[thread].known_faults, codegen.program.ends());
  add(layout.sightings, codegen.program.queue_pairs.size());
  for (const ThreadLayout& each : layout.threads) add(each.waited_in_vain, 1);
  for (const auto& [word, mask] : masks) saved_.push_back({word, static_cast<int64_t>(mask), code_.cell()});
}

void TentativeLook::begin() const {
  is_open_.set(1);
  for (const Saved& saved : saved_) saved.bits.set(code_.state_word(saved.word) & saved.mask);
}

void TentativeLook::keep() const {
  if (!saved_.empty()) is_open_.set(0);
}

void TentativeLook::take_back() const {
  code_.when(saved_.empty() ? 0 : is_open_.get(), [&] {
    for (const Saved& saved : saved_) {
      code_.set_state_word(saved.word, (code_.state_word(saved.word) & ~saved.mask) | saved.bits.get());
    }
  });
}

}  // namespace ringcheck::compiler

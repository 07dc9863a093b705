#include "compiler/code/thread_code.h"

#include <algorithm>

#include "compiler/code/buffered_calls.h"
#include "compiler/code/crash_code.h"
#include "compiler/code/date_code.h"
#include "compiler/code/memory_code.h"
#include "compiler/code/signal_code.h"
#include "compiler/code/thread_writer.h"
#include "language/rounds.h"
#include "language/signals.h"
#include "language/traverse.h"
#include "merge/counters.h"
#include "merge/fair_goals.h"

namespace ringcheck::compiler {
namespace {

// The finaliser of SplitMix64.
Value scrambled(Value bits) {
  bits = (bits ^ bits >> 30) * static_cast<int64_t>(0xbf58476d1ce4e5b9);
  bits = (bits ^ bits >> 27) * static_cast<int64_t>(0x94d049bb133111eb);
  return bits ^ bits >> 31;
}

}  // namespace

ThreadWriter::ThreadWriter(const Codegen& codegen, std::vector<DirectionCode>& directions, uint32_t thread,
                           Function quiet)
    : codegen_(codegen),
      code_(codegen.code),
      directions_(directions),
      quiet_(quiet),
      id_(thread),
      thread_(codegen.program.threads[thread]),
      state_(codegen.layout.threads[thread]),
      buffer_(codegen, thread),
      wakes_(code_.cell()),
      retried_(code_.cell()),
      guard_due_(code_.cell()),
      caught_up_(code_.cell()),
      all_rounds_(code_.cell()),
      arrays_hash_(code_.cell()),
      round_hash_(code_.cell()),
      entry_(code_.argument() & ((int64_t{1} << kChoiceShift) - 1)),
      choice_(code_.argument() >> kChoiceShift) {
  for (uint32_t variable = 0; variable < thread_.variables.size(); ++variable) {
    scalars_.push_back(live(0, variable) ? code_.cell(thread_.variables[variable].type.low)
                                         : code_.unset_cell());
  }
  for (Pc pc = 0; pc < thread_.code.size(); ++pc) {
    arrive_.push_back(code_.block());
    take_.push_back(is_step(thread_.code[pc].code) ? code_.block() : nullptr);
    rest_.push_back(state_.position_of(pc) >= 0 ? code_.block() : nullptr);
  }
}

void ThreadWriter::write() {
  write_entries();
  std::vector<bool> can_be_first(thread_.code.size());
  walk(thread_, 0, [&](Pc pc) {
    can_be_first[pc] = true;
    return take_[pc] == nullptr;
  });
  for (Pc pc = 0; pc < thread_.code.size(); ++pc) {
    code_.enter(arrive_[pc]);
    if (take_[pc] != nullptr) {
      if (can_be_first[pc] && codegen_.plan.eager[id_][pc])
        code_.leave_if(entry_ == entry_to_try_start(state_), kTaken);
      write_arrival(pc);
      code_.enter(take_[pc]);
      all_rounds_.set(0);
      note_step(pc);
    }
    write_instruction(pc);
    if (rest_[pc] != nullptr) {
      code_.enter(rest_[pc]);
      write_rest(pc);
    }
  }
}

Value ThreadWriter::value(ExprId expr) const {
  return codegen_.evaluate(expr, [&](uint32_t variable, Value index) {
    return thread_.variables[variable].size > 1 ? state_.arrays.at(variable).get(code_, index)
                                                : scalars_[variable].get();
  });
}

void ThreadWriter::set(uint32_t variable, Value to) const {
  if (variable != kNone) {
    scalars_[variable].set(to);
  }
}

void ThreadWriter::note_step(Pc pc) const {
  const Instruction& at = thread_.code[pc];
  if (!codegen_.plan.eager[id_][pc] && at.code != Code::kChoose) {
    codegen_.note_outcome(int64_t{pc + 1} << kPcShift, (int64_t{1} << kIsTestBit) - 1);
    if (at.word.array != kNone) {
      const int64_t first = codegen_.program.arrays[at.word.array].first;
      code_.note(kWordNote, first);  // In case the index fails.
      code_.note(kWordNote, value(at.word.index) + first);
    } else {
      codegen_.note_outcome(value(at.pick.index) << kPickShift);
    }
  }
}

void ThreadWriter::write_entries() {
  std::vector<std::pair<int64_t, Block>> entries;
  for (int64_t position = 0; position < std::ssize(state_.rests); ++position) {
    const Pc pc = state_.rests[position];
    if (codegen_.plan.eager[id_][pc]) {
      entries.emplace_back(entry_to_resume(position).constant, code_.block());
    }
    if (codegen_.plan.starts_step(id_, pc)) {
      entries.emplace_back(entry_to_step(position, 0).constant, code_.block());
    }
  }
  code_.dispatch(entry_, entries, arrive_[0]);
  for (const auto& [entry, block] : entries) {
    const Pc pc = state_.rests[entry / 2];
    code_.enter(block);
    for (uint32_t variable = 0; variable < scalars_.size(); ++variable) {
      if (state_.scalar_of[variable] != kNone && live(pc, variable)) {
        set(variable,
            state_.scalars[state_.scalar_of[variable]].get(code_) + thread_.variables[variable].type.low);
      }
    }
    if (entry % 2 == 0 && thread_.code[pc].pick.index != kNone) {
      code_.note(kWaiterNote, value(thread_.code[pc].pick.index));
    }
    code_.jump(take_[pc]);
  }
}

void ThreadWriter::write_arrival(Pc pc) {
  if (codegen_.plan.eager[id_][pc]) {
    return code_.jump(take_[pc]);
  }
  const Value goes_on = thread_.code[pc].in_guard ? guard_due_.get() : 0;
  guard_due_.set(0);
  code_.branch(goes_on, take_[pc], rest_[pc]);
}

void ThreadWriter::write_rest(Pc pc) {
  const int64_t position = state_.position_of(pc);
  if (thread_.code[pc].in_guard || thread_.code[pc].code == Code::kChoose) {
    // A guard that fails at its first step leaves the thread as it was.
    code_.leave_if(retried_.get() && !caught_up_.get() && entry_ == entry_to_step(position, 0), kNotEnabled);
  }
  std::vector<Value> stored(state_.scalars.size());
  for (uint32_t variable = 0; variable < scalars_.size(); ++variable) {
    if (state_.scalar_of[variable] != kNone && live(pc, variable)) {
      stored[state_.scalar_of[variable]] = scalars_[variable].get() - thread_.variables[variable].type.low;
    }
  }
  std::vector<std::pair<const Column*, Value>> fields = {{&state_.position, position}};
  for (size_t column = 0; column < stored.size(); ++column) {
    fields.emplace_back(&state_.scalars[column], stored[column]);
  }
  Column::set_all(code_, fields);
  for (const auto& [variable, array] : state_.arrays) {
    if (!live(pc, variable)) {
      array.truncate(code_, 0);
    }
  }
  forget_old_values(pc);
  const DateCode dates(codegen_, id_);
  dates.forget_dead(pc);
  dates.renumber();
  code_.leave(wakes_.get());
}

void ThreadWriter::forget_old_values(Pc pc) const {
  for (const auto& [array, use] : codegen_.plan.stale.of(id_)) {
    if (!use.keeps[pc]) {
      OldValues(codegen_, id_, array).forget_all();
    }
  }
}

void ThreadWriter::write_assignment(const Instruction& at) const {
  const Value index = value(at.index);
  const Value assigned = value(at.value);
  const uint32_t size = thread_.variables[at.variable].size;
  if (size == 1) {
    set(at.variable, assigned);
  } else if (at.index != kNone) {
    set_element(at.variable, index, assigned);
  } else {
    code_.for_range(0, size, [&](Value each) { set_element(at.variable, each, assigned); });
  }
}

void ThreadWriter::set_element(uint32_t variable, Value index, Value to) const {
  const auto& array = state_.arrays.at(variable);
  code_.when(thread_.loops != 0 ? all_rounds_.get() >= kFirstComparedRound : 0, [&] {
    const Value place = scrambled(index + (int64_t{variable + 1} << 32));
    arrays_hash_.set(arrays_hash_.get() + scrambled(place + to) - scrambled(place + array.get(code_, index)));
  });
  array.set(code_, index, to);
}

// Rounds are compared by a hash. A collision can only give a violation that does not replay.
void ThreadWriter::write_round(Pc pc) const {
  code_.count_work();
  const Value round = all_rounds_.get() + 1;
  all_rounds_.set(round);
  code_.when(round >= kFirstComparedRound, [&] {
    Value hash = scrambled(arrays_hash_.get() + scrambled(int64_t{pc} + 1));
    for (uint32_t variable = 0; variable < scalars_.size(); ++variable) {
      if (thread_.variables[variable].size == 1 && live(pc, variable)) {
        hash = scrambled(hash + scalars_[variable].get());
      }
    }
    code_.leave_if(round > kFirstComparedRound && hash == round_hash_.get(),
                   status_of(ViolationKind::kEndless));
    round_hash_.set(select(round & (round - 1), round_hash_.get(), hash));
    code_.leave_if(round == kMaxRounds,
                   codegen_.given_up(kOutOfRounds | int64_t{thread_.code[pc].where.line} << kStatusBits));
  });
}

void ThreadWriter::write_retry(const Instruction& at) const {
  const Value again = retried_.get();
  retried_.set(1);
  code_.branch(again, rest_[at.next], arrive_[at.next]);
}

// It starts its merged step, so `other` is a copy.
void ThreadWriter::write_quiet(const Instruction& at) {
  const Value quiet = code_.call(quiet_);
  code_.when(codegen_.program.doorbells.empty() ? 0 : quiet, [&] {
    for (EndId end = 0; end < codegen_.program.ends(); ++end) see_doorbells(codegen_, end);
  });
  set(at.variable, quiet);
}

void ThreadWriter::write_instruction(Pc pc) {
  const Instruction& at = thread_.code[pc];
  if (needs(at.code, of(Condition::kPostsSent))) {
    wait_if(state_.buffered.posts.size(code_), pc);
  }
  for (const uint32_t goal : goals_served(codegen_.program, id_, at)) {
    code_.reach(codegen_.program.goals[goal].point);
    if (codegen_.plan.for_cycles) codegen_.layout.deeds.set(code_, Layout::kServed + goal, 1);
  }
  if (codegen_.plan.for_cycles)
    codegen_.layout.deeds.set(code_, is_move(thread_, at) ? Layout::kMoved : Layout::kTriedGuard, 1);
  if (kInstructions[at.code].orders_loads) {
    forget_old_values(pc);
  }
  // clang-format off
  switch (at.code) {
    case Code::kAssign: write_assignment(at); break;
    case Code::kEvaluate: value(at.value); break;
    case Code::kBranch: return code_.branch(value(at.value), arrive_[at.next], arrive_[at.other]);
    case Code::kJump: case Code::kLeave: break;
    case Code::kAssert: code_.leave_if(!value(at.value), status_of(ViolationKind::kAssertion)); break;
    case Code::kFail: return code_.leave(status_of(ViolationKind::kRange));
    case Code::kReach: code_.reach(at.number); break;
    case Code::kProgress: code_.reach(Points::kProgress); break;
    case Code::kEnterLoop: break;
    case Code::kRound: write_round(pc); break;
    case Code::kAwait: guard_due_.set(0); break;
    case Code::kRetry: return write_retry(at);
    case Code::kEnd: return code_.jump(rest_[pc]);
    case Code::kLoad: write_load(at); note_view(pc); break;
    case Code::kStore: write_store(pc); break;
    case Code::kPost: for_picked(pc, [&](EndId end) { write_post(pc, end); }); break;
    case Code::kPoll: for_picked(pc, [&](EndId end) { write_poll(pc, end); }); break;
    case Code::kRecv: for_picked(pc, [&](EndId end) { write_recv(pc, end); }); break;
    case Code::kPostRecv: post_receive(codegen_, at.number); break;
    case Code::kHasCompletion: case Code::kHasNotice: case Code::kHasRoom: case Code::kFailed: case Code::kDrained: write_test(pc); break;
    case Code::kQuiet: write_quiet(at); break;
    case Code::kClose: for_picked(pc, [&](EndId end) { see_doorbells(codegen_, end); wake(close_end(codegen_, directions_, end)); }); break;
    case Code::kBeginSettle: for_picked(pc, [&](EndId end) { directions_[peer_of(end)].begin_settle(id_); }); break;
    case Code::kFinishSettle: for_picked(pc, [&](EndId end) { wait_if(directions_[peer_of(end)].is_settling(id_), pc); }); break;
    case Code::kReset:
      wait_if(state_.stores.size(code_), pc);
      for_picked(pc, [&](EndId end) { keep_events(codegen_, at.code, end); see_doorbells(codegen_, end); drop_buffered_calls(codegen_, end); wake(reset_end(directions_, end, at.value == kNone ? Value(0) : value(at.value))); }); break;
    case Code::kBeginRevoke:
      wait_if(state_.stores.size(code_), pc);
      change_key(codegen_, at.number);
      for (const DirectionCode& direction : directions_) { direction.await_words(at.number, thread_.revoke_bit); } break;
    case Code::kFinishRevoke:
      for (const DirectionCode& direction : directions_) { wait_if(direction.has_awaited_words(at.number, thread_.revoke_bit), pc); } break;
    case Code::kDeliver: for_picked(pc, [&](uint32_t stream) { log(pc, stream); write_delivery(at, stream); }); break;
    case Code::kAbort: return write_abort(at);
    case Code::kCut: code_.leave_if(has_clock(codegen_.program) && !at.follows_pick ? must_wait_for_clock(codegen_) : 0, kNotEnabled); return code_.leave(at.is_avoidable ? kCutShort : kAborted);
    case Code::kFence: case Code::kAwaitStores: wait_if(state_.stores.size(code_), pc); break;
    case Code::kLoadFence: break;
    case Code::kStoreFence: buffer_.fence(); break;
    case Code::kCpuFetchAdd: case Code::kCpuCompareSwap: write_cpu_atomic(pc); break;
    case Code::kAcquire: write_acquire(at); break;
    case Code::kPersist: write_back(codegen_, at.word.array, value(at.word.index)); break;
    case Code::kStartTimer: start_timer(codegen_, id_, at.number); break;
    case Code::kStopTimer: stop_timer(codegen_, id_, at.number); break;
    case Code::kExpired: set(at.variable, can_expire(codegen_, id_, at.number)); break;
    case Code::kArm: for_picked(pc, [&](EndId end) { arm_queue(codegen_, id_, at, end); }); break;
    case Code::kHasEvent: for_picked(pc, [&](EndId end) { set(at.variable, has_event(codegen_, id_, at, end)); }); break;
    case Code::kGetEvent:
      for_picked(pc, [&](EndId end) { wait_if(state_.stores.size(code_) || !has_event(codegen_, id_, at, end), pc); take_event(codegen_, at, end); }); break;
    case Code::kDate: write_date(at); break;
    case Code::kOutdated: case Code::kRenew: set(at.variable, DateCode(codegen_, id_).check_old_answer(at, value(at.index))); break;
    case Code::kAny: write_any(at); break;
    case Code::kChoose: return write_choose(at);
  }
  // clang-format on
  // No hang has such a step, so it ends the search for a way, which in a form could be as long as the length.
  if (raises_for_good(codegen_.program, thread_, pc)) {
    code_.reach_if(codegen_.layout.paths_are_cut.get(code_), Points::kCountRaised);
  }
  code_.jump(arrive_[at.next]);
}

Function define_thread(const Codegen& codegen, std::vector<DirectionCode>& directions, uint32_t thread,
                       Function quiet) {
  return codegen.code.define("", [&] { ThreadWriter(codegen, directions, thread, quiet).write(); });
}

}  // namespace ringcheck::compiler

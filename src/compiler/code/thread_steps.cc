// The code for each kind of step that a thread can take.
#include "compiler/code/buffered_calls.h"
#include "compiler/code/completion_code.h"
#include "compiler/code/date_code.h"
#include "compiler/code/memory_code.h"
#include "compiler/code/scan_code.h"
#include "compiler/code/signal_code.h"
#include "compiler/code/thread_code.h"
#include "compiler/code/thread_writer.h"
#include "compiler/code/wide_code.h"
#include "language/crashes.h"
#include "language/limits.h"
#include "language/locks.h"
#include "language/traverse.h"
#include "merge/action.h"

namespace ringcheck::compiler {

// A step that starts a merged step is simply not enabled. At an eager one the thread rests.
void ThreadWriter::wait_if(Value blocked, Pc pc) const {
  code_.when(blocked,
             [&] { codegen_.plan.eager[id_][pc] ? code_.jump(rest_[pc]) : code_.leave(kNotEnabled); });
}

void ThreadWriter::write_load(const Instruction& at) const {
  const uint32_t array = at.word.array;
  const Value index = value(at.word.index);
  Value loaded = buffer_.load(array, index);
  const DateCode dates(codegen_, id_);
  const Value date_of_index = dates.of_operands(at);
  Value born = dates.birth(array, index);
  if (codegen_.plan.stale.can_be_stale(id_, at)) {  // So it is not eager, and starts the merged step.
    const OldValues old(codegen_, id_, array);
    const Value age = choice_ / kPerAge;
    code_.leave_if(age > select(buffer_.holds(array, index), 0, old.count_lost_after(index, date_of_index)),
                   kNotEnabled);
    born = old.birth_at_age(index, age);
    caught_up_.set(age < old.count(index));
    loaded = old.at_age(index, age, loaded);
    old.forget_older(index, age);
  }
  WideCode(codegen_, codegen_.program.arrays[array].type.sequence).doubt_blank(array, loaded);
  dates.set_result(at, later(date_of_index, born));
  set(at.variable, loaded);
}

// If the loaded value only decides a branch, the view is which way that goes.
void ThreadWriter::note_view(Pc pc) const {
  const Instruction& load = thread_.code[pc];
  if (codegen_.plan.eager[id_][pc]) {
    return;
  }
  const Instruction& use = thread_.code[load.next];
  const bool unused = load.variable == kNone || !live(load.next, load.variable);
  const bool decides = !unused && use.code == Code::kBranch && !codegen_.program.exprs[use.value].may_fail &&
                       !live(use.next, load.variable) && !live(use.other, load.variable);
  const Value view = unused ? 0 : decides ? value(use.value) != 0 : scalars_[load.variable].get();
  code_.note(kViewNote, view);
  if (decides) {
    codegen_.note_outcome(int64_t{1} << kIsTestBit | view << kHoldsBit);
  }
}

// It comes before any result is set, since that can change an operand.
void ThreadWriter::log(Pc pc, uint32_t picked, std::initializer_list<Value> results) const {
  const int64_t most = codegen_.plan.logged_values;
  if (most == 0) return;
  std::vector<Value> values = {int64_t{id_}, int64_t{pc}, int64_t{picked}};
  for_each_operand(thread_.code[pc], [&](ExprId operand) { values.push_back(value(operand)); });
  values.insert(values.end(), results);
  const Value first = codegen_.layout.logged.get(code_);
  const Value fits = first + std::ssize(values) <= most;
  code_.when(fits, [&] {
    for (int64_t index = 0; const Value& each : values) codegen_.layout.log.set(code_, first + index++, each);
  });
  codegen_.layout.logged.set(code_, select(fits, first + std::ssize(values), most + 1));
}

void ThreadWriter::check_ownership(const Instruction& at) const {
  for (EndId end = 0; end < directions_.size(); ++end) {
    if (codegen_.program.lends(end)) {
      directions_[end].check_store(at.word.array, value(at.word.index));
    }
  }
}

void ThreadWriter::check_loan(const Post& post) const {
  if (post.local.array == kNone) return;
  const Value first = value(post.local.index);
  for (uint32_t other = 0; other < codegen_.program.threads.size(); ++other) {
    if (other == id_ || !codegen_.layout.threads[other].stored.has(post.local.array)) continue;
    code_.for_range(0, post.words, [&](Value word) {
      code_.leave_if(StoreBuffer(codegen_, other).holds(post.local.array, first + word),
                     status_of(ViolationKind::kOwnership));
    });
  }
}

void ThreadWriter::write_cpu_atomic(Pc pc) const {
  const Instruction& at = thread_.code[pc];
  wait_if(state_.stores.size(code_), pc);
  check_ownership(at);
  const uint32_t array = at.word.array;
  const Value index = value(at.word.index);
  const Value old = codegen_.layout.memory[array].get(code_, index);
  const Value operand = value(at.value);
  const bool adds = at.code == Code::kCpuFetchAdd;
  const DateCode dates(codegen_, id_);
  const Value date_of_index = dates.of_operands(at);
  dates.catch_up(array, index);
  const Value date = later(date_of_index, dates.birth(array, index));
  const auto write = [&] {
    dates.note_write(array, index, adds ? date : date_of_index);
    const Value fitted = codegen_.fit(adds ? old + operand : operand, Range(INT64_MIN, INT64_MAX),
                                      codegen_.program.arrays[array].type);
    write_word(codegen_, array, index, fitted, id_);
  };
  if (state_.old_values.contains(array)) {
    OldValues(codegen_, id_, array).forget_older(index, 0);
  }
  const WideCode wide(codegen_, codegen_.program.arrays[array].type.sequence);
  code_.when(adds ? 1 : wide.compare(Op::kEq, old, value(at.last)), write);
  dates.set_result(at, date);
  set(at.variable, old);
}

void ThreadWriter::write_acquire(const Instruction& at) const {
  const uint32_t lock = at.word.array;
  Value is_releasing = 0;
  for (const uint32_t array : state_.stored.arrays()) {
    if (codegen_.program.arrays[array].is_lock) is_releasing = is_releasing || buffer_.holds(array, 0);
  }
  const Value found = select(is_releasing, kHeld, codegen_.layout.memory[lock].get(code_));
  code_.when(!(found & kHeld), [&] {
    write_word(codegen_, lock, 0, found | value(at.value), id_);
    if (takes_lock(codegen_.program, at)) DateCode(codegen_, id_).end_values_lost_before_release(lock);
  });
  set(at.variable, found);
}

void ThreadWriter::write_date(const Instruction& at) const {
  const DateCode dates(codegen_, id_);
  const Value set = value(at.index);
  dates.set_result(at, dates.of_operands(at, value(at.value)), set);
}

void ThreadWriter::write_store(Pc pc) const {
  const Instruction& at = thread_.code[pc];
  if (codegen_.program.cpu == Cpu::kSc) {
    check_ownership(at);
    return codegen_.layout.memory[at.word.array].set(code_, value(at.word.index), value(at.value));
  }
  const Value full = state_.stores.size(code_) >= codegen_.program.stores;
  code_.reach_if(full, Points::full_stores_of(thread_));
  wait_if(full, pc);
  check_ownership(at);
  buffer_.store(at.word.array, value(at.word.index), value(at.value));
  const DateCode dates(codegen_, id_);
  dates.note_write(at.word.array, value(at.word.index), dates.of_operands(at));
}

void ThreadWriter::write_delivery(const Instruction& at, uint32_t stream) const {
  const Stream& declared = codegen_.program.streams[stream];
  const StreamLayout& state = codegen_.layout.streams[stream];
  const Value index = value(at.value) - 1;
  const WideCode wide(codegen_, declared.sequence);
  code_.leave_if(declared.sequence == kNone ? !below(index, declared.messages)
                                            : wide.compare(Op::kGe, index, wide.length() + declared.excess),
                 status_of(ViolationKind::kCorrupt));
  if (declared.ordered) {
    const Value next = state.delivered.get(code_);
    code_.leave_if(
        wide.compare(Op::kNe, index, next),
        select(index < next, status_of(ViolationKind::kDuplicate), status_of(ViolationKind::kSkipped)));
  } else {
    code_.leave_if(state.seen.get(code_, index), status_of(ViolationKind::kDuplicate));
    state.seen.set(code_, index, 1);
  }
  state.delivered.add(code_, 1);
  if (const uint32_t goal = goal_of_stream(codegen_.program, stream); goal != kNone)
    code_.reach(codegen_.program.goals[goal].point);
}

void ThreadWriter::write_post(Pc pc, EndId end) const {
  const DirectionCode& direction = directions_[end];
  wait_if(direction.buffered_places(id_) ||
              (codegen_.plan.is_fenced_post(id_, pc) ? state_.stores.size(code_) : 0),
          pc);
  if (!codegen_.program.queue_pair_of(end).overflows) {
    code_.when(!direction.has_room(id_), [&] {
      code_.reach(codegen_.program.points.full(end / 2, Points::kSendQueue));
      wait_if(1, pc);
    });
  }
  code_.leave_if(codegen_.program.queue_pair_of(end).overflows ? !direction.has_room(id_) : 0,
                 status_of(ViolationKind::kOverflow));
  const Post& post = thread_.code[pc].post;
  OperandValues values;
  for_each_operand(thread_.code[pc], [&](const ExprId& operand) { values[&operand] = value(operand); });
  for (uint32_t word = 0; is_inline(post.verb) && word < post.words; ++word) {
    Value& data = values[&post.values[word]];
    data = codegen_.fit_value_of(post.values[word], data, codegen_.program.arrays[post.remote.array].type);
  }
  if (codegen_.program.lends(end)) check_loan(post);
  log(pc, end);
  direction.lend(post, value(post.local.index));
  buffer_.post(pc, end, direction, values);
  const bool eager = codegen_.plan.directions[end].eager;
  wake((eager ? direction.wake_self() : 0) | direction.wake_senders(id_));
}

void ThreadWriter::write_poll(Pc pc, EndId end) const {
  const DirectionCode& direction = directions_[end];
  wait_if(!direction.has_completion() || hidden_from(codegen_, id_, Code::kPoll, end), pc);
  keep_events(codegen_, Code::kPoll, end);
  buffer_call(codegen_, id_, thread_.code[pc], end,
              codegen_.layout.directions[end].completions.get(code_, 0, Part::kPlaces));
  const auto [status, id] = direction.take_completion();
  log(pc, end, {status, id});
  direction.end_loans();
  set(thread_.code[pc].variable, status);
  set(thread_.code[pc].id_variable, id);
  if (const Pick& pick = thread_.code[pc].pick; pick.completion_queue != kNone) {
    set(thread_.code[pc].which_variable, std::ranges::find(pick.ids, end) - pick.ids.begin());
  }
  wake(direction.wake_senders(id_));
}

void ThreadWriter::write_recv(Pc pc, EndId end) const {
  const DirectionCode& arriving = directions_[peer_of(end)];
  wait_if(!arriving.has_notice() || hidden_from(codegen_, id_, Code::kRecv, end), pc);
  keep_events(codegen_, Code::kRecv, end);
  const Value notice = arriving.take_notice();
  log(pc, end, {notice});
  set(thread_.code[pc].variable, notice);
  arriving.give_back_receives(!buffer_call(codegen_, id_, thread_.code[pc], end, 1));
  wake(arriving.wake_self());
}

// A test still finds what another thread has taken behind its buffered stores.
Value ThreadWriter::answer(const Instruction& test, EndId end) const {
  const DirectionCode& direction = directions_[end];
  switch (test.code) {
    case Code::kHasCompletion: {
      Value found = direction.has_completion();
      for (const EndId each : test.pick.completion_queue == kNone ? std::vector{end} : test.pick.ids) {
        found = found || hidden_from(codegen_, id_, Code::kPoll, each);
      }
      return found;
    }
    case Code::kHasNotice:
      return directions_[peer_of(end)].has_notice() || hidden_from(codegen_, id_, Code::kRecv, end);
    case Code::kHasRoom:
      return direction.has_room(id_);
    case Code::kFailed:
      return direction.has_failed();
    default:  // kDrained. Out of error, the thread's own buffered posts will still go out.
      return direction.drained() &&
             (direction.error() || direction.buffered_places() == direction.buffered_places(id_));
  }
}

void ThreadWriter::write_test(Pc pc) const {
  const Instruction& at = thread_.code[pc];
  for_picked(pc, [&](EndId end) {
    const Value result = answer(at, end);
    if (at.code == Code::kHasRoom) {
      code_.reach_if(!result, codegen_.program.points.full(end / 2, Points::kSendQueue));
    }
    code_.reach_if(at.code == Code::kDrained && result, Points::kDrainedTrue);
    codegen_.note_outcome((result != 0) << kHoldsBit);
    set(at.variable, result);
  });
}

void ThreadWriter::write_any(const Instruction& at) const {
  const WideCode wide(codegen_, sequence_among(codegen_.program, {at.value, at.last}));
  const Value last_choice = wide.near(value(at.last) - value(at.value));
  // In a form the range can also be empty, since the normal form forgets the test that came before the rest.
  code_.leave_if(!below(last_choice, limits::kAnyValues),
                 select(choice_, kNoMoreChoices,
                        codegen_.given_up(kTooManyValues | int64_t{at.where.line} << kStatusBits)));
  code_.leave_if(below(last_choice, choice_), kNoMoreChoices);
  set(at.variable, value(at.value) + choice_);
  if (at.which_variable != kNone) set(at.which_variable, codegen_.layout.paths_are_cut.get(code_));
}

void ThreadWriter::write_abort(const Instruction& at) const {
  Value permitted = 0;
  for (const uint32_t tally : thread_.may_abort)
    permitted = permitted || codegen_.layout.tally.get(code_) == tally;
  code_.leave_if(permitted && must_wait_for_clock(codegen_), kNotEnabled);
  code_.reach_if(permitted, Points::kAborted);
  const bool is_cut = at.is_avoidable && codegen_.plan.cuts != Cuts::kWaysOut;
  code_.leave(select(permitted, is_cut ? kCutShort : kAborted, status_of(ViolationKind::kAbort)));
}

void ThreadWriter::write_choose(const Instruction& at) const {
  std::vector<std::pair<int64_t, Block>> arms;
  for (size_t arm = 1; arm < at.arms.size(); ++arm) {
    arms.emplace_back(arm, arrive_[at.arms[arm]]);
  }
  guard_due_.set(1);
  code_.dispatch(choice_ % kPerAge, arms, arrive_[at.arms[0]]);
}

// Writes the step once for each end or stream that it can name.
void ThreadWriter::for_picked(Pc pc, const std::function<void(uint32_t)>& write_one) const {
  const Instruction& at = thread_.code[pc];
  const uint32_t queue = at.pick.completion_queue;
  const Value index = queue == kNone           ? value(at.pick.index)
                      : polls_shared_queue(at) ? choice_ / kPerAge
                                               : first_completed(codegen_, queue);
  for (size_t i = 0; i < at.pick.ids.size(); ++i) {
    code_.when(i + 1 == at.pick.ids.size() ? 1 : index == i, [&] {
      write_one(at.pick.ids[i]);
      if (enables(at.code, of(Condition::kCompletion))) {
        check_for_overrun(codegen_);
      }
      code_.jump(arrive_[at.next]);
    });
  }
}

}  // namespace ringcheck::compiler

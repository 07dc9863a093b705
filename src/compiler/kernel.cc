// Assembles a kernel from the writers in code/ and forget/.
#include "compiler/code/kernel.h"

#include <fmt/format.h>

#include "base/error.h"
#include "compiler/code/completion_code.h"
#include "compiler/code/scan_code.h"
#include "compiler/code/store_buffer.h"
#include "compiler/code/thread_code.h"
#include "compiler/forget/forget.h"
#include "compiler/pull/shape_keys.h"

namespace ringcheck::compiler {
namespace {

class KernelWriter {
 public:
  KernelWriter(const Codegen& codegen, const ActionTable& table)
      : codegen_(codegen),
        code_(codegen.code),
        program_(codegen.program),
        layout_(codegen.layout),
        table_(table) {
    for (EndId end = 0; end < program_.ends(); ++end) {
      directions_.emplace_back(codegen, end);
    }
    const auto take = [&](const Action& action) { return take_fabric_step(action, action.choice); };
    const Function quiet =
        has_step(program_, Code::kQuiet) ? define_quiet(codegen, directions_, table, take) : nullptr;
    for (uint32_t thread = 0; thread < program_.threads.size(); ++thread) {
      threads_.push_back(define_thread(codegen, directions_, thread, quiet));
    }
    take_eager_steps_ = code_.define("", [&] { take_eager_steps(); });
  }

  void write() {
    constexpr int64_t kEveryone = ~kStatusMask;
    code_.define("start", [&] {
      code_.note(kSpillNote, 0);
      for (uint32_t thread = 0; thread < threads_.size(); ++thread) {
        leave_unless_taken(code_.call(threads_[thread], entry_to_start(layout_.threads[thread])));
      }
      finish_step(code_.call(take_eager_steps_, kEveryone));
    });
    code_.define("resume", [&] {
      code_.copy_other_to_state(layout_.words);
      for (uint32_t thread = 0; thread < threads_.size(); ++thread) {
        code_.when(code_.argument() == thread, [&] {
          code_.leave(
              code_.call(threads_[thread], entry_to_resume(layout_.threads[thread].position.get(code_))));
        });
      }
    });
    define_forget(codegen_, directions_);
    define_checks(codegen_, directions_, table_);
    define_shape_keys(codegen_);
    for (size_t index = 0; index < table_.actions.size(); ++index) {
      code_.define(fmt::format("action{}", index), [&] { write_action(table_.actions[index]); });
    }
  }

 private:
  void leave_unless_taken(Value result) { code_.leave_if(result & kStatusMask, result); }

  // Only a step that is taken counts, since any other may write anything before it gives up.
  void finish_step(Value status) {
    code_.leave(select(status == kTaken && code_.noted(kSpillNote), codegen_.given_up(kSpilled), status));
  }

  // The argument is the wake set. The order is that of the reference checker, so that both meet the same
  // violation.
  void take_eager_steps() {
    const Cell wakes = code_.cell(code_.argument());
    const auto take_one_round = [&] {
      int64_t group = 0;
      Value awake = 0;
      const auto run = [&](int64_t wake, Value able, const std::function<Value()>& agent) {
        if (wake != 0 && wake != std::exchange(group, wake)) {
          awake = wakes.get() & wake;
          wakes.set(wakes.get() & ~wake);
        }
        code_.when(wake != 0 && awake && able, [&] {
          const Value result = agent();
          leave_unless_taken(result);
          wakes.set(wakes.get() | result);
        });
      };
      for (uint32_t thread = 0; thread < threads_.size(); ++thread) {
        const Value position = layout_.threads[thread].position.get(code_);
        const Value eager =
            rests_where(codegen_, thread, [&](Pc pc) { return codegen_.plan.eager[thread][pc]; });
        run(codegen_.wake_thread(thread), eager, [&] {
          const Value result = code_.call(threads_[thread], entry_to_resume(position));
          codegen_.note_outcome((layout_.threads[thread].position.get(code_) != position) << kWokeBit);
          return result;
        });
      }
      for (DirectionCode& direction : directions_) {
        run(direction.wake_self(), 1,
            [&] { return code_.call(code_.define("", [&] { direction.take_eager_steps(); })); });
      }
      wakes.set(wakes.get() & every_wake());
    };
    code_.repeat_while([&] { return wakes.get(); }, take_one_round);
  }

  int64_t every_wake() const {
    int64_t wakes = 0;
    for (uint32_t thread = 0; thread < threads_.size(); ++thread) {
      wakes |= codegen_.wake_thread(thread);
    }
    for (const DirectionCode& direction : directions_) {
      wakes |= direction.wake_self();
    }
    return wakes;
  }

  Value take_fabric_step(const Action& action, Value choice) {
    Function& step = fabric_steps_[&action];
    if (step == nullptr) {
      step = code_.define(
          "", [&] { write_fabric_step(action, action.more_choices ? code_.argument() : action.choice); });
    }
    return code_.call(step, choice);
  }

  void write_action(const Action& action) {
    code_.copy_other_to_state(layout_.words);
    code_.note(kSpillNote, 0);
    const auto choice = [&] { return action.more_choices ? code_.argument() : action.choice; };
    const Value result =
        action.kind == ActionKind::kThread
            ? code_.call(threads_[action.actor],
                         entry_to_step(layout_.threads[action.actor].position_of(action.pc), choice()))
            : take_fabric_step(action, choice());
    if (action.kind != ActionKind::kThread && !program_.completion_queues.empty()) {
      leave_unless_taken(result);
      check_for_overrun(codegen_);
    }
    const bool changes_placement =
        action.kind == ActionKind::kPlace || action.kind == ActionKind::kPieceAtResponder ||
        action.kind == ActionKind::kRepeatWord || action.kind == ActionKind::kAcceptDatagram ||
        action.kind == ActionKind::kRepeatDatagram;
    if (changes_placement && codegen_.plan.dead().ends[action.actor].placement_order) {
      leave_unless_taken(result);
      sort_placement(codegen_, action.actor);
    }
    code_.when(result == kTaken || (result & kStatusMask), [&] { finish_step(result); });
    finish_step(code_.call(take_eager_steps_, result));
  }

  void time_out(const Action& action, Value choice) {
    const DirectionCode& direction = directions_[action.actor];
    code_.leave_if(!direction.has_requests(), kNotEnabled);
    if (action.kind == ActionKind::kTimeOutByLoss) {
      layout_.loss.add(code_, -1);
      code_.reach(Points::kLoss);
    } else if (action.kind == ActionKind::kTimeOutByLinkFailure) {
      layout_.link_failures.add(code_, -1);
      layout_.failed_paths.set(code_, program_.queue_pair_of(action.actor).path, 1);
      code_.reach(Points::kLinkFailure);
    }
    if (fails_alone(program_, action.actor)) {
      direction.fail_request(choice);
      return code_.leave(direction.wake_senders());
    }
    code_.leave(fail_end(directions_, action.actor, kRetryExceeded) | direction.wake_on_accept());
  }

  void refuse_notice(EndId end) {
    code_.leave_if(!directions_[end].finds_no_receive(), kNotEnabled);
    directions_[end].note_empty_pool();
    directions_[end].drop_packets();
    code_.leave(fail_end(directions_, end, kRnrExceeded));
  }

  void discard(EndId end) {
    directions_[end].discard();
    const Cell wakes = code_.cell(directions_[end].wake_on_accept());
    code_.when(!directions_[end].error(),
               [&] { wakes.set(wakes.get() | fail_end(directions_, end, kRetryExceeded)); });
    directions_[end].drop_oldest_packet();
    code_.leave(wakes.get());
  }

  void kill_adapter(const Action& action, Value way) {
    const EndId first = action.actor;
    const bool silently = action.choice != 0;
    Value digits = silently ? way - 1 : 0;
    layout_.nic_failures.add(code_, -1);
    layout_.failed_paths.set(code_, program_.queue_pair_of(first).path, 1);
    code_.reach(Points::kNicFailure);
    int64_t wakes = 0;
    for (const EndId end : unreliable_ends_of_adapter(program_, first)) {
      Value falls_silent = 0;
      if (silently) {
        std::tie(digits, falls_silent) = directions_[end].drop_last_requests(digits);
      }
      wakes |= fail_end(directions_, end, kFlushed);
      directions_[end].fade();
      code_.when(falls_silent, [&] { directions_[end].fall_silent(); });
      directions_[peer_of(end)].lose_placement_queue();
    }
    code_.leave(select(digits == 0, wakes, kNoMoreChoices));
  }

  void write_fabric_step(const Action& action, Value choice) {
    DirectionCode* direction = is_of_thread(action.kind) ? nullptr : &directions_[action.actor];
    const auto leave_if_taken = [&](Value taken, int64_t wakes) {
      code_.leave(select(taken, wakes, kNotEnabled));
    };
    if (is_fault(action.kind) && can_excuse_aborts(program_)) {
      layout_.fault_fired.set(code_, 1);
    }
    // clang-format off
    switch (action.kind) {
      case ActionKind::kThread: die("a thread's step is written with its thread");
      case ActionKind::kCommitStore: return StoreBuffer(codegen_, action.actor).commit(choice, directions_);
      case ActionKind::kFetch: return direction->fetch(choice);
      case ActionKind::kAccept:
        return leave_if_taken(direction->try_accept(), direction->wake_self() | direction->wake_receivers());
      case ActionKind::kAtomic: return direction->run_atomic();
      case ActionKind::kPlace:
        if (program_.queue_pair_of(action.actor).has_pieces()) { return direction->place_any(choice); }
        return codegen_.plan.directions[action.actor].word_places == 0 ? direction->place(choice) : direction->place_unordered(choice);
      case ActionKind::kSample: return direction->sample(choice);
      case ActionKind::kAcknowledge:
        return leave_if_taken(direction->try_acknowledge(), direction->wake_on_accept() | direction->wake_senders());
      case ActionKind::kReturn: return direction->return_result(choice);
      case ActionKind::kVanish: return code_.when(direction->late_pieces(), [&] { direction->lose_late_pieces(); }, [&] { direction->drop_packets(); });
      case ActionKind::kTimeOut: case ActionKind::kTimeOutByLoss: case ActionKind::kTimeOutByLinkFailure:
      case ActionKind::kTimeOutOnFailedPath: return time_out(action, choice);
      case ActionKind::kDrain: return AdapterMemory(codegen_, action.actor).drain(choice);
      case ActionKind::kKillAdapter: return kill_adapter(action, choice);
      case ActionKind::kExecute: return direction->execute(choice);
      case ActionKind::kDropAtomics: direction->drop_atomics(); return code_.leave(direction->wake_on_accept());
      case ActionKind::kFallSilent: return direction->fall_silent();
      case ActionKind::kAcceptStale: return direction->accept_stale(choice);
      case ActionKind::kDiscard: return discard(action.actor);
      case ActionKind::kCatchUp: return direction->catch_up();
      case ActionKind::kExpire: return direction->expire();
      case ActionKind::kLoseStale: return direction->lose_stale();
      case ActionKind::kOvertake: return code_.leave(select(direction->try_overtake(choice), direction->wake_self(), kNoMoreChoices));
      case ActionKind::kNoReceive: return refuse_notice(action.actor);
      case ActionKind::kAnswer: return direction->answer();
      case ActionKind::kPieceAtRequester: case ActionKind::kPieceAtResponder: case ActionKind::kRepeatWord: case ActionKind::kCompleteAny:
      case ActionKind::kResendWord: return direction->move_piece(action.kind, choice);
      case ActionKind::kAcceptDatagram: case ActionKind::kRepeatDatagram: case ActionKind::kDrop: case ActionKind::kDropByLoss:
      case ActionKind::kDropByLinkFailure: return direction->move_datagram(action.kind, choice);
      case ActionKind::kLand: return direction->land(choice);
      case ActionKind::kRaise: return direction->raise();
      case ActionKind::kInvalidate: return direction->invalidate();
      case ActionKind::kDeny: direction->deny(choice); return code_.leave(fail_end(directions_, peer_of(action.actor), kFlushed));
      case ActionKind::kGetDenial:
        code_.leave_if(!direction->denial_is_next(), kNotEnabled);
        return code_.leave(fail_end(directions_, action.actor, kAccess));
    }
    // clang-format on
  }

  const Codegen& codegen_;
  Emitter& code_;
  const Program& program_;
  const Layout& layout_;
  const ActionTable& table_;
  std::vector<DirectionCode> directions_;
  std::vector<Function> threads_;
  std::map<const Action*, Function> fabric_steps_;
  Function take_eager_steps_ = nullptr;
};

}  // namespace

std::string write_kernel(const Plan& plan, const Layout& layout, const ActionTable& table,
                         CodeEffort effort) {
  return make_object(effort,
                     [&](Emitter& code) { KernelWriter(Codegen(plan, layout, code), table).write(); });
}

Kernel::Kernel(const ActionTable& table, std::string_view object)
    : module(object),
      start(module.find("start")),
      scan(module.find("scan")),
      shape_keys(module.find("shape_keys")),
      resume(module.find("resume")),
      forget(module.find("forget")),
      progress(module.find("progress")),
      check_finals(module.find("check_finals")) {
  for (size_t index = 0; index < table.actions.size(); ++index) {
    actions.push_back(module.find(fmt::format("action{}", index)));
  }
}

}  // namespace ringcheck::compiler

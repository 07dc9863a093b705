#include "compiler/code/scan_code.h"

#include <algorithm>

#include "compiler/code/crash_code.h"
#include "compiler/code/kernel.h"
#include "compiler/code/native_rule.h"
#include "compiler/code/open_arms.h"
#include "compiler/code/signal_code.h"
#include "compiler/code/wide_code.h"
#include "language/crashes.h"

namespace ringcheck::compiler {
namespace {

Value processes_ended(const Codegen& codegen) {
  Value progress = 0;
  for (uint32_t id = 0; id < codegen.program.threads.size(); ++id) {
    const Thread& thread = codegen.program.threads[id];
    progress = progress + rests_where(codegen, id, [&](Pc pc) {
                 return !thread.is_service && thread.code[pc].code == Code::kEnd;
               });
  }
  return progress;
}

Value progress_made(const Codegen& codegen) {
  Value progress = processes_ended(codegen);
  for (const StreamLayout& stream : codegen.layout.streams) {
    progress = progress + stream.delivered.get(codegen.code);
  }
  return progress;
}

Value is_exempt(const Codegen& codegen, uint32_t exemption) {
  return exemption == kNone ? 0 : codegen.evaluate(codegen.program.exemptions[exemption].holds, {}) != 0;
}

Value has_ended(const Codegen& codegen, uint32_t thread) {
  return rests_where(codegen, thread,
                     [&](Pc pc) { return codegen.program.threads[thread].code[pc].code == Code::kEnd; });
}

Value is_done(const Codegen& codegen, bool counts_clocks = true) {
  const Program& program = codegen.program;
  Value done = 1;
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    if (const Thread& thread = program.threads[id]; !thread.is_service && (counts_clocks || !thread.is_clock))
      done = done && (has_ended(codegen, id) || is_exempt(codegen, thread.exemption));
  }
  for (uint32_t stream = 0; stream < program.streams.size(); ++stream) {
    done = done && (is_delivered(codegen, stream) || is_exempt(codegen, program.streams[stream].exemption));
  }
  return done;
}

Value is_met(const Codegen& codegen, const ProgressGoal& goal) {
  return goal.stream != kNone ? is_delivered(codegen, goal.stream)
         : goal.is_end        ? has_ended(codegen, goal.threads[0])
                              : 0;
}

// A run that a word has called off has not finished.
Value meets_watched_duties(const Codegen& codegen) {
  Value meets = 1;
  for (const ProgressGoal& goal : codegen.program.goals) {
    if (goal.is_watched) meets = meets && is_met(codegen, goal);
  }
  return meets;
}

Value can_be_cut(const Codegen& codegen) {
  Value can = has_avoidable(codegen.program, Code::kCut) ? 1 : 0;
  for (const Thread& thread : codegen.program.threads) {
    if (std::ranges::none_of(thread.code, &Instruction::is_avoidable)) continue;
    for (const uint32_t tally : thread.may_abort)
      can = can || codegen.layout.tally.get(codegen.code) == tally;
  }
  return can;
}

void write_owes_goal(const Codegen& codegen) {
  for (uint32_t id = 0; const ProgressGoal& goal : codegen.program.goals) {
    codegen.code.when(codegen.code.argument() == id, [&] {
      codegen.code.leave(!is_met(codegen, goal) && !is_exempt(codegen, goal.exemption));
    });
    ++id;
  }
  for (const uint32_t goal :
       codegen.plan.for_cycles ? fair_goals(codegen.program) : std::vector<uint32_t>()) {
    codegen.code.when(codegen.code.argument() == goal, [&] {
      const std::optional<TimerPair> timers = timers_of_goal(codegen.program, goal);
      codegen.code.leave(timers ? holds_up_clock(codegen, *timers) : !is_done(codegen, false));
    });
  }
  codegen.code.leave(
      watches_duties(codegen.program) ? codegen.code.argument() != kAnyGoal || !is_done(codegen) : 1);
}

Value has_crashed(const Codegen& codegen) {
  Value crashed = 0;
  for (uint32_t host = 0; host < codegen.program.hosts.size(); ++host) {
    if (can_crash(codegen.program, host))
      crashed = crashed || codegen.layout.memory[crash_mark_of(codegen.program, host)].get(codegen.code);
  }
  return crashed;
}

void check_properties(const Codegen& codegen, const std::vector<Property>& properties, ViolationKind kind) {
  for (const Property& property : properties) {
    // A function each, since the time to compile one grows with the square of its length.
    const Value status = codegen.code.call(codegen.code.define(
        "", [&] { codegen.code.leave_if(!codegen.evaluate(property.holds, {}), status_of(kind)); }));
    codegen.code.leave_if(status != 0, status);
  }
}

class ScanWriter {
 public:
  ScanWriter(const Codegen& codegen, std::vector<DirectionCode>& directions)
      : codegen_(codegen),
        code_(codegen.code),
        program_(codegen.program),
        layout_(codegen.layout),
        directions_(directions) {}

  void write(const ActionTable& table) {
    const Value flags = code_.call(code_.define(
        "", [&] { check_properties(codegen_, program_.invariants, ViolationKind::kInvariant); }));
    for (const Property& cover : program_.covers) {
      code_.call(code_.define("", [&] { code_.reach_if(codegen_.evaluate(cover.holds, {}), cover.point); }));
    }
    for (size_t first = 0; first < table.actions.size(); first += 64) {
      code_.set_other_word(
          first / 64,
          candidates(
              std::span(table.actions).subspan(first, std::min<size_t>(64, table.actions.size() - first))));
    }
    // Under `progress` too, so that a form in which this is in doubt is split before it is judged.
    const Value done = is_done(codegen_) && !program_.has_progress;
    code_.reach_if(done && !has_crashed(codegen_) && meets_watched_duties(codegen_), Points::kDone);
    code_.leave(flags | select(done, kDone, 0) | select(is_busy(), 0, kMayBeQuiet));
  }

  // Only the steps themselves know exactly when they are enabled, so each candidate is tried and undone.
  void write_quiet(const ActionTable& table, const std::function<Value(const Action&)>& take) const {
    code_.leave_if(is_busy(), 0);
    for (const Action& action : table.actions) {
      if (action.kind != ActionKind::kThread && !is_fault(action.kind)) {
        code_.when(may_be_enabled(action), [&] {
          const Value status = take(action);
          code_.copy_other_to_state(layout_.words);
          code_.note(kSpillNote, 0);
          code_.leave_if(status != kNotEnabled && status != kNoMoreChoices && status != kTryNextChoice, 0);
        });
      }
    }
    code_.leave(1);
  }

 private:
  Value candidates(std::span<const Action> actions) const {
    Value bits = 0;
    std::map<uint32_t, std::vector<uint64_t>> by_position;
    std::map<EndId, std::vector<size_t>> by_end;
    for (size_t index = 0; index < actions.size(); ++index) {
      const Action& action = actions[index];
      if (action.kind == ActionKind::kThread) {
        const ThreadLayout& thread = layout_.threads[action.actor];
        by_position[action.actor].resize(thread.rests.size());
        by_position[action.actor][thread.position_of(action.pc)] |= uint64_t{1} << index;
      } else if (!is_of_end(action.kind)) {
        bits = bits | (may_be_enabled(action) != 0) << index;
      } else {
        by_end[action.actor].push_back(index);
      }
    }
    // Most directions are idle in most states, standbys above all.
    for (const auto& [end, indices] : by_end) {
      const Cell busy_bits = code_.cell();
      code_.when(directions_[end].is_active(), [&] {
        for (const size_t index : indices) {
          busy_bits.set(busy_bits.get() | (may_be_enabled(actions[index]) != 0) << index);
        }
      });
      bits = bits | busy_bits.get();
    }
    for (const auto& [thread, masks] : by_position) {
      bits = bits | code_.table(masks, layout_.threads[thread].position.get(code_));
    }
    return without_closed_arms(codegen_, actions, bits);
  }

  // True only if a step of the fabric or of a store buffer is enabled.
  Value is_busy() const {
    Value busy = 0;
    for (const ThreadLayout& thread : layout_.threads) {
      busy = busy || thread.stores.size(code_);
    }
    for (const auto& [end, device] : layout_.devices) {
      busy = busy || device.queue.size(code_);
    }
    for (EndId end = 0; end < program_.ends(); ++end) {
      const DirectionCode& direction = directions_[end];
      const Value arrives = direction.has_packets() && !direction.error() && !direction.is_refused() &&
                            !direction.item(0, Part::kFence);
      const bool only_words = !layout_.directions[end].item_kinds.has(Item::kNotice);
      busy = busy || direction.placing() != 0 || direction.delayed() != 0 ||
             (arrives && (only_words || (!direction.notices_full() && !direction.pool_is_empty())) &&
              !direction.item_is(0, Item::kProbe));
    }
    return busy;
  }

  Value may_be_enabled(const Action& action) const {
    return native_rule_of(action.kind).may_be_enabled({codegen_, directions_, action});
  }

  const Codegen& codegen_;
  Emitter& code_;
  const Program& program_;
  const Layout& layout_;
  std::vector<DirectionCode>& directions_;
};

}  // namespace

Value is_delivered(const Codegen& codegen, uint32_t id) {
  const Stream& stream = codegen.program.streams[id];
  const WideCode wide(codegen, stream.sequence);
  const Value messages = stream.sequence == kNone ? stream.messages : wide.length() + stream.excess;
  return wide.compare(Op::kEq, codegen.layout.streams[id].delivered.get(codegen.code), messages);
}

Value rests_where(const Codegen& codegen, uint32_t thread, const std::function<bool(Pc)>& holds) {
  const ThreadLayout& state = codegen.layout.threads[thread];
  std::vector<uint64_t> bits((state.rests.size() + 63) / 64);
  for (size_t position = 0; position < state.rests.size(); ++position) {
    bits[position / 64] |= static_cast<uint64_t>(holds(state.rests[position])) << position % 64;
  }
  if (std::ranges::count(bits, 0) == std::ssize(bits)) {
    return 0;
  }
  const Value position = state.position.get(codegen.code);
  return bits.size() == 1 ? codegen.code.table(bits, 0) >> position & 1
                          : codegen.code.table(bits, position >> 6) >> (position & 63) & 1;
}

Function define_quiet(const Codegen& codegen, std::vector<DirectionCode>& directions,
                      const ActionTable& table, const std::function<Value(const Action&)>& take) {
  return codegen.code.define("", [&] { ScanWriter(codegen, directions).write_quiet(table, take); });
}

void define_checks(const Codegen& codegen, std::vector<DirectionCode>& directions, const ActionTable& table) {
  Codegen checks = codegen;
  checks.writing = Codegen::Writing::kScan;
  codegen.code.define("scan", [&] { ScanWriter(checks, directions).write(table); });
  codegen.code.define("progress", [&] {
    codegen.code.leave(select(codegen.program.has_progress ? is_done(checks) : 0, Kernel::kNothingOwed,
                              progress_made(codegen)));
  });
  codegen.code.define("can_be_cut", [&] { codegen.code.leave(can_be_cut(checks)); });
  codegen.code.define("owes_goal", [&] { write_owes_goal(checks); });
  checks.writing = Codegen::Writing::kFinals;
  codegen.code.define("check_finals",
                      [&] { check_properties(checks, codegen.program.finals, ViolationKind::kFinal); });
}

}  // namespace ringcheck::compiler

#include "compiler/marks/trials.h"

namespace ringcheck::compiler {

Trials::Trials(const MarkTable& table, Stepper& stepper)
    : table_(table),
      stepper_(stepper),
      unreal_(table.model.table, table.model.state_words(), table.model.program.points.count),
      from_(stepper_.words),
      to_(stepper_.words) {}

Trial Trials::run(Stepper& stepper, uint32_t action, const uint64_t* state) {
  const Action& listed = table_.model.table.actions[action];
  stepper.kernel = stepper_.kernel;
  const Stepper::Caller caller = stepper.caller();
  const uint64_t outcome = caller.take(action, listed.choice, const_cast<uint64_t*>(state), to_.data());
  Trial trial{.action = action,
              .status = static_cast<uint32_t>(outcome),
              .pc = static_cast<Pc>((outcome >> kPcShift) - 1),
              .is_test = (outcome >> kIsTestBit & 1) != 0,
              .holds = (outcome >> kHoldsBit & 1) != 0};
  if (trial.pc != kNone) {
    const Instruction& at = table_.model.program.threads[listed.actor].code[trial.pc];
    if (at.word.array != kNone) {
      trial.word = caller.noted(kWordNote);
    } else if (is_on_end(at.code)) {
      trial.end = at.pick.ids[outcome % (uint64_t{1} << kPcShift) >> kPickShift];
    }
  }
  return trial;
}

void Trials::look_ahead(uint32_t thread, const uint64_t* state, Outlook& outlook) {
  using enum MarkTable::Commuting;
  const MarkTable::OfThread& facts = table_.threads[thread];
  const PullTable::OfThread& pulled = table_.model.pulls.threads[thread];
  const int64_t position = pulled.position.read(state);
  outlook.commutes = facts.may_commute[position];
  outlook.enabled = 0;
  outlook.loads.clear();
  outlook.awaited = kNone;
  uint32_t open = 0;
  for (uint32_t index = 0; outlook.commutes && index < facts.actions[position]; ++index) {
    const Trial trial = run(pulled.positions[position].action + index, state);
    const MarkTable::Commuting how = trial.pc == kNone ? kAlways : facts.steps[trial.pc];
    const bool is_taken = trial.status == kTaken;
    outlook.enabled += is_taken ? 1 : 0;
    outlook.action = is_taken ? trial.action : outlook.action;
    open += is_taken || how != kAlways ? 1 : 0;
    if (how == kNever || (!is_taken && is_enabled(trial.status))) {
      outlook.commutes = false;
    } else if (how == kIfMarked) {
      outlook.commutes = !table_.buffers(thread, trial.word, state);
      if (table_.model.table.actions[trial.action].choice < kPerAge) outlook.loads.push_back(trial);
    } else if (how != kAlways && !(how == kIfTrue ? trial.holds : is_taken)) {
      const Code code = pulled.steps[trial.pc].at->code;
      outlook.commutes = !is_taken && (code == Code::kRecv || code == Code::kHasNotice);
      outlook.awaited = trial.end;
    }
  }
  outlook.commutes = outlook.commutes && (outlook.awaited == kNone || open == 1);
}

// Goes down to the first value with the same view, and then up from there. `is_whole` says that it found it.
Mark Trials::widened(Mark mark, const Trial& load, const uint64_t* state, bool& is_whole) {
  constexpr uint64_t kLeastReach = 256;
  const Place place = table_.place_of(load.word);
  const uint64_t values = table_.values_of(load.word);
  const uint64_t reach = std::min(values - 1, std::clamp<uint64_t>(uint64_t{4} * table_.model.program.words,
                                                                   kLeastReach, Mark::kMostMore));
  std::copy_n(state, from_.size(), from_.begin());
  const auto view = [&](uint64_t value) {
    place.write(from_.data(), static_cast<int64_t>(value % values) + table_.type_of(load.word).low);
    return run(unreal_, load.action, from_.data()).holds;
  };
  const bool own = view(mark.first);
  uint64_t more = 0;
  while (more < reach && view(mark.first + values - more - 1) == own) ++more;
  is_whole = more < reach || more + 1 == values;
  mark.first = more + 1 == values ? 0 : (mark.first + values - more) % values;
  while (more + 1 < reach && view(mark.first + more + 1) == own) ++more;
  mark.more = more;
  return mark;
}

Mark Trials::mark_of(const Trial& load, const uint64_t* state, int64_t value) {
  constexpr size_t kMostKnown = 1 << 14;
  const MarkTable::OfThread& thread = table_.threads[table_.model.table.actions[load.action].actor];
  Mark mark;
  mark.first = value - table_.type_of(load.word).low;
  mark.reader = thread.reader;
  mark.word = load.word;
  if (!load.is_test) return mark;
  key_.assign(1, load.action);
  for (const auto& [word, mask] : thread.locals) key_.push_back(state[word] & mask);
  if (known_.size() > kMostKnown) known_.clear();
  std::vector<Mark>& known = known_[key_];
  for (const Mark each : known) {
    if (each.allows(mark.first, 0, table_.values_of(load.word))) return each;
  }
  bool is_whole = false;
  mark = widened(mark, load, state, is_whole);
  if (is_whole) known.push_back(mark);
  return mark;
}

}  // namespace ringcheck::compiler

#include "merge/dead/slots.h"

#include <algorithm>
#include <utility>

#include "merge/dead/local_run.h"
#include "merge/plan.h"

namespace ringcheck {
namespace {

constexpr size_t kMostStandIns = 64;

// The delivery must be part of the load's merged step, or the thread would rest with the value.
std::optional<Delivery> delivered_after(const Plan& plan, uint32_t id, Pc load, int64_t value) {
  const Program& program = plan.program;
  const Thread& thread = program.threads[id];
  const LocalRun run(program, thread, load, value,
                     std::vector<std::optional<int64_t>>(thread.variables.size()));
  const Instruction& at = thread.code[run.path.back()];
  if (at.code != Code::kDeliver || !plan.eager[id][run.path.back()]) {
    return std::nullopt;
  }
  const int64_t index = run.value(program, at.pick.index).value_or(-1);
  const int64_t number = run.value(program, at.value).value_or(0);
  if (index < 0 || index >= std::ssize(at.pick.ids) || number < 1 ||
      number > program.streams[at.pick.ids[index]].messages) {
    return std::nullopt;
  }
  // A form does not know how many messages such a stream has delivered.
  if (program.streams[at.pick.ids[index]].sequence != kNone) {
    return std::nullopt;
  }
  return Delivery{at.pick.ids[index], static_cast<uint32_t>(number)};
}

}  // namespace

Slots find_slots(const Plan& plan, uint32_t array) {
  const Program& program = plan.program;
  std::vector<std::pair<uint32_t, Pc>> loads;
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    const std::vector<Instruction>& code = program.threads[thread].code;
    for (Pc pc = 0; pc < code.size(); ++pc) {
      if (code[pc].code == Code::kLoad && code[pc].word.array == array) {
        loads.emplace_back(thread, pc);
      }
    }
  }
  Slots slots{array};
  std::map<Delivery, int64_t> values;
  const Type& type = program.arrays[array].type;
  for (int64_t offset = 0; !loads.empty() && offset <= type.high - type.low; ++offset) {
    const int64_t value = type.low + offset;
    const std::optional<Delivery> message = delivered_after(plan, loads[0].first, loads[0].second, value);
    if (message && std::ranges::all_of(loads, [&](const auto& load) {
          return delivered_after(plan, load.first, load.second, value) == message;
        })) {
      slots.messages[value] = *message;
      values.try_emplace(*message, value);
    }
  }
  uint32_t stream = kNone;
  for (const auto& [message, value] : values) {
    if (std::exchange(stream, message.stream) != message.stream || !program.streams[stream].ordered) {
      slots.stand_ins.push_back(value);
    }
  }
  return slots.messages.size() > 1 && slots.stand_ins.size() <= kMostStandIns ? slots : Slots{array};
}

}  // namespace ringcheck

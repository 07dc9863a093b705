#include "reference/trace/step_words.h"

#include <fmt/format.h>

#include <algorithm>

#include "language/locks.h"
#include "reference/fabric/names.h"
#include "reference/fabric/rules.h"

namespace ringcheck {
namespace {

std::string words_for_lock(const Program& program, const State& before, const Instruction& at,
                           int64_t found) {
  const Array& lock = program.arrays[at.word.array];
  const std::string named = lock.name == kHostsLock ? "" : " " + lock.name;
  if (at.code == Code::kStore) return named.empty() ? "leaves its atomic block" : "releases the lock" + named;
  if ((before.memory[lock.first] & kHeld) != 0) return fmt::format("finds the lock{} taken", named);
  if ((found & kHeld) != 0) return "waits for its own release of a lock";
  if (!takes_lock(program, at)) return fmt::format("finds the lock{} free, ahead of its turn", named);
  return named.empty() ? "enters an atomic block" : "takes the lock" + named;
}

void add_signal(const Fabric& fabric, const State& before, uint32_t thread, StepWords& words) {
  const Instruction& at = fabric.instruction(before, thread);
  if (is_on_timer(at.code)) {
    const std::string& name = fabric.program().timers[at.number].name;
    words.action += fabric.program().threads[thread].is_clock
                        ? fmt::format(" that nothing holds {} back", name)
                    : at.code == Code::kExpired ? fmt::format(" expired({})", name)
                                                : " " + name;
    return;
  }
  const bool of_notices = at.number != 0;
  words.action += fmt::format(" the {} of {}", of_notices ? "notices" : "completions",
                              operand_name(fabric, before, thread));
  if (at.code == Code::kArm && rules::holds(fabric, before, thread, fabric.picked(before, thread),
                                            of_notices ? Condition::kNotice : Condition::kCompletion))
    words.detail = ", but what is already there gives no event";
}

// What a thread's step works on, and what came of it.
StepWords words_for_thread(const Fabric& fabric, const State& before, Step step, int64_t result,
                           std::string_view label, uint32_t notation) {
  const Program& program = fabric.program();
  const uint32_t thread = step.actor;
  const Instruction& at = fabric.instruction(before, thread);
  const InstructionRow& row = kInstructions[at.code];
  StepWords words{std::string(row.told.empty() ? row.name : row.told)};
  if (at.code == Code::kPost) {
    const std::string call = words_for_post(fabric, before, thread).call;
    const size_t values = std::min(call.find(',', call.find(',') + 1), call.size());
    const bool buffered = !before.threads[thread].stores.empty();
    const EndState& end = before.ends[fabric.picked(before, thread)];
    return {fmt::format("{} {}{}", row.told, label, call.substr(0, values)),
            call.substr(values) + (buffered     ? ", which waits in its store buffer"
                                   : end.silent ? ", which gets no completion from the dead adapter"
                                   : end.error  ? ", which will be FLUSHED"
                                                : "")};
  }
  if (at.code == Code::kAny && !at.text.empty()) {
    return {at.text, result != 0 ? ": yes" : ": no"};
  }
  if (at.code == Code::kFence && !at.text.empty()) {
    return {at.text};
  }
  if (at.code == Code::kLoad && program.arrays[at.word.array].is_crash_mark) {
    return {fmt::format("tests suspects({})", program.hosts[program.arrays[at.word.array].host]),
            result != 0 ? ": true" : ": false"};
  }
  if (at.code == Code::kPersist) {
    const uint32_t address = fabric.address(before, thread, at.word);
    return {fmt::format("{} {}", row.told, word_name(fabric, address)),
            fmt::format(" = {}", word_value(fabric, address, before.memory[address]))};
  }
  if (at.code == Code::kStore && !at.text.empty()) {
    return {at.text, ", whose store waits in its store buffer"};
  }
  if (const uint32_t pool = pool_rung_by(program, at); pool != kNone) {
    return {"posts a receive to " + program.pools[pool].name, ", which waits in its store buffer"};
  }
  if (is_on_lock(program, at)) {
    return {words_for_lock(program, before, at, result)};
  }
  if (is_on_timer(at.code) || is_on_events(at.code)) {
    add_signal(fabric, before, thread, words);
  } else if (is_on_end(at.code)) {
    const std::string& name = operand_name(fabric, before, thread);
    words.action += is_test(at.code) ? fmt::format(" {}({})", row.name, name) : " " + name;
    if (at.code == Code::kReset && at.value != kNone) {
      words.detail = fmt::format(" for connection {}", fabric.operand(before, thread, at.value));
    }
  } else if (is_on_region(at.code)) {
    words.action += " " + program.regions[at.number].name;
  } else if (at.code == Code::kPostRecv) {
    words.action += " " + program.pools[at.number].name;
  } else if (is_on_stream(at.code)) {
    words.detail = fmt::format(" {} on {}", fabric.operand(before, thread, at.value),
                               program.streams[fabric.picked(before, thread)].name);
  } else if (at.word.array != kNone) {
    notation = program.arrays[at.word.array].type.notation;
    words.action += " " + word_name(fabric, fabric.address(before, thread, at.word));
    words.detail =
        fmt::format(" = {}{}", value_text(program, notation, fabric.operand(before, thread, at.value)),
                    buffers_store(program, at.code) ? " in its store buffer" : "");
  } else if (!at.arms.empty()) {
    words.detail = fmt::format(": arm {} of {}", step.which + 1, at.arms.size());
  }
  const std::string of_request = label.empty() ? "" : fmt::format(" ({})", label.substr(0, label.size() - 1));
  const std::string told = value_text(program, notation, result);
  // clang-format off
  switch (row.gives) {
    case InstructionRow::kNothing: break;
    case InstructionRow::kValue: case InstructionRow::kWord: words.detail = " = " + told; break;
    case InstructionRow::kStatus: words.detail = fmt::format(": {}{}", name_of(static_cast<Status>(result)), of_request); break;
    case InstructionRow::kPayload: case InstructionRow::kChoice: words.detail = ": " + told + of_request; break;
    case InstructionRow::kTruth: words.detail = result != 0 ? ": true" : ": false"; break;
  }
  // clang-format on
  if (at.code == Code::kLoad && step.which > 0) {
    words.detail += ", an old value";
  } else if (at.is_late) {
    words.detail += ", late";
  }
  if (is_on_end(at.code) && !at.shows_at_once && !before.threads[thread].stores.empty() &&
      program.threads[thread].buffered_call(at.code, fabric.picked(before, step)) != kNone) {
    words.detail += ", which shows only behind its buffered stores";
  }
  return words;
}

}  // namespace

PostWords words_for_post(const Fabric& fabric, const State& state, uint32_t thread) {
  const Post& post = fabric.instruction(state, thread).post;
  std::string arguments;
  if (post.remote.array != kNone) {
    arguments += ", " + word_name(fabric, fabric.address(state, thread, post.remote));
  }
  const Program& program = fabric.program();
  std::vector<std::string> values;
  values.reserve(post.values.size());
  for (const ExprId value : post.values) {
    const uint32_t notation =
        post.verb == Verb::kFetchAdd ? kNone : program.arrays[post.remote.array].type.notation;
    values.push_back(value_text(program, notation, fabric.operand(state, thread, value)));
  }
  if (is_inline(post.verb) && values.size() > 1) {
    arguments += fmt::format(", {{{}}}", fmt::join(values, ", "));
  } else if (!values.empty()) {
    arguments += fmt::format(", {}", fmt::join(values, ", "));
  }
  if (has_source(post.verb) || is_read(post.verb)) {
    arguments += ", " + word_name(fabric, fabric.address(state, thread, post.local));
    arguments += post.words > 1 ? fmt::format(", words = {}", post.words) : "";
  }
  arguments += post.covers > 1 && post.remote.array != kNone ? fmt::format(", words = {}", post.covers) : "";
  arguments += post.persists ? ", type = persistent" : "";
  if (post.notice != kNone) {
    arguments += fmt::format(", {}{}", is_send(post.verb) ? "" : "imm = ",
                             value_text(program, post.notation, fabric.operand(state, thread, post.notice)));
  }
  std::string grant;
  if (post.region != kNone) {
    grant = post.key == kNone ? ", revoke = " + program.regions[post.region].name
                              : fmt::format(", key = {}", fabric.operand(state, thread, post.key));
  }
  arguments += post.strict ? ", strict = true" : "";
  const std::string& queue_pair = program.queue_pair_of(fabric.picked(state, thread)).name;
  return {fmt::format("{}({}{}{})", name_of(post.verb), queue_pair, arguments, grant),
          fmt::format("{}{}", name_of(post.verb), arguments)};
}

StepWords words_for(const Fabric& fabric, const State& before, Step step, const Effects& effects,
                    std::string_view label, uint32_t notation) {
  if (step.kind == StepKind::kThread) {
    return words_for_thread(fabric, before, step, effects.result, label, notation);
  }
  const rules::Subject subject = rules::rule_of(step.kind).subject({fabric, before, step});
  const QueuePair none;
  const QueuePair& queue_pair = is_of_end(step.kind) ? fabric.program().queue_pair_of(step.actor) : none;
  const std::string word = subject.address == kNone ? "" : word_name(fabric, subject.address);
  const std::string value = word.empty() ? value_text(fabric.program(), notation, subject.value)
                                         : word_value(fabric, subject.address, subject.value);
  const std::string request = fmt::format("{}{}", label, subject.verb);
  const auto fill = [&](std::string_view pattern) {
    return fmt::format(fmt::runtime(pattern), fmt::arg("word", word), fmt::arg("value", value),
                       fmt::arg("request", request), fmt::arg("qp", queue_pair.name),
                       fmt::arg("path", queue_pair.path_number));
  };
  const StepRow& row = kSteps[step.kind];
  const std::string_view told = !subject.told.empty() ? subject.told
                                : word.empty()        ? row.told
                                                      : row.told_of_word;
  const size_t bar = told.find('|');
  return {fill(told.substr(0, bar)), (bar == told.npos ? "" : fill(told.substr(bar + 1))) + subject.remark};
}

}  // namespace ringcheck

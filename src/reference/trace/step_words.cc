#include "reference/trace/step_words.h"

#include <fmt/format.h>

#include <algorithm>

#include "reference/fabric/names.h"
#include "reference/fabric/rules.h"

namespace ringcheck {
namespace {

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
                                   : end.error  ? ", which is FLUSHED at once"
                                                : "")};
  }
  if (at.code == Code::kAny && !at.text.empty()) {
    return {at.text, result != 0 ? ": yes" : ": no"};
  }
  if (const uint32_t pool = pool_rung_by(program, at); pool != kNone) {
    return {"posts a receive to " + program.pools[pool].name, ", which waits in its store buffer"};
  }
  if (is_on_lock(program, at)) {
    return {at.code == Code::kStore ? "leaves its atomic block"
            : result == 0           ? "enters an atomic block"
                                    : "finds the lock taken"};
  }
  if (is_on_end(at.code)) {
    const std::string& name = operand_name(fabric, before, thread);
    words.action += is_test(at.code) ? fmt::format(" {}({})", row.name, name) : " " + name;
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
  return words;
}

// What a step of the fabric works on.
struct Subject {
  std::string_view verb;
  uint32_t address = kNone;  // Of the word that it moves.
  int64_t value = 0;
  std::string remark;
};

Subject arriving(const State& before, EndId end, const Packet& packet, bool runs) {
  Subject subject{name_of(packet.verb), has_target(packet.verb) ? packet.address : kNone};
  subject.remark = before.ends[end].error ? ", after its sender's error" : "";
  if (is_atomic(packet.verb) && runs) {
    const int64_t old = before.memory[packet.address];
    subject.remark +=
        fmt::format(": it reads {}{}", old, rules::update_of(packet, old) ? "" : ", so the compare fails");
  }
  return subject;
}

// A piece's step is told like the one that it stands for on a reliable connection.
StepKind told_as(const State& before, Step step) {
  if (step.kind != StepKind::kPieceAtRequester && step.kind != StepKind::kPieceAtResponder) {
    return step.kind;
  }
  const PieceStage stage = before.ends[step.actor].pieces[step.which].stage;
  return stage == PieceStage::kUnfetched   ? StepKind::kFetch
         : stage == PieceStage::kResult    ? StepKind::kAcknowledge
         : stage == PieceStage::kUnsampled ? StepKind::kSample
                                           : StepKind::kAccept;
}

Subject subject_of_piece(const Program& program, const State& before, Step step) {
  const SrdPiece& piece = before.ends[step.actor].pieces[step.which];
  if (step.kind == StepKind::kCompleteAny) {
    return {.verb = "request", .remark = piece.stage == PieceStage::kRefused ? ": it found no receive" : ""};
  }
  if (step.kind == StepKind::kResendWord) {
    return {"write_from", piece.local, before.memory[piece.local]};
  }
  // clang-format off
  switch (piece.stage) {
    case PieceStage::kUnfetched: return {"write_from", piece.local, before.memory[piece.local]};
    case PieceStage::kRead: return {"read"};
    case PieceStage::kUnsampled: return {"read", piece.remote, before.memory[piece.remote]};
    case PieceStage::kResult: return {"read", piece.local, piece.value};
    case PieceStage::kNotice: return {.verb = "notice", .remark = rules::receive_wait(program, before, peer_of(step.actor)) == rules::Wait::kNot ? "" : ", but drops it for want of a receive"};
    default: return {"write", piece.remote, piece.value};
  }
  // clang-format on
}

Subject subject_of_datagram(const Program& program, const State& before, Step step) {
  const EndId responder = peer_of(step.actor);
  if (step.kind == StepKind::kDrop) {
    return {.verb = "send",
            .remark = before.ends[responder].error ? ", because the other end is in error"
                                                   : ", because its path has failed"};
  }
  const bool is_dropped = kSteps[step.kind].actor == StepRow::kPeer &&
                          rules::receive_wait(program, before, responder) != rules::Wait::kNot;
  return {.verb = "send", .remark = is_dropped ? ", but drops it for want of a receive" : ""};
}

Subject subject_of(const Fabric& fabric, const State& before, Step step) {
  const StepRow& row = kSteps[step.kind];
  if (step.kind == StepKind::kCommitStore) {
    const BufferedStore& store = before.threads[step.actor].stores[step.which];
    const auto posts = std::ranges::count(before.threads[step.actor].posts, 1U, &BufferedPost::ahead);
    return {"", store.address, store.value,
            step.which > 0 ? ", ahead of an older store"
            : posts == 0   ? ""
            : posts == 1   ? ", and the post behind it goes on"
                           : ", and the posts behind it go on"};
  }
  if (step.kind == StepKind::kDrain) {
    const DeviceWord& word = before.device_queues[step.actor][step.which];
    return {"", word.address, word.value};
  }
  if (step.kind == StepKind::kKillAdapter) {
    return {.remark = step.which == 0   ? ""
                      : step.which == 1 ? ", and gives no more completions"
                                        : ", and gives only some more completions"};
  }
  if (step.kind == StepKind::kFallSilent) {
    return {.remark = " on " +
                      fabric.program().queue_pair_of(rules::end_to_fall_silent(fabric, before, step)).name};
  }
  if (step.kind == StepKind::kDiscard || step.kind == StepKind::kCatchUp) {
    return {name_of(before.ends[step.actor].in_flight.front().verb)};
  }
  if (row.subject == StepRow::kItem) {
    const Pending& item = before.ends[step.actor].placement[step.which];
    return {"", item.kind == Pending::kNotice ? kNone : item.address, item.value};
  }
  if (row.subject == StepRow::kNoRequest || row.subject == StepRow::kOldestPacket) {
    return step.kind == StepKind::kAccept
               ? arriving(before, step.actor, before.ends[step.actor].in_flight.front(),
                          fabric.program().queue_pair_of(step.actor).ordered_atomics)
               : Subject();
  }
  if (row.subject == StepRow::kAcceptedNotice) {
    const EndState& end = before.ends[step.actor];
    return step.kind == StepKind::kRaise ? Subject{.value = end.notices.end()[-int64_t{end.delayed}]}
                                         : Subject{"send"};
  }
  if (row.subject == StepRow::kPiece) {
    return subject_of_piece(fabric.program(), before, step);
  }
  if (row.subject == StepRow::kDatagram) {
    return subject_of_datagram(fabric.program(), before, step);
  }
  if (step.kind == StepKind::kDeny) {
    return {name_of(rules::denied_by(fabric.program(), before, step).verb)};
  }
  if (step.kind == StepKind::kLoseStale) {
    return {name_of(before.ends[step.actor].stale.back().verb)};
  }
  if (step.kind == StepKind::kAcceptStale) {
    return arriving(before, step.actor, before.ends[step.actor].stale[step.which],
                    fabric.program().queue_pair_of(step.actor).ordered_atomics);
  }
  if (row.subject == StepRow::kAnyPacket) {
    Subject subject = arriving(before, step.actor, before.ends[step.actor].in_flight[step.which], false);
    subject.remark += step.which == 0 ? ", ahead of its notice" : ", ahead of earlier packets";
    return subject;
  }
  if (row.subject == StepRow::kUnexecuted) {
    const Packet& atomic = before.ends[step.actor].unexecuted[step.which].packet;
    return step.kind == StepKind::kExecute ? arriving(before, step.actor, atomic, true)
                                           : Subject{name_of(atomic.verb), atomic.address};
  }
  const Request& request = before.ends[step.actor].requests[rules::request_of(before, step)];
  const Access words = kVerbs[request.verb].words;
  Subject subject{name_of(request.verb)};
  if (const int roles = (row.words.reads & words.reads) | (row.words.writes & words.writes);
      roles != 0 && !has_landed(request)) {
    subject.address = ((roles & Access::kLocal) != 0 ? request.local : request.remote) + step.which;
    subject.value = reads_memory(step.kind)
                        ? rules::adapter_reads(fabric, before, scene_of(step), subject.address)
                        : request.data[step.which].value;
  }
  if (step.kind == StepKind::kTransmit && packets_of(request) > 1) {
    subject.remark = fmt::format(", packet {} of {}", request.transmitted + 1, packets_of(request));
  }
  return subject;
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
  Subject subject = subject_of(fabric, before, step);
  if ((step.kind == StepKind::kPlace || step.kind == StepKind::kAcknowledge ||
       step.kind == StepKind::kLand) &&
      subject.address != kNone && fabric.program().arrays[fabric.array_of(subject.address)].device) {
    subject.remark += ", into its device queue";
  }
  if (step.kind == StepKind::kCommitStore) {
    if (const uint32_t pool = fabric.program().arrays[fabric.array_of(subject.address)].doorbell_of;
        pool != kNone) {
      return {"makes visible its receive in " + fabric.program().pools[pool].name, subject.remark};
    }
  }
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
  if (step.kind == StepKind::kAcknowledge && queue_pair.is_ud()) {
    return {fill("completes {request} on {qp}"), ", which says only that it was sent"};
  }
  if (step.kind == StepKind::kTimeOut && !before.ends[peer_of(step.actor)].error) {
    return {fill("times out on {qp}"), ", because only one end has been reset"};
  }
  const std::string_view told =
      word.empty() ? kSteps[told_as(before, step)].told : kSteps[told_as(before, step)].told_of_word;
  const size_t bar = told.find('|');
  return {fill(told.substr(0, bar)), (bar == told.npos ? "" : fill(told.substr(bar + 1))) + subject.remark};
}

}  // namespace ringcheck

#include "reference/trace/step_words.h"

#include <fmt/format.h>

#include "reference/fabric/names.h"
#include "reference/fabric/rules.h"

namespace ringcheck {
namespace {

std::string equals(int64_t value) { return fmt::format(" = {}", value); }

StepWords words_for_call(const Fabric& fabric, const State& before, uint32_t thread, int64_t result,
                         std::string_view label) {
  const EndId end = fabric.picked(before, thread);
  const std::string& name = fabric.program().queue_pair_of(end).name;
  const auto test = [&](std::string_view call) {
    return StepWords{fmt::format("tests {}({})", call, name), result != 0 ? ": true" : ": false"};
  };
  const std::string of_request = label.empty() ? "" : fmt::format(" ({})", label.substr(0, label.size() - 1));
  switch (fabric.instruction(before, thread).code) {
    case Code::kPost: {
      const std::string call = words_for_post(fabric, before, thread).call;
      const size_t values = std::min(call.find(',', call.find(',') + 1), call.size());
      return {fmt::format("posts {}{}", label, call.substr(0, values)),
              call.substr(values) + (before.ends[end].error ? ", which is FLUSHED at once" : "")};
    }
    case Code::kPoll:
      return {"polls " + name, fmt::format(": {}{}", name_of(static_cast<Status>(result)), of_request)};
    case Code::kRecv:
      return {"receives on " + name, fmt::format(": {}{}", result, of_request)};
    case Code::kHasCompletion:
      return test("has_completion");
    case Code::kHasNotice:
      return test("has_notice");
    case Code::kHasRoom:
      return test("has_room");
    case Code::kFailed:
      return test("failed");
    case Code::kDrained:
      return test("drained");
    case Code::kClose:
      return {"closes " + name};
    case Code::kBeginSettle:
      return {"begins to settle " + name};
    default:
      return {"has settled " + name};
  }
}

StepWords words_for_thread(const Fabric& fabric, const State& before, Step step, int64_t result,
                           std::string_view label) {
  const Instruction& at = fabric.instruction(before, step.actor);
  const auto word = [&] { return word_name(fabric, fabric.address(before, step.actor, at.word)); };
  switch (at.code) {
    case Code::kLoad:
      return {"loads " + word(), equals(result)};
    case Code::kStore:
      return {"stores " + word(), equals(fabric.operand(before, step.actor, at.value)) +
                                      (fabric.program().tso ? " in its store buffer" : "")};
    case Code::kDeliver:
      return {"delivers", fmt::format(" {} on {}", fabric.operand(before, step.actor, at.value),
                                      fabric.program().streams[fabric.picked(before, step.actor)].name)};
    case Code::kAbort:
      return {"aborts"};
    case Code::kFence:
      return {"passes an mfence"};
    case Code::kAny:
      return {"picks any value", fmt::format(": {}", result)};
    case Code::kChoose:
      return {"tries a guard", fmt::format(": arm {} of {}", step.which + 1, at.arms.size())};
    default:
      return words_for_call(fabric, before, step.actor, result, label);
  }
}

StepWords words_for_accept(const Fabric& fabric, const State& before, EndId end, std::string_view label) {
  const Packet& packet = before.ends[end].in_flight.front();
  const bool addressed = is_write(packet.verb) || is_atomic(packet.verb);
  StepWords words{fmt::format("accepts {}{}{} on {}", label, name_of(packet.verb),
                              addressed ? " of " + word_name(fabric, packet.address) : "",
                              fabric.program().queue_pair_of(end).name)};
  if (before.ends[end].error) {
    words.detail = ", after its sender's error";
  }
  if (is_atomic(packet.verb)) {
    const int64_t old = before.memory[packet.address];
    const bool fails = packet.verb == Verb::kCompareSwap && old != packet.expected;
    words.detail += fmt::format(": it reads {}{}", old, fails ? ", so the compare fails" : "");
  }
  return words;
}

StepWords words_for_request(const Fabric& fabric, const State& before, Step step, std::string_view label) {
  const EndState& end = before.ends[step.actor];
  const bool sending = step.kind == StepKind::kFetch || step.kind == StepKind::kTransmit;
  const Request& request = end.requests[sending ? rules::next_to_transmit(end) : step.request];
  const std::string what = fmt::format("{}{} on {}", label, name_of(request.verb),
                                       fabric.program().queue_pair_of(step.actor).name);
  switch (step.kind) {
    case StepKind::kFetch:
      return {"reads the source " + word_name(fabric, request.local + step.which),
              fmt::format("{} ({})", equals(before.memory[request.local + step.which]), what)};
    case StepKind::kTransmit:
      return {"transmits " + what,
              packets_of(request) == 1
                  ? ""
                  : fmt::format(", packet {} of {}", request.transmitted + 1, packets_of(request))};
    case StepKind::kSample:
      if (request.verb == Verb::kFlush) {
        return {"finds all before " + what + " visible"};
      }
      return {"samples " + word_name(fabric, request.remote + step.which),
              fmt::format("{} ({})", equals(before.memory[request.remote + step.which]), what)};
    case StepKind::kAcknowledge:
      if (has_result(request.verb)) {
        return {fmt::format("gets the result of {}: {}", what, word_name(fabric, request.local + step.which)),
                equals(request.data[step.which].value)};
      }
      return {"gets the acknowledgement of " + what};
    default:
      return {"loses the acknowledgement of " + what + ", and retransmits"};
  }
}

StepWords words_for_end(const Fabric& fabric, const State& before, Step step, std::string_view label) {
  const QueuePair& queue_pair = fabric.program().queue_pair_of(step.actor);
  const int64_t path = fabric.program().paths[queue_pair.path];
  const std::string times_out = "times out on " + queue_pair.name;
  switch (step.kind) {
    case StepKind::kAccept:
      return words_for_accept(fabric, before, step.actor, label);
    case StepKind::kPlace: {
      const Pending& pending = before.ends[step.actor].placement[step.which];
      const std::string from = fmt::format(" ({}on {})", label, queue_pair.name);
      if (pending.kind == Pending::kNotice) {
        return {"raises a notice", fmt::format(" of {}{}", pending.value, from)};
      }
      return {"places " + word_name(fabric, pending.address), equals(pending.value) + from};
    }
    case StepKind::kVanish:
      return {"loses all that is still in flight on " + queue_pair.name};
    case StepKind::kTimeOut:
      return {times_out, ", because the other end is in error"};
    case StepKind::kTimeOutByLoss:
      return {times_out, ", because a loss outlasts its retries"};
    case StepKind::kTimeOutByLinkFailure:
      return {times_out, fmt::format(", because path {} fails", path)};
    case StepKind::kTimeOutOnFailedPath:
      return {times_out, fmt::format(", because path {} has failed", path)};
    case StepKind::kLosePacket:
      return {"loses a packet on " + queue_pair.name + ", and retransmits"};
    default:
      return words_for_request(fabric, before, step, label);
  }
}

}  // namespace

PostWords words_for_post(const Fabric& fabric, const State& state, uint32_t thread) {
  const Post& post = fabric.instruction(state, thread).post;
  std::string arguments;
  if (post.remote.array != kNone) {
    arguments += ", " + word_name(fabric, fabric.address(state, thread, post.remote));
  }
  std::vector<int64_t> values;
  values.reserve(post.values.size());
  for (const ExprId value : post.values) {
    values.push_back(fabric.operand(state, thread, value));
  }
  if (post.verb == Verb::kWrite && values.size() > 1) {
    arguments += fmt::format(", {{{}}}", fmt::join(values, ", "));
  } else if (!values.empty()) {
    arguments += fmt::format(", {}", fmt::join(values, ", "));
  }
  if (post.verb == Verb::kWriteFrom || post.verb == Verb::kRead) {
    arguments += ", " + word_name(fabric, fabric.address(state, thread, post.local));
    arguments += post.words > 1 ? fmt::format(", words = {}", post.words) : "";
  }
  if (post.notice != kNone) {
    arguments += fmt::format(
        ", {}{}", post.verb == Verb::kSend ? "" : "imm = ", fabric.operand(state, thread, post.notice));
  }
  const std::string& queue_pair = fabric.program().queue_pair_of(fabric.picked(state, thread)).name;
  return {fmt::format("{}({}{})", name_of(post.verb), queue_pair, arguments),
          fmt::format("{}{}", name_of(post.verb), arguments)};
}

StepWords words_for(const Fabric& fabric, const State& before, Step step, const Effects& effects,
                    std::string_view label) {
  if (step.kind == StepKind::kThread) {
    return words_for_thread(fabric, before, step, effects.result, label);
  }
  if (step.kind == StepKind::kCommitStore) {
    const BufferedStore& store = before.threads[step.actor].stores.front();
    return {"makes visible its store of " + word_name(fabric, store.address), equals(store.value)};
  }
  if (step.kind == StepKind::kKillAdapter) {
    return {"dies"};
  }
  return words_for_end(fabric, before, step, label);
}

}  // namespace ringcheck

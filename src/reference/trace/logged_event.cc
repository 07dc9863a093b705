#include "reference/trace/logged_event.h"

#include <array>
#include <nlohmann/json.hpp>

#include "reference/fabric/names.h"

namespace ringcheck {
namespace {

void log_post(const Fabric& fabric, const State& before, uint32_t thread, LoggedEvent& event) {
  const Post& post = fabric.instruction(before, thread).post;
  const auto value = [&](ExprId operand) { return fabric.operand(before, thread, operand); };
  const auto name = [&](const WordRef& word) -> std::optional<std::string> {
    if (word.array == kNone) return {};
    const Array& array = fabric.program().arrays[word.array];
    return element_name(array, fabric.address(before, thread, word) - array.first);
  };
  event.verb = name_of(post.verb);
  event.remote = name(post.remote);
  event.local = name(post.local);
  if (is_write(post.verb) || is_read(post.verb)) event.words = post.words;
  if (!post.values.empty())
    std::ranges::transform(post.values, std::back_inserter(event.values.emplace()), value);
  if (post.notice != kNone) event.notice = value(post.notice);
  event.id = value(post.id);
  event.signaled = value(post.signaled) != 0;
}

}  // namespace

std::optional<LoggedEvent> logged_event(const Fabric& fabric, const State& before, Step step) {
  if (step.kind != StepKind::kThread) return {};
  const Instruction& at = fabric.instruction(before, step.actor);
  if (at.code != Code::kPost && at.code != Code::kPoll && at.code != Code::kRecv && at.code != Code::kDeliver)
    return {};
  const Program& program = fabric.program();
  const Thread& thread = program.threads[step.actor];
  const uint32_t picked = fabric.picked(before, step);
  LoggedEvent event{.host = program.hosts[thread.host], .thread = thread.name};
  if (at.code == Code::kDeliver) {
    event.kind = LoggedEvent::kDelivery;
    event.stream = program.streams[picked].name;
    event.value = fabric.operand(before, step.actor, at.value);
    return event;
  }
  event.qp = program.queue_pair_of(picked).name;
  if (at.code == Code::kPost) {
    log_post(fabric, before, step.actor, event);
  } else if (at.code == Code::kPoll) {
    const Completion& completion = before.ends[picked].completions.front();
    event.kind = LoggedEvent::kCompletion;
    event.status = name_of(completion.status);
    event.id = completion.id;
  } else {
    event.kind = LoggedEvent::kNotice;
    event.value = before.ends[picked].notices.front();
  }
  return event;
}

std::string json_line(const LoggedEvent& event) {
  constexpr std::array kKinds = {"post", "completion", "notice", "delivery"};
  nlohmann::ordered_json line = {{"host", event.host}};
  const auto add = [&](const char* key, const auto& value) {
    if (value) line[key] = *value;
  };
  add("thread", event.thread);
  line["event"] = kKinds.at(event.kind);
  add("qp", event.qp);
  add("stream", event.stream);
  add("verb", event.verb);
  add("remote", event.remote);
  add("local", event.local);
  add("words", event.words);
  add("values", event.values);
  add("notice", event.notice);
  add("status", event.status);
  add("id", event.id);
  add("signaled", event.signaled);
  add("value", event.value);
  return line.dump();
}

}  // namespace ringcheck

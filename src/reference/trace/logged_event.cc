#include "reference/trace/logged_event.h"

#include <nlohmann/json.hpp>

#include "reference/fabric/names.h"

namespace ringcheck {
namespace {

void log_post(const Program& program, const Post& post, const std::function<int64_t(ExprId)>& value,
              LoggedEvent& event) {
  const auto name = [&](const WordRef& word) -> std::optional<std::string> {
    if (word.array == kNone) return {};
    return element_name(program.arrays[word.array], word.index == kNone ? 0 : value(word.index));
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

std::optional<LoggedEvent::Kind> kind_of_event(Code code) {
  constexpr std::array kCodes = {Code::kPost, Code::kPoll, Code::kRecv, Code::kDeliver};
  const auto* const found = std::ranges::find(kCodes, code);
  return found == kCodes.end() ? std::nullopt
                               : std::optional(static_cast<LoggedEvent::Kind>(found - kCodes.begin()));
}

LoggedEvent event_of(const Program& program, uint32_t thread, const Instruction& at, uint32_t picked,
                     const std::function<int64_t(ExprId)>& operand, std::span<const int64_t> results) {
  LoggedEvent event{.host = program.hosts[program.threads[thread].host],
                    .thread = program.threads[thread].name,
                    .kind = kind_of_event(at.code).value()};
  if (at.code == Code::kDeliver) {
    event.stream = program.streams[picked].name;
    event.value = operand(at.value);
    return event;
  }
  event.qp = program.queue_pair_of(picked).name;
  if (at.code == Code::kPost) {
    log_post(program, at.post, operand, event);
  } else if (at.code == Code::kPoll) {
    event.status = name_of(static_cast<Status>(results[0]));
    event.id = results[1];
  } else {
    event.value = results[0];
  }
  return event;
}

std::optional<LoggedEvent> logged_event(const Fabric& fabric, const State& before, Step step) {
  if (step.kind != StepKind::kThread) return {};
  const Instruction& at = fabric.instruction(before, step.actor);
  if (!kind_of_event(at.code)) return {};
  const uint32_t picked = fabric.picked(before, step);
  std::vector<int64_t> results;
  if (at.code == Code::kPoll) {
    const Completion& completion = before.ends[picked].completions.front();
    results = {static_cast<int64_t>(completion.status), completion.id};
  } else if (at.code == Code::kRecv) {
    results = {before.ends[picked].notices.front()};
  }
  const auto operand = [&](ExprId id) { return fabric.operand(before, step.actor, id); };
  return event_of(fabric.program(), step.actor, at, picked, operand, results);
}

std::string json_line(const LoggedEvent& event) {
  nlohmann::ordered_json line = {{"host", event.host}};
  const auto add = [&](const char* key, const auto& value) {
    if (value) line[key] = *value;
  };
  add("thread", event.thread);
  line["event"] = LoggedEvent::kKinds.at(event.kind);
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

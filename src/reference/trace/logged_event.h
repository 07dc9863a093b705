// What a program can log of its own run: posts, completions, notices and deliveries. docs/witness.md has the
// format. Thread-safe.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "reference/fabric/fabric.h"

namespace ringcheck {

// A member that is empty is not logged. Names are the variant's, and a word's has no host.
struct LoggedEvent {
  enum Kind : uint8_t { kPost, kCompletion, kNotice, kDelivery };
  static constexpr std::array<std::string_view, 4> kKinds = {"post", "completion", "notice", "delivery"};

  std::string host;
  std::optional<std::string> thread;
  Kind kind = kPost;
  std::optional<std::string> qp;
  std::optional<std::string> stream;
  std::optional<std::string> verb;
  std::optional<std::string> remote;
  std::optional<std::string> local;
  std::optional<int64_t> words;
  std::optional<std::vector<int64_t>> values;  // Inline data, or an atomic's operands.
  std::optional<int64_t> notice;               // That a post carries.
  std::optional<std::string> status;
  std::optional<int64_t> id;
  std::optional<bool> signaled;
  std::optional<int64_t> value;  // Of a notice or a delivery.
};

// Nothing, if a program would not log the instruction.
std::optional<LoggedEvent::Kind> kind_of_event(Code code);

// That of such an instruction on that end or stream. `results` are a poll's status and id, or a notice.
LoggedEvent event_of(const Program& program, uint32_t thread, const Instruction& at, uint32_t picked,
                     const std::function<int64_t(ExprId)>& operand, std::span<const int64_t> results);

// That of an enabled step, if it has one.
std::optional<LoggedEvent> logged_event(const Fabric& fabric, const State& before, Step step);

// With no line break.
std::string json_line(const LoggedEvent& event);

}  // namespace ringcheck

// What a program can log of its own run: posts, completions, notices and deliveries. docs/witness.md has the
// format. Thread-safe.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "reference/fabric/fabric.h"

namespace ringcheck {

// A member that is empty is not logged. Names are the variant's, and a word's has no host.
struct LoggedEvent {
  enum Kind : uint8_t { kPost, kCompletion, kNotice, kDelivery };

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

// That of an enabled step, if it has one.
std::optional<LoggedEvent> logged_event(const Fabric& fabric, const State& before, Step step);

// With no line break.
std::string json_line(const LoggedEvent& event);

}  // namespace ringcheck

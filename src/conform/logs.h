// An implementation's logs, as the events that each thread of a variant must have. docs/conform.md has the
// rules. Immutable once read, and so thread-safe.
#pragma once

#include <set>
#include <tuple>

#include "reference/trace/logged_event.h"

namespace ringcheck::conform {

struct Entry {
  LoggedEvent event;
  std::string place;  // "tx.jsonl:16".
};

class Logs {
 public:
  explicit Logs(const Program& program);  // Which must outlive it.

  // Throws InputError with the line of any that is not an event of the variant's threads.
  void read(const std::string& name, std::string_view text);

  // Whether the logs would have this event of the model, if they went on so long.
  bool cover(uint32_t thread, const LoggedEvent& event) const;
  // What is not checked: "the posts of sender on probe", or "the unknown key 'time'".
  std::vector<std::string> uncovered() const;

  const std::vector<Entry>& of(uint32_t thread) const { return entries_[thread]; }
  size_t size() const;

 private:
  // A thread, a kind, and the declaration of a queue pair or a stream. An empty one stands for all.
  using Topic = std::tuple<uint32_t, LoggedEvent::Kind, std::string>;

  void check_names(const LoggedEvent& event) const;
  uint32_t thread_of(const LoggedEvent& event) const;
  bool has(const Topic& topic) const;

  const Program& program_;
  std::set<Topic> abilities_;  // With full names.
  std::set<Topic> topics_;
  std::set<std::string> unknown_keys_;
  std::vector<std::vector<Entry>> entries_;
};

// Whether the model's event has all that was logged.
bool matches(const LoggedEvent& logged, const LoggedEvent& modelled);

}  // namespace ringcheck::conform

// Who does what to each end, array and stream: the facts from which the merges are derived.
#pragma once

#include <set>
#include <vector>

#include "language/program.h"

namespace ringcheck {

using ThreadSet = std::set<uint32_t>;

inline bool has_other(const ThreadSet& threads, uint32_t thread) {
  return threads.size() > (threads.contains(thread) ? 1U : 0U);
}

// The threads that make one kind of test on one end.
struct Testers {
  ThreadSet all;
  ThreadSet two_way;  // Those that can act on a false result, rather than only wait for a true one.
};

struct EndUsage {
  std::vector<const Post*> posts;  // They point into the program.
  ThreadSet posters;
  ThreadSet pollers;
  ThreadSet receivers;
  ThreadSet closers;
  ThreadSet settlers;
  Testers completion;
  Testers room;
  Testers notice;
  Testers drained;
  bool ids_read = false;

  bool posts_any(Verb verb) const;
  bool posts_notices() const;
  bool reads_source(uint32_t array) const;
  // The threads that can tell what the send queue holds.
  ThreadSet senders() const;
};

struct ArrayUsage {
  ThreadSet storers;
  bool fabric_writes = false;  // By a placement or a result.
  bool read = false;           // By a load, the fabric or a property.
};

struct Usage {
  std::vector<EndUsage> ends;
  std::vector<ArrayUsage> arrays;
  std::vector<ThreadSet> deliverers;  // For each stream.
  // By thread and pc: a test that is the first step of its guard, and makes the guard fail if it is false.
  // Such a test only waits, so it can tell that something has happened but never that it has not.
  std::vector<std::vector<bool>> waits;
};

Usage find_usage(const Program& program);

constexpr bool is_test(Code code) { return code >= Code::kHasCompletion && code <= Code::kDrained; }

// The steps that can come next from `pc`, which may be one itself, without a retry. With `in_guard`, only
// within the guard that `pc` is part of.
std::vector<Pc> next_steps(const Thread& thread, Pc pc, bool in_guard);

}  // namespace ringcheck

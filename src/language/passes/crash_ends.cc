// What a crash can end: a thread, and the duty to deliver a stream.
#include <set>

#include "language/crashes.h"
#include "language/passes/passes.h"
#include "language/traverse.h"

namespace ringcheck::language {

void find_excused_streams(Program& program) {
  std::vector<std::set<uint32_t>> hosts(program.streams.size());
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      if (!is_on_stream(at.code)) continue;
      for (const uint32_t stream : at.pick.ids) hosts[stream].insert(thread.host);
    }
  }
  const auto can_stay_down = [&](uint32_t host) {
    return can_crash(program, host) && !restarts(program, host);
  };
  for (uint32_t stream = 0; stream < hosts.size(); ++stream) {
    if (!std::ranges::all_of(hosts[stream], can_stay_down)) continue;
    for (const uint32_t host : hosts[stream]) {
      program.streams[stream].excused_by.push_back(crash_mark_of(program, host));
    }
  }
}

void add_ends_for_crashes(Program& program) {
  for (Thread& thread : program.threads) {
    if (thread.recovers) {
      for (Instruction& at : thread.code) for_each_target(at, [](Pc& target) { ++target; });
      const Location where = thread.code[0].where;
      thread.code.insert(thread.code.begin(),
                         {.code = Code::kFence, .where = where, .next = 1, .text = "starts"});
    }
    if ((thread.recovers || can_crash(program, thread.host)) && end_of(thread) == thread.code.size()) {
      thread.code.push_back({.code = Code::kEnd, .where = thread.code[0].where});
    }
  }
}

}  // namespace ringcheck::language

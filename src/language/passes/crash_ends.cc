// What a crash can end: a thread, and the duty to deliver a stream.
#include <set>

#include "language/crashes.h"
#include "language/passes/flow.h"
#include "language/passes/passes.h"
#include "language/traverse.h"

namespace ringcheck::language {

void find_excused_streams(Program& program, const Program& duties) {
  if (program.crashes == 0 || program.streams.empty()) return;
  std::vector<std::set<uint32_t>> hosts(program.streams.size());
  const bool is_as_written = program.old.code_counts_as_written;
  const Program narrowed = is_as_written ? duties : with_narrow_picks(duties);
  for (uint32_t id = 0; id < duties.threads.size(); ++id) {
    const Thread& thread = narrowed.threads[id];
    Thread flow = duties.threads[id];
    if (is_as_written) take_constant_branches(duties, flow);
    const std::vector<bool> is_on = is_as_written ? reachable(flow) : switched_on(duties, flow);
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      if (!is_on[pc] || !is_on_stream(thread.code[pc].code)) continue;
      for (const uint32_t stream : thread.code[pc].pick.ids) hosts[stream].insert(thread.host);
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

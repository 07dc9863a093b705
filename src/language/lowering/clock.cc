// A holder that waits for ever ahead of its `stop` would stop time: the longer timer could not expire, and
// all that follows its expiry would go unchecked. Only the runs tell such a wait from one that ends. So the
// *clock* is a process that waits, for each longer timer in turn, until nothing holds it back. It changes
// nothing, and any run can put its steps off. So the variant is `stuck` just if some state holds a timer back
// for good.
#include "language/lowering/clock.h"

#include <map>
#include <set>

#include "language/crashes.h"
#include "language/lowering/emitter.h"

namespace ringcheck::language {
namespace {

// Those that outlast another, each with a place where a thread waits for it.
std::map<uint32_t, Location> awaited_longer_timers(const Program& program) {
  std::map<uint32_t, Location> timers;
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      if (at.code == Code::kExpired && !program.timers[at.number].outlasts.empty())
        timers.emplace(at.number, at.where);
    }
  }
  return timers;
}

// A crash ends a clock like any process. It should do so just if it ends the timer's host for good.
std::set<uint32_t> hosts_that_watch(const Program& program, const DeclaredTimer& timer) {
  if (can_crash(program, timer.host) && !restarts(program, timer.host)) return {timer.host};
  std::set<uint32_t> hosts;
  for (uint32_t host = 0; host < program.hosts.size(); ++host) {
    if (!can_crash(program, host)) return {host};
    if (hosts.size() <= program.crashes) hosts.insert(host);
  }
  return hosts;
}

void await_release(Emitter& out, uint32_t timer, Location where) {
  out.in_guard = true;
  const Pc await = out.emit({.code = Code::kAwait, .where = where, .number = timer});
  const Pc passed = out.label(where);
  const Pc failed = out.label(where);
  const uint32_t is_free = out.temporary();
  out.emit({.code = Code::kExpired, .where = where, .variable = is_free, .number = timer});
  out.branch(out.read(is_free, where), passed, failed, where);
  out.place(failed);
  out.finish({.code = Code::kRetry, .where = where, .next = await});
  out.in_guard = false;
  out.place(passed);
}

}  // namespace

void add_clock(ProgramBuilder& builder) {
  Program& program = builder.program;
  if (program.old.timers_hold_for_ever) return;
  std::map<uint32_t, std::map<uint32_t, Location>> watched;
  for (const auto& timer : awaited_longer_timers(program)) {
    for (const uint32_t host : hosts_that_watch(program, program.timers[timer.first]))
      watched[host].insert(timer);
  }
  for (const auto& [host, timers] : watched) {
    program.threads.push_back(
        {.name = "(clock of " + program.hosts[host] + ")", .host = host, .is_clock = true});
    Emitter out(builder, program.threads.back());
    for (const auto& [timer, where] : timers) await_release(out, timer, where);
    out.finish({.code = Code::kEnd, .where = timers.begin()->second});
  }
}

}  // namespace ringcheck::language

// A holder that waits for ever ahead of its `stop` would stop time: the longer timer could not expire, and
// all that follows its expiry would go unchecked. Only the runs tell such a wait from one that ends. So the
// *clock* is a process that waits, for each longer timer in turn, until nothing holds it back. It changes
// nothing, and any run can put its steps off. So the variant is `stuck` just if some state holds a timer back
// for good.
//
// The longer timer may be due before any other thread ends the run by an `abort` or an assumption. So in the
// runs that judge `stuck`, such an end waits while a clock is held up, unless one of the holders is at such
// an end. That makes no other hang: if the holders can let go, the clock can end, which is progress. An
// assumption that only narrows an `any` does not wait: see picks.cc.
//
// Nor can a holder count on what a fair run may put off for ever. That is `starved`: see
// reference/starved/held_time.h.
#include <map>

#include "language/crashes.h"
#include "language/lowering/emitter.h"
#include "language/passes/passes.h"

namespace ringcheck::language {
namespace {

// Those that outlast another, each with a place where a thread waits for it.
std::map<uint32_t, Location> awaited_longer_timers(const Program& program) {
  std::map<uint32_t, Location> timers;
  for (const Thread& thread : program.threads) {
    const std::vector<bool> is_on = switched_on(program, thread);
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      const Instruction& at = thread.code[pc];
      if (is_on[pc] && at.code == Code::kExpired && !program.timers[at.number].outlasts.empty())
        timers.emplace(at.number, at.where);
    }
  }
  return timers;
}

struct Clock {
  uint32_t host = 0;
  bool recovers = false;  // As in Thread.

  auto operator<=>(const Clock&) const = default;
};

// A crash ends a clock like any process. None should be left just if it ends the timer's host for good.
std::vector<Clock> clocks_for(const Program& program, const DeclaredTimer& timer) {
  if (can_crash(program, timer.host) && !restarts(program, timer.host)) return {{timer.host}};
  for (uint32_t host = 0; host < program.hosts.size(); ++host) {
    if (!can_crash(program, host)) return {{host}};
  }
  return {{timer.host}, {timer.host, true}};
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

// A `final` is judged only once every clock has ended, so each state needs a twin in which they have. A first
// clock can end at the start. One that a crash starts may be held up at once, so it is free not to watch.
void let_it_skip_to(Pc end, Emitter& out, Location where) {
  const uint32_t watches = out.temporary();
  out.emit({.code = Code::kAny,
            .where = where,
            .variable = watches,
            .value = out.constant(0, where),
            .last = out.constant(1, where)});
  const Pc watch = out.label(where);
  out.branch(out.read(watches, where), watch, end, where);
  out.place(watch);
}

}  // namespace

void add_clock(ProgramBuilder& builder, const Program& settled) {
  Program& program = builder.program;
  if (program.timers.empty() || program.old.timers_hold_for_ever) return;
  std::map<Clock, std::map<uint32_t, Location>> watched;
  for (const auto& timer : awaited_longer_timers(settled)) {
    for (const Clock clock : clocks_for(program, program.timers[timer.first])) watched[clock].insert(timer);
  }
  for (const auto& [clock, timers] : watched) {
    program.threads.push_back(
        {.name = (clock.recovers ? "(restarted clock of " : "(clock of ") + program.hosts[clock.host] + ")",
         .host = clock.host,
         .recovers = clock.recovers,
         .is_clock = true});
    Emitter out(builder, program.threads.back());
    const Location first = timers.begin()->second;
    out.place(out.label(first));
    const Pc end = out.label(first);
    if (clock.recovers) let_it_skip_to(end, out, first);
    for (const auto& [timer, where] : timers) await_release(out, timer, where);
    out.place(end);
    out.finish({.code = Code::kEnd, .where = first});
  }
}

}  // namespace ringcheck::language

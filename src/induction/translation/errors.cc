#include "induction/translation/errors.h"

#include <fmt/format.h>

namespace ringcheck::induction {

Errors::Errors(const Program& program, const Survey& survey, const Logs& logs, System& system)
    : program_(program),
      survey_(survey),
      logs_(logs),
      ends_(program.ends()),
      faults_(system.add_control("faults")) {
  std::vector<Term> paths;
  paths.reserve(program.paths.size());
  for (const int64_t path : program.paths) {
    paths.push_back(program.link_failures == 0 ? Term(0)
                                               : system.add_control(fmt::format("struck.path{}", path)));
  }
  for (EndId id = 0; id < program.ends(); ++id) {
    if (!induction::can_fail(program, survey, id)) continue;
    const QueuePair& pair = program.queue_pair_of(id);
    const std::string name = pair.name + "." + program.hosts[program.host_of(id)];
    End& end = ends_[id];
    end.health = system.add_control("health." + name);
    end.struck = pair.reliable ? 0 : paths[pair.path];
    end.hidden = system.hidden.emplace_back(symbol("hidden." + name));
    if (logs[id].sites.empty()) continue;
    if (pair.rnr_fails) end.refusable = system.add_control("refusable." + name);
    if (survey.can_be_denied(id)) end.deniable = system.add_control("deniable." + name);
    end.limit = system.add_counter("limit." + name);
    end.flushed = system.add_counter("flushed." + name);
    system.hints.sums.insert(system.hints.sums.end(), {end.limit, end.flushed});
    std::vector<Term> counts;
    for (const uint32_t site : logs[id].sites) counts.push_back(logs[id].posted.at(logs.entries(site).count));
    system.bound_by(end.flushed, counts);
    system.hints.features.push_back({released(id)});
    if (!survey.takers(Code::kBeginSettle, peer_of(id)).empty() ||
        !survey.takers(Code::kDrained, id).empty()) {
      end.sealed = system.add_control("sealed." + name);
      // These will have been placed by then.
      for (const uint32_t site : logs[id].sites) {
        const uint32_t count = logs.entries(site).count;
        if (logs.entries(site).signaled == kNone) continue;
        system.hints.features.push_back({max(logs[id].placed.at(count), logs[id].polled.at(count))});
      }
    }
  }
}

Formula Errors::may_be_accepted(EndId end, Term position) const {
  return (!in_error(end) && !in_error(peer_of(end))) || position < ends_[end].limit;
}

Command Errors::seal(EndId end) const {
  return Command().set(ends_[end].sealed, 1).set(ends_[end].limit, logs_.count(logs_[end].placed));
}

Command Errors::release(EndId end, Term position) const {
  return Command()
      .set(ends_[end].flushed, position + 1 - logs_.count(logs_[end].polled))
      .set(health(end), kErrorPolled);
}

Command Errors::allow_denial(EndId end, Formula condition) const {
  return Command().set(ends_[end].deniable, ite(condition, 1, ends_[end].deniable));
}

Command Errors::allow_refusal(EndId end, Formula condition) const {
  const Term refusable = ends_[end].refusable;
  return refusable.constant() ? Command() : Command().set(refusable, ite(condition, 1, refusable));
}

// By the first or the third row of the table of time-outs, by a denial or by a refusal.
Formula Errors::times_out_freely(EndId end) const {
  return in_error(peer_of(end)) || equal(ends_[end].struck, 1) || may_be_denied(end) ||
         may_be_denied(peer_of(end)) || may_be_refused(end) || may_be_refused(peer_of(end));
}

Formula Errors::can_be_struck(EndId end) const {
  return !program_.queue_pair_of(end).reliable && faults_ < program_.loss + program_.link_failures;
}

// A time-out needs a request, whose error completion nobody has polled, since that would have found the
// error.
std::vector<Command> Errors::find(EndId end) const {
  if (!can_fail(end)) return {};
  std::vector<Command> ways = {Command().assume(in_error(end))};
  ways.push_back(
      Command().assume(equal(health(end), kHealthy) && may_be_denied(peer_of(end))).then(enter_error(end)));
  if (logs_[end].sites.empty()) return ways;
  const Formula waits = equal(health(end), kHealthy) && held(end) > 0;
  ways.push_back(Command().assume(waits && times_out_freely(end)).then(enter_error(end)));
  Command fault =
      Command().assume(waits && !times_out_freely(end) && can_be_struck(end)).set(faults_, faults_ + 1);
  if (!ends_[end].struck.constant()) fault.set(ends_[end].struck, 1);
  ways.push_back(fault.then(enter_error(end)));
  return ways;
}

std::vector<Command> Errors::close(EndId end) const {
  return {Command().assume(in_error(end)),
          Command().assume(equal(health(end), kHealthy)).then(enter_error(end))};
}

Formula Errors::hidden_error_has_cause(EndId end) const {
  return implies(is_hidden(end) && !may_be_denied(peer_of(end)),
                 held(end) > 0 && (times_out_freely(end) || can_be_struck(end)));
}

// A later post sends nothing. And the end accepts nothing more, but had accepted all that is placed or
// acknowledged.
Command Errors::enter_error(EndId end) const {
  const EndId peer = peer_of(end);
  const auto most = [&](EndId of) {
    return ite(in_error(peer), ends_[of].limit, logs_.count(logs_[of].posted));
  };
  Command command;
  if (!logs_[end].sites.empty()) command.set(ends_[end].limit, most(end));
  if (!logs_[peer].sites.empty()) {
    const Term accepted =
        command.choose(max(logs_.count(logs_[peer].placed), logs_.count(logs_[peer].polled)), most(peer));
    command.set(ends_[peer].limit, accepted);
  }
  return command.set(health(end), kInError);
}

}  // namespace ringcheck::induction

// docs/fabric.md: `post_recv`, `recv` and `has_notice`, with "Delayed notices".
//
// Notices keep their order. One that is placed here may still be delayed in the program's state, so a test
// for it may be false.
#include "induction/translation/quiet.h"
#include "induction/translation/rule.h"

namespace ringcheck::induction {

// Moving a receive earlier would hide a refusal, unless it then waits in the store buffer.
Alternatives post_recv_rule(const Counters& counters, const Action& action) {
  const std::vector<EndId>& ends = counters.program.pools[action.at->number].ends;
  const auto can_refuse = [&](EndId end) { return counters.program.queue_pair_of(end).rnr_fails; };
  const bool shows_at_once = counters.sites.site_of(action) == kNone && std::ranges::any_of(ends, can_refuse);
  return {{counters.receives.give(action), shows_at_once ? Mover::kNeither : Mover::kEarlier}};
}

// A receive that comes back later only lets more notices be refused. But if it goes through the store buffer,
// the `recv` cannot be moved past its commit, for which a fence may wait.
Alternatives recv_rule(const Counters& counters, const Action& action) {
  const EndId sender = peer_of(action.picked);
  const Log& log = counters.logs[sender];
  Formula is_next = counters.logs.position(sender) < counters.logs.count(log.placed);
  for (const auto& [sum, before] : counters.logs.before_entry(log.received)) {
    is_next = is_next && equal(before, log.received.at(sum));
  }
  const bool moves = is_alone_in(counters, action, {Code::kRecv, Code::kHasNotice}) &&
                     counters.sites.site_of(action) == kNone;
  Alternatives ways;
  for (const uint32_t site : log.sites) {
    const std::optional<NoticeForm>& form = counters.sites.all()[site].notice;
    if (!form) continue;
    const Entries& entry = counters.logs.entries(site);
    Command command = Command().pick(entry.waiting, is_next);
    command.then(Logs::move(log.received, counters.logs.after_entry(log.received, site)));
    command.set(counters.results.value, form->factor * value_of(entry.payload) + form->offset);
    ways.push_back({command.then(counters.receives.give(action)), moves ? Mover::kLater : Mover::kNeither});
  }
  return ways;
}

// Under `landing = ordered` no notice is delayed, but an `imm` is raised a step after its write is placed.
Alternatives has_notice_rule(const Counters& counters, const Action& action) {
  const EndId sender = peer_of(action.picked);
  const auto has_imm = [&](uint32_t site) {
    return counters.sites.all()[site].writes() && counters.sites.all()[site].notice;
  };
  const bool is_prompt = counters.program.queue_pair_of(sender).ordered_landing &&
                         std::ranges::none_of(counters.logs[sender].sites, has_imm);
  const Formula is_placed = has_placed_notice(counters, sender);
  const Formula may_lack = !is_placed || (!is_prompt && !counters.errors.is_sealed(sender));
  const bool is_alone = is_alone_in(counters, action, {Code::kRecv});
  return {{answer(counters, false, may_lack), may_lack.is(true) ? Mover::kBoth : Mover::kNeither},
          {answer(counters, true, is_placed), is_alone ? Mover::kLater : Mover::kNeither, is_alone}};
}

}  // namespace ringcheck::induction

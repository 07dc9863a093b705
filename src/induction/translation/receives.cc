#include "induction/translation/receives.h"

namespace ringcheck::induction {

Receives::Receives(const Values& values, const Sites& sites, const Logs& logs, const Errors& errors,
                   System& system)
    : values_(values), program_(values.program()), sites_(sites), logs_(logs), errors_(errors) {
  for (const SharedQueue& pool : program_.pools) given_.push_back(system.add_counter("given." + pool.name));
}

// A notice that was received has taken a receive. An error may empty a pool, which then only has more room.
Command Receives::give(const Action& action) const {
  Command command;
  if (action.at->code == Code::kPostRecv) {
    const SharedQueue& pool = program_.pools[action.at->number];
    const Term given = given_[action.at->number];
    Term most = given + pool.posted;
    for (const EndId end : pool.ends) most = most - logs_.count(logs_[peer_of(end)].received);
    command.alarm(most >= pool.size, "a receive for a full pool" + values_.at(action.at->where))
        .set(given, given + 1);
  }
  const uint32_t site = sites_.site_of(action);
  return site == kNone ? command : command.then(logs_.append(site, false));
}

Command Receives::note_post(EndId sender) const {
  const EndId end = peer_of(sender);
  const uint32_t pool = program_.pool_of(end);
  const Term given = pool == kNone ? logs_.count(logs_[sender].received) + program_.notice_places(end)
                                   : given_[pool] + program_.pools[pool].posted;
  const Formula may_lack = pooled_notices(sender, false) > seen(Sites::receives_of(program_, end), given);
  Command command;
  for (const EndId rival : rivals_of(sender)) command.then(errors_.allow_refusal(rival, may_lack));
  return command;
}

// A job may raise the number of notices that an end holds.
Formula Receives::may_stall(EndId sender) const {
  const Log& log = logs_[sender];
  const uint32_t pool = program_.pool_of(peer_of(sender));
  return logs_.notices(log.posted) - logs_.count(log.received) > program_.notice_places(peer_of(sender)) ||
         (pool == kNone ? false : pooled_notices(sender, false) > given_[pool] + program_.pools[pool].posted);
}

// A pool that an error has emptied does not count: the sender then times out.
Formula Receives::is_stalled(EndId sender) const {
  const Log& log = logs_[sender];
  const uint32_t pool = program_.pool_of(peer_of(sender));
  const Term placed = logs_.notices(log.placed);
  return placed < logs_.notices(log.posted) &&
         (placed - logs_.count(log.received) >= program_.notice_places(peer_of(sender)) ||
          (pool == kNone ? false
                         : pooled_notices(sender, true) >= given_[pool] + program_.pools[pool].posted));
}

std::vector<EndId> Receives::rivals_of(EndId sender) const {
  const uint32_t pool = program_.pool_of(peer_of(sender));
  std::vector<EndId> rivals = pool == kNone ? std::vector{peer_of(sender)} : program_.pools[pool].ends;
  for (EndId& end : rivals) end = peer_of(end);
  return rivals;
}

Term Receives::pooled_notices(EndId sender, bool only_placed) const {
  Term notices;
  for (const EndId rival : rivals_of(sender)) {
    const Log& log = logs_[rival];
    notices = notices + ite(only_placed || errors_.is_sealed(rival), logs_.notices(log.placed),
                            logs_.notices(log.posted));
  }
  return notices;
}

// Those of the receives that are no longer in a store buffer.
Term Receives::seen(uint32_t source, Term given) const {
  for (uint32_t number = 0; number < sites_.all().size(); ++number) {
    const Site& site = sites_.all()[number];
    if (site.receives != source) continue;
    const uint32_t count = logs_.entries(number).count;
    given = given - (logs_[site.log].posted.at(count) - logs_[site.log].placed.at(count));
  }
  return given;
}

}  // namespace ringcheck::induction

#include "induction/translation/replies.h"

namespace ringcheck::induction {

Replies::Replies(const Values& values, const Sites& sites, const Logs& logs, const Errors& errors,
                 const Regions& regions, const Memory& memory, System& system)
    : values_(values),
      program_(values.program()),
      sites_(sites),
      logs_(logs),
      errors_(errors),
      regions_(regions),
      memory_(memory) {
  for (uint32_t number = 0; number < sites.all().size(); ++number) {
    const Site& site = sites.all()[number];
    const Entries& entries = logs.entries(number);
    const auto counter = [&](const char* name, int64_t modulus = 0) {
      return system.add_counter(site.name + name, modulus);
    };
    if (site.kind == SiteKey::kAdd) {
      bags_[number] = {counter(".ran"), entries.addends == kNone ? Term(0) : counter(".added")};
      system.hints.sums.push_back(bags_[number].ran);
      system.bound_by(bags_[number].ran, {logs[site.log].posted.at(entries.count)});
    }
    if (!site.has_result()) continue;
    const int64_t modulus = values.modulus(memory.type_of(site.words[0]));
    const bool is_small = Values::is_small(memory.type_of(site.words[0]));
    Single& single = singles_[number] = {
        system.add_control(site.name + ".phase"), counter(".number"),
        is_small ? system.add_control(site.name + ".result") : counter(".result", modulus)};
    system.hints.sums.push_back(single.number);
    if (site.kind != SiteKey::kAtomic) continue;
    single.operand = counter(".operand");
    single.expected = site.swaps ? counter(".expected") : 0;
    single.is_updating = system.add_control(site.name + ".is_updating");
    single.update = counter(".update", modulus);
  }
}

Command Replies::post(const Action& action, uint32_t number) const {
  const Site& site = sites_.all()[number];
  const Entries& entries = logs_.entries(number);
  const std::string here = values_.at(action.at->where);
  Command command;
  if (!site.has_result() && site.results == kNone && has_result(action.at->post.verb)) {
    const Type& word = memory_.type_of(site.words[0]);
    const Type& result = memory_.type_of(site.locals[0]);
    command.alarm(
        !result.wraps && (values_.misfits(word.low, result) || values_.misfits(values_.high(word), result)),
        "a result that may not fit" + here);
  }
  if (site.kind == SiteKey::kAdd) {
    const Term addend = action.values[0];
    command.alarm(addend < site.least_addend || addend > site.most_addend,
                  "a negative or huge addend" + here);
    if (!entries.addend.constant()) command.set(entries.addend, addend);
  }
  if (!site.has_result()) return command;
  // A post on an end in error sends nothing.
  const Single& single = singles_.at(number);
  const Formula is_sent = !errors_.in_error(site.log);
  const auto note = [&](Term variable, Term value) { command.set(variable, ite(is_sent, value, variable)); };
  command.alarm(is_sent && differ(single.phase, kIdle), "two requests at once that await a result" + here);
  note(single.phase, kDue);
  note(single.number, logs_[site.log].posted.at(entries.count) + 1);
  if (site.kind == SiteKey::kAtomic) note(single.operand, action.values.back());
  if (site.swaps) note(single.expected, action.values.front());
  return command;
}

std::vector<FabricRule> Replies::rules() const {
  std::vector<FabricRule> rules;
  rules.reserve(bags_.size());
  for (const auto& [site, bag] : bags_) rules.push_back({"runs " + sites_.all()[site].name, site, add(site)});
  for (const auto& [site, single] : singles_) {
    const std::string& name = sites_.all()[site].name;
    rules.push_back({"lands " + name, site, land(site)});
    if (sites_.all()[site].kind == SiteKey::kRead) {
      rules.push_back({"samples " + name, site, sample(site)});
      continue;
    }
    rules.push_back({"runs " + name, site, execute(site, true)});
    rules.push_back({"fails " + name, site, execute(site, false)});
    rules.push_back({"updates by " + name, site, update(site)});
  }
  return rules;
}

// "7. Acknowledge": a request has been sampled or has run, and so all before it is placed, and its result has
// landed. An add's update may still be on its way, but not once the log is sealed.
Formula Replies::are_answered(EndId end, const Point& point) const {
  const Log& log = logs_[end];
  Formula are = true;
  for (const uint32_t site : log.sites) {
    const uint32_t count = logs_.entries(site).count;
    if (sites_.all()[site].proves_placement()) are = are && point.at(count) <= log.placed.at(count);
    if (sites_.all()[site].results != kNone) are = are && point.at(count) <= landed(site);
    if (bags_.contains(site)) are = are && implies(is_stopped(site), have_run(site, point));
    if (const auto single = singles_.find(site); single != singles_.end()) {
      are = are && (point.at(count) < single->second.number || equal(single->second.phase, kIdle));
    }
  }
  return are;
}

// The update of an acknowledged add is visible unless it is in the placement queue.
Formula Replies::has_no_update(EndId end) const {
  Formula has_none = true;
  for (const uint32_t site : logs_[end].sites) {
    if (bags_.contains(site) && !logs_[end].polled.empty())
      has_none = has_none && have_run(site, logs_[end].polled);
    if (singles_.contains(site)) has_none = has_none && equal(singles_.at(site).is_updating, 0);
  }
  return has_none;
}

// The atomics that have been polled come before every read that still waits.
Formula Replies::has_no_polled_update(EndId end) const {
  const Point& polled = logs_[end].polled;
  Formula has_none = true;
  if (polled.empty()) return has_none;
  for (const uint32_t site : logs_[end].sites) {
    if (bags_.contains(site)) has_none = has_none && have_run(site, polled);
    if (const auto single = singles_.find(site); single != singles_.end()) {
      has_none = has_none && (equal(single->second.is_updating, 0) ||
                              polled.at(logs_.entries(site).count) < single->second.number);
    }
  }
  return has_none;
}

Formula Replies::have_all_run(EndId end) const {
  const Point& placed = logs_[end].placed;
  Formula have = true;
  for (const uint32_t site : logs_[end].sites) {
    if (bags_.contains(site)) have = have && have_run(site, placed);
    if (sites_.all()[site].kind != SiteKey::kAtomic) continue;
    const Single& single = singles_.at(site);
    have = have && equal(single.is_updating, 0) &&
           (differ(single.phase, kDue) || placed.at(logs_.entries(site).count) < single.number);
  }
  return have;
}

Formula Replies::have_all_landed(EndId end) const {
  Formula have = true;
  for (const uint32_t site : logs_[end].sites) {
    if (singles_.contains(site)) have = have && equal(singles_.at(site).phase, kIdle);
    if (sites_.all()[site].results != kNone)
      have = have && landed(site) >= logs_[end].posted.at(logs_.entries(site).count);
  }
  return have;
}

Command Replies::drop_results(EndId end) const {
  Command command;
  for (const uint32_t site : logs_[end].sites) {
    if (!singles_.contains(site) || errors_.can_stop_itself(end)) continue;
    const Single& single = singles_.at(site);
    // "A late atomic runs, and nobody gets its result."
    const Formula can_run = sites_.all()[site].kind == SiteKey::kAtomic && equal(single.phase, kDue);
    command.set(single.phase, ite(can_run, kDue, kIdle)).set(single.result, 0);
  }
  return command;
}

Command Replies::finish_atomics(uint32_t region) const {
  Command command;
  for (uint32_t site = 0; site < sites_.all().size(); ++site) {
    if (sites_.all()[site].region != region || !sites_.all()[site].updates()) continue;
    const Log& log = logs_[sites_.all()[site].log];
    if (bags_.contains(site)) {
      if (!log.polled.empty()) command.assume(have_run(site, log.polled));
      command.then(regions_.bar(site, !have_run(site, log.posted)));
    } else {
      command.assume(equal(singles_.at(site).is_updating, 0))
          .then(regions_.bar(site, equal(singles_.at(site).phase, kDue)));
    }
  }
  return command;
}

// How many results of a read of slots have landed whole.
Term Replies::landed(uint32_t site) const {
  const uint32_t results = sites_.all()[site].results;
  return logs_[sites_.all()[results].log].placed.at(logs_.entries(results).count);
}

// None of its atomics will ever run.
Formula Replies::is_stopped(uint32_t site) const {
  return errors_.is_sealed(sites_.all()[site].log) || regions_.is_barred(site);
}

// As many as lie before the point, and with as great a sum.
Formula Replies::have_run(uint32_t site, const Point& point) const {
  const Entries& entries = logs_.entries(site);
  return point.at(entries.count) <= bags_.at(site).ran &&
         (entries.addends == kNone ? true : point.at(entries.addends) <= bags_.at(site).added);
}

Command Replies::add(uint32_t number) const {
  const Site& site = sites_.all()[number];
  const Entries& entries = logs_.entries(number);
  const Bag& bag = bags_.at(number);
  const auto waits = [&](uint32_t of) {
    const EndId end = sites_.all()[of].log;
    return !is_stopped(of) && bags_.at(of).ran < logs_[end].placed.at(logs_.entries(of).count);
  };
  Command command = Command().assume(waits(number));
  for (const auto& [other, unused] : bags_) {
    const Site& rival = sites_.all()[other];
    if (rival.words == site.words && !same_adapter(program_, peer_of(rival.log), peer_of(site.log))) {
      command.alarm(waits(other), "adds through two adapters at once" + values_.at(site.where));
    }
  }
  Term addend = entries.addend;
  if (entries.addends != kNone) {
    // The others must be able to make up the rest.
    const Term others = logs_[site.log].placed.at(entries.count) - bag.ran - 1;
    const Term left = logs_[site.log].placed.at(entries.addends) - bag.added;
    addend = command.choose(max(site.least_addend, left - site.most_addend * others),
                            min(site.most_addend, left - site.least_addend * others));
    command.set(bag.added, bag.added + addend);
  }
  const Cell cell{site.words[0]};
  const Term sum = memory_.fetch(command, cell) + addend;
  memory_.put(command, cell, memory_.fitted(command, cell.location, sum, site.where), number);
  return command.set(bag.ran, bag.ran + 1);
}

// "All that was ahead of the read in the placement queue must be gone, and the responder must not be in
// error." An update is ahead of the reads behind its atomic, but here only once that has been polled. Under
// `atomics = ordered`, `placed` has waited for it.
Command Replies::sample(uint32_t number) const {
  const Site& site = sites_.all()[number];
  const Single& single = singles_.at(number);
  Command command;
  command.assume(equal(single.phase, kDue) &&
                 logs_[site.log].placed.at(logs_.entries(number).count) >= single.number &&
                 (program_.queue_pair_of(site.log).ordered_atomics || has_no_polled_update(site.log)) &&
                 !errors_.in_error(peer_of(site.log)));
  const Term word = memory_.fetch(command, {site.words[0]});
  return command.set(single.result, word).set(single.phase, kHeld);
}

// "It waits until what was ahead of it is gone, and no end on this adapter has an update waiting."
Command Replies::execute(uint32_t number, bool updates) const {
  const Site& site = sites_.all()[number];
  const Single& single = singles_.at(number);
  Command command;
  command.assume(equal(single.phase, kDue) &&
                 logs_[site.log].placed.at(logs_.entries(number).count) >= single.number &&
                 !is_stopped(number));
  for (const auto& [other, rival] : singles_) {
    if (same_adapter(program_, peer_of(sites_.all()[other].log), peer_of(site.log))) {
      command.assume(equal(rival.is_updating, 0));
    }
  }
  const Term old = memory_.fetch(command, {site.words[0]});
  const Formula matches = !site.swaps || equal(old, single.expected);
  command.assume(updates ? matches : !matches);
  if (updates) {
    const Term value = memory_.fitted(command, site.words[0],
                                      site.swaps ? single.operand : old + single.operand, site.where);
    command.set(single.update, value).set(single.is_updating, 1);
  }
  if (site.swaps) command.set(single.expected, 0);
  return command.set(single.result, old).set(single.phase, kHeld).set(single.operand, 0);
}

Command Replies::update(uint32_t number) const {
  const Single& single = singles_.at(number);
  Command command = Command().assume(equal(single.is_updating, 1));
  memory_.put(command, {sites_.all()[number].words[0]}, value_of(single.update), number);
  return command.set(single.is_updating, 0).set(single.update, 0);
}

// Results are taken to land in any order.
Command Replies::land(uint32_t number) const {
  const Site& site = sites_.all()[number];
  const Single& single = singles_.at(number);
  Command command = Command().assume(equal(single.phase, kHeld) && errors_.results_can_land(site.log));
  const Term value = memory_.fitted(command, site.locals[0], value_of(single.result), site.where);
  memory_.put(command, {site.locals[0]}, value, number);
  return command.set(single.phase, kIdle).set(single.result, 0);
}

}  // namespace ringcheck::induction

#include "induction/translation/regions.h"

#include "language/failures.h"

namespace ringcheck::induction {
namespace {

constexpr int64_t kMostRevocations = 8;  // So no key wraps.
constexpr int64_t kWrongKey = -1;

}  // namespace

Regions::Regions(const Values& values, const Survey& survey, const Sites& sites, const Logs& logs,
                 const Errors& errors, System& system)
    : values_(values), sites_(sites), logs_(logs), errors_(errors), keys_(values.program().regions.size()) {
  for (uint32_t region = 0; region < keys_.size(); ++region) {
    const ThreadSet& revokers = survey.takers(Code::kBeginRevoke, region);
    const std::string& name = values.program().regions[region].name;
    if (revokers.size() > 1) refuse("two threads that revoke '" + name + "'");
    if (!revokers.empty())
      keys_[region] = {system.add_control(name + ".key"), system.add_control(name + ".is_changing")};
  }
  for (uint32_t number = 0; number < sites.all().size(); ++number) {
    const Site& site = sites.all()[number];
    if (site.region != kNone && site.updates() && !keys_[site.region].key.constant()) {
      barred_[number] = system.add_control(site.name + ".barred");
    }
  }
}

Command Regions::post(const Action& action, uint32_t number) const {
  const Site& site = sites_.all()[number];
  if (logs_.entries(number).key.constant()) return {};
  const auto& [key, is_changing] = keys_[site.region];
  return Command()
      .alarm(action.key > key, "a key that no `revoke` has yet returned" + values_.at(action.at->where))
      .set(logs_.entries(number).key, ite(equal(action.key, key), key, kWrongKey))
      .then(errors_.allow_denial(site.log, differ(action.key, key) || equal(is_changing, 1)));
}

// What is behind a read or an atomic may have been accepted with it, and be placed after the `revoke`.
Formula Regions::admits(uint32_t number) const {
  const Site& site = sites_.all()[number];
  const Term key = logs_.entries(number).key;
  return key.constant() ? true : site.writes() ? key >= keys_[site.region].key : key > kWrongKey;
}

Formula Regions::is_barred(uint32_t site) const {
  return barred_.contains(site) ? equal(barred_.at(site), 1) : false;
}

Command Regions::begin_revoke(uint32_t region, Location where) const {
  Command command;
  command.alarm(keys_[region].key >= kMostRevocations, "more than 8 revocations" + values_.at(where));
  for (uint32_t number = 0; number < sites_.all().size(); ++number) {
    const Site& site = sites_.all()[number];
    if (site.region != region) continue;
    const Log& log = logs_[site.log];
    const uint32_t count = logs_.entries(number).count;
    // The copy of a read that was sent again can be denied even after the read has completed.
    const bool has_copies = !site.writes() && !site.updates() && resends_reads(values_.program(), site.log);
    const Term served = log.polled.contains(count) && !has_copies ? log.polled.at(count) : 0;
    command.then(errors_.allow_denial(site.log, served < log.posted.at(count)));
  }
  return command.set(keys_[region].is_changing, 1);
}

Command Regions::finish_revoke(uint32_t region) const {
  return Command().set(keys_[region].is_changing, 0).set(keys_[region].key, keys_[region].key + 1);
}

Command Regions::bar(uint32_t site, Formula condition) const {
  return Command().set(barred_.at(site), ite(condition, 1, barred_.at(site)));
}

}  // namespace ringcheck::induction

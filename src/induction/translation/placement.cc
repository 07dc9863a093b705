#include "induction/translation/placement.h"

namespace ringcheck::induction {
namespace {

void show_word(const Counters& counters, uint32_t site, size_t word, Command& command) {
  const Entries& entry = counters.logs.entries(site);
  counters.memory.put(command, {counters.sites.all()[site].words[word], entry.slot},
                      value_of(entry.values[word]), site);
}

// "Nothing passes an update." Under `atomics = ordered`, nothing passes an atomic at all.
Formula request_can_be_placed(const Counters& counters, uint32_t site) {
  const EndId end = counters.sites.all()[site].log;
  return counters.memory.is_sent(site) && counters.regions.admits(site) &&
         counters.errors.may_be_accepted(end, counters.logs.position(end)) &&
         counters.replies.has_no_update(end) &&
         (!counters.program.queue_pair_of(end).ordered_atomics || counters.replies.have_all_run(end));
}

Command place_entry(const Counters& counters, uint32_t number) {
  const Site& site = counters.sites.all()[number];
  const Point& placed = counters.logs[site.log].placed;
  Formula is_next = site.is_request() ? request_can_be_placed(counters, number)
                    : site.kind == SiteKey::kResults
                        ? counters.errors.results_can_land(counters.sites.end_of(site))
                        : true;
  for (const auto& [sum, before] : counters.logs.before_entry(placed))
    is_next = is_next && equal(before, placed.at(sum));
  Command command = Command().pick(counters.logs.entries(number).waiting, is_next);
  for (size_t word = 0; site.writes() && word < site.words.size(); ++word)
    show_word(counters, number, word, command);
  return command.then(Logs::move(placed, counters.logs.after_entry(placed, number)));
}

}  // namespace

std::vector<FabricRule> placement_rules(const Counters& counters) {
  std::vector<FabricRule> rules;
  for (uint32_t number = 0; number < counters.sites.all().size(); ++number) {
    const Site& site = counters.sites.all()[number];
    rules.push_back({"places " + site.name, 2 * site.log, place_entry(counters, number)});
    for (size_t word = 0; word < site.words.size(); ++word) {
      const Formula is_early = counters.memory.can_show_early(number, word);
      if (is_early.is(false)) continue;
      Command command = Command().pick(counters.logs.entries(number).waiting, is_early);
      for (size_t shown = counters.memory.keeps_word_order(number) ? 0 : word; shown <= word; ++shown)
        show_word(counters, number, shown, command);
      rules.push_back({"shows a word of " + site.name, 2 * site.log + 1, std::move(command)});
    }
  }
  return rules;
}

}  // namespace ringcheck::induction

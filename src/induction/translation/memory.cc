#include "induction/translation/memory.h"

#include <fmt/format.h>

namespace ringcheck::induction {

Memory::Memory(const Values& values, const Survey& survey, const Sites& sites, const Logs& logs,
               const Errors& errors, const Regions& regions, System& system)
    : values_(values),
      survey_(survey),
      sites_(sites),
      logs_(logs),
      errors_(errors),
      regions_(regions),
      system_(system),
      contents_(survey.layout().locations().size()) {
  for (uint32_t location = 0; location < contents_.size(); ++location) {
    if (survey.use_of(location).is_observed()) add_location(location, system);
  }
  for (uint32_t number = 0; number < sites.all().size(); ++number) {
    const Site& site = sites.all()[number];
    if (site.kind != SiteKey::kStore || !contents_[site.words[0]].word) continue;
    const LocationUse& use = survey.use_of(site.words[0]);
    if (!use.loads.contains(site.thread) && !use.sends.contains(site.thread)) continue;
    StateVariable copy =
        *std::ranges::find(system.variables, *contents_[site.words[0]].word, &StateVariable::symbol);
    newest_[number] = copy.symbol = symbol(site.name + ".newest", modulus_of(copy.symbol));
    system.variables.push_back(copy);
  }
}

void Memory::add_location(uint32_t number, System& system) {
  const MemoryLocation& location = survey_.layout().locations()[number];
  const Array& array = values_.program().arrays[location.array];
  const std::string name = values_.program().hosts[array.host] + "." + array.name +
                           (array.size == 1 ? "" : fmt::format("[{}]", location.first));
  const int64_t modulus = values_.modulus(array.type);
  Contents& contents = contents_[number];
  if (!location.is_ring()) {
    contents.word = symbol(name, modulus);
    system.variables.push_back({.symbol = *contents.word,
                                .initial = array.initial,
                                .is_control = Values::is_small(array.type),
                                .is_finite = modulus == 0});
    return;
  }
  contents.ring = system.views.size();
  contents.top = system.add_counter(name + ".top");
  system.add_ring(name, location.slots, modulus, array.initial);
}

const Type& Memory::type_of(uint32_t location) const {
  return values_.program().arrays[survey_.layout().locations()[location].array].type;
}

Term Memory::fitted(Command& command, uint32_t location, Term value, Location where) const {
  const Type& type = type_of(location);
  if (type.wraps) return mod(value, type.high + 1);
  command.alarm(values_.misfits(value, type), "a value out of range" + values_.at(where));
  return value;
}

Term Memory::fetch(Command& command, const Cell& cell) const {
  const Contents& contents = contents_[cell.location];
  if (contents.word) return command.keep(value_of(*contents.word));
  return command.read(system_, contents.ring, cell.cursor);
}

Term Memory::load(Command& command, uint32_t thread, const Cell& cell) const {
  const uint32_t site = store_site(thread, cell.location);
  if (site == kNone) return fetch(command, cell);
  const Entries& stores = logs_.entries(site);
  if (!contents_[cell.location].word) {
    const Term cursor = command.keep(cell.cursor);
    command.alarm_for_any(stores.waiting, same_slot(cell.location, stores.slot, cursor),
                          "a load that meets the buffered store" + values_.at(sites_.all()[site].where));
    return fetch(command, {cell.location, cursor});
  }
  const Log& buffer = logs_[sites_.store_log(thread)];
  const Term newest = value_of(newest_.at(site));
  if (!survey_.use_of(cell.location).others_write(thread)) return command.keep(newest);
  const Term in_memory = fetch(command, cell);
  return command.keep(
      ite(buffer.placed.at(stores.count) < buffer.posted.at(stores.count), newest, in_memory));
}

void Memory::put(Command& command, Cell cell, Term value, uint32_t site) const {
  const Contents& contents = contents_[cell.location];
  if (!survey_.use_of(cell.location).is_observed()) return;
  // The alarms bind the views' fields anew.
  cell.cursor = command.keep(cell.cursor);
  value = command.keep(value);
  guard_sources(command, cell, value, site);
  guard_early_words(command, cell, value);
  if (contents.word) {
    if (Values::is_small(type_of(cell.location)))
      command.assume(!values_.misfits(value, type_of(cell.location)));
    command.set(*contents.word, value);
    return;
  }
  command.write(system_, contents.ring, {cell.cursor, value, site == kNone ? 1 : site + 2}, contents.top);
}

void Memory::note_own(Command& command, uint32_t thread, const Cell& cell, Term value) const {
  const auto newest = newest_.find(store_site(thread, cell.location));
  if (newest != newest_.end()) command.set(newest->second, value);
}

// "4. Place" lets a word pass the other words of its write, and under `placement = any` those of any write.
// "3. Accept" takes one word at a time, so a write can also stay partial. With "Overtake", that goes for any.
Formula Memory::can_show_early(uint32_t number, size_t word) const {
  const Site& site = sites_.all()[number];
  if (site.kind != SiteKey::kWrite && site.kind != SiteKey::kResults) return false;
  if (keeps_word_order(number) && word + 1 == site.words.size()) return false;
  const Term position = logs_.position(site.log);
  const Term placed = logs_.count(logs_[site.log].placed);
  if (site.kind == SiteKey::kResults) {
    return site.words.size() > 1 && equal(position, placed) && errors_.results_can_land(sites_.end_of(site));
  }
  const Formula can_show = !errors_.is_sealed(site.log) && is_sent(number) && regions_.admits(number);
  if (values_.program().queue_pair_of(site.log).placement == Placement::kAny)
    return can_show && position >= placed;
  return site.words.size() > 1 && can_show && equal(position, placed) &&
         errors_.may_be_accepted(site.log, position - 1);
}

// "A word can pass: nothing."
bool Memory::keeps_word_order(uint32_t number) const {
  const Site& site = sites_.all()[number];
  return site.kind == SiteKey::kWrite &&
         values_.program().queue_pair_of(site.log).placement == Placement::kWord;
}

// "1. Post": it waits behind its thread's stores.
Formula Memory::is_sent(uint32_t site) const {
  return logs_.entries(site).stores <= logs_.count(logs_[sites_.store_log(sites_.all()[site].thread)].placed);
}

uint32_t Memory::store_site(uint32_t thread, uint32_t location) const {
  for (const uint32_t site : logs_[sites_.store_log(thread)].sites) {
    if (sites_.all()[site].words == std::vector{location}) return site;
  }
  return kNone;
}

Formula Memory::same_slot(uint32_t location, Term one, Term other) const {
  const int64_t slots = survey_.layout().locations()[location].slots;
  return slots == 0 ? true : equal(mod(one - other, slots), 0);
}

// Of the site's entry in the views' fields. A request fetches nothing once it is placed or has left its send
// queue. What it fetches later does not show if its responder is in error, nor does that sample a read.
Formula Memory::can_fetch(uint32_t number) const {
  const Site& site = sites_.all()[number];
  const EndId end = sites_.end_of(site);
  const Term position = logs_.position(site.log);
  return position >= logs_.count(logs_[site.log].placed) && !errors_.in_error(peer_of(end)) &&
         (site.is_request() ? position >= errors_.released(end) && !errors_.is_sealed(end)
                            : errors_.results_can_land(end));
}

// A store that a write waits behind was in the value that it took.
void Memory::guard_sources(Command& command, const Cell& cell, Term value, uint32_t writer) const {
  for (uint32_t number = 0; number < sites_.all().size(); ++number) {
    const Site& site = sites_.all()[number];
    for (size_t word = 0; site.has_sources() && word < site.locals.size(); ++word) {
      if (site.locals[word] != cell.location) continue;
      const Entries& entry = logs_.entries(number);
      const bool is_own_store = writer != kNone && sites_.all()[writer].log == sites_.store_log(site.thread);
      const Type& target = type_of(site.words[word]);
      const Formula changes =
          differ(value_of(entry.values[word]), target.wraps ? mod(value, target.high + 1) : value);
      command.alarm_for_any(entry.waiting,
                            can_fetch(number) && same_slot(cell.location, entry.source_slot, cell.cursor) &&
                                changes && (!is_own_store || is_sent(number)),
                            "a change to the source of the request" + values_.at(site.where));
    }
  }
}

void Memory::guard_early_words(Command& command, const Cell& cell, Term value) const {
  for (uint32_t number = 0; number < sites_.all().size(); ++number) {
    const Site& site = sites_.all()[number];
    for (size_t word = 0; site.writes() && word < site.words.size(); ++word) {
      if (site.words[word] != cell.location) continue;
      const Entries& entry = logs_.entries(number);
      command.alarm_for_any(entry.waiting,
                            can_show_early(number, word) &&
                                same_slot(cell.location, entry.slot, cell.cursor) &&
                                differ(value_of(entry.values[word]), value),
                            "another write amid the words of the request" + values_.at(site.where));
    }
  }
}

}  // namespace ringcheck::induction

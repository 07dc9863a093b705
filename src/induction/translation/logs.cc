#include "induction/translation/logs.h"

#include <fmt/format.h>

#include "base/error.h"

namespace ringcheck::induction {

bool can_fail(const Program& program, const Survey& survey, EndId end) {
  return (program.loss + program.link_failures > 0 && !program.queue_pair_of(end).reliable) ||
         !survey.takers(Code::kClose, end).empty() || !survey.takers(Code::kClose, peer_of(end)).empty() ||
         survey.can_be_denied(end) || survey.can_be_denied(peer_of(end)) ||
         program.queue_pair_of(end).rnr_fails;
}

Logs::Logs(const Values& values, const Survey& survey, const Sites& sites,
           const std::vector<Tracking>& trackings, System& system)
    : values_(values),
      survey_(survey),
      sites_(sites),
      system_(system),
      logs_(sites.store_log(values.program().threads.size())),
      entries_(sites.all().size()) {
  for (uint32_t site = 0; site < entries_.size(); ++site) logs_[sites.all()[site].log].sites.push_back(site);
  for (uint32_t site = 0; site < entries_.size(); ++site) {
    add_fields(site);
    add_sums(site, trackings);
  }
  for (uint32_t site = 0; site < entries_.size(); ++site) add_views(site);
  for (const Log& log : logs_) add_facts_and_hints(log);
  hint_at_greatest_operands();
}

Point Logs::before_entry(const Point& stage) const {
  Point point;
  for (const auto& [sum, unused] : stage) point[sum] = sums_[sum].before_entry;
  return point;
}

Point Logs::after_entry(const Point& stage, uint32_t site, bool is_signaled) const {
  Point point = before_entry(stage);
  for (auto& [index, value] : point) {
    const RunningSum& sum = sums_[index];
    const bool needs_signal =
        sum.kind == RunningSum::kSignaled ||
        (sum.moves_with != kNone && sums_[sum.moves_with].kind == RunningSum::kSignaled);
    if (sum.site != site || (needs_signal && !is_signaled)) continue;
    value = sum.kind == RunningSum::kHighest ? max(value + sum.least, sum.operand) : value + sum.operand;
  }
  return point;
}

Term Logs::count(const Point& point) const {
  Term total;
  for (const auto& [sum, value] : point) total = total + (sums_[sum].kind == RunningSum::kCount ? value : 0);
  return total;
}

Term Logs::signaled(const Point& point) const {
  Term total;
  for (const auto& [sum, value] : point)
    total = total + (entries_[sums_[sum].site].signaled == sum ? value : 0);
  return total;
}

Term Logs::notices(const Point& point) const {
  Point of_notices = point;
  std::erase_if(of_notices, [&](const auto& sum) { return !sites_.all()[sums_[sum.first].site].notice; });
  return count(of_notices);
}

Command Logs::append(uint32_t site, bool is_signaled) const {
  const Entries& own = entries_[site];
  const Point& posted = logs_[sites_.all()[site].log].posted;
  Command command = move(before_entry(posted), posted);
  command.add(own.waiting);
  if (const uint32_t view = own.unpolled[is_signaled ? 1 : 0]; view != kNone) command.add(view);
  if (own.base) command.set({*own.base});
  return command.then(move(posted, after_entry(posted, site, is_signaled)));
}

Command Logs::move(const Point& stage, const Point& to) {
  std::vector<Update> updates;
  for (const auto& [sum, variable] : stage) updates.push_back({variable, to.at(sum)});
  return Command().set(std::move(updates));
}

void Logs::add_fields(uint32_t number) {
  const Site& site = sites_.all()[number];
  Entries& own = entries_[number];
  const auto field = [&](const std::string& name, int64_t modulus = 0) {
    return symbol(site.name + "." + name, modulus);
  };
  const auto location = [&](uint32_t index) { return survey_.layout().locations()[index]; };
  if (site.writes() && location(site.words[0]).is_ring()) own.slot = field("slot");
  if (site.has_sources() && location(site.locals[0]).is_ring()) own.source_slot = field("source");
  for (size_t word = 0; site.writes() && word < site.words.size(); ++word) {
    const Type& type = values_.program().arrays[location(site.words[word]).array].type;
    own.values.push_back(field(fmt::format("value{}", word), values_.modulus(type)));
  }
  if (site.notice) own.payload = field("payload", site.notice->modulus);
  if (site.kind == SiteKey::kAdd)
    own.addend = site.least_addend == site.most_addend ? site.most_addend : field("addend");
  if (!site.is_request()) return;
  if (site.region != kNone && survey_.can_be_denied(site.log)) own.key = field("key");
  if (survey_.takes_ids(site.log)) own.id = field("id");
  if (!logs_[sites_.store_log(site.thread)].sites.empty()) own.stores = field("stores");
}

void Logs::add_sums(uint32_t number, const std::vector<Tracking>& trackings) {
  const Site& site = sites_.all()[number];
  Entries& own = entries_[number];
  own.count = add_sum({.site = number, .operand = 1}, site.name, true, true);
  if (site.is_ever[1]) {
    const RunningSum sum{RunningSum::kSignaled, number, own.count, 1};
    own.signaled = site.is_ever[0] ? add_sum(sum, site.name + ".signaled", false, true) : own.count;
  }
  if (!own.addend.constant()) {
    own.addends =
        add_sum({RunningSum::kAddends, number, own.count, own.addend, site.least_addend, site.most_addend},
                site.name + ".addends", true, true);
  }
  for (const Term operand : trackable(number)) {
    if (!trackings.empty()) track(number, operand, trackings[operands_++]);
  }
}

uint32_t Logs::add_sum(RunningSum sum, const std::string& name, bool is_placed, bool is_polled) {
  const Site& site = sites_.all()[sum.site];
  Log& log = logs_[site.log];
  const uint32_t index = sums_.size();
  const auto signals = [&](uint32_t other) { return sites_.all()[other].is_ever[1]; };
  // Error completions take no `OK`, but they need the sums of their entries.
  const bool has_polls =
      site.is_request() && (std::ranges::any_of(log.sites, signals) || survey_.takes_ids(site.log));
  log.posted[index] = system_.add_counter("posted." + name);
  if (is_placed) log.placed[index] = system_.add_counter("placed." + name);
  if (is_polled && has_polls) log.polled[index] = system_.add_counter("polled." + name);
  if (is_placed && site.notice) log.received[index] = system_.add_counter("received." + name);
  sum.before_entry = symbol("before." + name);
  sums_.push_back(sum);
  return index;
}

std::vector<Term> Logs::trackable(uint32_t site) const {
  const Entries& own = entries_[site];
  std::vector<Term> operands = {own.slot, own.values.empty() ? 0 : own.values[0], own.payload,
                                sites_.all()[site].is_ever[1] ? own.id : 0};
  std::erase(operands, Term(0));
  return operands;
}

void Logs::track(uint32_t site, Term operand, const Tracking& tracking) {
  ensure(tracking.step >= 0, "a running sum must not fall");
  Entries& own = entries_[site];
  const bool is_id = operand == own.id;
  const uint32_t count = is_id ? own.signaled : own.count;
  const std::string name = text_of(operand.node());
  switch (tracking.kind) {
    case Tracking::kNothing:
      break;
    case Tracking::kBase: {
      own.base = {system_.add_counter(name + ".base"), operand - tracking.step * sums_[count].before_entry};
      const Log& log = logs_[sites_.all()[site].log];
      std::vector<Term>& stages = system_.hints.stages.emplace_back(1, operand);
      for (const Point* stage : {&log.posted, &log.placed, &log.polled, &log.received}) {
        if (!stage->contains(count)) continue;
        stages.push_back(own.base->variable + tracking.step * stage->at(count));
        system_.hints.features.push_back({stages.back()});
      }
      system_.hints.bases.push_back(own.base->variable);
      system_.hints.apart.emplace_back(stages[1], log.posted.at(count));
      break;
    }
    case Tracking::kHighest:
      add_sum({RunningSum::kHighest, site, count, operand + (operand == own.slot ? 1 : 0), tracking.step},
              name + ".highest", !is_id, is_id);
      system_.hints.stages.push_back({operand, logs_[sites_.all()[site].log].posted.at(sums_.size() - 1)});
      if (tracking.has_start) {
        const Term start = system_.add_counter(name + ".start");
        own.base = {start, ite(equal(sums_[own.count].before_entry, 0), operand, start)};
        system_.hints.stages.back().push_back(start);
        system_.hints.starts.emplace_back(operand, start);
      }
      break;
    case Tracking::kTotal:
      add_sum({RunningSum::kTotal, site, count, min(max(operand, 0), tracking.step), 0, tracking.step},
              name + ".total", !is_id, is_id);
      break;
  }
}

void Logs::add_views(uint32_t number) {
  const Site& site = sites_.all()[number];
  const Log& log = logs_[site.log];
  Entries& own = entries_[number];
  std::vector<Term> operands = {own.slot, own.source_slot, own.payload, own.addend, own.key, own.stores};
  operands.insert(operands.end(), own.values.begin(), own.values.end());
  own.waiting = add_view(number, log.placed, own.count, operands, false);
  if (!own.slot.constant()) system_.views[own.waiting].slot_field = log.placed.size();
  const Point& last = site.notice ? log.received : log.placed;
  system_.views[own.waiting].present = sums_[own.count].before_entry >= last.at(own.count);
  for (const int is_signaled : {0, 1}) {
    // An unsignaled request gives its id if it fails.
    const bool can_complete =
        is_signaled != 0 || (!own.id.constant() && can_fail(values_.program(), survey_, site.log));
    if (!site.is_ever[is_signaled] || !can_complete) continue;
    const uint32_t order = is_signaled != 0 ? own.signaled : own.count;
    own.unpolled[is_signaled] = add_view(number, log.polled, order, {own.id, own.addend}, is_signaled != 0);
    system_.views.back().name += is_signaled != 0 ? ".signaled" : ".unsignaled";
    system_.views.back().present = sums_[order].before_entry >= log.polled.at(order);
  }
  for (const Term operand : trackable(number)) {
    const uint32_t view = operand == own.id ? own.unpolled[1] : own.waiting;
    const std::vector<Term>& fields = system_.views[view].fields;
    system_.hints.operands.push_back(
        {view, static_cast<uint32_t>(std::ranges::find(fields, operand) - fields.begin()), number});
  }
  system_.hints.counts.push_back({log.posted.at(own.count), log.placed.at(own.count), own.base.has_value()});
}

// The sum `order` becomes the first field.
uint32_t Logs::add_view(uint32_t site, const Point& stage, uint32_t order, std::vector<Term> operands,
                        bool is_signaled) {
  const Log& log = logs_[sites_.all()[site].log];
  const Point before = before_entry(stage);
  const Point after = after_entry(stage, site, is_signaled);
  View view{.name = sites_.all()[site].name, .fields = {before.at(order)}};
  Point origin;
  for (const auto& [sum, field] : before) {
    origin[sum] = 0;
    if (sum != order) view.fields.push_back(field);
  }
  std::erase_if(operands, [](Term operand) { return operand.constant().has_value(); });
  view.fields.insert(view.fields.end(), operands.begin(), operands.end());
  view.known = precedes(origin, before) && precedes(before, after) && precedes(after, log.posted);
  for (const Point* other : {&log.placed, &log.polled, &log.received}) {
    view.known = view.known && (precedes(after, *other) || precedes(*other, before));
  }
  const uint32_t number = system_.views.size();
  system_.views.push_back(std::move(view));
  system_.hints.features.push_back({count(before), number});
  return number;
}

void Logs::add_facts_and_hints(const Log& log) {
  Point origin;
  for (const auto& [sum, variable] : log.posted) {
    origin[sum] = 0;
    std::vector<Term>& stages = system_.hints.stages.emplace_back(1, sums_[sum].before_entry);
    for (const Point* stage : {&log.posted, &log.placed, &log.polled, &log.received}) {
      if (stage->contains(sum)) stages.push_back(stage->at(sum));
    }
    if (sums_[sum].kind != RunningSum::kHighest)
      system_.hints.sums.insert(system_.hints.sums.end(), stages.begin(), stages.end());
  }
  system_.hints.features.push_back({count(log.posted)});
  system_.known = system_.known && precedes(log.received, log.placed) &&
                  (precedes(log.placed, log.polled) || precedes(log.polled, log.placed));
  for (const Point* stage : {&log.placed, &log.polled, &log.received}) {
    system_.known = system_.known && precedes(origin, *stage) && precedes(*stage, log.posted);
    system_.hints.features.push_back({count(*stage)});
    for (const auto& [sum, variable] : *stage) {
      if (sums_[sum].kind == RunningSum::kCount) system_.bound_by(variable, {log.posted.at(sum)});
    }
  }
}

// A count that several sites of a thread carry, as on two rails, has come as far as the greatest of theirs.
void Logs::hint_at_greatest_operands() {
  std::map<std::tuple<uint32_t, bool, bool, std::vector<uint32_t>>, std::vector<uint32_t>> alike;
  for (uint32_t index = 0; index < sums_.size(); ++index) {
    const RunningSum& sum = sums_[index];
    const Site& site = sites_.all()[sum.site];
    const Entries& own = entries_[sum.site];
    if (sum.kind != RunningSum::kHighest || sum.operand == own.slot + 1) continue;
    const bool is_value = sum.operand != own.id && sum.operand != own.payload;
    alike[{site.thread, sum.operand == own.id, site.notice.has_value(),
           is_value ? site.words : std::vector<uint32_t>()}]
        .push_back(index);
  }
  for (const auto& [role, sums] : alike) {
    for (const auto stage : {&Log::posted, &Log::placed, &Log::polled, &Log::received}) {
      std::optional<Term> greatest;
      for (const uint32_t sum : sums) {
        const Point& point = logs_[sites_.all()[sums_[sum].site].log].*stage;
        if (point.contains(sum)) greatest = max(greatest.value_or(point.at(sum)), point.at(sum));
      }
      if (greatest) system_.hints.features.push_back({*greatest});
    }
  }
}

// What follows if `early` is not behind `late`, for the sums that both have.
Formula Logs::precedes(const Point& early, const Point& late) const {
  const auto gain = [&](uint32_t sum) {
    return early.contains(sum) && late.contains(sum) ? std::optional(late.at(sum) - early.at(sum))
                                                     : std::nullopt;
  };
  std::vector<Formula> facts;
  for (const auto& [index, unused] : early) {
    if (!gain(index)) continue;
    const RunningSum& sum = sums_[index];
    facts.push_back(*gain(index) >= 0);
    if (const std::optional<Term> entries = gain(sum.moves_with)) {
      facts.push_back(sum.least * *entries <= *gain(index));
      facts.push_back(sum.kind == RunningSum::kHighest ? *entries > 0 || *gain(index) <= 0
                                                       : *gain(index) <= sum.most * *entries);
    }
  }
  return all(facts);
}

}  // namespace ringcheck::induction

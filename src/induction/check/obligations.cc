#include "induction/check/obligations.h"

namespace ringcheck::induction {
namespace {

Formula of_any_record(const System& system, const Facts& facts, uint32_t view) {
  return system.views[view].present && system.views[view].known && facts.views[view];
}

Formula meaning_of(const System& system, const Facts& facts, const Premise& premise) {
  if (premise.kind == Premise::kAssume) return premise.holds;
  if (premise.kind == Premise::kChoose)
    return premise.low <= premise.inputs[0] && premise.inputs[0] <= premise.high;
  const View& view = system.views[premise.view];
  Substitution record;
  record.bind(view.fields, premise.inputs);
  if (premise.kind == Premise::kRead)
    record.bind(view.fields[View::kIndex], premise.low + view.slots * premise.inputs[0]);
  return premise.holds && record(of_any_record(system, facts, premise.view));
}

// An old record stays only if the move does not write its slot. Three laps are enough to say of that.
Formula is_spared(const View& ring, const Record& written) {
  const Term distance = ring.fields[View::kIndex] - written.fields[View::kIndex];
  return differ(distance, 0) && differ(distance, ring.slots) && differ(distance, -ring.slots);
}

}  // namespace

Formula has_control(std::span<const Term> splits, const Control& control) {
  std::vector<Formula> parts;
  parts.reserve(splits.size());
  for (size_t index = 0; index < splits.size(); ++index)
    parts.push_back(equal(splits[index], control[index]));
  return all(parts);
}

Formula state_with(const System& system, const std::vector<Term>& splits, const Control& control,
                   const Facts& facts) {
  return has_control(splits, control) && facts.state && system.known;
}

Formula enabled(const System& system, const Facts& facts, const Guard& guard) {
  std::vector<Formula> parts;
  parts.reserve(guard.size());
  for (const Premise& premise : guard) parts.push_back(meaning_of(system, facts, premise));
  return all(parts);
}

bool is_plainly_disabled(Solver& solver, const Guard& guard) {
  return std::ranges::any_of(
      guard, [&](const Premise& premise) { return solver.simplified(premise.holds).is(false); });
}

void rule_out_hazards(Solver& solver, const System& system, const Facts& facts) {
  for (const Hazard& hazard : system.hazards) {
    if (!is_plainly_disabled(solver, hazard.guard) && !solver.proves(!enabled(system, facts, hazard.guard)))
      throw Unproved(Obstacle::kAlarm, "induction could not rule out " + hazard.what);
  }
}

Substitution effect_of(const Move& move) {
  Substitution effect;
  for (const auto& [variable, value] : move.updates) effect.bind(variable, value);
  return effect;
}

void for_each_control(Solver& solver, const std::vector<Term>& splits, const Substitution& effect,
                      const std::function<void(const Control&)>& visit) {
  std::vector<Term> after;
  after.reserve(splits.size());
  for (const Term split : splits) after.push_back(solver.simplified(effect(split)));
  Formula is_met = false;
  while (const std::optional<Control> control = solver.refute(is_met, after)) {
    const Formula has_it = has_control(after, *control);
    is_met = is_met || has_it;
    const Solver::Assumption assumption(solver, has_it);
    visit(*control);
  }
}

std::vector<RecordCase> records_after(const System& system, const Facts& facts, const Move& move,
                                      const std::vector<bool>& is_shared) {
  const Substitution effect = effect_of(move);
  std::vector<RecordCase> cases;
  for (uint32_t number = 0; number < system.views.size(); ++number) {
    const View& view = system.views[number];
    const bool may_break = !is_shared[number] || effect(facts.views[number]) != facts.views[number];
    Formula stays =
        !may_break ? false : of_any_record(system, facts, number) && effect(view.present && view.known);
    for (const Record& record : move.records) {
      if (record.view != number) continue;
      if (view.is_ring()) stays = stays && is_spared(view, record);
      Substitution with_fields = effect;
      with_fields.bind(view.fields, record.fields);
      cases.push_back({number, with_fields(view.present), with_fields});
    }
    if (may_break) cases.push_back({number, stays, effect});
  }
  return cases;
}

std::vector<RecordCase> records_at_start(const System& system) {
  std::vector<RecordCase> cases;
  for (uint32_t number = 0; number < system.views.size(); ++number) {
    const View& ring = system.views[number];
    if (!ring.is_ring()) continue;
    Substitution start = initial_state(system);
    start.bind(ring.fields[View::kValue], ring.initial);
    start.bind(ring.fields[View::kWriter], 0);
    cases.push_back(
        {number, ring.fields[View::kIndex] >= -ring.slots && ring.fields[View::kIndex] < 0, start});
  }
  return cases;
}

Substitution initial_state(const System& system) {
  Substitution start;
  for (const StateVariable& variable : system.variables) start.bind(variable.symbol, variable.initial);
  return start;
}

}  // namespace ringcheck::induction

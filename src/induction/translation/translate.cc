#include "induction/translation/translate.h"

#include "induction/translation/fragment.h"
#include "induction/translation/path.h"
#include "induction/translation/placement.h"
#include "induction/translation/quiet.h"
#include "induction/translation/transactions.h"

namespace ringcheck::induction {
namespace {

// Their actors follow all that the system has.
void add_fabric_moves(const std::vector<FabricRule>& rules, System& system) {
  uint32_t first = system.threads.size();
  for (const Move& move : system.moves) first = std::max(first, move.actor + 1);
  for (const FabricRule& rule : rules) {
    Path path(system, &system.hazards);
    if (!path.run(rule.command)) continue;
    Move move = path.move();
    move.name = "the fabric " + rule.name;
    move.actor = first + rule.actor;
    if (!move.changes_nothing()) system.moves.push_back(std::move(move));
  }
}

Formula done_formula(const Counters& counters, const Translation& translation) {
  const Program& program = counters.program;
  Formula done = !program.has_progress;
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    const std::vector<const Instruction*>& places = translation.correspondence.places[thread];
    Formula may_stay = program.threads[thread].is_service;
    for (uint32_t place = 0; place < places.size(); ++place) {
      if (places[place]->code == Code::kEnd)
        may_stay = may_stay || equal(translation.system.threads[thread].place, place);
    }
    done = done && may_stay;
  }
  for (uint32_t stream = 0; stream < program.streams.size(); ++stream) {
    done = done && equal(counters.delivered[stream], counters.values.messages(program.streams[stream]));
  }
  return done;
}

// `before` says in which states they must hold.
void add_properties(const Counters& counters, const std::vector<Property>& properties, const Command& before,
                    System& system) {
  for (const Property& property : properties) {
    Command command = before;
    const auto read = [&](const Expr& cell, Term index) {
      return counters.memory.fetch(
          command, counters.survey.layout().cell_of({static_cast<uint32_t>(cell.value), index}));
    };
    const Term holds = counters.values.term_of(property.holds, read, command);
    Path(system, &system.hazards)
        .run(command.alarm(equal(holds, 0), "a false property" + counters.values.at(property.where)));
  }
}

void add_memory(const Counters& counters, Correspondence& correspondence) {
  for (uint32_t number = 0; number < counters.survey.layout().locations().size(); ++number) {
    const MemoryLocation& location = counters.survey.layout().locations()[number];
    const Memory::Contents& contents = counters.memory.contents(number);
    const uint32_t address = counters.program.arrays[location.array].first + location.first;
    const bool is_inside =
        location.first >= 0 && location.first < counters.program.arrays[location.array].size;
    if (contents.word && is_inside) correspondence.words.push_back({address, *contents.word});
    if (contents.ring != kNone)
      correspondence.rings.push_back({address, static_cast<uint32_t>(location.stride), contents.ring});
  }
}

Translation translated(const Program& program, const std::vector<Tracking>& trackings, Effort& effort) {
  const Values values(program);
  const Liveness liveness(program);
  const Results results;
  Translation translation;
  System& system = translation.system;
  system.length = values.length();
  const OwnRings rings(values, system);
  std::vector<std::vector<Spot>> flows;
  flows.reserve(program.threads.size());
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    flows.push_back(flow_of(values, liveness, results, rings, thread, effort));
  }
  const Survey survey(values, flows);

  const Counters counters(values, survey, results, trackings, system);
  for (uint32_t thread = 0; thread < flows.size(); ++thread) {
    std::vector<const Instruction*>& places = translation.correspondence.places.emplace_back();
    for (const uint32_t spot : add_transactions(counters, thread, flows[thread], system, effort)) {
      places.push_back(flows[thread][spot].at);
    }
  }
  add_fabric_moves(placement_rules(counters), system);
  add_fabric_moves(counters.replies.rules(), system);

  system.done = done_formula(counters, translation);
  if (program.has_progress) system.duties = program.goals.size();
  system.quiet = quiet_formula(counters);
  system.frozen = frozen_terms(counters);
  add_properties(counters, program.invariants, Command(), system);
  Command when_final;
  for (const Term hidden : system.hidden) when_final.set(hidden, when_final.choose(0, 1));
  add_properties(counters, program.finals, when_final.assume(system.done && system.quiet), system);

  add_memory(counters, translation.correspondence);
  translation.correspondence.delivered = counters.delivered;
  for (EndId end = 0; end < program.ends(); ++end) {
    if (!counters.errors.hidden(end).constant())
      translation.correspondence.hidden[end] = counters.errors.hidden(end);
  }
  for (const QueuePair& pair : program.queue_pairs) system.hints.sizes.push_back(pair.depth);
  for (const Stream& stream : program.streams) {
    system.hints.fixed_length = std::max<int64_t>(system.hints.fixed_length, stream.messages);
  }
  return translation;
}

}  // namespace

Translation translate(const Program& program, const std::vector<Tracking>& trackings, Effort& effort) {
  refuse_what_is_not_modelled(program);
  try {
    return translated(program, trackings, effort);
  } catch (const NotLinear& obstacle) {
    refuse(obstacle.what);
  }
}

}  // namespace ringcheck::induction

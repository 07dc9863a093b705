#include "induction/check/hangs.h"

#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/strong_components.hpp>
#include <set>

namespace ringcheck::induction {
namespace {

constexpr int64_t kLargestLead = 1 << 20;
constexpr int kLongestWayOff = 24;
constexpr uint64_t kMostQueriesOfACycle = 4000;

using Cycle = std::vector<const Passage*>;  // The passages within a strongly connected set.

std::vector<Cycle> cycles_among(const Cycle& passages) {
  std::map<Control, size_t> numbers;
  const auto number = [&](const Control& control) {
    return numbers.try_emplace(control, numbers.size()).first->second;
  };
  boost::adjacency_list<> graph;
  for (const Passage* passage : passages) {
    const size_t from = number(passage->from);
    boost::add_edge(from, number(passage->to), graph);
  }
  std::vector<size_t> sets(numbers.size());
  std::vector<Cycle> cycles(passages.empty() ? 0 : boost::strong_components(graph, sets.data()));
  for (const Passage* passage : passages) {
    const size_t set = sets[number(passage->from)];
    if (set == sets[number(passage->to)]) cycles[set].push_back(passage);
  }
  return cycles;
}

// The state is quiet and not done, and each thread but these may wait.
Formula others_wait(Solver& solver, const System& system, const Facts& facts,
                    const std::set<uint32_t>& busy) {
  Formula wait = system.quiet && !system.done;
  for (uint32_t id = 0; id < system.threads.size(); ++id) {
    const SystemThread& thread = system.threads[id];
    for (size_t place = 0; !busy.contains(id) && place < thread.waits.size(); ++place) {
      const Formula is_there = solver.simplified(equal(thread.place, place));
      for (size_t arm = 0; !is_there.is(false) && arm < thread.waits[place].arms.size(); ++arm) {
        Formula is_idle = false;
        for (const Guard& guard : thread.waits[place].arms[arm])
          is_idle = is_idle || enabled(system, facts, guard);
        wait = wait && implies(is_there, is_idle);
      }
    }
  }
  return wait;
}

class HangCheck {
 public:
  HangCheck(Solver& solver, const System& system, const Invariant& invariant)
      : solver_(solver), system_(system), invariant_(invariant) {}

  void rule_out_cycles(const Cycle& passages) {
    std::vector<Cycle> open = cycles_among(passages);
    while (!open.empty()) {
      const Cycle cycle = std::move(open.back());
      open.pop_back();
      const auto of_thread = std::ranges::find_if(
          cycle, [&](const Passage* each) { return each->move->actor < system_.threads.size(); });
      if (of_thread == cycle.end()) continue;
      if (const std::optional<Cycle> rest = without_ranked_moves(cycle)) {
        for (Cycle& inner : cycles_among(*rest)) open.push_back(std::move(inner));
      } else if (!is_soon_left(cycle)) {
        throw Unproved(Obstacle::kAlarm,
                       "induction could not rule out a hang in the loop of " + (*of_thread)->move->name);
      }
    }
  }

 private:
  Formula state_at(const Control& control) const {
    return state_with(system_, invariant_.splits, control, invariant_.facts.at(control));
  }

  Formula passes(const Passage& passage) const {
    return enabled(system_, invariant_.facts.at(passage.from), passage.move->guard) &&
           effect_of(*passage.move)(has_control(invariant_.splits, passage.to));
  }

  std::optional<Cycle> without_ranked_moves(const Cycle& cycle) {
    const auto is_changed = [&](Term variable) {
      return std::ranges::any_of(cycle, [&](const Passage* passage) {
        return std::ranges::count(passage->move->updates, variable, &Update::variable) != 0;
      });
    };
    for (const StateVariable& variable : system_.variables) {
      if (!variable.is_finite || !is_changed(variable.symbol) ||
          std::ranges::any_of(variable.fed_by, is_changed))
        continue;
      for (const int64_t sign : {1, -1}) {
        if (std::optional<Cycle> rest = without_rises(cycle, sign * variable.symbol)) return rest;
      }
    }
    const Term most = symbol("most");
    Formula is_most = most >= 0;
    for (const StateVariable& variable : system_.variables) {
      if (!is_changed(variable.symbol)) is_most = is_most && variable.symbol <= most;
    }
    for (const StateVariable& variable : system_.variables) {
      const auto is_held_back = [&](const Passage* passage) {
        const Solver::Assumption state(solver_, state_at(passage->from));
        return solver_.proves(implies(is_most, variable.symbol <= most + kLargestLead));
      };
      if (variable.thread == kNone || variable.is_finite || !is_changed(variable.symbol) ||
          !std::ranges::all_of(cycle, is_held_back))
        continue;
      if (std::optional<Cycle> rest = without_rises(cycle, variable.symbol)) return rest;
    }
    return std::nullopt;
  }

  // Nothing, unless no move lets the rank fall, and some move always raises it.
  std::optional<Cycle> without_rises(const Cycle& cycle, Term rank) {
    Cycle rest;
    for (const Passage* passage : cycle) {
      const Term gain = effect_of(*passage->move)(rank) - rank;
      const Solver::Assumption assumption(
          solver_, gain.constant() ? Formula(true) : state_at(passage->from) && passes(*passage));
      if (!solver_.proves(gain >= 0)) return std::nullopt;
      if (gain == Term(0) || !solver_.proves(gain > 0)) rest.push_back(passage);
    }
    return rest.size() < cycle.size() ? std::optional(rest) : std::nullopt;
  }

  bool is_soon_left(const Cycle& cycle) {
    std::set<uint32_t> busy;
    std::set<Control> controls;
    for (const Passage* passage : cycle) {
      busy.insert(passage->move->actor);
      controls.insert(passage->from);
    }
    last_query_ = solver_.queries() + kMostQueriesOfACycle;
    return std::ranges::all_of(controls, [&](const Control& control) {
      const Solver::Assumption state(solver_, state_at(control));
      const Solver::Assumption waits(solver_,
                                     others_wait(solver_, system_, invariant_.facts.at(control), busy));
      return is_left_within(kLongestWayOff, cycle, control, {});
    });
  }

  // `now` gives the variables in terms of their values at the first move.
  bool is_left_within(int moves, const Cycle& cycle, const Control& control, const Substitution& now) {
    if (solver_.proves(false)) return true;
    if (moves == 0 || solver_.queries() > last_query_) return false;
    return std::ranges::all_of(cycle, [&](const Passage* passage) {
      if (passage->from != control) return true;
      Substitution with_inputs = now;
      for (const Premise& premise : passage->move->guard) {
        for (const Term input : premise.inputs) with_inputs.bind(input, symbol("input"));
      }
      Substitution next = now;
      for (const auto& [variable, value] : passage->move->updates) next.bind(variable, with_inputs(value));
      Formula is_taken = with_inputs(passes(*passage)) && next(state_at(passage->to));
      for (const Term frozen : system_.frozen) is_taken = is_taken && equal(next(frozen), frozen);
      const Solver::Assumption taken(solver_, is_taken);
      return is_left_within(moves - 1, cycle, passage->to, next);
    });
  }

  Solver& solver_;
  const System& system_;
  const Invariant& invariant_;
  uint64_t last_query_ = 0;
};

}  // namespace

void rule_out_deadlock(Solver& solver, const System& system, const Facts& facts) {
  if (!solver.proves(!others_wait(solver, system, facts, {})))
    throw Unproved(Obstacle::kAlarm, "induction could not rule out a deadlock");
}

void rule_out_cycles(Solver& solver, const System& system, const Invariant& invariant,
                     const std::vector<Passage>& passages) {
  HangCheck check(solver, system, invariant);
  for (uint32_t duty = 0; duty < system.duties; ++duty) {
    Cycle lasting;
    for (const Passage& passage : passages) {
      if (!passage.move->retries && !passage.move->serves.contains(duty)) lasting.push_back(&passage);
    }
    check.rule_out_cycles(lasting);
  }
}

}  // namespace ringcheck::induction

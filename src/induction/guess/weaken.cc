#include "induction/guess/weaken.h"

#include <bit>
#include <numeric>
#include <set>

#include "induction/check/hangs.h"

namespace ringcheck::induction {
namespace {

constexpr size_t kMostWeakenedControls = 8000;
constexpr uint64_t kEffortOfWeakening = 200;

class Weakening {
 public:
  Weakening(const System& system, Candidate& candidate, Effort& effort)
      : system_(system),
        splits_(candidate.splits()),
        candidate_(candidate),
        effort_(effort),
        solver_(system.length, effort) {}

  Invariant run() {
    reopen_all();
    keep(initial_state(system_), records_at_start(system_));
    while (!open_.empty()) {
      const Control control = open_.begin()->second;
      open_.erase(open_.begin());
      visit(control);
      if (open_.empty() && std::exchange(has_weakened_all_, false)) reopen_all();
    }
    Invariant invariant{splits_};
    for (const Control& control : candidate_.controls()) invariant.facts[control] = candidate_.facts(control);
    return invariant;
  }

 private:
  void reopen_all() {
    for (const Control& control : candidate_.controls()) reopen(control);
  }

  // Controls that runs reach later wait for those before them.
  void reopen(const Control& control) {
    const Control phase = candidate_.phase_of(control);
    Turn& turn = turns_[control];
    if (turns_.size() > kMostWeakenedControls)
      throw Unproved(Obstacle::kEffort, "induction meets too many control states");
    if (open_.contains({turn, control})) return;
    turn = {std::reduce(phase.begin(), phase.end()), ++clock_};
    open_.emplace(turn, control);
  }

  void visit(const Control& control) {
    candidate_.catch_up(control);
    const Facts facts = candidate_.facts(control);
    const Solver::Assumption state(solver_, state_with(system_, splits_, control, facts));
    // The check will ask again, so this only ends a hopeless attempt early.
    if (std::has_single_bit(++visits_of_[control])) rule_out_violations(control, facts);
    for (const Move& move : system_.moves) {
      if (is_plainly_disabled(solver_, move.guard)) continue;
      const Solver::Assumption guard(solver_, enabled(system_, facts, move.guard));
      keep(effect_of(move), records_after(system_, facts, move, candidate_.shared_views()));
    }
  }

  void rule_out_violations(const Control& control, const Facts& facts) try {
    rule_out_hazards(solver_, system_, facts);
    rule_out_deadlock(solver_, system_, facts);
  } catch (Unproved& unproved) {
    const auto list = [&](const std::string& heading, Formula formula) {
      unproved.details += heading + ":\n";
      for (const Formula fact : formula.conjuncts()) unproved.details += "  " + text_of(fact.node()) + "\n";
    };
    list("control", has_control(splits_, control));
    list("state", facts.state);
    for (size_t view = 0; view < facts.views.size(); ++view)
      list(system_.views[view].name, facts.views[view]);
    throw;
  }

  void keep(const Substitution& effect, const std::vector<RecordCase>& records) {
    for_each_control(solver_, splits_, effect, [&](const Control& target) {
      if (candidate_.catch_up(target)) reopen(target);
      const auto state_facts = [&] { return candidate_.state_facts(target); };
      while (const auto values = solver_.refute(state_facts(), candidate_.state_terms(), effect)) {
        const Formula before = state_facts();
        candidate_.add_state(target, *values);
        note_weakening(target, before != state_facts());
      }
      for (const RecordCase& record : records) {
        const Solver::Assumption premise(solver_, record.premise);
        const auto facts = [&] { return candidate_.record_facts(target, record.view); };
        while (const auto values =
                   solver_.refute(facts(), candidate_.record_terms(record.view), record.effect)) {
          const Formula before = facts();
          candidate_.add_record(target, record.view, *values);
          note_weakening(target, before != facts());
          has_weakened_all_ |= candidate_.shared_views()[record.view];
        }
      }
    });
  }

  void note_weakening(const Control& control, bool has_changed) {
    if (!has_changed) throw Unproved(Obstacle::kAlarm, "induction found no bound on a counter");
    effort_.spend(kEffortOfWeakening);
    reopen(control);
  }

  using Turn = std::pair<int64_t, uint64_t>;

  const System& system_;
  const std::vector<Term>& splits_;
  Candidate& candidate_;
  Effort& effort_;
  Solver solver_;
  std::set<std::pair<Turn, Control>> open_;
  std::map<Control, Turn> turns_;
  std::map<Control, uint64_t> visits_of_;
  uint64_t clock_ = 0;
  bool has_weakened_all_ = false;  // By a fact that all controls share.
};

}  // namespace

Invariant weaken(const System& system, Candidate& candidate, Effort& effort) {
  return Weakening(system, candidate, effort).run();
}

}  // namespace ringcheck::induction

#include "induction/guess/weaken.h"

#include <numeric>
#include <set>

#include "induction/check/obligations.h"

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
    for (const Control& control : candidate_.controls()) reopen(control);
    keep(initial_state(system_), records_at_start(system_));
    while (!open_.empty()) {
      const Control control = open_.begin()->second;
      open_.erase(open_.begin());
      visit(control);
    }
    Invariant invariant{splits_};
    for (const Control& control : candidate_.controls()) invariant.facts[control] = candidate_.facts(control);
    return invariant;
  }

 private:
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
    const Facts facts = candidate_.facts(control);
    const Solver::Assumption state(solver_, state_with(system_, splits_, control, facts));
    rule_out_hazards(solver_, system_, facts);
    for (const Move& move : system_.moves) {
      if (is_plainly_disabled(solver_, move.guard)) continue;
      const Solver::Assumption guard(solver_, enabled(system_, facts, move.guard));
      keep(effect_of(move), records_after(system_, facts, move));
    }
  }

  void keep(const Substitution& effect, const std::vector<RecordCase>& records) {
    for_each_control(solver_, splits_, effect, [&](const Control& target) {
      const auto state_facts = [&] { return candidate_.state_facts(target); };
      while (const auto values = counterexample(effect, state_facts(), candidate_.state_terms())) {
        const Formula before = state_facts();
        candidate_.add_state(target, *values);
        note_weakening(target, before != state_facts());
      }
      for (const RecordCase& record : records) {
        const Solver::Assumption premise(solver_, record.premise);
        const auto facts = [&] { return candidate_.record_facts(target, record.view); };
        while (const auto values =
                   counterexample(record.effect, facts(), candidate_.record_terms(record.view))) {
          const Formula before = facts();
          candidate_.add_record(target, record.view, *values);
          note_weakening(target, before != facts());
        }
      }
    });
  }

  std::optional<Solver::Values> counterexample(const Substitution& effect, Formula facts,
                                               std::vector<Term> terms) {
    for (Term& term : terms) term = effect(term);
    return solver_.refute(effect(facts), terms);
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
  uint64_t clock_ = 0;
};

}  // namespace

Invariant weaken(const System& system, Candidate& candidate, Effort& effort) {
  return Weakening(system, candidate, effort).run();
}

}  // namespace ringcheck::induction

// Runs commands on symbols, and so turns them into the guard and the effect of one move.
#pragma once

#include <vector>

#include "induction/logic/substitution.h"
#include "induction/translation/command.h"

namespace ringcheck::induction {

// Copy it to follow another branch.
class Path {
 public:
  // Each alarm on the way becomes one of `hazards`, unless that is null.
  Path(const System& system, std::vector<Hazard>* hazards) : system_(&system), hazards_(hazards) {}

  // False if it surely cannot pass. The path is then of no more use.
  bool run(const Command& command);

  Term now(Term term) const { return values_(term); }
  const Guard& guard() const { return guard_; }
  bool has_records() const { return !records_.empty(); }
  // With an update for each of the system's variables that may have changed.
  Move move() const;

 private:
  bool run(const Statement& statement);
  bool assume(Formula condition);
  bool alarm(const Statement& statement);
  void raise(const std::string& what);
  void set(const std::vector<Update>& updates);
  bool pick(uint32_t view, Formula condition);
  void read(uint32_t view, Term index);

  const System* system_;
  std::vector<Hazard>* hazards_;
  Substitution values_;
  Substitution pinned_;           // The variables whose first values the guard gives as constants.
  std::vector<Formula> settled_;  // They are assumed, or else their opposites are hazards.
  Guard guard_;
  std::vector<Record> records_;
};

}  // namespace ringcheck::induction

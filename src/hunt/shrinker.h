// Shortens a run that ends in a violation, by trying it again with some of its steps left out.
//
// What is left is only a script. Each try takes the first step of its script that it can, so the steps that
// depended on those left out drop away with them, and the rest closes up. Any violation counts, as it does
// for the search. The same model and bug always give the same tries. Not thread-safe.
#pragma once

#include <map>
#include <vector>

#include "hunt/runner.h"
#include "search/outcome.h"

namespace ringcheck::hunt {

class Shrinker {
 public:
  // The runner must outlive it.
  Shrinker(Runner& runner, Bug bug) : runner_(runner), best_(std::move(bug)) {}

  // Works for about a millisecond at most.
  void work();

  // Many tries in a row have gained nothing, or one has passed a limit of the language.
  bool ended() const;
  size_t depth() const { return best_.path.size(); }
  FoundViolation violation() const { return {best_.kind, static_cast<uint32_t>(depth()), best_.path, false}; }

 private:
  struct Try {
    std::vector<StepId> script;  // With 0 for each step that has been taken.
    size_t first = 0;            // Earlier steps are taken or given up.
    size_t patience = 0;         // How many later steps may pass one that has to wait.
    bool loose = false;          // Another choice of the same lane may stand in for a step.
    std::vector<StepId> path;
    walking::Position at;
    size_t unedited = 0;  // So many steps of the script are those of the best run.
    bool is_over = false;
  };

  void begin();
  void edit(std::vector<StepId>& script);
  std::optional<ViolationKind> follow(Try& attempt);
  void keep(Bug bug);

  Runner& runner_;
  Bug best_;
  // Positions of the best run, after so many steps. A try begins at the last one before its first edit.
  std::map<size_t, walking::Position> waypoints_;
  walking::Dice dice_{0};
  std::optional<Try> try_;
  uint64_t fruitless_ = 0;
};

}  // namespace ringcheck::hunt

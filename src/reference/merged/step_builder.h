// One merged step in the making: a literal state, and the literal steps that have led to it.
#pragma once

#include <vector>

#include "merge/plan.h"
#include "reference/fabric/fabric.h"

namespace ringcheck::merged {

// Whether acknowledging the request, once it is accepted, does nothing but complete it.
bool is_plain(const Plan& plan, const Fabric& fabric, EndId end, const Request& request);

bool has_dead_result(const Plan& plan, const Fabric& fabric, const Request& request);
bool runs_on_accept(const Plan& plan, EndId end, const Packet& packet);

// Whether the packets that the end has yet to get accepted are dead.
bool packets_are_dead(const Plan& plan, const State& state, EndId end);

// Each method that gives a bool says whether it took its step.
struct StepBuilder {
  // Takes the step if it is enabled and the run is not over.
  bool take(Step step);

  // Takes eager steps until there are none: each thread's in turn, then each direction's, and round again.
  void finish();
  void finish_thread(uint32_t thread);

  Step placing(EndId end, uint32_t item) const;  // What takes that item out of the peer's placement queue.
  bool accept(EndId end);                        // Any packet but one that runs on being accepted.
  bool overtake(EndId end, uint32_t word);       // Which of those that have yet to be accepted.
  bool acknowledge(EndId end);                   // A plain request.

  const Plan& plan;
  const Fabric& fabric;
  Observer* observer;
  State state;
  std::vector<Step> steps;
  Outcome outcome;

 private:
  bool take_eager(EndId end);
  void complete_early_errors();
};

}  // namespace ringcheck::merged
